package io.fenceline.checker;

import io.fenceline.checker.Line.FaultApplied;
import io.fenceline.checker.Line.FaultLifted;
import io.fenceline.checker.Line.FaultPlanned;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The workload's faults as they happened. Times are on the reference clock. */
final class Faults {
  /**
   * A fault began to take hold at {@code began}, and was wholly in force from {@code inForce} until
   * {@code lifted}.
   */
  record Fault(String kind, String target, long began, long inForce, long lifted, IdSet hit) {
    /** No acknowledgement of a component that it hit can reach the log. */
    boolean silences() {
      return switch (kind) {
        case "pause", "pause_in_effect" ->
            Set.of("component", "host", "host_service").contains(target);
        case "split" -> Set.of("host", "host_service", "log").contains(target);
        default -> false;
      };
    }

    /** No report of the agent of a component that it hit can reach the log. */
    boolean silencesHost() {
      return silences() && !target.equals("component");
    }

    /** A component with a wrong clock is still expected to acknowledge. */
    boolean disables() {
      return !kind.startsWith("clock_");
    }

    private Fault merge(Fault other) {
      IdSet both = IdSet.of(IntStream.concat(hit.stream(), other.hit.stream()));
      long first = Math.min(began, other.began);
      return new Fault(kind, target, first, Math.max(inForce, other.inForce), lifted, both);
    }
  }

  /** What one machine does of one fault. */
  private record Share(int fault, String machine) {}

  final int planned;
  final List<Fault> applied;
  final List<FaultPlanned> missed = new ArrayList<>();

  Faults(History history) {
    Map<Integer, FaultPlanned> plans = new TreeMap<>();
    history.all(FaultPlanned.class).forEach(plan -> plans.put(plan.line().fault(), plan.line()));
    Map<Integer, Long> firstLifts = new HashMap<>();
    Map<Share, Queue<Long>> lifts = new HashMap<>();
    for (var lift : history.all(FaultLifted.class)) {
      firstLifts.putIfAbsent(lift.line().fault(), lift.at().micros());
      Share share = new Share(lift.line().fault(), lift.at().machine());
      lifts.computeIfAbsent(share, _ -> new ArrayDeque<>()).add(lift.at().micros());
    }
    Map<Integer, List<Fault>> faults = new TreeMap<>();
    for (var timed : history.all(FaultApplied.class)) {
      FaultApplied line = timed.line();
      FaultPlanned plan = plans.get(line.fault());
      if (plan == null) {
        throw new HistoryFiles.Unreadable("fault " + line.fault() + " was applied but not planned");
      }
      long inForce = timed.at().micros();
      long began = inForce + line.beganAt() - line.at();
      // Each victim of a pause_in_effect is frozen at a moment of its own, and for equally long.
      boolean inTurn = plan.kind().equals("pause_in_effect");
      Share share = new Share(line.fault(), timed.at().machine());
      Long lift =
          inTurn
              ? lifts.getOrDefault(share, new ArrayDeque<>()).poll()
              : firstLifts.get(line.fault());
      long lifted = lift == null ? Fleet.NEVER : lift;
      Fault part = new Fault(plan.kind(), plan.target(), began, inForce, lifted, line.components());
      List<Fault> parts = faults.computeIfAbsent(line.fault(), _ -> new ArrayList<>());
      parts.add(inTurn || parts.isEmpty() ? part : parts.removeLast().merge(part));
    }
    planned = plans.size();
    applied = faults.values().stream().flatMap(List::stream).toList();
    plans.values().stream().filter(plan -> !faults.containsKey(plan.fault())).forEach(missed::add);
  }
}
