package io.fenceline.log.intake;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Releases light requests to the log together, once the fleet has answered for those before them.
 *
 * <p>A request that goes alone costs a round of Raft, a feed and a report for every host, and a
 * seal. In a storm those packets queue, and delay every stage. So the next requests wait until the
 * last ones' seal is ready, and share its append. That is the <em>beat</em>: each has one commit,
 * one feed for each host and one report. The fleet's own speed clocks it.
 *
 * <p>A time limit keeps slow or distant hosts from setting the pace, and beats then overlap. A
 * request after a pause waits for nothing. Nor does a burst, which is worth its packets.
 *
 * <p>Invariant: requests are released in the order in which they came.
 */
public final class Beat {
  /** The time limit grows with the packets that a beat costs. */
  private static final long LIMIT_PER_HOST_NANOS = 50_000;

  private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A request of this weight is a batch, or part of a burst. */
  private static final int HEAVY = RequestWeigher.ENTRY_WEIGHT + 16;

  /**
   * A beat of so many requests lasts {@link #RUSH_NANOS} at least. At such rates the commits are
   * the cost, whatever the fleet.
   */
  private static final int RUSH_REQUESTS = 8;

  private static final long RUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Deque<Runnable> waiting = new ArrayDeque<>();

  /** The next beat begins between these, as soon as the last has been answered. */
  private long earliestNanos;

  private long latestNanos;
  private boolean answered;

  /** Whether a heavy request has come since the last step. */
  private boolean hurried;

  public Beat(long nowNanos) {
    earliestNanos = nowNanos;
    latestNanos = nowNanos;
  }

  /** Takes what sends a request on. */
  public void add(int weight, Runnable release) {
    waiting.add(release);
    hurried |= weight >= HEAVY;
  }

  /** Takes whether all that was released has been applied, and its seals proposed. */
  public void answered(boolean all) {
    answered = all;
  }

  /** Releases what is due. */
  public void step(int hosts, long nowNanos) {
    if (hurried) {
      // The end of a burst may be light, and must not wait either.
      hurried = false;
      earliestNanos = nowNanos;
      latestNanos = nowNanos;
      flush();
    } else if (nanosUntilDue(nowNanos) <= 0) {
      long leastNanos = waiting.size() >= RUSH_REQUESTS ? RUSH_NANOS : 0;
      earliestNanos = nowNanos + leastNanos;
      latestNanos = nowNanos + Math.clamp(hosts * LIMIT_PER_HOST_NANOS, leastNanos, LONGEST_NANOS);
      answered = false;
      flush();
    }
  }

  public long nanosUntilDue(long nowNanos) {
    return waiting.isEmpty() ? Long.MAX_VALUE : nanosOfRest(nowNanos);
  }

  /**
   * Until the next beat, unless answers come sooner. Zero or less if a request would go at once.
   */
  public long nanosOfRest(long nowNanos) {
    return (answered ? earliestNanos : latestNanos) - nowNanos;
  }

  public void flush() {
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
