package io.fenceline.guard.internal.core;

import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.shm.Table;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A guard's lease from its agent: read the clock, ask, and count the answer from that reading. One
 * thread at a time asks and takes answers, and any thread may look.
 */
final class GuardLease {
  /** Far enough in the past that no subtraction overflows. */
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final long ANSWER_POLL_NANOS = 50_000_000;

  private final GuardSlot slot;
  private final Clock clock;

  private volatile long serial;
  private long askedAtNanos = NEVER;
  private volatile boolean awaitingAnswer;
  private volatile long endNanos = NEVER;
  private volatile long renewedAtNanos = NEVER;
  private volatile long position;
  private volatile long grantedSerial;
  private final AtomicLong recalledSerial = new AtomicLong();

  GuardLease(GuardSlot slot, Clock clock) {
    this.slot = slot;
    this.clock = clock;
  }

  long endNanos() {
    return endNanos;
  }

  /**
   * Whether slot and table are undamaged, and the table is no older than any this guard knew of.
   */
  boolean fits(Table table) {
    // Each is read before the table, since both may rise meanwhile.
    long least = Math.max(position, slot.scannedPosition());
    long seen = slot.acknowledged();
    return seen >= 0
        && Math.max(least, seen) <= table.position()
        && serial <= table.leaseSerial()
        && recalledSerial.get() <= table.recalledSerial();
  }

  /** Whether the agent has taken it back. Open effects keep their deadlines, and none may start. */
  boolean isRecalled(Table table) {
    long recalled = table.recalledSerial();
    if (recalled > recalledSerial.get()) {
      recalledSerial.accumulateAndGet(recalled, Math::max);
    }
    return grantedSerial <= recalledSerial.get();
  }

  /** Whether the agent that recalled it has stopped waiting for the effects that are open. */
  boolean isFinallyRecalled(Table table) {
    return grantedSerial <= table.finallyRecalledSerial();
  }

  boolean hasAnswer() {
    return awaitingAnswer && slot.answerNanos(serial) >= 0;
  }

  /** When the last request that was granted was made. */
  long renewedAtNanos() {
    return renewedAtNanos;
  }

  /** When an effect that starts from now on may first need aborting, on this lease or the next. */
  long nextAbortNanos(long abortLeadNanos, long nowNanos) {
    if (endNanos - abortLeadNanos > nowNanos) {
      return endNanos - abortLeadNanos;
    }
    boolean answerMayCount =
        awaitingAnswer && nowNanos - askedAtNanos < LeaseTerms.MAX_LEASE_MILLIS * 1_000_000L;
    return answerMayCount ? nowNanos + ANSWER_POLL_NANOS : Long.MAX_VALUE;
  }

  void askIfOffered(long offeredSerial) {
    if (offeredSerial > serial) {
      serial = offeredSerial;
      askedAtNanos = clock.bootNanos();
      awaitingAnswer = true;
      slot.ask(serial, askedAtNanos);
    }
  }

  /** Takes the answer if there is one, and says whether it made the lease longer. */
  boolean takeAnswer() {
    long leftNanos = awaitingAnswer ? slot.answerNanos(serial) : -1;
    long answerPosition = leftNanos < 0 ? -1 : slot.answerPosition();
    if (answerPosition < 0) {
      return false;
    }
    renewedAtNanos = askedAtNanos;
    position = Math.max(position, answerPosition);
    long before = endNanos;
    endNanos = Math.max(endNanos, askedAtNanos + leftNanos);
    grantedSerial = serial;
    awaitingAnswer = false;
    return endNanos > before;
  }
}
