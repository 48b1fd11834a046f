package io.fenceline.sim;

import static io.fenceline.protocol.pb.Cause.CAUSE_BLOCKED_AT_HOST;
import static io.fenceline.protocol.pb.Cause.CAUSE_LEASE_EXPIRED;
import static io.fenceline.sim.Scene.BOUND;
import static io.fenceline.sim.Scene.GRANT;
import static io.fenceline.sim.Scene.OTHER;
import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static io.fenceline.sim.Worker.Outcome.LEASE_EXPIRED;
import static io.fenceline.sim.Worker.Outcome.REVOKED;
import static io.fenceline.sim.Worker.Outcome.STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.sim.Client.Job;
import io.fenceline.sim.Receipts.Receipt;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kinds of failure that other systems have met; verification/README.md names the reports. Each runs
 * under several seeds, which vary the timing and who leads, and ends before the simulator's judge.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
class FieldReportsTest {
  private final long seed;
  private Scene scene;
  private World world;
  private Timeline time;
  private boolean outsideTheAssumptions;

  FieldReportsTest(long seed) {
    this.seed = seed;
  }

  @BeforeEach
  void begin() {
    stage(2, 1);
  }

  @AfterEach
  void judge() {
    if (!outsideTheAssumptions) {
      world.judge.safety();
    }
  }

  @Test
  void electionsRestartNoCountdown() {
    cutOff(60 * SECONDS);
    Receipt receipt = scene.revoke(GRANT);
    for (int i = 0; i < 5; i++) {
      scene.keepTrying(1_900 * MILLIS);
      world.consensus.elect();
    }
    assertThat(receipt.sealedNanos - receipt.acceptedNanos).isLessThan(5 * SECONDS);
    assertThat(Scene.causes(receipt, scene.host)).containsExactly(CAUSE_LEASE_EXPIRED);
  }

  @Test
  void aDeposedLeaderNeitherRenewsNorFences() {
    Node deposed = world.consensus.leadingNode();
    deposed.run().stalledUntilNanos = time.now() + 12 * SECONDS;
    world.network.isolate(List.of(deposed.machine, scene.host.machine), 12 * SECONDS);
    Receipt first = scene.revoke(GRANT);
    scene.keepTrying(BOUND);
    assertThat(deposed.run().leader()).contains(deposed.toString());
    assertThat(scene.keepTrying(SECONDS)).containsOnly(LEASE_EXPIRED);
    time.pass(10 * SECONDS);
    Receipt second = scene.revoke(OTHER);
    time.pass(SECONDS);
    assertThat(Scene.causes(first, world.hosts.getLast())).containsExactly(CAUSE_BLOCKED_AT_HOST);
    assertThat(first.members).filteredOn(first::acknowledgedBy).hasSize(1);
    assertThat(second.complete()).isTrue();
    assertThat(second.members)
        .allMatch(member -> second.cause(member) == CAUSE_BLOCKED_AT_HOST)
        .allMatch(second::acknowledgedBy);
  }

  @Test
  void aLateLeaseIsDeadOnArrival() {
    scene.host.holdBackNanos = message -> message.hasLease() ? 6 * SECONDS : 0;
    time.pass(SECONDS);
    cutOff(60 * SECONDS);
    scene.revoke(GRANT);
    scene.keepTrying(BOUND);
    assertThat(scene.keepTrying(10 * SECONDS)).containsOnly(LEASE_EXPIRED);
  }

  @Test
  void aPauseAnywhereBetweenCheckAndActLandsNothingLate() {
    int killed = 0;
    for (int point = 1; point <= 10; point++) {
      stage(1, 1);
      Worker worker = scene.worker;
      worker.program.pauseMidway(point, 6 * SECONDS);
      world.client.revoke(List.of(GRANT));
      scene.attempt(worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
      time.pass(8 * SECONDS);
      world.judge.safety();
      world.judge.liveness();
      killed += worker.program.alive() ? 0 : 1;
    }
    assertThat(killed).as("workers that the timer ended, not a refusal").isBetween(1, 9);
  }

  @Test
  void massExpiryCrowdsOutNoRevoke() {
    stage(20, 10);
    world.network.isolate(world.logMachines(), 30 * SECONDS);
    time.pass(100 * MILLIS);
    int entriesBefore = world.consensus.committed.size();
    List<Receipt> receipts = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      long sentNanos = time.now();
      receipts.add(scene.revoke(GRANT));
      assertThat(time.now() - sentNanos).isLessThan(50 * MILLIS);
      time.pass(200 * MILLIS);
    }
    assertThat(receipts).allMatch(receipt -> receipt.complete() && receipt.members.size() == 200);
    assertThat(receipts.getLast().sealedNanos - receipts.getLast().acceptedNanos)
        .isLessThan(50 * MILLIS);
    long rollCalls =
        receipts.stream().filter(Receipt::called).map(each -> each.calledNanos).distinct().count();
    assertThat(rollCalls).as("one each 400 ms at most").isBetween(1L, 52L);
    assertThat(world.consensus.committed.size() - entriesBefore - rollCalls)
        .as("other log entries: at most a revoke and a seal each, and none for an expiry")
        .isLessThanOrEqualTo(200);
  }

  @Test
  void afterARestartOfTheLogAgentsResumeWithoutAStampede() {
    stage(20, 2);
    scene.revoke(OTHER);
    List<ToAgent> heard = new ArrayList<>();
    world.hosts.forEach(host -> host.holdBackNanos = message -> heard.add(message) ? 0 : 1);
    time.pass(2 * SECONDS);
    long usualLeases = heard.stream().filter(ToAgent::hasLease).count();
    scene.restartLog(10 * SECONDS);
    time.pass(10 * SECONDS);
    assertThat(world.workers()).noneMatch(Worker::leased);
    heard.clear();
    time.pass(SECONDS);
    assertThat(world.workers()).hasSize(40).allMatch(Worker::leased);
    time.pass(SECONDS);
    assertThat(heard).noneMatch(ToAgent::hasTablePart);
    assertThat(heard.stream().filter(ToAgent::hasLease).count()).isLessThan(2 * usualLeases);
  }

  @Test
  void aLeaseThatOvertakesTheFeedIsOfNoUse() {
    scene.host.holdBackNanos = message -> message.hasFeed() ? 60 * SECONDS : 0;
    scene.revoke(GRANT);
    assertThat(scene.keepTrying(BOUND)).startsWith(STARTED);
    assertThat(scene.keepTrying(10 * SECONDS)).containsOnly(LEASE_EXPIRED);
  }

  @Test
  void anOldMessageLowersNoEpoch() {
    world.network.replayShare = 1;
    scene.revoke(GRANT);
    Job second = scene.grant(GRANT);
    scene.revoke(GRANT);
    for (int i = 0; i < 300; i++) {
      time.pass(200 * MILLIS);
      assertThat(scene.attempt(scene.worker, second)).isEqualTo(REVOKED);
    }
  }

  @Test
  void stalenessDoesNotAddUpOverHops() {
    scene.host.machine.setRate(0.9);
    cutOff(60 * SECONDS);
    scene.revoke(GRANT);
    scene.worker.program.pause(3 * SECONDS);
    time.pass(3 * SECONDS);
    scene.keepTrying(BOUND - 3 * SECONDS);
    assertThat(scene.keepTrying(BOUND)).containsOnly(LEASE_EXPIRED);
  }

  @Test
  void aLateImportLosesAfterCompactionRestartsAndANewGrant() {
    scene.revoke(GRANT);
    time.pass(SECONDS);
    world.consensus.nodes.forEach(node -> node.run().save());
    time.pass(SECONDS);
    scene.restartLog(SECONDS);
    scene.host.reboot(SECONDS);
    time.pass(3 * SECONDS);
    Job granted = scene.grant(GRANT);
    Worker worker = scene.host.living().getFirst();
    assertThat(scene.attempt(worker, scene.job)).isEqualTo(REVOKED);
    assertThat(scene.attempt(worker, granted)).isEqualTo(STARTED);
  }

  @Test
  void agentsRefuseALogThatHasGoneBackAndSayWhy() {
    outsideTheAssumptions = true;
    Job other = scene.grant(OTHER);
    int backup = world.consensus.committed.size();
    scene.revoke(GRANT);
    time.pass(SECONDS);
    scene.restartLog(SECONDS);
    world.consensus.rewind(backup);
    world.truth.revokes.clear();
    world.receipts = new Receipts();
    time.pass(8 * SECONDS);
    assertThat(world.workers()).noneMatch(Worker::leased);
    assertThat(scene.host.agent().complaint()).contains("restored from a backup");

    // The other history now reaches, and passes, the position that the hosts had.
    for (int i = 0; i < 2; i++) {
      scene.revoke(OTHER);
      for (int tries = 0; tries < 100; tries++) {
        time.pass(100 * MILLIS);
        assertThat(scene.attempt(scene.worker, other)).isEqualTo(LEASE_EXPIRED);
      }
    }
    assertThat(scene.host.agent().complaint()).contains("other revokes");
  }

  @Test
  void aReceiverStopsAWorkerWhoseClockWasFrozenWithIt() {
    outsideTheAssumptions = true;
    Host receiversHost = world.hosts.getLast();
    Worker receiver = receiversHost.workers.getFirst();
    cutOff(120 * SECONDS);
    scene.host.machine.setRate(0);
    scene.host.suspend(60 * SECONDS);
    scene.revoke(GRANT);
    time.pass(60 * SECONDS);
    scene.host.machine.setRate(1);
    assertThat(scene.attempt(scene.worker, scene.job)).as("it cannot tell").isEqualTo(STARTED);
    assertThat(scene.attempt(receiver, scene.job)).isEqualTo(REVOKED);
  }

  private void stage(int hosts, int workersEach) {
    scene = new Scene(seed, hosts, workersEach);
    world = scene.world;
    time = scene.time;
  }

  private void cutOff(long nanos) {
    world.network.isolate(List.of(scene.host.machine), nanos);
  }
}
