package io.fenceline.checker;

import io.fenceline.checker.Faults.Fault;
import io.fenceline.checker.Fleet.Life;
import io.fenceline.checker.Line.Completed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * When each component was surely registered, surely unable to acknowledge, or unwell. The first two
 * rest on what was seen to happen, so a fault that the history does not name cannot falsify them.
 */
final class Presence {
  /** Allows for a stop signal that has been sent and has not yet reached every thread. */
  private static final long SIGNAL_MICROS = 100_000;

  /** How long a component may take to recover from a fault and still not count as healthy. */
  static final long RECOVERY_MICROS = 1_000_000;

  final Spans registered = new Spans();

  /** One component's spans do not overlap. */
  final Spans silent = new Spans();

  /** Its host's agent could not report. One component's spans do not overlap. */
  final Spans unreported = new Spans();

  final Spans unwell = new Spans();

  /** How far two machines' times may be from their true order. */
  final long doubtMicros;

  Presence(History history, Revokes revokes, Fleet fleet, Faults faults) {
    doubtMicros = 2 * history.clocks.worstErrorMicros();
    Map<Integer, List<Fault>> hits = new HashMap<>();
    for (Fault fault : faults.applied) {
      fault.hit().stream().forEach(c -> hits.computeIfAbsent(c, _ -> new ArrayList<>()).add(fault));
    }
    Map<Integer, NavigableSet<Long>> expiries = expiries(revokes);
    for (Life life : fleet.lives) {
      List<Fault> its = hits.getOrDefault(life.component, List.of());
      addSilences(silent, life, its, Fault::silences);
      silent.add(life.component, life.ended, Fleet.NEVER);
      addSilences(unreported, life, its, Fault::silencesHost);
      addUnwell(life, its);
      addRegistered(life, its, expiries.getOrDefault(life.component, new TreeSet<>()), history);
    }
  }

  /** Lifting one fault may undo another on the same victim, so any lift ends a silence. */
  private static void addSilences(
      Spans spans, Life life, List<Fault> faults, Predicate<Fault> silences) {
    long covered = 0;
    for (Fault fault : faults) {
      long firstLift =
          faults.stream()
              .mapToLong(Fault::lifted)
              .filter(lifted -> lifted >= fault.began())
              .reduce(life.ended, Math::min);
      if (silences.test(fault)) {
        spans.add(life.component, Math.max(covered, fault.inForce() + SIGNAL_MICROS), firstLift);
        covered = Math.max(covered, firstLift);
      }
    }
  }

  private void addUnwell(Life life, List<Fault> faults) {
    unwell.add(life.component, 0, life.next(true, 0));
    unwell.add(life.component, life.ended - RECOVERY_MICROS, Fleet.NEVER);
    for (Fault fault : faults) {
      if (fault.disables()) {
        unwell.add(life.component, fault.began(), fault.lifted() + RECOVERY_MICROS);
      }
    }
  }

  /**
   * A component is registered from when it holds a lease until it may have been evicted, or may
   * have begun to leave. Eviction follows a lapse that it or a receipt has shown, or a fault.
   */
  private void addRegistered(
      Life life, List<Fault> faults, NavigableSet<Long> expiries, History history) {
    long present =
        life.ended == Fleet.NEVER
            ? life.lastWorking
            : Math.max(life.lastWorking, life.ended - history.boundMicros());
    for (long from = life.next(true, 0); from < present; ) {
      long to = Math.min(present, life.next(false, from));
      Long expiry = expiries.ceiling(from);
      to = expiry == null ? to : Math.min(to, expiry);
      for (Fault fault : faults) {
        if (fault.disables() && fault.lifted() > from) {
          to = Math.min(to, fault.began());
        }
      }
      registered.add(life.component, from, to);
      from = life.next(true, Math.max(from, to) + 1);
    }
  }

  /** For each component, when each run of receipts began that showed its lease as expired. */
  private static Map<Integer, NavigableSet<Long>> expiries(Revokes revokes) {
    Map<Integer, NavigableSet<Long>> expiries = new HashMap<>();
    IdSet previous = IdSet.EMPTY;
    for (Revoke revoke : revokes.all()) {
      Completed receipt = revoke.receipt;
      if (receipt != null && !receipt.leaseExpired().equals(previous)) {
        previous = receipt.leaseExpired();
        previous.stream()
            .forEach(
                c -> expiries.computeIfAbsent(c, _ -> new TreeSet<>()).add(revoke.due.micros()));
      }
    }
    return expiries;
  }
}
