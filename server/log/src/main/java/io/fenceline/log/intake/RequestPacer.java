package io.fenceline.log.intake;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Group commit with a least interval: it releases light requests to the log together.
 *
 * <p>Each revoke or grant that commits alone costs a round of Raft, a feed and a report for every
 * host, and a seal. In a storm those packets queue on the log's nodes, and delay every stage. So
 * once some requests have gone, the next ones wait for an interval that grows with the fleet. They
 * would otherwise have waited for a round of the feed, which now finds an idle network.
 *
 * <p>A request after a pause waits for nothing. Nor does a burst, which is worth its packets.
 * Invariant: requests are released in the order in which they came.
 */
public final class RequestPacer {
  private static final long INTERVAL_PER_HOST_NANOS = 50_000;
  private static final long LONGEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A request of this weight is a batch, or part of a burst. */
  private static final int HEAVY = RequestWeigher.ENTRY_WEIGHT + 16;

  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private long readyNanos;

  /** Whether a heavy request has come since the last step. */
  private boolean hurried;

  public RequestPacer(long nowNanos) {
    readyNanos = nowNanos;
  }

  /** Takes what sends a request on. */
  public void add(int weight, Runnable release) {
    waiting.add(release);
    if (weight >= HEAVY) {
      hurried = true;
      flush();
    }
  }

  /** Releases what is due. */
  public void step(int hosts, long nowNanos) {
    if (!hurried && nanosUntilDue(nowNanos) > 0) {
      return;
    }
    // The end of a burst may be light, and must not wait either.
    long interval = hurried ? 0 : Math.min(hosts * INTERVAL_PER_HOST_NANOS, LONGEST_INTERVAL_NANOS);
    readyNanos = nowNanos + interval;
    hurried = false;
    flush();
  }

  public long nanosUntilDue(long nowNanos) {
    return waiting.isEmpty() ? Long.MAX_VALUE : readyNanos - nowNanos;
  }

  public void flush() {
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
