package io.fenceline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/**
 * Outages of the log, with real processes. Tests share their machine, so each limit only tells a
 * system that rode the fault out from one that waited for it to end.
 */
@ResourceLock("drill")
class OutagesIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /**
   * The disk stalls for 3 s. A countdown that each election restarted would end 15 s after the host
   * fell silent.
   */
  @Test
  void neitherAStalledDiskNorRepeatedElectionsKeepAReceiptOpen() throws Exception {
    JsonNode summary = run("small-elections");
    assertThat(summary.at("/new_terms").asInt()).isGreaterThanOrEqualTo(5);
    assertThat(summary.at("/revokes/longest_accept_stall_ms").asDouble()).isLessThan(2_500);
    assertThat(summary.at("/revokes/complete_ms/max").asDouble()).isBetween(3_000.0, 7_000.0);
    assertThat(summary.at("/jobs/valid_refused").asInt()).isZero();
  }

  @Test
  void theLargerOfTwoSitesServesThroughASplitOfSevenSeconds() throws Exception {
    JsonNode summary = run("small-two-sites");
    assertThat(summary.at("/new_terms").asInt()).isPositive();
    assertThat(summary.at("/revokes/complete_ms/max").asDouble()).isLessThan(4_000);
    assertThat(summary.at("/jobs/valid_refused").asInt()).isZero();
  }

  @Test
  void theFleetWorksInEachGapOfAFlappingLink() throws Exception {
    JsonNode summary = run("small-flapping");
    assertThat(summary.at("/jobs/refused_lease_expired").asInt()).isPositive();
    assertThat(summary.at("/recovery_of_all_ms")).hasSize(7).allMatch(ms -> ms.asDouble() < 2_000);
  }

  @Test
  void neitherAMassOfEndsNorATrickleWithSlowCommitsRefusesAValidJob() throws Exception {
    assertThat(run("small-ends").at("/jobs/valid_refused").asInt()).isZero();
  }

  /** A receipt that waited for a feeder would take 2.5 s or more. */
  @Test
  void hostsRideOutFeedersThatPauseLagAreSplitOffAndDie() throws Exception {
    JsonNode summary = run("small-feeders");
    assertThat(summary.at("/revokes/complete_ms/max").asDouble()).isLessThan(2_400);
    assertThat(summary.at("/jobs/valid_refused").asInt()).isZero();
    assertThat(directory.resolve("out/logs/feeder-0-feeder.log"))
        .as("the hosts did use it")
        .content()
        .containsPattern("agents=4, .*bytesToAgents=[1-9]");
  }

  private JsonNode run(String name) throws Exception {
    return Drill.runUnharmed(name, directory.resolve("out"));
  }
}
