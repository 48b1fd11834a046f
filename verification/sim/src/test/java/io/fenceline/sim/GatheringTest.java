package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.LeaseTerms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What slow hosts and busy feeders cost a storm's receipts. Three sites are 25, 45 and 70 ms apart.
 * The leader is in the first, and the last has one node.
 */
class GatheringTest {
  private static final int[][] ROUND_TRIPS_MILLIS = {{0, 25, 70}, {25, 0, 45}, {70, 45, 0}};
  private static final int FARTHEST = 2;
  private static final long SPACING_NANOS = 5 * MILLIS;

  private final Timeline time = new Timeline(1, null);
  private final World world =
      new World(time, new World.Shape(5, 180, 1, LeaseTerms.DEFAULT, 1 << 16, 60 * SECONDS, 12, 3));
  private int patients;
  private int wholeReports;
  private int moves;

  @BeforeEach
  void settle() {
    world.network.slowestNanos = MILLIS;
    for (int site = 0; site < ROUND_TRIPS_MILLIS.length; site++) {
      for (int other = 0; other < ROUND_TRIPS_MILLIS.length; other++) {
        delay(machinesOf(site), machinesOf(other), ROUND_TRIPS_MILLIS[site][other] * MILLIS / 2);
      }
    }
    time.pass(SECONDS);
    while (!machinesOf(0).contains(world.consensus.leadingNode().machine)) {
      world.consensus.elect();
    }
    time.pass(7 * SECONDS);
    storm(2);
    world.onSent = (_, message) -> moves += message.hasRoster() ? 1 : 0;
    world.onPeerMessage =
        sent -> wholeReports += sent.getReportsCount() + sent.getClean().getSendersCount();
  }

  @AfterEach
  void judge() {
    world.judge.safety();
  }

  @Test
  void slowHostsDoNotSetTheirSitesPace() {
    List<Host> far =
        world.hosts.stream().filter(host -> machinesOf(FARTHEST).contains(host.machine)).toList();
    List<Machine> slow = far.stream().limit(9).map(host -> host.machine).toList();
    delay(slow, machinesOf(FARTHEST), 45 * MILLIS);
    storm(1);
    AtomicInteger feeds = countFeeds(far.getLast());

    storm(2);

    assertThat(feeds.get()).as("about two for each slow answer").isBetween(2 * 28, 2 * 50);
  }

  @Test
  void aFeederThatCannotKeepUpGetsFewerRounds() {
    world.feeders.forEach(feeder -> world.network.limitPackets(feeder.machine, 2_500));
    storm(3);

    assertThat(storm(3).getLast()).isLessThan(400);
    assertThat(moves).isZero();
  }

  @Test
  void aHealthyFleetIsFedOnOnePath() {
    storm(2);

    assertThat(wholeReports).isZero();
  }

  private static AtomicInteger countFeeds(Host host) {
    AtomicInteger feeds = new AtomicInteger();
    host.holdBackNanos =
        message -> {
          feeds.addAndGet(message.hasFeed() ? 1 : 0);
          return 0;
        };
    return feeds;
  }

  /** Returns how long each receipt was open after its commit, in rising order. */
  private List<Long> storm(int seconds) {
    int before = patients;
    int revokes = (int) (seconds * SECONDS / SPACING_NANOS);
    for (int i = 0; i < revokes; i++) {
      var target = Client.target("patient" + patients++, "app", "read");
      time.after(i * SPACING_NANOS, () -> world.client.revoke(List.of(target)));
    }
    List<Long> millis = new ArrayList<>();
    for (long end = time.now() + (seconds + 10) * SECONDS;
        millis.size() < revokes;
        time.pass(MILLIS)) {
      assertThat(time.now()).as("every receipt completes").isLessThan(end);
      for (int next = before + millis.size() + 1;
          next <= world.receipts.count() && world.receipts.get(next).complete();
          next++) {
        millis.add((time.now() - world.receipts.get(next).acceptedNanos) / MILLIS);
      }
    }
    Collections.sort(millis);
    System.out.printf("p50 %d ms, slowest %d%n", millis.get(revokes / 2), millis.getLast());
    return millis;
  }

  private void delay(List<Machine> senders, List<Machine> receivers, long nanos) {
    var from = Set.copyOf(senders);
    var to = Set.copyOf(receivers);
    world.network.disturb(
        (one, other) -> from.contains(one) && to.contains(other), nanos, 1_000 * SECONDS);
  }

  private List<Machine> machinesOf(int site) {
    return world.machines().stream().filter(each -> world.siteOf(each).equals("s" + site)).toList();
  }
}
