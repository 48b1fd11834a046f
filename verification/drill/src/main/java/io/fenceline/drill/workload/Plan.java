package io.fenceline.drill.workload;

import io.fenceline.drill.workload.Fault.Action;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.ScheduledFault.LogVictims;
import io.fenceline.drill.workload.Workload.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The fleet's layout and the fault schedule. Every machine derives the same from the workload. */
public final class Plan {
  private final Workload workload;
  private final SplittableRandom random;
  private final List<Member> members = new ArrayList<>();
  private final List<ScheduledFault> strikes = new ArrayList<>();
  private final Map<String, ScheduledFault> named = new HashMap<>();

  public Plan(Workload workload) {
    this.workload = workload;
    this.random = workload.random("plan");
    layOut();
    record Due(double atS, int index, Fault fault) {}
    List<Due> due = new ArrayList<>();
    for (int i = 0; i < workload.faults().size(); i++) {
      Fault fault = workload.faults().get(i);
      due.add(new Due(fault.atS(), i, fault));
      for (int n = 1; fault.atS() + n * fault.everyS() <= fault.untilS() + 1e-9; n++) {
        due.add(new Due(fault.atS() + n * fault.everyS(), i, fault));
      }
    }
    due.sort(Comparator.comparingDouble(Due::atS));
    for (Due next : due) {
      try {
        add(next.atS(), next.fault());
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("faults[" + next.index() + "]." + e.getMessage(), e);
      }
    }
  }

  public Workload workload() {
    return workload;
  }

  /** Every member that the run will ever have, by index. */
  public List<Member> members() {
    return Collections.unmodifiableList(members);
  }

  /** In the order of their times. */
  public List<ScheduledFault> strikes() {
    return Collections.unmodifiableList(strikes);
  }

  private void layOut() {
    Workload.Fleet fleet = workload.fleet();
    List<Kind> kinds = new ArrayList<>();
    fleet.components().forEach((kind, count) -> kinds.addAll(Collections.nCopies(count, kind)));
    Set<Integer> idle =
        Set.copyOf(
            shuffled(range(kinds.size()))
                .subList(0, (int) Math.round(fleet.idleShare() * kinds.size())));
    for (int host = 0; host < fleet.hosts(); host++) {
      for (int i = host; i < kinds.size(); i += fleet.hosts()) {
        members.add(new Member(members.size(), host, kinds.get(i), idle.contains(i), false));
      }
    }
  }

  private void add(double atS, Fault fault) {
    ScheduledFault strike = fault.sameAs().isEmpty() ? draw(atS, fault) : repeat(atS, fault);
    strikes.add(strike);
    if (!fault.name().isEmpty()) {
      named.put(fault.name(), strike);
    }
  }

  private ScheduledFault draw(double atS, Fault fault) {
    return switch (fault.target()) {
      case LEADER, FOLLOWER, LOG -> onLog(atS, fault, drawLog(atS, fault));
      case HOST, HOST_SERVICE -> onHosts(atS, fault, drawHosts(atS, fault));
      case COMPONENT ->
          onMembers(
              atS, fault, fault.action() == Action.JOIN ? join(fault) : drawMembers(atS, fault));
      case FEEDER -> onFeeders(atS, fault, drawFeeders(atS, fault));
      case SITE -> onSite(atS, fault);
      case SINK -> {
        victims(fault, 1);
        yield onMembers(atS, fault, range(members.size()));
      }
    };
  }

  private ScheduledFault repeat(double atS, Fault fault) {
    ScheduledFault first = named.get(fault.sameAs());
    if (first == null) {
      throw new IllegalArgumentException(
          "same_as names no earlier fault: \"" + fault.sameAs() + "\"");
    }
    Target was = first.fault().target();
    if (was.isLog() != fault.target().isLog()
        || (was == Target.SINK) != (fault.target() == Target.SINK)
        || (was == Target.FEEDER) != (fault.target() == Target.FEEDER)
        || fault.action() == Action.JOIN) {
      throw new IllegalArgumentException(
          "same_as names a fault on %s, whose victims a %s on %s cannot have"
              .formatted(Names.of(was), Names.of(fault.action()), Names.of(fault.target())));
    }
    return switch (fault.target()) {
      case LEADER, FOLLOWER, LOG -> onLog(atS, fault, first.logVictims());
      case HOST, HOST_SERVICE ->
          onHosts(atS, fault, first.hosts().isEmpty() ? hostsOf(first.members()) : first.hosts());
      case COMPONENT, SINK -> onMembers(atS, fault, first.members());
      case FEEDER -> onFeeders(atS, fault, first.feeders());
      case SITE -> throw new IllegalArgumentException("same_as is not for a site: name that");
    };
  }

  private LogVictims drawLog(double atS, Fault fault) {
    int nodes = workload.logNodes();
    int candidates =
        switch (fault.target()) {
          case LEADER -> Math.min(fault.count(), nodes);
          case FOLLOWER -> nodes - 1;
          default -> nodes;
        };
    return new LogVictims(atS, fault.target(), victims(fault, candidates), shuffled(range(nodes)));
  }

  private List<Integer> drawHosts(double atS, Fault fault) {
    if (fault.inTurn()) {
      int hosts = workload.fleet().hosts();
      int count = victims(fault, hosts);
      int turn = (int) Math.round((atS - fault.atS()) / fault.everyS());
      return IntStream.range(0, count)
          .map(i -> (turn * count + i) % hosts)
          .sorted()
          .boxed()
          .toList();
    }
    Set<Integer> down = new HashSet<>();
    stopping(atS).forEach(strike -> down.addAll(strike.hosts()));
    return take(fault, range(workload.fleet().hosts()), down);
  }

  private List<Integer> drawFeeders(double atS, Fault fault) {
    Set<Integer> down = new HashSet<>();
    stopping(atS).forEach(strike -> down.addAll(strike.feeders()));
    return take(fault, range(workload.fleet().feeders()), down);
  }

  private List<Integer> drawMembers(double atS, Fault fault) {
    Set<Integer> unfit = new HashSet<>();
    stopping(atS).stream()
        .filter(strike -> strike.fault().target().hasComponents())
        .forEach(strike -> unfit.addAll(strike.members()));
    if (fault.action() == Action.PAUSE_IN_EFFECT) {
      members.stream().filter(Member::idle).forEach(member -> unfit.add(member.index()));
    }
    return take(fault, range(members.size()), unfit);
  }

  /** The earlier strikes that keep their victims dead or stopped at this moment. */
  private List<ScheduledFault> stopping(double atS) {
    return strikes.stream()
        .filter(strike -> {
          Action action = strike.fault().action();
          return action == Action.JOIN
              ? strike.endS() <= atS
              : strike.endS() > atS
                  && (action.endsProcess()
                      || action == Action.PAUSE
                      || action == Action.PAUSE_IN_EFFECT);
        })
        .toList();
  }

  /** Draws victims, and takes unfit ones only if there are too few others. */
  private List<Integer> take(Fault fault, List<Integer> candidates, Set<Integer> unfit) {
    return shuffled(candidates).stream()
        .sorted(Comparator.comparing(unfit::contains))
        .limit(victims(fault, candidates.size()))
        .sorted()
        .toList();
  }

  private static int victims(Fault fault, int candidates) {
    int count = fault.victimsOf(candidates);
    if (count > candidates) {
      throw new IllegalArgumentException(
          "count is %d, but the target %s has only %d"
              .formatted(count, Names.of(fault.target()), candidates));
    }
    return count;
  }

  private List<Integer> join(Fault fault) {
    int first = members.size();
    List<Kind> kinds = members.stream().map(Member::kind).distinct().toList();
    for (int left = fault.victimsOf(workload.fleet().size()); left > 0; left--) {
      int index = members.size();
      Kind kind = kinds.isEmpty() ? Kind.IMPORTER : kinds.get(random.nextInt(kinds.size()));
      members.add(new Member(index, index % workload.fleet().hosts(), kind, false, true));
    }
    return IntStream.range(first, members.size()).boxed().toList();
  }

  private ScheduledFault onLog(double atS, Fault fault, LogVictims victims) {
    boolean cutsFleet =
        !victims.dependOnLeader()
            && Set.of(Fault.Links.ALL, Fault.Links.FLEET).contains(fault.links())
            && fault.direction() != Fault.Direction.DIALLING;
    List<Integer> reached = cutsFleet ? range(members.size()) : List.of();
    return new ScheduledFault(strikes.size(), atS, fault, List.of(), List.of(), reached, victims);
  }

  private ScheduledFault onHosts(double atS, Fault fault, List<Integer> hosts) {
    List<Integer> reached =
        members.stream().filter(m -> hosts.contains(m.host())).map(Member::index).toList();
    return new ScheduledFault(
        strikes.size(), atS, fault, hosts, List.of(), reached, LogVictims.NONE);
  }

  private ScheduledFault onSite(double atS, Fault fault) {
    Sites sites = workload.sites();
    List<Integer> nodes = sites.in(fault.site(), workload.logNodes());
    ScheduledFault onHosts = onHosts(atS, fault, sites.in(fault.site(), workload.fleet().hosts()));
    return new ScheduledFault(
        onHosts.number(),
        atS,
        fault,
        onHosts.hosts(),
        sites.in(fault.site(), workload.fleet().feeders()),
        onHosts.members(),
        new LogVictims(atS, Target.LOG, nodes.size(), nodes));
  }

  /** It reaches no member, since every host is expected to find another way to the log. */
  private ScheduledFault onFeeders(double atS, Fault fault, List<Integer> feeders) {
    return new ScheduledFault(
        strikes.size(), atS, fault, List.of(), feeders, List.of(), LogVictims.NONE);
  }

  /** A host is the unit of clocks, so a component's wrong clock is its host's. */
  private ScheduledFault onMembers(double atS, Fault fault, List<Integer> victims) {
    return fault.action().hitsClock()
        ? onHosts(atS, fault, hostsOf(victims))
        : new ScheduledFault(
            strikes.size(), atS, fault, List.of(), List.of(), victims, LogVictims.NONE);
  }

  private List<Integer> hostsOf(List<Integer> indexes) {
    return indexes.stream().map(index -> members.get(index).host()).distinct().sorted().toList();
  }

  private List<Integer> shuffled(List<Integer> values) {
    List<Integer> copy = new ArrayList<>(values);
    Collections.shuffle(copy, random);
    return List.copyOf(copy);
  }

  private static List<Integer> range(int size) {
    return IntStream.range(0, size).boxed().toList();
  }
}
