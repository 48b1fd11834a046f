package io.fenceline.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpringStormIT {
  @Test
  void theSpringServiceKeepsEveryPromiseThroughFaults(@TempDir Path directory) throws Exception {
    var figures = Storm.run(directory, new Storm.Size(6_000, 40_000, 2), Program.SPRING);
    System.out.println(figures);
    for (String violation : Evidence.VIOLATIONS) {
      assertThat(figures).containsEntry(violation, 0L);
    }
    assertThat((long) figures.get("backlog at the cut")).isPositive();
    assertThat((long) figures.get("jobs dropped as revoked")).isPositive();
    assertThat(figures)
        .containsKeys(
            "reads of a grant after its receipt",
            "reads that got a grant's data before its receipt",
            "reads with status 503")
        .doesNotContainKey("reads with status 500");
  }
}
