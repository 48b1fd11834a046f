package io.fenceline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Upgrades and replacements of every host during a storm, with real processes. */
@Isolated("starting five JVMs a second beside the storm takes more than ten cores")
class RolloutIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** A receipt that waited for a host would take a second for a new agent, or four for a lease. */
  @Test
  void noReceiptWaitsWhileEveryAgentIsUpgradedAndEveryHostReplaced() throws Exception {
    JsonNode summary = run("small-rollout");
    assertThat(summary.at("/revokes/complete_ms/max").asDouble()).isLessThan(1_000);
    assertThat(summary.at("/jobs/valid_refused").asInt()).isZero();
  }

  /**
   * Some components exit inside an effect, and only its own grant's receipts may wait for that
   * lease. One host that kept its lease would hold one receipt in 40 for over 3 s.
   */
  @Test
  void receiptsWaitForNoLeaseWhileBusyHostsWithLongEffectsAreReplaced() throws Exception {
    JsonNode summary = run("small-replace");
    assertThat(summary.at("/revokes/complete_ms/p99").asDouble()).isLessThan(3_000);
    assertThat(summary.at("/jobs/valid_refused").asInt()).isZero();
  }

  private JsonNode run(String name) throws Exception {
    return Drill.runUnharmed(name, directory.resolve("out"));
  }
}
