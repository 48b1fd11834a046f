package io.fenceline.raft.service;

/** The mean of a quantity over the last half second or so. Any thread may call. */
public final class RecentMean {
  /** One pause of the observer, however long, must not fill the whole memory. */
  static final int LONGEST_GAP_MILLIS = 250;

  private static final double MEMORY_MILLIS = 500;

  private double mean;

  /** The quantity has had this value for so long. */
  public synchronized void add(double value, long forMillis) {
    mean += (value - mean) * -Math.expm1(-Math.min(forMillis, LONGEST_GAP_MILLIS) / MEMORY_MILLIS);
  }

  public synchronized double get() {
    return mean;
  }
}
