package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.pacing.RunningMedian;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Says when receipts have been open for longer than usual, as this node sees them. A revoke that is
 * open while a later one is sealed does not count: it waits for an effect, and not for a feed.
 */
final class Overdue {
  private static final long FIRST_GUESS_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PATIENCE_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A wide fleet's receipts take between these times for each host. Without them the backups would
   * feed everyone, until the usual time had been learnt or for good.
   */
  private static final long LEAST_PER_HOST_NANOS = 15_000;

  private static final long MOST_PER_HOST_NANOS = 50_000;

  /** A host that falls behind while others are late already waits for this part of the patience. */
  private static final int LOOKS_PER_PATIENCE = 4;

  private record Applied(long through, long nanos) {}

  private final Deque<Applied> unsealed = new ArrayDeque<>();
  private final RunningMedian usual = new RunningMedian(FIRST_GUESS_NANOS);
  private long applied;
  private long nextLookNanos;

  int hosts;

  Overdue(long sealedThrough, long nowNanos) {
    nextLookNanos = nowNanos;
    applied = sealedThrough;
  }

  void applied(long position, long nowNanos) {
    if (position > applied) {
      applied = position;
      unsealed.addLast(new Applied(position, nowNanos));
    }
  }

  void sealed(long position, long nowNanos) {
    applied = Math.max(applied, position);
    Applied newest = null;
    while (!unsealed.isEmpty() && unsealed.getFirst().through() <= position) {
      newest = unsealed.removeFirst();
    }
    if (newest != null) {
      usual.add(nowNanos - newest.nanos());
    }
  }

  long patienceNanos() {
    return Math.min(expectedNanos() * 3 / 2, longestPatienceNanos());
  }

  /** A summary must except a host before its backup feeds it, or it would hide that report. */
  long lateNanos() {
    return Math.min(expectedNanos(), longestPatienceNanos() * 3 / 4);
  }

  private long expectedNanos() {
    return Math.max(usual.nanos(), hosts * LEAST_PER_HOST_NANOS);
  }

  private long longestPatienceNanos() {
    return LONGEST_PATIENCE_NANOS + hosts * MOST_PER_HOST_NANOS;
  }

  /** Zero or less if {@link #look} would find something. */
  long nanosUntil(long nowNanos) {
    return unsealed.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(
            unsealed.getFirst().nanos() + patienceNanos() - nowNanos, nextLookNanos - nowNanos);
  }

  /** The latest revoke that is overdue, or 0 if none is or the last look was too recent. */
  long look(long nowNanos) {
    if (nanosUntil(nowNanos) > 0) {
      return 0;
    }
    long patienceNanos = patienceNanos();
    nextLookNanos = nowNanos + Math.max(patienceNanos, FIRST_GUESS_NANOS) / LOOKS_PER_PATIENCE;
    return unsealed.stream()
        .takeWhile(each -> nowNanos - each.nanos() >= patienceNanos)
        .mapToLong(Applied::through)
        .max()
        .orElse(0);
  }
}
