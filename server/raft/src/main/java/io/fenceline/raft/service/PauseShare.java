package io.fenceline.raft.service;

/**
 * The share of the last half second or so in which a thread that wanted to run could not. A
 * throttled or starved process shows it, and one that is only busy does not.
 */
public final class PauseShare {
  /** Lateness up to this is a scheduler's ordinary turn-taking. */
  private static final int USUAL_LATENESS_MILLIS = 20;

  private final RecentMean share = new RecentMean();

  /** The thread slept for a period, and ran again after a gap. */
  public void woke(long periodMillis, long gapMillis) {
    double gap = Math.min(gapMillis, RecentMean.LONGEST_GAP_MILLIS);
    share.add(gap - periodMillis > USUAL_LATENESS_MILLIS ? 1 - periodMillis / gap : 0, gapMillis);
  }

  public int percent() {
    return (int) (100 * share.get());
  }
}
