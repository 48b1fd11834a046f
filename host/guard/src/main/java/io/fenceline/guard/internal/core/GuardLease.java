package io.fenceline.guard.internal.core;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.shm.Table;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A guard's lease from its agent: read the clock, ask, and count the answer from that reading. One
 * thread at a time asks. Any thread may take the answer, and none waits for another.
 */
final class GuardLease {
  /** Far enough in the past that no subtraction overflows. */
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final long ANSWER_POLL_NANOS = 50_000_000;

  private record Request(long serial, long atNanos) {}

  /** What all answers up to that request's have given. */
  private record Held(Request request, long endNanos, long position) {}

  private final GuardSlot slot;
  private final Clock clock;

  private final AtomicReference<Held> held =
      new AtomicReference<>(new Held(new Request(0, NEVER), NEVER, 0));
  private volatile Request asked = new Request(0, NEVER);
  private final AtomicLong recalledSerial = new AtomicLong();

  GuardLease(GuardSlot slot, Clock clock) {
    this.slot = slot;
    this.clock = clock;
  }

  private Held held() {
    return requireNonNull(held.get());
  }

  long endNanos() {
    return held().endNanos;
  }

  /**
   * Whether slot and table are undamaged, and the table is no older than any this guard knew of.
   */
  boolean fits(Table table) {
    // Each is read before the table, since both may rise meanwhile.
    long least = Math.max(held().position, slot.scannedPosition());
    long seen = slot.acknowledged();
    return seen >= 0
        && Math.max(least, seen) <= table.position()
        && asked.serial <= table.leaseSerial()
        && recalledSerial.get() <= table.recalledSerial();
  }

  /** Whether the agent has taken it back. Open effects keep their deadlines, and none may start. */
  boolean isRecalled(Table table) {
    long recalled = table.recalledSerial();
    if (recalled > recalledSerial.get()) {
      recalledSerial.accumulateAndGet(recalled, Math::max);
    }
    return held().request.serial <= recalledSerial.get();
  }

  /** Whether the agent that recalled it has stopped waiting for the effects that are open. */
  boolean isFinallyRecalled(Table table) {
    return held().request.serial <= table.finallyRecalledSerial();
  }

  boolean hasAnswer() {
    long serial = asked.serial;
    return serial > held().request.serial && slot.answerNanos(serial) >= 0;
  }

  /** When the last request that was granted was made. */
  long renewedAtNanos() {
    return held().request.atNanos;
  }

  /** When an effect that starts from now on may first need aborting, on this lease or the next. */
  long nextAbortNanos(long abortLeadNanos, long nowNanos) {
    Held now = held();
    Request last = asked;
    if (now.endNanos - abortLeadNanos > nowNanos) {
      return now.endNanos - abortLeadNanos;
    }
    boolean answerMayCount =
        last.serial > now.request.serial
            && nowNanos - last.atNanos < LeaseTerms.MAX_LEASE_MILLIS * 1_000_000L;
    return answerMayCount ? nowNanos + ANSWER_POLL_NANOS : Long.MAX_VALUE;
  }

  void askIfOffered(long offeredSerial) {
    if (offeredSerial > asked.serial) {
      Request next = new Request(offeredSerial, clock.bootNanos());
      asked = next;
      slot.ask(next.serial, next.atNanos);
    }
  }

  /** Takes the answer, if there is one. */
  void takeAnswer() {
    Request last = asked;
    for (Held before = held(); last.serial > before.request.serial; before = held()) {
      long leftNanos = slot.answerNanos(last.serial);
      long answerPosition = leftNanos < 0 ? -1 : slot.answerPosition();
      if (answerPosition < 0) {
        return;
      }
      long endNanos = Math.max(before.endNanos, last.atNanos + leftNanos);
      held.compareAndSet(
          before, new Held(last, endNanos, Math.max(before.position, answerPosition)));
    }
  }
}
