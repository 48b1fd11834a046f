package io.fenceline.log.seal;

/**
 * One host's renewals whose leases may still be running, oldest first. Each has every revoke up to
 * a position, and began before this node saw it.
 *
 * <p>Every node notes every host's renewals, and keeps each for seconds. So they are pairs in one
 * ring, and leave the collector nothing to copy.
 */
final class RunningLeases {
  private long[] ring = new long[4];
  private int first;
  private int used;

  boolean isEmpty() {
    return used == 0;
  }

  long firstPosition() {
    return ring[first];
  }

  long lastPosition() {
    return ring[at(used - 2)];
  }

  void add(long position, long seenNanos) {
    if (used == ring.length) {
      long[] larger = new long[2 * used];
      for (int i = 0; i < used; i++) {
        larger[i] = ring[at(i)];
      }
      ring = larger;
      first = 0;
    }
    ring[at(used++)] = position;
    ring[at(used++)] = seenNanos;
  }

  /** Forgets those that were seen so long ago, or longer. */
  void dropOlderThan(long ageNanos, long nowNanos) {
    while (used > 0 && nowNanos - ring[first + 1] >= ageNanos) {
      first = at(2);
      used -= 2;
    }
  }

  void clear() {
    used = 0;
  }

  private int at(int offset) {
    return (first + offset) & (ring.length - 1);
  }
}
