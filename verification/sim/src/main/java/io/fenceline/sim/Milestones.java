package io.fenceline.sim;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When a table or a guard first reached each position. */
final class Milestones {
  private final NavigableMap<Long, Long> reachedNanos = new TreeMap<>();

  void reached(long position, long nowNanos) {
    if (reachedNanos.isEmpty() || position > reachedNanos.lastKey()) {
      reachedNanos.put(position, nowNanos);
    }
  }

  boolean reachedBy(long position, long nanos) {
    return nanosOf(position) <= nanos;
  }

  /** The largest number if it never has. */
  long nanosOf(long position) {
    Map.Entry<Long, Long> first = reachedNanos.ceilingEntry(position);
    return first == null ? Long.MAX_VALUE : first.getValue();
  }
}
