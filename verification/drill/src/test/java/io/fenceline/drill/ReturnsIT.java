package io.fenceline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

@ResourceLock("drill")
class ReturnsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /**
   * Tests share their machine, so the limit only shows that no agent waited for the dead leader.
   */
  @Test
  void theFleetReturnsToANewLeaderAndThenToARestartedLog() throws Exception {
    JsonNode summary = Drill.run("small-returns", directory.resolve("out"));

    assertThat(summary.at("/revokes/complete")).isEqualTo(summary.at("/revokes/sent"));
    assertThat(summary.at("/new_terms").asInt()).isGreaterThanOrEqualTo(2);
    assertThat(summary.at("/recovery_ms/0").asDouble()).isBetween(1.0, 1_000.0);
  }
}
