package io.fenceline.log.pacing;

/**
 * Limits recurring work whose cost grows with the fleet. Tokens are nanoseconds, and one accrues in
 * each nanosecond. A small fleet never empties the bucket, and so never waits; a large one is paced
 * in proportion to its size.
 */
public final class TokenBucket {
  private final long burstNanos;
  private long readyNanos;

  /** The bucket starts full, and holds {@code burstNanos} at most. */
  public TokenBucket(long burstNanos, long nowNanos) {
    this.burstNanos = burstNanos;
    readyNanos = nowNanos - burstNanos;
  }

  /** Zero or less if work may start. */
  public long nanosUntilReady(long nowNanos) {
    return readyNanos - nowNanos;
  }

  public boolean isReady(long nowNanos) {
    return nanosUntilReady(nowNanos) <= 0;
  }

  /** Work is paid for afterwards, so it may leave the bucket in debt. */
  public void spend(long costNanos, long nowNanos) {
    readyNanos = nowNanos - Math.min(nowNanos - readyNanos, burstNanos) + costNanos;
  }
}
