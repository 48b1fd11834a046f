package io.fenceline.checker;

import io.fenceline.checker.Line.HoldCompleted;
import io.fenceline.checker.Line.HoldSent;
import io.fenceline.checker.Line.LiftCompleted;
import io.fenceline.checker.Line.LiftSent;
import io.fenceline.checker.Line.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Every hold, by number and by what it covers. */
final class Holds {
  /** All that the client saw of one hold. What it never saw is {@link Stamp#NEVER}. */
  static final class Hold {
    private final int number;
    private final Target target;
    final Stamp sent;
    Stamp accepted = Stamp.NEVER;
    Stamp lastStale = Stamp.NEVER;
    Stamp completed = Stamp.NEVER;
    Stamp liftSent = Stamp.NEVER;
    Stamp lifted = Stamp.NEVER;
    String problem = "";

    private Hold(HoldSent line, Stamp sent) {
      this.number = line.hold();
      this.target = Target.of(line.scope(), line.grant(), line.patient(), line.app());
      this.sent = sent;
    }

    double millisToComplete() {
      return sent.millisTo(completed);
    }

    @Override
    public String toString() {
      return "hold %d (%s)".formatted(number, target);
    }
  }

  private final Map<Integer, Hold> byNumber = new LinkedHashMap<>();
  private final Map<Target, List<Hold>> byTarget = new HashMap<>();

  Holds(History history) {
    for (var sent : history.all(HoldSent.class)) {
      Hold hold = new Hold(sent.line(), sent.at());
      if (byNumber.put(hold.number, hold) != null) {
        throw new HistoryFiles.Unreadable("two holds have the number " + hold.number);
      }
      byTarget.computeIfAbsent(hold.target, _ -> new ArrayList<>()).add(hold);
    }
    for (var receipt : history.all(HoldCompleted.class)) {
      Hold hold = get(receipt.line().hold());
      hold.completed = receipt.at();
      hold.accepted = history.clocks.printed(receipt.line().acceptedAt());
      hold.lastStale = history.clocks.printed(receipt.line().lastStaleAt());
      hold.problem += receipt.line().problem();
    }
    history.all(LiftSent.class).forEach(lift -> get(lift.line().hold()).liftSent = lift.at());
    for (var receipt : history.all(LiftCompleted.class)) {
      Hold hold = get(receipt.line().hold());
      hold.lifted = receipt.at();
      hold.problem += receipt.line().problem();
    }
  }

  Collection<Hold> all() {
    return byNumber.values();
  }

  /** The holds that ever covered a grant. */
  List<Hold> over(int grant, int patient, int app) {
    return byNumber.isEmpty()
        ? List.of()
        : Stream.of(Scope.values())
            .map(scope -> Target.of(scope, grant, patient, app))
            .flatMap(target -> byTarget.getOrDefault(target, List.of()).stream())
            .toList();
  }

  private Hold get(int number) {
    Hold hold = byNumber.get(number);
    if (hold == null) {
      throw new HistoryFiles.Unreadable("hold " + number + " was answered but never sent");
    }
    return hold;
  }
}
