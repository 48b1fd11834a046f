package io.fenceline.log.intake;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Group commit with a least interval: it releases light requests to the log together.
 *
 * <p>Each revoke or grant that commits alone costs a round of Raft, a feed and a report for every
 * host, and a seal. In a storm those packets queue on the log's nodes, and delay every stage. So
 * once some requests have gone, the next ones wait for as long as a round of the feed usually keeps
 * the fleet busy. That is the <em>beat</em>: each has one commit, one feed for each host and one
 * report.
 *
 * <p>A request after a pause waits for nothing. Nor does a burst, which is worth its packets.
 * Invariant: requests are released in the order in which they came.
 */
public final class RequestPacer {
  private static final long INTERVAL_PER_HOST_NANOS = 50_000;
  public static final long LONGEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A request of this weight is a batch, or part of a burst. */
  private static final int HEAVY = RequestWeigher.ENTRY_WEIGHT + 16;

  /**
   * From 4,000 items a second, commits are the cost whatever the fleet, and the beat has a floor.
   */
  private static final int RUSH_ITEMS = 400;

  private static final long RUSH_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private long readyNanos;
  private long windowNanos;
  private int itemsInWindow;
  private boolean rush;

  /** Whether a heavy request has come since the last step. */
  private boolean hurried;

  public RequestPacer(long nowNanos) {
    readyNanos = nowNanos;
    windowNanos = nowNanos;
  }

  /** Takes what sends a request on. */
  public void add(int weight, Runnable release) {
    waiting.add(release);
    itemsInWindow += weight >= HEAVY ? 0 : weight - RequestWeigher.ENTRY_WEIGHT;
    if (weight >= HEAVY) {
      hurried = true;
      flush();
    }
  }

  /**
   * Releases what is due.
   *
   * @param roundNanos what a round of the feed usually takes, apart from distance
   */
  public void step(int hosts, long roundNanos, long nowNanos) {
    if (nowNanos - windowNanos >= RUSH_WINDOW_NANOS) {
      rush = itemsInWindow >= RUSH_ITEMS;
      windowNanos = nowNanos;
      itemsInWindow = 0;
    }
    if (!hurried && nanosUntilDue(nowNanos) > 0) {
      return;
    }
    long longestNanos = Math.min(hosts * INTERVAL_PER_HOST_NANOS, LONGEST_INTERVAL_NANOS);
    long interval = Math.max(Math.min(roundNanos, longestNanos), rush ? RUSH_INTERVAL_NANOS : 0);
    // The end of a burst may be light, and must not wait either.
    readyNanos = nowNanos + (hurried ? 0 : interval);
    hurried = false;
    flush();
  }

  public long nanosUntilDue(long nowNanos) {
    return waiting.isEmpty() ? Long.MAX_VALUE : nanosOfRest(nowNanos);
  }

  /** Until the next beat. Zero or less if a request would go at once. */
  public long nanosOfRest(long nowNanos) {
    return readyNanos - nowNanos;
  }

  public void flush() {
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
