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
    Map.Entry<Long, Long> first = reachedNanos.ceilingEntry(position);
    return first != null && first.getValue() <= nanos;
  }
}
