package io.fenceline.log.pacing;

/**
 * Follows the median of some durations, by a step of a thirty-second towards each. One long stall
 * therefore moves it no more than one ordinary sample does.
 */
public final class RunningMedian {
  private static final long LEAST_NANOS = 100_000;

  private long nanos;

  public RunningMedian(long firstGuessNanos) {
    nanos = firstGuessNanos;
  }

  public void add(long sampleNanos) {
    nanos = Math.max(LEAST_NANOS, nanos + Long.compare(sampleNanos, nanos) * (nanos / 32));
  }

  public long nanos() {
    return nanos;
  }
}
