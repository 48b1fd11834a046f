package io.fenceline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.Workload;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

@ResourceLock("drill")
class HoldsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void anAppOfAMillionGrantsStopsInAStormAndItsJobsRunAfterTheLift() throws Exception {
    Population population = new Population(Workload.read(Drill.workload("small-holds")));
    assertThat(population.sizeOf(0)).isGreaterThan(1_000_000);

    JsonNode summary = Drill.run("small-holds", directory.resolve("out"));

    assertThat(summary.at("/revokes/complete")).isEqualTo(summary.at("/revokes/sent"));
    assertThat(summary.at("/new_terms").asInt()).isPositive();
    assertThat(summary.at("/holds/lifted").asInt()).isEqualTo(61);
    assertThat(summary.at("/holds/jobs_set_aside").asInt()).isGreaterThan(300);
    assertThat(summary.at("/holds/jobs_still_aside").asInt()).isZero();
  }
}
