package io.fenceline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many times its usual window a node may leave unanswered. A window carries its size in each
 * round trip, so one that suits a single site would throttle a log that spans regions. The quickest
 * answer measures the distance, since a queue lengthens all the others.
 */
final class WindowScale {
  private static final long USUAL_ANSWER_NANOS = MILLISECONDS.toNanos(10);

  /**
   * A node refuses a client that has twice the usual window open, and each refusal is sent again.
   */
  private static final double WIDEST = 1.75;

  /** The first answers of a new leader are slow wherever it is. */
  private static final int LEAST_ANSWERS = 100;

  private long quickestNanos = Long.MAX_VALUE;
  private long answers;

  /** Takes the time of a call that a majority had to confirm. */
  void answered(long nanos) {
    quickestNanos = Math.min(quickestNanos, nanos);
    answers++;
  }

  double get() {
    return answers < LEAST_ANSWERS
        ? 1
        : Math.max(1, Math.min(WIDEST, (double) quickestNanos / USUAL_ANSWER_NANOS));
  }
}
