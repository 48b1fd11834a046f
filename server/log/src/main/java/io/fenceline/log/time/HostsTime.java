package io.fenceline.log.time;

/**
 * What the sampled hosts say against the nodes' time. They can put a revoke off, and bring nothing
 * forward.
 *
 * @param passedMicros this has passed if most of them are right
 * @param areBehind whether most of them tell an earlier time, and were not just read long ago
 */
public record HostsTime(long passedMicros, boolean areBehind) {
  public static final HostsTime UNKNOWN = new HostsTime(Long.MAX_VALUE, false);
}
