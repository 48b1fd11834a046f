package io.fenceline.checker;

import io.fenceline.checker.Line.ComponentEnded;
import io.fenceline.checker.Line.ComponentStarted;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Line.LeaseHeld;
import io.fenceline.checker.Line.LeaseLost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the history says of each start of a component. Times are on the reference clock. */
final class Fleet {
  static final long NEVER = Stamp.NEVER.micros();

  /** One start of a component. */
  static final class Life {
    final int component;
    final long started;

    /** The drill's probes are registered like components, but are not the workload's. */
    final boolean probe;

    long ended = NEVER;
    @Nullable Ending ending;

    /** When its last effect was let through. */
    long lastWorking;

    /** Whether it held a lease from each of these moments on. */
    final NavigableMap<Long, Boolean> leased = new TreeMap<>();

    Life(int component, long started, boolean probe) {
      this.probe = probe;
      this.component = component;
      this.started = started;
    }

    boolean leasedAt(long micros) {
      Map.Entry<Long, Boolean> state = leased.floorEntry(micros);
      return micros < ended && state != null && state.getValue();
    }

    /** The first moment from this one on at which it became leased, or ceased to be. */
    long next(boolean held, long micros) {
      return leased.tailMap(micros, true).entrySet().stream()
          .filter(state -> state.getValue() == held)
          .mapToLong(Map.Entry::getKey)
          .findFirst()
          .orElse(NEVER);
    }
  }

  /** In the order in which they started. */
  final List<Life> lives = new ArrayList<>();

  private final Map<Integer, Life> byNumber = new HashMap<>();

  Fleet(History history) {
    for (var start : history.all(ComponentStarted.class)) {
      Life life =
          new Life(
              start.line().component(), start.at().micros(), start.line().kind().equals("probe"));
      lives.add(life);
      if (byNumber.put(life.component, life) != null) {
        throw new HistoryFiles.Unreadable("component " + life.component + " was started twice");
      }
    }
    for (var end : history.all(ComponentEnded.class).reversed()) {
      get(end.line().component()).ended = end.at().micros();
      get(end.line().component()).ending = end.line().ending();
    }
    for (var held : history.all(LeaseHeld.class)) {
      get(held.line().component()).leased.put(held.at().micros(), true);
    }
    for (var lost : history.all(LeaseLost.class)) {
      get(lost.line().component()).leased.put(lost.at().micros(), false);
    }
  }

  boolean has(int component) {
    return byNumber.containsKey(component);
  }

  Life get(int component) {
    Life life = byNumber.get(component);
    if (life == null) {
      throw new HistoryFiles.Unreadable("component " + component + " has no line for its start");
    }
    return life;
  }

  void sawWorking(int component, long micros) {
    Life life = get(component);
    life.lastWorking = Math.max(life.lastWorking, micros);
  }

  Stream<Life> workers() {
    return lives.stream().filter(life -> !life.probe);
  }

  long leasedAt(long micros) {
    return workers().filter(life -> life.leasedAt(micros)).count();
  }

  long count(Ending ending) {
    return lives.stream().filter(life -> life.ending == ending).count();
  }
}
