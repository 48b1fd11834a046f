package io.fenceline.api.endpoint;

import io.fenceline.history.Endings;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.receipt.HoldStep.Action;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Revoke;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One grant's past, as far as the ledger and the history know it. Its methods block.
 *
 * <p>A grant has a <em>life</em> for each time that it was given. The history says where each life
 * ended, but no record says where one began, and the ledger keeps only the time at which the last
 * one did. Most answers need neither, since <b>a grant cannot be given while a hold covers it</b>.
 * So holds that overlap, back from a moment at which it was live, all fell within that one life.
 */
final class GrantPast {
  /** The position at which whatever still stands ends. */
  static final long NOW = Long.MAX_VALUE;

  /** In rising order. */
  enum Known {
    NO,
    PERHAPS,
    YES
  }

  /**
   * The end of a life.
   *
   * @param position for a restore, the first that it skipped
   */
  record Ending(long position, Kind kind) {
    enum Kind {
      REVOKE,
      PERHAPS_REVOKE,
      RESTORE
    }
  }

  /**
   * An unbroken time without access, up to the end of a life.
   *
   * @param receipt the one of its receipts that proves the earliest time
   * @param start the position at which it began
   */
  record Stop(Receipt receipt, long start) {}

  private final PastRecords records;
  private final ListedGrant grant;
  private final NavigableMap<Long, Ending> endings = new TreeMap<>();

  /** From the position that opened each hold or bar, to the one that closed it. */
  private final NavigableMap<Long, Long> holds = new TreeMap<>();

  GrantPast(
      PastRecords records,
      ListedGrant grant,
      Endings.OfGrant ended,
      List<Long> restoredAt,
      List<Revoke> steps) {
    this.records = records;
    this.grant = grant;
    ended.certain().forEach(id -> endings.put(id, new Ending(id, Ending.Kind.REVOKE)));
    ended.perhaps().forEach(id -> endings.put(id, new Ending(id, Ending.Kind.PERHAPS_REVOKE)));
    restoredAt.forEach(at -> endings.put(at, new Ending(at, Ending.Kind.RESTORE)));
    for (Revoke step : steps) {
      if (step.hold() != null && step.hold().closes() != 0) {
        holds.put(step.hold().closes(), step.id());
      }
      if (step.action() == Action.HOLD || step.action() == Action.REVOKE_AND_BAR) {
        holds.put(step.id(), NOW);
      }
    }
    if (grant.getHold() != 0 && !records.isRecovery(grant.getHold())) {
      holds.put(grant.getHold(), NOW);
    }
  }

  List<Ending> endings() {
    return List.copyOf(endings.values());
  }

  /** Where its last life ends, or null if the revoke that ended it was not examined. */
  @Nullable Long lastEnd() {
    if (grant.getLive()) {
      return NOW;
    }
    return endings.isEmpty() ? null : endings.lastKey();
  }

  List<Long> openHolds() {
    List<Long> open = new ArrayList<>(holds.keySet());
    open.removeIf(id -> closing(id) != NOW);
    Recovery last = records.recoveryBefore(NOW);
    if (last != null && (isUnconfirmed() || grant.getHold() == last.id())) {
      open.add(last.id());
    }
    return open.stream().sorted().toList();
  }

  /** A leader of release 0.5.1 or before says so only if no other hold covers the grant. */
  boolean isUnconfirmed() {
    return grant.getLive() && (grant.getUnconfirmed() || records.isRecovery(grant.getHold()));
  }

  /** Whether it was live when this hold, which may be a recovery's, was placed. */
  Known wasLiveAt(Receipt hold) {
    Long end = endings.ceilingKey(hold.id());
    if (end == null && !grant.getLive()) {
      return Known.NO;
    }
    long lifeEnd = end == null ? NOW : end;
    if (hold.hold() != null && hold.action() == Action.HOLD && hold.hold().covered() == 0) {
      return Known.NO;
    }
    long closed = closing(hold.id());
    if (closed >= lifeEnd) {
      return isDoubted(lifeEnd) ? Known.PERHAPS : Known.YES;
    }
    if (closed != 0 && records.receipt(closed).action().revokes()) {
      return Known.NO;
    }
    Recovery recovery = records.isRecovery(hold.id()) ? hold.recovery() : null;
    return beganBy(
        lifeEnd, hold.id(), recovery == null ? hold.accepted().earliest() : recovery.from());
  }

  /** Whether the life that ends there began before the hold at that position and time. */
  private Known beganBy(long lifeEnd, long hold, Instant time) {
    long millis = Math.max(grant.getGrantedMillis(), grant.getRecord().getGrantedMillis());
    if (lifeEnd == NOW && millis == 0) {
      // Grants have had times for longer than there have been holds.
      return Known.YES;
    }
    if (millis == 0) {
      return Known.PERHAPS;
    }
    if (millis <= time.toEpochMilli()) {
      return Known.YES;
    }
    long misdated = grant.getRecord().getMisdatedHoldsFrom();
    boolean inOrder = misdated == 0 || hold < misdated;
    return inOrder && Long.valueOf(lifeEnd).equals(lastEnd()) ? Known.NO : Known.PERHAPS;
  }

  private boolean isDoubted(long lifeEnd) {
    Ending ending = endings.get(lifeEnd);
    return ending != null && ending.kind() == Ending.Kind.PERHAPS_REVOKE;
  }

  /** Whether a recovery still held it at a position within the life that ends at {@code end}. */
  Known wasHeldBy(Recovery recovery, long position, long end) {
    Long before = endings.lowerKey(end);
    if (before != null && before > recovery.id()) {
      return Known.NO;
    }
    boolean isLast = recovery.equals(records.recoveryBefore(end));
    if (isLast && (end == NOW ? isUnconfirmed() : endedAsUnconfirmed(end))) {
      return Known.YES;
    }
    Known carried = beganBy(end, recovery.id(), recovery.from());
    if (carried == Known.NO) {
      return Known.NO;
    }
    if (isLast && end == NOW && records.confirmationAfter(recovery, position) == NOW) {
      return Known.NO;
    }
    if (records.confirmationAfter(recovery, recovery.id()) >= position) {
      return carried;
    }
    // A confirmation does not say which grants it freed.
    return records.emptiedAt(recovery) < position ? Known.NO : Known.PERHAPS;
  }

  private boolean endedAsUnconfirmed(long end) {
    return isRevoke(end) && PastRecords.endsUnconfirmed(records.receipt(end));
  }

  private boolean isRevoke(long end) {
    Ending ending = endings.get(end);
    return ending != null && ending.kind() != Ending.Kind.RESTORE;
  }

  /** Null if it had access until {@code end}, and no receipt speaks of that end. */
  @Nullable Stop stopBefore(long end) {
    List<Long> chain = new ArrayList<>();
    if (isRevoke(end)) {
      chain.add(end);
    }
    long start = end;
    for (long next = end; ; ) {
      Long hold = holds.lowerKey(next);
      Recovery recovery = records.recoveryBefore(next);
      if (recovery != null && (hold == null || recovery.id() > hold)) {
        next = recovery.id();
        if (!recovery.equals(records.recoveryBefore(start))
            || wasHeldBy(recovery, start, end) != Known.YES) {
          continue;
        }
      } else if (hold != null) {
        next = hold;
        if (closing(hold) < start) {
          continue;
        }
      } else {
        break;
      }
      start = next;
      chain.add(start);
    }
    Receipt best = null;
    for (long id : chain.reversed()) {
      Receipt receipt = records.receipt(id);
      if (best != null && receipt.accepted().earliest().isAfter(best.lastStale())) {
        break;
      }
      // A hold of a whole app may wait for other patients' work, and so be overtaken.
      best = best == null || receipt.lastStale().isBefore(best.lastStale()) ? receipt : best;
    }
    return best == null ? null : new Stop(best, start);
  }

  /** The position that closed a hold, {@link #NOW} if it is open, or 0 if it is not known here. */
  private long closing(long hold) {
    return holds.getOrDefault(hold, 0L);
  }
}
