package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.LeaseTerms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A wide fleet in a storm, where each log node's link carries only so many packets. Feeding that
 * sends more when it is late fills the leader's link, and Raft then waits behind it.
 */
class PacketLimitTest {
  private static final int REVOKES_PER_SECOND = 667;
  private static final int PACKETS_PER_SECOND = 40_000;

  private final Timeline time = new Timeline(1, null);
  private final World world =
      new World(time, new World.Shape(5, 240, 1, LeaseTerms.DEFAULT, 1 << 16, 60 * SECONDS));
  private final List<Long> acceptedMillis = new ArrayList<>();
  private final List<Long> completeMillis = new ArrayList<>();

  @BeforeEach
  void startTheFleet() {
    world.network.slowestNanos = 3 * MILLIS;
    time.pass(3 * SECONDS);
    world.logMachines().forEach(node -> world.network.limitPackets(node, PACKETS_PER_SECOND));
  }

  @Test
  void aStormDoesNotDelayItself() {
    storm();

    assertThat(percentile(acceptedMillis, 99)).as("accepted, p99").isLessThanOrEqualTo(20);
    assertThat(percentile(completeMillis, 99)).as("complete, p99").isLessThanOrEqualTo(60);
  }

  @Test
  void aFollowersStalledPathsToTheHostsAreHidden() {
    List<Machine> logs = world.logMachines();
    Machine leader = world.consensus.leadingNode().machine;
    Machine stalled = logs.get((logs.indexOf(leader) + 1) % logs.size());
    BiPredicate<Machine, Machine> toHosts =
        (from, to) -> from.equals(stalled) && !logs.contains(to);
    time.after(SECONDS, () -> world.network.disturb(toHosts, Network.CUT, 250 * MILLIS));
    storm();

    assertThat(Collections.max(completeMillis)).as("complete, slowest").isLessThanOrEqualTo(100);
  }

  /** The n-th acceptance and the n-th complete receipt are timed from the n-th request. */
  private void storm() {
    int revokes = 2 * REVOKES_PER_SECOND;
    List<Long> sentNanos = new ArrayList<>();
    for (int i = 0; i < revokes; i++) {
      time.after(
          i * SECONDS / REVOKES_PER_SECOND,
          () -> {
            world.client.revoke(
                List.of(Client.target("patient" + sentNanos.size(), "app", "read")));
            sentNanos.add(time.now());
          });
    }
    for (long end = time.now() + 10 * SECONDS; completeMillis.size() < revokes; time.pass(MILLIS)) {
      assertThat(time.now()).as("every receipt completes").isLessThan(end);
      while (acceptedMillis.size() < world.truth.revokes.size()) {
        acceptedMillis.add((time.now() - sentNanos.get(acceptedMillis.size())) / MILLIS);
      }
      while (completeMillis.size() < world.receipts.count()
          && world.receipts.get(completeMillis.size() + 1).complete()) {
        completeMillis.add((time.now() - sentNanos.get(completeMillis.size())) / MILLIS);
      }
    }
    world.judge.safety();
    System.out.printf(
        "p50 / p99 in ms: accepted %d / %d, complete %d / %d, slowest %d%n",
        percentile(acceptedMillis, 50),
        percentile(acceptedMillis, 99),
        percentile(completeMillis, 50),
        percentile(completeMillis, 99),
        Collections.max(completeMillis));
  }

  private static long percentile(List<Long> millis, int percent) {
    return millis.stream().sorted().toList().get(millis.size() * percent / 100);
  }
}
