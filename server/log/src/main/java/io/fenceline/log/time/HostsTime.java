package io.fenceline.log.time;

/**
 * What the sampled hosts say against the nodes' time. They never bring a revoke forward.
 *
 * @param passedMicros this has passed if most of them are right
 * @param reachedMicros most of them have passed this
 * @param areBehind whether most of them tell an earlier time, and were not just read long ago
 * @param areRecent whether any was read within the last second
 */
public record HostsTime(
    long passedMicros, long reachedMicros, boolean areBehind, boolean areRecent) {
  public static final HostsTime UNKNOWN = new HostsTime(Long.MAX_VALUE, 0, false, false);

  /** How far most of them are ahead of that time, or 0 if an ordinary correction would cover it. */
  public long aheadMicros(long wallMicros) {
    return reachedMicros - wallMicros < LogClock.TOLERANCE_MICROS ? 0 : reachedMicros - wallMicros;
  }

  /** Whether most of them tell about that time. */
  public boolean bearOut(long wallMicros) {
    return !equals(UNKNOWN)
        && LogClock.isNear(reachedMicros, wallMicros)
        && LogClock.isNear(passedMicros, wallMicros);
  }
}
