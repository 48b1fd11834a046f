package io.fenceline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How much of one kind of call a node may have unanswered, in the unit of {@link Exchange#weight}.
 *
 * <p>A window must hold the rate times the delay, and both differ a hundredfold between logs. So it
 * doubles in each round trip while answers come about as fast as they ever do. Once they come
 * later, more calls would only queue at the node, in front of other callers, and it narrows again.
 * journal/windows-by-rate-and-delay.md has the figures.
 */
final class Window {
  /** A refusal leaves at least this part of the usual size. */
  private static final int NARROWEST_PART = 8;

  /** For so long after a refusal it grows slowly, since the node would refuse the growth. */
  private static final long WARY_NANOS = SECONDS.toNanos(1);

  private static final int WARY_GROWTH_PART = 8;

  /** Late answers halve it in a round trip at most. */
  private static final double STEEPEST_FALL = -0.5;

  /** The quickest answer is remembered for between once and twice this, since paths change. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(5);

  /** A kind that gathers sends about so many lines in a round trip, unless they are full. */
  private static final int LINES_PER_ROUND_TRIP = 8;

  private static final long LONGEST_GATHERING_NANOS = MILLISECONDS.toNanos(10);
  private static final long UNKNOWN_NANOS = Long.MAX_VALUE;

  private final int usual;
  private final int widest;
  private final long slackNanos;
  private double size;
  private int unanswered;

  /**
   * As the last call left. It grows only while half is in use, or a burst would all come at once.
   */
  private int inUse;

  private long releasedNanos;
  private long pausedUntilNanos;
  private long waryUntilNanos;
  private long servingUntilNanos;
  private long forgetNanos;
  private long quickestNanos = UNKNOWN_NANOS;
  private long quickestBeforeNanos = UNKNOWN_NANOS;

  /**
   * Makes a window of the usual size. If that is also its widest, it never changes or pauses.
   *
   * @param slackMillis how much later than the quickest an answer may come, and still widen it
   */
  Window(int usual, int widest, long slackMillis, long nowNanos) {
    this.usual = usual;
    this.widest = widest;
    this.slackNanos = MILLISECONDS.toNanos(slackMillis);
    restart(nowNanos);
  }

  static Window fixed(int size, long nowNanos) {
    return new Window(size, size, 1, nowNanos);
  }

  /** Forgets what it has learnt of the node. */
  void restart(long nowNanos) {
    size = usual;
    pausedUntilNanos = nowNanos;
    waryUntilNanos = nowNanos;
    servingUntilNanos = nowNanos;
    releasedNanos = nowNanos;
    forgetNanos = nowNanos + MEMORY_NANOS;
    quickestNanos = UNKNOWN_NANOS;
    quickestBeforeNanos = UNKNOWN_NANOS;
  }

  /** The same, and leaves the node's first round trips to other kinds. */
  void restartNarrow(long nowNanos) {
    restart(nowNanos);
    narrowTo(0);
  }

  boolean hasRoom(long nowNanos) {
    return unanswered < size && nowNanos - pausedUntilNanos >= 0;
  }

  /**
   * Lets the calls that have gathered leave, and returns 0, or says how long they should still wait
   * for company. That costs a sixteenth of a round trip on average, and nothing for a caller that
   * has few calls open.
   */
  long releaseGathered(long nowNanos) {
    long restNanos = Math.min(LONGEST_GATHERING_NANOS, quickest() / LINES_PER_ROUND_TRIP);
    long leftNanos = releasedNanos + restNanos - nowNanos;
    if (unanswered >= LINES_PER_ROUND_TRIP && leftNanos > 0) {
      return leftNanos;
    }
    releasedNanos = nowNanos;
    return 0;
  }

  private long quickest() {
    return Math.min(quickestNanos, quickestBeforeNanos);
  }

  void sent(int weight) {
    unanswered += weight;
    inUse = unanswered;
  }

  /** A reply has begun, or its exchange has failed. */
  void freed(int weight) {
    unanswered -= weight;
    assert unanswered >= 0 : "a request was answered twice";
  }

  /** The node has done a call's work, and so has room for more. */
  void served(int weight, long sentNanos, long nowNanos) {
    long tookNanos = nowNanos - sentNanos;
    if (nowNanos - forgetNanos >= 0) {
      forgetNanos = nowNanos + MEMORY_NANOS;
      quickestBeforeNanos = quickestNanos;
      quickestNanos = UNKNOWN_NANOS;
    }
    quickestNanos = Math.min(quickestNanos, tookNanos);
    // It answers for a round trip ago, so it eases off on the way to the slack, or would overshoot.
    double headroom = size < usual ? 1 : 1 - (double) (tookNanos - quickest()) / slackNanos;
    resize(weight, headroom, nowNanos);
  }

  /**
   * The node has refused a call for good. That may not have reached the log, so it is not timed.
   */
  void declined(int weight, long nowNanos) {
    resize(weight, 1, nowNanos);
  }

  private void resize(int weight, double headroom, long nowNanos) {
    pausedUntilNanos = nowNanos;
    servingUntilNanos = nowNanos + WARY_NANOS;
    if (headroom < 0) {
      size = Math.max(usual, size + weight * Math.max(headroom, STEEPEST_FALL));
    } else if (size < usual || 2.0 * inUse >= size) {
      boolean wary = nowNanos - waryUntilNanos < 0;
      size = Math.min(widest, size + weight * headroom / (wary ? WARY_GROWTH_PART : 1));
    }
  }

  /**
   * The node has no room for more than it still holds. Nothing goes until it serves one of those or
   * its hint has passed, so a backlog costs it no refusals.
   *
   * @param again whether the call was refused before. While others pass, the reason is its own.
   */
  void refused(long hintMillis, boolean again, long nowNanos) {
    if (usual < widest && !(again && nowNanos - servingUntilNanos < 0)) {
      narrowTo(unanswered);
      pausedUntilNanos = nowNanos + MILLISECONDS.toNanos(hintMillis);
      waryUntilNanos = nowNanos + WARY_NANOS;
    }
  }

  private void narrowTo(int held) {
    if (usual < widest) {
      size = Math.min(size, Math.max(held, Math.max(1, usual / NARROWEST_PART)));
    }
  }
}
