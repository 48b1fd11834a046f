package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.pacing.RunningMedian;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Says when receipts have been open for longer than usual, as this node sees them. A revoke that is
 * open while a later one is sealed does not count: it waits for an effect, and not for a feed. Nor
 * does one that the backups have sent already.
 */
final class Overdue {
  private static final long FIRST_GUESS_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PATIENCE_NANOS = MILLISECONDS.toNanos(200);

  private record Applied(long through, long nanos) {}

  private final Deque<Applied> unsealed = new ArrayDeque<>();
  private final Deque<Applied> unsent = new ArrayDeque<>();
  private final RunningMedian usual = new RunningMedian(FIRST_GUESS_NANOS);
  private long applied;

  Overdue(long sealedThrough) {
    applied = sealedThrough;
  }

  void applied(long position, long nowNanos) {
    if (position > applied) {
      applied = position;
      unsealed.addLast(new Applied(position, nowNanos));
      unsent.addLast(unsealed.getLast());
    }
  }

  void sealed(long position, long nowNanos) {
    applied = Math.max(applied, position);
    Applied newest = null;
    while (!unsealed.isEmpty() && unsealed.getFirst().through() <= position) {
      newest = unsealed.removeFirst();
    }
    while (unsent.size() > unsealed.size()) {
      unsent.removeFirst();
    }
    if (newest != null) {
      usual.add(nowNanos - newest.nanos());
    }
  }

  long usualNanos() {
    return usual.nanos();
  }

  /** The backups send everything that has been applied. */
  void sent() {
    unsent.clear();
  }

  /** Zero or less if they are overdue. */
  long nanosUntil(long nowNanos) {
    long patienceNanos = Math.min(usual.nanos() * 3 / 2, LONGEST_PATIENCE_NANOS);
    return unsent.isEmpty() ? Long.MAX_VALUE : unsent.getFirst().nanos() + patienceNanos - nowNanos;
  }
}
