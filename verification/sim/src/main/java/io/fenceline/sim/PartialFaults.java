package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Faults in which the leader goes on speaking, or is lost together with the hosts that trust it.
 */
record PartialFaults(World world, Timeline time) {
  enum Kind {
    /** Its entries and heartbeats pass, and the nodes' own messages to it or from it do not. */
    MESSAGES_LOST,
    ONE_FOLLOWER,
    FLEET_ONLY,
    CORE_HUNG,
    CORE_CRAWLS,
    SITE_LOST
  }

  void inflictAny() {
    Kind kind = time.pick(List.of(Kind.values()));
    Node leader = world.consensus.leadingNode();
    long nanos = time.span(SECONDS, Nemesis.LONGEST_NANOS);
    time.trace(() -> "FAULT %s: %s, %s".formatted(kind, leader, Timeline.format(nanos)));
    switch (kind) {
      case MESSAGES_LOST -> {
        if (time.chance(0.5)) {
          leader.deafUntilNanos = time.now() + nanos;
        } else {
          leader.muteUntilNanos = time.now() + nanos;
        }
      }
      case ONE_FOLLOWER ->
          disturbOneWay(leader.machine, time.pick(world.logMachines())::equals, nanos);
      case FLEET_ONLY ->
          disturbOneWay(leader.machine, Predicate.not(world.logMachines()::contains), nanos);
      case CORE_HUNG -> leader.run().hangCore(nanos);
      case CORE_CRAWLS -> {
        long fitNanos = time.span(100 * MILLIS, SECONDS);
        for (long at = 0; at < nanos; at += fitNanos + MILLIS) {
          time.after(at, () -> leader.run().hangCore(fitNanos));
        }
      }
      case SITE_LOST -> world.network.isolate(siteOf(leader), nanos);
    }
    // Safety must hold whether or not the leader is judged, and whenever that is.
    if (time.chance(0.7)) {
      time.after(time.span(500 * MILLIS, 3 * SECONDS), world.consensus::elect);
    }
  }

  private void disturbOneWay(Machine leader, Predicate<Machine> others, long nanos) {
    boolean inward = time.chance(0.5);
    world.network.disturb(
        (from, to) -> leader.equals(inward ? to : from) && others.test(inward ? from : to),
        time.chance(0.5) ? Network.CUT : 200 * MILLIS,
        nanos);
  }

  /** The largest minority of the log that has the leader, and some of the other machines. */
  private List<Machine> siteOf(Node leader) {
    List<Machine> log = world.logMachines();
    List<Machine> site = new ArrayList<>(List.of(leader.machine));
    log.stream()
        .filter(each -> !each.equals(leader.machine))
        .limit(log.size() / 2 - 1L)
        .forEach(site::add);
    world.machines().stream()
        .filter(each -> !log.contains(each) && time.chance(0.4))
        .forEach(site::add);
    return site;
  }
}
