package io.fenceline.guard.host;

import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;

/** A guard's lease from its agent: read the clock, ask, and count the answer from that reading. */
final class GuardLease {
  /** Far enough in the past that no subtraction overflows. */
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final long ANSWER_POLL_NANOS = 50_000_000;

  private final GuardSlot slot;
  private final Clock clock;

  private long serial;
  private long askedAtNanos = NEVER;
  private boolean awaitingAnswer;
  private long endNanos = NEVER;
  private long renewedAtNanos = NEVER;
  private long position;
  private long grantedSerial;
  private long recalledSerial;

  GuardLease(GuardSlot slot, Clock clock) {
    this.slot = slot;
    this.clock = clock;
  }

  long endNanos() {
    return endNanos;
  }

  /** Whether slot and table are sound, and the table is no older than any this guard knew of. */
  boolean fits(Table table) {
    long seen = slot.acknowledged();
    return seen >= 0
        && table.position() >= Math.max(position, seen)
        && table.leaseSerial() >= serial
        && table.recalledSerial() >= recalledSerial;
  }

  /** Whether the agent has taken it back. Open effects keep their deadlines, and none may start. */
  boolean isRecalled(Table table) {
    recalledSerial = Math.max(recalledSerial, table.recalledSerial());
    return grantedSerial <= recalledSerial;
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
      slot.ask(serial);
    }
  }

  /** Takes the answer if there is one, and says whether it made the lease longer. */
  boolean takeAnswer() {
    long leftNanos = awaitingAnswer ? slot.answerNanos(serial) : -1;
    long answerPosition = leftNanos < 0 ? -1 : slot.answerPosition();
    if (answerPosition < 0) {
      return false;
    }
    awaitingAnswer = false;
    grantedSerial = serial;
    renewedAtNanos = askedAtNanos;
    position = Math.max(position, answerPosition);
    long before = endNanos;
    endNanos = Math.max(endNanos, askedAtNanos + leftNanos);
    return endNanos > before;
  }
}
