package io.fenceline.raft.service;

/**
 * The share of the last half second or so in which a thread that wanted to run could not. A
 * throttled or starved process shows it, and one that is only busy does not.
 */
public final class PauseShare {
  /** Lateness up to this is a scheduler's ordinary turn-taking. */
  private static final int USUAL_LATENESS_MILLIS = 20;

  /** One pause, however long, must not pass for starvation. */
  private static final int LONGEST_GAP_MILLIS = 250;

  private static final double MEMORY_MILLIS = 500;

  private double share;

  /** The thread slept for a period, and ran again after a gap. */
  public synchronized void woke(long periodMillis, long gapMillis) {
    double gap = Math.min(gapMillis, LONGEST_GAP_MILLIS);
    double late = gap - periodMillis > USUAL_LATENESS_MILLIS ? 1 - periodMillis / gap : 0;
    share += (late - share) * -Math.expm1(-gap / MEMORY_MILLIS);
  }

  public synchronized int percent() {
    return (int) (100 * share);
  }
}
