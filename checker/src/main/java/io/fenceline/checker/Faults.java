package io.fenceline.checker;

import io.fenceline.checker.Line.FaultApplied;
import io.fenceline.checker.Line.FaultLifted;
import io.fenceline.checker.Line.FaultPlanned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  final int planned;
  final List<Fault> applied;
  final List<FaultPlanned> missed = new ArrayList<>();

  Faults(History history) {
    Map<Integer, FaultPlanned> plans = new TreeMap<>();
    history.all(FaultPlanned.class).forEach(plan -> plans.put(plan.line().fault(), plan.line()));
    Map<Integer, Long> lifts = new HashMap<>();
    for (var lift : history.all(FaultLifted.class)) {
      lifts.putIfAbsent(lift.line().fault(), lift.at().micros());
    }
    Map<Integer, Fault> faults = new TreeMap<>();
    for (var timed : history.all(FaultApplied.class)) {
      FaultApplied line = timed.line();
      FaultPlanned plan = plans.get(line.fault());
      if (plan == null) {
        throw new HistoryFiles.Unreadable("fault " + line.fault() + " was applied but not planned");
      }
      long inForce = timed.at().micros();
      long began = inForce + line.beganAt() - line.at();
      long lifted = lifts.getOrDefault(line.fault(), Fleet.NEVER);
      Fault part = new Fault(plan.kind(), plan.target(), began, inForce, lifted, line.components());
      faults.merge(line.fault(), part, Fault::merge);
    }
    planned = plans.size();
    applied = List.copyOf(faults.values());
    plans.values().stream().filter(plan -> !faults.containsKey(plan.fault())).forEach(missed::add);
  }
}
