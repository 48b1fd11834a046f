package io.fenceline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  @Test
  void everyPromiseHoldsAndEveryOutcomeIsMet() {
    Tally tally = new Tally();
    assertThat(Simulator.run(0, 400, tally)).as("replay with verification/sim/run SEED").isEmpty();
    assertThat(
            List.of(
                "effects that met a revoke",
                "revokes by end date",
                "killed at a deadline",
                "reports through a feeder",
                "named as open work",
                "named as killed",
                "refused as revoked",
                "refused as lease expired",
                "shown as acknowledged",
                "shown as CAUSE_BLOCKED_AT_HOST",
                "shown as CAUSE_BARRED",
                "shown as CAUSE_EXITED",
                "shown as CAUSE_RELEASED",
                "shown as CAUSE_LEASE_EXPIRED"))
        .allMatch(what -> tally.count(what) > 100);
  }

  @Test
  void holdsKeepTheSamePromisesUntilTheyAreLifted() {
    Tally tally = new Tally();
    assertThat(Simulator.run(Simulation.FIRST_SEED_WITH_HOLDS, 100, tally))
        .as("replay with verification/sim/run SEED")
        .isEmpty();
    assertThat(
            List.of(
                "holds",
                "lifts",
                "effects that met a hold",
                "refused as held",
                "grants refused for a hold"))
        .allMatch(what -> tally.count(what) > 100);
  }

  @Test
  void noTicketOfAGapWorksAndEveryConfirmedOneDoes() {
    Tally tally = new Tally();
    assertThat(Simulator.run(GapSimulation.FIRST_SEED, 100, tally))
        .as("replay with verification/sim/run SEED")
        .isEmpty();
    assertThat(
            List.of(
                "recoveries",
                "confirmed",
                "patients whose numbers were freed",
                "ends that were jumped over",
                "times in doubt",
                "times not in doubt"))
        .allMatch(what -> tally.count(what) > 100);
  }

  @Test
  void reusedNumbersKeepThemToo() {
    Tally tally = new Tally();
    assertThat(Simulator.run(Simulation.FIRST_SEED_WITH_REUSE, 100, tally))
        .as("replay with verification/sim/run SEED")
        .isEmpty();
    assertThat(tally.count("numbers reused")).isGreaterThan(100);
  }

  @Test
  void aLeaderThatFailsInPartBreaksNoPromise() {
    Tally tally = new Tally();

    assertThat(Simulator.run(Simulation.FIRST_SEED_WITH_PARTIAL_FAULTS, 60, tally))
        .as("replay with verification/sim/run SEED")
        .isEmpty();
    assertThat(tally.count("shown as CAUSE_LEASE_EXPIRED")).isGreaterThan(100);
  }

  @Test
  void aHostThatMustWaitForItsTableRefusesJobsOnlyWhileItIsExcused() {
    Tally tally = new Tally();

    assertThat(Simulator.run(LiftingTableSimulation.FIRST_SEED, 20, tally))
        .as("replay with verification/sim/run SEED")
        .isEmpty();
    assertThat(tally.count("refused while a table waited for leases to end")).isGreaterThan(100);
  }

  @Test
  void aFarHostWorksAndOneThatTrailsByALeaseDelaysNoReceipt() {
    assertThat(Simulator.run(LagSimulation.FIRST_SEED, 20, new Tally()))
        .as("replay with verification/sim/run SEED")
        .isEmpty();
  }

  @Test
  void aStepThatEqualsABootClocksDriftIsNotBelieved() {
    assertThat(Simulator.run(GapSimulation.FIRST_SEED + 805, 1, new Tally())).isEmpty();
  }

  @Test
  void aKillIsNotDatedEarlyByAnAgentThatWasPausedInItsPoll() {
    assertThat(Simulator.run(Simulation.FIRST_SEED_WITH_HOLDS + 512, 1, new Tally())).isEmpty();
  }

  @Test
  void workIsNamedInItsOwnReceiptsThoughAWholeTableCameWhileItWasOpen() {
    assertThat(Simulator.run(Simulation.FIRST_SEED_WITH_REUSE + 130, 1, new Tally())).isEmpty();
  }

  @Test
  void noReceiptWaitsForTheLeaseOfAHostThatJoinedAfterItsRevoke() {
    assertThat(Simulator.run(507, 1, new Tally())).isEmpty();
  }

  @Test
  void aReceiptAdmitsThatItKnowsNothingOfAnEvictedHostsWork() {
    assertThat(Simulator.run(5307, 1, new Tally())).isEmpty();
  }

  @Test
  void aSeedReplaysExactlyWithOrWithoutATrace() {
    for (long seed = 0; seed < 5; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      assertThat(fingerprint(new Simulation(seed, first::add)))
          .isEqualTo(fingerprint(new Simulation(seed, second::add)))
          .isEqualTo(fingerprint(new Simulation(seed, null)))
          .isNotEqualTo(fingerprint(new Simulation(seed + 1, null)));
      assertThat(first.equals(second)).as("the traces of seed %d match", seed).isTrue();
    }
  }

  private static long fingerprint(Simulation simulation) {
    simulation.run();
    return simulation.time.fingerprint();
  }
}
