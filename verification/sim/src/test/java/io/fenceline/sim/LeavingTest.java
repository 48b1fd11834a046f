package io.fenceline.sim;

import static io.fenceline.protocol.pb.Cause.CAUSE_BLOCKED_AT_HOST;
import static io.fenceline.protocol.pb.Cause.CAUSE_LEASE_EXPIRED;
import static io.fenceline.protocol.pb.Cause.CAUSE_UNSPECIFIED;
import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.sim.Receipts.Receipt;
import io.fenceline.sim.Worker.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent that is told to stop gives its lease back, but only once nothing can land. */
class LeavingTest {
  private static final long FOR_GOOD = 1_000 * SECONDS;

  private final Scene scene = new Scene(1, 2, 2);
  private final AgentRun agent = scene.host.agent();

  @AfterEach
  void nothingLandedLate() {
    scene.world.judge.safety();
  }

  @Test
  void noReceiptWaitsAndTheHostStartsNothingMore() {
    agent.stopFor(FOR_GOOD);
    assertThatNoReceiptWaitsFor(SECONDS);
    assertThatItGaveItsLeaseBack(2);
    assertThat(scene.keepTrying(4 * SECONDS))
        .startsWith(Outcome.NOT_YET)
        .endsWith(Outcome.LEASE_EXPIRED)
        .doesNotContain(Outcome.STARTED);
    assertThatTheHostLeaves();
  }

  @Test
  void aGuardThatIsFrozenWithNothingOpenDelaysNothingAndStartsNothingWhenItWakes() {
    scene.worker.program.pause(SECONDS);
    agent.stopFor(FOR_GOOD);
    scene.time.pass(200 * MILLIS);
    assertThatItGaveItsLeaseBack(2);
    scene.revoke(Scene.GRANT);
    scene.time.pass(900 * MILLIS);
    assertThat(scene.attempt(scene.worker, scene.job)).isEqualTo(Outcome.NOT_YET);
    assertThatTheHostLeaves();
  }

  @Test
  void itReportsUntilAFrozenEffectsLeaseIsOut() {
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 20 * SECONDS);
    scene.worker.program.pause(20 * SECONDS);
    agent.stopFor(FOR_GOOD);
    assertThatNoReceiptWaitsFor(3 * SECONDS);
    assertThat(agent.program.alive()).isTrue();
    assertThatNoReceiptWaitsFor(3 * SECONDS);
    assertThatItGaveItsLeaseBack(1);
    assertThatTheHostLeaves();
  }

  @Test
  void aComponentThatStartsMeanwhileWaitsForTheNextAgent() {
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 20 * SECONDS);
    scene.worker.replaceAfter(3 * SECONDS);
    agent.stopFor(FOR_GOOD);
    assertThatNoReceiptWaitsFor(3_600 * MILLIS);
    scene.attempt(scene.host.workers.getLast(), scene.job, Effect.Kind.STUBBORN, 3 * SECONDS);
    assertThatNoReceiptWaitsFor(4 * SECONDS);
    assertThatItGaveItsLeaseBack(1);
    assertThatTheHostLeaves();
  }

  @Test
  void itWaitsForComponentsThatEndInsideAnEffectOneAfterAnother() {
    List<Worker> workers = List.copyOf(scene.host.workers);
    workers.forEach(each -> scene.attempt(each, scene.job, Effect.Kind.STUBBORN, 20 * SECONDS));
    agent.stopFor(FOR_GOOD);
    for (Worker each : workers) {
      assertThatNoReceiptWaitsFor(3 * SECONDS);
      each.replaceAfter(FOR_GOOD);
    }
    assertThatNoReceiptWaitsFor(6 * SECONDS);
    assertThatItGaveItsLeaseBack(0);
    assertThatTheHostLeaves();
  }

  @Test
  void aRecallTwoAgentsAgoSaysNothingOfAGuardWhoseSlotIsLost() {
    agent.stopFor(500 * MILLIS);
    scene.time.pass(3 * SECONDS);
    assertThat(scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 20 * SECONDS))
        .isEqualTo(Outcome.STARTED);
    scene.host.damaged();
    scene.host.slots.clear();
    scene.host.restartAgentAfter(100 * MILLIS);
    Receipt receipt = scene.revoke(Scene.GRANT);
    scene.time.pass(2 * SECONDS);
    assertThat(receipt.complete()).isFalse();
    scene.time.pass(4 * SECONDS);
    assertThat(receipt.complete()).isTrue();
  }

  @Test
  void itWaitsOutAnEffectOfUnknownOutcome() {
    scene.worker.program.run(() -> scene.worker.abandon(scene.job, 2 * SECONDS));
    agent.stopFor(FOR_GOOD);
    scene.time.pass(100 * MILLIS);
    Receipt ofItsGrant = scene.revoke(Scene.GRANT);
    assertThatNoReceiptWaitsFor(1_500 * MILLIS);
    assertThat(ofItsGrant.complete()).isFalse();
    assertThatNoReceiptWaitsFor(2 * SECONDS);
    assertThat(ofItsGrant.complete()).isTrue();
    assertThatItGaveItsLeaseBack(2);
    assertThatTheHostLeaves();
  }

  @Test
  void aLongEffectIsNotAbortedAndTheNextAgentCarriesItOn() {
    scene.world.judge.workMustFlow = true;
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 20 * SECONDS);
    agent.handOverIn(300 * MILLIS);
    scene.time.pass(1_100 * MILLIS);
    assertThat(scene.keepTrying(12 * SECONDS)).containsOnly(Outcome.STARTED);
    assertThat(agent.program.alive()).isFalse();
  }

  @Test
  void soDoesOneThatWasNoStandbyAndJobsWaitOnlyWhileNoneRuns() {
    scene.world.judge.workMustFlow = true;
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 20 * SECONDS);
    agent.stopFor(300 * MILLIS);
    scene.time.pass(1_100 * MILLIS);
    assertThat(scene.keepTrying(4_200 * MILLIS)).containsOnly(Outcome.STARTED);
    assertThat(scene.keepTrying(800 * MILLIS))
        .as("while no agent runs, jobs wait as after any orderly stop")
        .containsOnly(Outcome.STARTED, Outcome.NOT_YET);
    assertThat(scene.keepTrying(7 * SECONDS)).containsOnly(Outcome.STARTED);
    assertThat(agent.program.alive()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongEffectThatIsLeftBehindHoldsOnlyItsOwnReceipt(boolean agentFollows) {
    scene.grant(Scene.OTHER);
    scene.attempt(scene.worker, scene.job, Effect.Kind.DIRECT, 20 * SECONDS);
    agent.stopFor(agentFollows ? 1_500 * MILLIS : FOR_GOOD);
    assertThatNoReceiptWaitsFor(5_500 * MILLIS);
    assertThatItGaveItsLeaseBack(2);

    Receipt own = scene.revoke(Scene.GRANT);
    assertThatNoReceiptWaitsFor(SECONDS);
    assertThat(own.complete()).isFalse();
    scene.time.pass(SECONDS);
    assertThat(own.complete()).isEqualTo(agentFollows);
    assertThatNoReceiptWaitsFor(2_500 * MILLIS);
    assertThat(own.complete()).isTrue();
  }

  @Test
  void norDoesALogThatIsRestartedForgetIt() {
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 20 * SECONDS);
    agent.stopFor(FOR_GOOD);
    scene.time.pass(5_500 * MILLIS);
    Receipt own = scene.revoke(Scene.GRANT);
    scene.time.pass(50 * MILLIS);
    scene.world.consensus.nodes.forEach(node -> node.run().save());
    scene.time.pass(50 * MILLIS);
    scene.restartLog(100 * MILLIS);
    scene.time.pass(1_500 * MILLIS);

    assertThatNoReceiptWaitsFor(500 * MILLIS);
    assertThat(own.complete()).isFalse();
    scene.time.pass(4 * SECONDS);
    assertThat(own.complete()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"DIRECT, false, 1500, 2", "DIRECT, true, 4600, 1", "STUBBORN, false, 5600, 1"})
  void aDrainEndsALongEffectAndHoldsNoReceipt(
      Effect.Kind kind, boolean frozen, int millis, int survivors) {
    scene.attempt(scene.worker, scene.job, kind, 20 * SECONDS);
    scene.worker.program.pause(frozen ? 20 * SECONDS : 0);
    agent.drainFor(FOR_GOOD);

    assertThatNoReceiptWaitsFor(millis * MILLIS);

    assertThatItGaveItsLeaseBack(survivors);
    Receipt own = scene.revoke(Scene.GRANT);
    scene.time.pass(50 * MILLIS);
    assertThat(own.complete()).isTrue();
  }

  @Test
  void aDrainOutlastsACutOffAndRefusesJobsMeanwhile() {
    scene.world.network.isolate(List.of(scene.host.machine), 2 * SECONDS);
    agent.drainFor(FOR_GOOD);
    scene.time.pass(100 * MILLIS);

    assertThat(scene.keepTrying(1_800 * MILLIS)).containsOnly(Outcome.LEASE_EXPIRED);
    assertThat(agent.program.alive()).isTrue();
    scene.time.pass(1_500 * MILLIS);
    assertThatItGaveItsLeaseBack(2);
  }

  @Test
  void jobsWaitForTheNextAgentAndReceiptsDoNot() {
    agent.stopFor(SECONDS);
    assertThatNoReceiptWaitsFor(500 * MILLIS);
    assertThat(scene.keepTrying(2 * SECONDS))
        .containsOnly(Outcome.NOT_YET, Outcome.STARTED)
        .endsWith(Outcome.STARTED);
    assertThat(scene.revoke(Scene.OTHER).members).hasSize(4);
  }

  @Test
  void anAgentThatIsCutOffStopsWithinTwoSeconds() {
    scene.world.network.isolate(List.of(scene.host.machine), FOR_GOOD);
    agent.stopFor(FOR_GOOD);
    scene.time.pass(2 * SECONDS);
    assertThat(agent.program.alive()).isFalse();
  }

  @Test
  void componentsAreListedUnderTheirNumbersAllThroughAHandOver() {
    Receipt before = scene.revoke(Scene.OTHER);
    agent.stopFor(2 * SECONDS);

    List<Receipt> receipts = assertThatNoReceiptWaitsFor(4 * SECONDS);

    assertThat(receipts).allMatch(each -> each.members.equals(before.members));
    assertThat(receipts).noneMatch(each -> each.members.stream().anyMatch(each::lacksReportOn));
    assertThat(Scene.causes(receipts.get(50), scene.host)).containsOnly(CAUSE_LEASE_EXPIRED);
    assertThat(Scene.causes(receipts.getLast(), scene.host)).containsOnly(CAUSE_BLOCKED_AT_HOST);
  }

  @Test
  void noRollCallWaitsForAHostThatGaveItsLeaseBack() {
    agent.stopFor(FOR_GOOD);
    scene.time.pass(2 * SECONDS);
    Receipt receipt = scene.revoke(Scene.OTHER);
    scene.time.pass(600 * MILLIS);

    assertThat(receipt.members.stream().map(receipt::silence))
        .containsExactlyInAnyOrder(
            CAUSE_UNSPECIFIED, CAUSE_UNSPECIFIED, CAUSE_LEASE_EXPIRED, CAUSE_LEASE_EXPIRED);
  }

  @Test
  void aComponentThatEndsBetweenTwoAgentsHoldsNoReceipt() {
    agent.stopFor(SECONDS);
    scene.time.pass(200 * MILLIS);
    scene.worker.replaceAfter(FOR_GOOD);

    assertThat(assertThatNoReceiptWaitsFor(3 * SECONDS).getLast().members).hasSize(3);
  }

  @Test
  void aLogThatIsRestartedBetweenTwoAgentsStillListsTheComponents() {
    agent.stopFor(FOR_GOOD);
    scene.time.pass(SECONDS);
    scene.restartLog(100 * MILLIS);
    scene.time.pass(2 * SECONDS);

    assertThat(assertThatNoReceiptWaitsFor(SECONDS)).allMatch(each -> each.members.size() == 4);
  }

  /** Only then does a receipt complete at once without the agent. */
  private void assertThatItGaveItsLeaseBack(int componentsLeft) {
    assertThat(agent.program.alive()).isFalse();
    Receipt receipt = scene.revoke(Scene.OTHER);
    scene.time.pass(50 * MILLIS);
    assertThat(receipt.complete()).isTrue();
    assertThat(Scene.causes(receipt, scene.host))
        .hasSize(componentsLeft)
        .allMatch(CAUSE_LEASE_EXPIRED::equals);
  }

  private void assertThatTheHostLeaves() {
    scene.time.pass(62 * SECONDS);
    assertThat(scene.revoke(Scene.OTHER).members)
        .hasSize(2)
        .noneMatch(member -> member.name().startsWith(scene.host + "w"));
  }

  private List<Receipt> assertThatNoReceiptWaitsFor(long nanos) {
    List<Receipt> receipts = new ArrayList<>();
    for (long until = scene.time.now() + nanos; scene.time.now() < until; ) {
      receipts.add(scene.revoke(Scene.OTHER));
      scene.time.pass(10 * MILLIS);
    }
    scene.time.pass(100 * MILLIS);
    assertThat(receipts).allMatch(each -> each.sealedNanos - each.acceptedNanos < 100 * MILLIS);
    return receipts;
  }
}
