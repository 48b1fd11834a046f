package io.fenceline.sim;

import static io.fenceline.sim.Scene.GRANT;
import static io.fenceline.sim.Scene.OTHER;
import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static io.fenceline.sim.Worker.Outcome.REVOKED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.sim.Receipts.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Outages of a fleet that is large enough for the followers to feed it, and to queue for its
 * tables. Time is simulated, so the limits are the targets themselves, on any machine.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2})
class OutagesTest {
  private static final int HOSTS = 100;

  private final long seed;
  private final List<ToAgent> heard = new ArrayList<>();
  private Scene scene;
  private World world;
  private Timeline time;

  OutagesTest(long seed) {
    this.seed = seed;
  }

  @BeforeEach
  void begin() {
    scene = new Scene(seed, HOSTS, 1, 1_500 * MILLIS);
    world = scene.world;
    time = scene.time;
    scene.grant(OTHER);
    world.hosts.forEach(this::listenTo);
  }

  @AfterEach
  void judge() {
    world.judge.safety();
  }

  @Test
  void aFleetThatTheFeedNoLongerReachesIsBackWithinASecond() {
    long usual = requestsIn(SECONDS);
    long healNanos = time.now() + 10 * SECONDS;
    world.network.isolate(world.logMachines(), 10 * SECONDS);
    scene.revoke(GRANT);
    outrunTheFeed();
    time.pass(healNanos - time.now());
    assertThat(world.workers()).noneMatch(Worker::leased);
    Node leader = world.consensus.leadingNode();

    assertThat(requestsIn(SECONDS)).isLessThanOrEqualTo(2 * usual);
    assertThat(count(message -> message.getTablePart().getLast())).isGreaterThanOrEqualTo(HOSTS);
    assertThat(world.workers())
        .hasSize(HOSTS)
        .allMatch(w -> scene.attempt(w, scene.job) == REVOKED);
    assertThat(requestsIn(SECONDS)).isLessThanOrEqualTo(2 * usual);
    assertWorkingFor(5 * SECONDS, world.workers());
    assertThat(world.consensus.leadingNode()).isSameAs(leader);
  }

  @Test
  void aFlappingLinkDoesNoWorse() {
    long usual = requestsIn(SECONDS);
    List<Receipt> receipts = new ArrayList<>();
    for (int flap = 0; flap < 4; flap++) {
      world.network.isolate(world.logMachines(), 4 * SECONDS);
      time.pass(4 * SECONDS);
      assertThat(requestsIn(SECONDS)).isLessThanOrEqualTo(2 * usual);
      assertThat(world.workers()).hasSize(HOSTS).allMatch(Worker::leased);
      receipts.add(scene.revoke(OTHER));
    }
    assertWorkingFor(5 * SECONDS, world.workers());
    assertThat(receipts)
        .allMatch(r -> r.complete() && r.sealedNanos - r.acceptedNanos < 5 * SECONDS);
  }

  @Test
  void aColdStartLeavesTheServingHostsUnharmed() {
    scene.revoke(GRANT);
    outrunTheFeed();
    List<Worker> serving = world.workers();
    assertWorkingFor(SECONDS, serving);
    heard.clear();
    IntStream.range(0, 2 * HOSTS).forEach(_ -> listenTo(world.addHost(1)));
    for (int i = 0; i < 10; i++) {
      Receipt receipt = scene.revoke(OTHER);
      assertWorkingFor(200 * MILLIS, serving);
      assertThat(receipt.complete()).isTrue();
    }
    assertThat(count(message -> message.getTablePart().getLast())).isBetween(2 * HOSTS, 3 * HOSTS);
    assertThat(world.workers())
        .hasSize(3 * HOSTS)
        .allMatch(worker -> scene.attempt(worker, scene.job) == REVOKED);
  }

  @Test
  void aHostThatReachesAnyOneNodeKeepsItsLease() {
    for (Node only : world.consensus.nodes) {
      List<Machine> hidden = new ArrayList<>(world.logMachines());
      hidden.remove(only.machine);
      cut(hidden, hostMachines(), 6 * SECONDS);
      assertWorkingFor(8 * SECONDS, world.workers());
    }
  }

  @Test
  void hostsLeaveANodeThatHasLostTheMajority() {
    Node leader = world.consensus.leadingNode();
    Node follower = world.consensus.nodes.get(world.consensus.nodes.indexOf(leader) == 0 ? 1 : 0);
    for (Node lonely : List.of(follower, leader)) {
      cut(List.of(lonely.machine), world.logMachines(), 6 * SECONDS);
      assertWorkingFor(8 * SECONDS, world.workers());
    }
  }

  @Test
  void aDeadLeaderCausesNoBurstAndLeavesNoFleetInStep() {
    long usual = requestsIn(SECONDS);
    world.consensus.leadingNode().restartAfter(4 * SECONDS);
    for (int second = 0; second < 8; second++) {
      assertThat(requestsIn(SECONDS)).isLessThanOrEqualTo(3 * usual / 2);
      assertThat(world.workers()).hasSize(HOSTS).allMatch(Worker::leased);
    }
    for (int slice = 0; slice < 10; slice++) {
      assertThat(requestsIn(50 * MILLIS)).isLessThanOrEqualTo(HOSTS / 2);
    }
  }

  /** Makes more revokes than the feed reaches back. */
  private void outrunTheFeed() {
    world.client.revoke(Collections.nCopies(world.retention.recentRevokes() + 1, OTHER));
    time.pass(500 * MILLIS);
  }

  private void assertWorkingFor(long nanos, List<Worker> workers) {
    for (long until = time.now() + nanos; time.now() < until; time.pass(50 * MILLIS)) {
      assertThat(workers).allMatch(Worker::leased);
    }
  }

  /** Renewals and resumes, counted by their answers: a lease, and a roster. */
  private long requestsIn(long nanos) {
    heard.clear();
    time.pass(nanos);
    return count(message -> message.hasLease() || message.hasRoster());
  }

  private int count(Predicate<ToAgent> kind) {
    return (int) heard.stream().filter(kind).count();
  }

  private void listenTo(Host host) {
    host.holdBackNanos = message -> heard.add(message) ? 0 : 1;
  }

  private List<Machine> hostMachines() {
    return world.hosts.stream().map(host -> host.machine).toList();
  }

  private void cut(List<Machine> some, List<Machine> others, long nanos) {
    world.network.disturb(
        (from, to) ->
            (some.contains(from) && others.contains(to))
                || (some.contains(to) && others.contains(from)),
        Network.CUT,
        nanos);
  }
}
