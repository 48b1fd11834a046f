package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A storm on machines that are short of CPU, none of which has failed. */
class ParentsTest {
  private static final long REVOKE_SPACING_NANOS = 4 * MILLIS;

  @Test
  void noFeederMovesWhileEveryNodeLosesTimeToOtherTenants() {
    Fleet fleet = new Fleet(1, 60, 6);
    for (Node node : fleet.world.consensus.nodes) {
      fleet.stutter(
          node.run().program,
          () -> fleet.time.span(6 * MILLIS, 60 * MILLIS),
          () -> fleet.time.span(10 * MILLIS, 200 * MILLIS));
    }
    fleet.storm(10);

    assertThat(fleet.startsOver).as("links that started over").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void noHostBlamesItsParentsForItsOwnPauses(int feeders) {
    Fleet fleet = new Fleet(1, 60, feeders);
    for (Host host : fleet.world.hosts) {
      fleet.stutter(
          host.agent().program,
          () -> fleet.time.span(100 * MILLIS, 700 * MILLIS),
          () -> fleet.time.span(100 * MILLIS, SECONDS));
    }
    fleet.storm(6);

    assertThat(fleet.rosters).as("hosts that moved").isZero();
    assertThat(fleet.startsOver).as("links that started over").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aFewSlowHostsGetFewerFeedsAndTheOthersGetAll(int feeders) {
    Fleet fleet = new Fleet(1, 120, feeders);
    List<Host> slow = fleet.world.hosts.subList(0, 2);
    List<Host> others = fleet.world.hosts.subList(2, 120);
    Multiset<Host> packets = HashMultiset.create();
    Map<Host, Long> fedNanos = new HashMap<>();
    for (Host host : fleet.world.hosts) {
      host.holdBackNanos =
          message -> {
            if (message.hasFeed()) {
              Long before = fedNanos.put(host, fleet.time.now());
              packets.add(host, before == null || fleet.time.now() - before > MILLIS ? 1 : 0);
            }
            return 0;
          };
    }
    Set<Machine> slowMachines = slow.stream().map(host -> host.machine).collect(toSet());
    fleet.world.network.disturb((from, _) -> slowMachines.contains(from), 40 * MILLIS, 9 * SECONDS);
    fleet.storm(2);

    int mostOfSlow = slow.stream().mapToInt(packets::count).max().orElseThrow();
    int fewestOfOthers = others.stream().mapToInt(packets::count).min().orElseThrow();
    System.out.printf(
        "Packets: %d at most if slow, else %d at least.%n", mostOfSlow, fewestOfOthers);
    // One for each answer, one from the backup for each receipt's time, and those with leases.
    assertThat(mostOfSlow).isLessThan(2_000 / 40 + 2_000 / 80 + 20);
    assertThat(fewestOfOthers).as("one for each beat of 10 ms").isGreaterThan(2_000 / 10 * 9 / 10);
  }

  /** One round's packets take each feeder 34 ms. */
  @Test
  void feedersThatReadTheirAnswersLateMakeNoMoreWork() {
    Fleet fleet = new Fleet(1, 252, 3);
    fleet.world.feeders.forEach(feeder -> fleet.world.network.limitPackets(feeder.machine, 5_000));
    fleet.storm(4);
    long began = fleet.time.now();

    fleet.storm(4);

    assertThat(fleet.time.now() - began).isLessThan(4_500 * MILLIS);
    assertThat(fleet.rosters).as("hosts that moved").isZero();
  }

  @Test
  void aFollowerThatIsStoppedHalfOfTheTimeLosesItsHosts() {
    Fleet fleet = new Fleet(1, 60, 0);
    NodeRun slow = fleet.follower().run();
    fleet.storm(1);
    assertThat(fleet.fed).containsAnyElementsOf(slow.connections());

    fleet.stutter(slow.program, () -> 20 * MILLIS, () -> 20 * MILLIS);
    fleet.storm(5);
    fleet.fed.clear();
    fleet.storm(3);

    assertThat(fleet.fed).isNotEmpty().doesNotContainAnyElementsOf(slow.connections());
  }

  /** The delay is all that is wrong, and it grows over two seconds. */
  @ParameterizedTest
  @CsvSource({"0,550", "0,700", "3,550", "3,700"})
  void aFarHostKeepsItsLeaseInAStorm(int feeders, long eachWayMillis) {
    Fleet fleet = new Fleet(1, 4, feeders);
    Host far = fleet.world.hosts.getFirst();
    for (int step = 0; step < 10; step++) {
      long delayNanos = eachWayMillis * MILLIS * (step + 1) / 10;
      fleet.time.after(
          step * 200L * MILLIS,
          () ->
              fleet.world.network.disturb(
                  (from, to) -> from.equals(far.machine) || to.equals(far.machine),
                  delayNanos,
                  60 * SECONDS));
    }
    List<Long> leftMillis = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      fleet.time.after(i * 100L * MILLIS, () -> leftMillis.add(leaseLeftMillis(far)));
    }

    fleet.storm(15);

    assertThat(leftMillis).hasSize(150).allMatch(left -> left > 0);
  }

  /** They cannot reach the log, so their leases have to share their feeders' full links. */
  @ParameterizedTest
  @ValueSource(longs = {550, 700})
  void hostsBehindFarFeedersKeepTheirLeasesInAStorm(long eachWayMillis) {
    Fleet fleet = new Fleet(1, 12, 3);
    Set<Machine> log = Set.copyOf(fleet.world.logMachines());
    Set<Machine> hosts = fleet.world.hosts.stream().map(host -> host.machine).collect(toSet());
    Set<Machine> feeders = fleet.feederMachines();
    fleet.world.network.disturb(between(log, hosts), Network.CUT, 60 * SECONDS);
    fleet.slowDown(between(log, feeders), eachWayMillis, 60 * SECONDS);
    Set<Host> stopped = fleet.watchLeases(15);

    fleet.storm(15);

    assertThat(stopped).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {550, 1_000, 1_500, 2_000})
  void hostsThatCanReachTheLogWorkOnHoweverSlowTheirFeedersGet(long eachWayMillis) {
    Fleet fleet = new Fleet(1, 60, 6);
    Set<Machine> log = Set.copyOf(fleet.world.logMachines());
    fleet.slowDown(between(log, fleet.feederMachines()), eachWayMillis, 60 * SECONDS);
    Set<Host> stopped = fleet.watchLeases(8);

    fleet.storm(8);

    assertThat(stopped).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2,0,15", "15,35,160"})
  void aSitesHostsLeaveANodeThatTrailsOneAfterAnother(int seconds, int fewest, int most) {
    Fleet fleet = new Fleet(1, 120, 3, 3);
    Machine lone = fleet.world.node("n3").machine;
    Set<Machine> feeders = fleet.feederMachines();
    fleet.storm(1);
    fleet.rosters = 0;
    fleet.slowDown((from, to) -> from.equals(lone) && feeders.contains(to), 600, seconds * SECONDS);
    Set<Host> stopped = fleet.watchLeases(seconds + 2);

    fleet.storm(seconds + 2);

    assertThat(stopped).isEmpty();
    assertThat(fleet.rosters).as("hosts that moved").isBetween(fewest, most);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_200, 1_500})
  void noHostLeavesItsFeederWhileTheLogStandsStill(long stallMillis) {
    Fleet fleet = new Fleet(1, 120, 6);
    Set<Host> stopped = fleet.watchLeases(8);

    fleet.world.consensus.slownessNanos = stallMillis * MILLIS;
    fleet.time.pass(stallMillis * MILLIS);
    fleet.world.consensus.slownessNanos = 0;
    fleet.time.pass(6 * SECONDS);

    assertThat(stopped).isEmpty();
    assertThat(fleet.rosters).as("hosts that moved").isZero();
  }

  @Test
  void hostsWithALinkToTheLogHaveLeasesFromItWithinASecondOfTheirFeedersPause() {
    Fleet fleet = new Fleet(1, 120, 6);
    List<Long> leftMillis = new ArrayList<>();
    fleet.world.feeders.forEach(feeder -> feeder.run().program().pause(5 * SECONDS));
    fleet.time.after(
        700 * MILLIS,
        () -> fleet.world.hosts.forEach(host -> leftMillis.add(leaseLeftMillis(host))));

    fleet.storm(2);

    assertThat(leftMillis).hasSize(120).allMatch(left -> left > 3_000);
  }

  @Test
  void hostsTurnToTheLogInTimeIfItStandsStillForWantOfTheirRequests() {
    Fleet fleet = new Fleet(1, 120, 6);
    Set<Machine> log = Set.copyOf(fleet.world.logMachines());
    Set<Machine> feeders = fleet.feederMachines();
    Set<Host> stopped = fleet.watchLeases(12);

    fleet.world.network.disturb(
        (from, to) -> feeders.contains(from) && log.contains(to), Network.CUT, 60 * SECONDS);
    fleet.time.pass(12 * SECONDS);

    assertThat(stopped).isEmpty();
  }

  private static BiPredicate<Machine, Machine> between(Set<Machine> some, Set<Machine> others) {
    return (from, to) ->
        some.contains(from) ? others.contains(to) : others.contains(from) && some.contains(to);
  }

  @Test
  void aHostThatTrailsByMoreThanALeaseIsFencedAndThenDelaysNoReceipt() {
    Fleet fleet = new Fleet(1, 4, 0);
    Host far = fleet.world.hosts.getFirst();
    for (int step = 0; step < 40; step++) {
      long delayNanos = (step + 1) * 100L * MILLIS;
      fleet.time.after(
          step * 200L * MILLIS,
          () ->
              fleet.world.network.disturb(
                  (_, to) -> to.equals(far.machine), delayNanos, 60 * SECONDS));
    }
    fleet.storm(15);
    long began = fleet.time.now();

    fleet.storm(1);

    assertThat(leaseLeftMillis(far)).isZero();
    assertThat(fleet.time.now() - began).isLessThan(1_300 * MILLIS);
  }

  private static long leaseLeftMillis(Host host) {
    return host.agent().core.status().leaseMillisLeft();
  }

  private static final class Fleet {
    final Timeline time;
    final World world;
    final Set<Connection> fed = new HashSet<>();
    int startsOver;
    int rosters;
    private int patients;

    Fleet(long seed, int hosts, int feeders) {
      this(seed, hosts, feeders, 0);
    }

    Fleet(long seed, int hosts, int feedersOfASite, int sites) {
      int feeders = feedersOfASite * Math.max(1, sites);
      time = new Timeline(seed, null);
      world =
          new World(
              time,
              new World.Shape(
                  5, hosts, 1, LeaseTerms.DEFAULT, 1 << 16, 60 * SECONDS, feeders, sites));
      world.network.slowestNanos = MILLIS;
      time.pass(8 * SECONDS);
      world.onSent = this::count;
    }

    private void count(Connection link, ToAgent message) {
      if (message.hasFeed()) {
        fed.add(link);
      }
      startsOver += message.hasStartOver() ? 1 : 0;
      rosters += message.hasRoster() ? 1 : 0;
    }

    Set<Machine> feederMachines() {
      return world.feeders.stream().map(feeder -> feeder.machine).collect(toSet());
    }

    /** The delay grows over two seconds, so that no heartbeat is missed. */
    void slowDown(BiPredicate<Machine, Machine> links, long delayMillis, long forNanos) {
      for (int step = 0; step < 10; step++) {
        long delayNanos = delayMillis * MILLIS * (step + 1) / 10;
        long afterNanos = step * 200L * MILLIS;
        time.after(
            afterNanos, () -> world.network.disturb(links, delayNanos, forNanos - afterNanos));
      }
    }

    /** The set comes to hold the hosts whose guards cannot work at some time in so many seconds. */
    Set<Host> watchLeases(int seconds) {
      Set<Host> stopped = new HashSet<>();
      for (int i = 0; i < 20 * seconds; i++) {
        time.after(
            i * 50L * MILLIS,
            () ->
                world.hosts.stream()
                    .filter(host -> !host.living().stream().allMatch(Worker::leased))
                    .forEach(stopped::add));
      }
      return stopped;
    }

    Node follower() {
      List<Node> nodes = world.consensus.nodes;
      return nodes.get((nodes.indexOf(world.consensus.leadingNode()) + 1) % nodes.size());
    }

    void stutter(Program program, LongSupplier stoppedNanos, LongSupplier runningNanos) {
      long stopped = stoppedNanos.getAsLong();
      program.pause(stopped);
      time.after(
          stopped + runningNanos.getAsLong(), () -> stutter(program, stoppedNanos, runningNanos));
    }

    /** Returns once every receipt is complete. */
    void storm(int seconds) {
      long beganNanos = time.now();
      int before = patients;
      int revokes = (int) (seconds * SECONDS / REVOKE_SPACING_NANOS);
      for (int i = 0; i < revokes; i++) {
        var target = Client.target("patient" + patients++, "app", "read");
        time.after(i * REVOKE_SPACING_NANOS, () -> world.client.revoke(List.of(target)));
      }
      List<Long> millis = new ArrayList<>();
      for (; millis.size() < revokes; time.pass(MILLIS)) {
        assertThat(time.now() - beganNanos).as("the wait").isLessThan((seconds + 10) * SECONDS);
        while (before + millis.size() < world.receipts.count()
            && world.receipts.get(before + millis.size() + 1).complete()) {
          millis.add((time.now() - beganNanos - millis.size() * REVOKE_SPACING_NANOS) / MILLIS);
        }
      }
      world.judge.safety();
      millis.sort(null);
      System.out.printf(
          "p50 / p99 in ms: %d / %d. %d links started over, and %d hosts moved.%n",
          millis.get(revokes / 2), millis.get(revokes * 99 / 100), startsOver, rosters);
    }
  }
}
