package io.fenceline.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StormIT {
  private static final Storm.Size SMALL = new Storm.Size(150_000, 100_000, 2);

  @Test
  void thePipelineKeepsEveryPromiseThroughFaults(@TempDir Path directory) throws Exception {
    var figures = Storm.run(directory, SMALL, Program.of(Pipeline.class));
    for (String violation : Evidence.VIOLATIONS) {
      assertThat(figures).containsEntry(violation, 0L);
    }
    assertThat((long) figures.get("jobs dropped as revoked")).isPositive();
    assertThat(figures).containsKeys("reads of a grant after its receipt", "reads with status 503");
  }

  @Test
  void theSameEvidenceConvictsThePipelineWithoutTheGuard(@TempDir Path directory) throws Exception {
    var figures = Storm.run(directory, SMALL, Program.of(NoGuard.class));
    assertThat((long) figures.get(Evidence.LATE_COMMITS)).isPositive();
    assertThat((long) figures.get(Evidence.STALE_READS)).isPositive();
  }
}
