package io.fenceline.protocol;

/**
 * Names the long frames that have crossed one link from a node to a feeder, so that a catch-up
 * crosses it once however many hosts need it. Both ends count the same frames in the same order, as
 * with HPACK's dynamic table, and so agree on which the feeder still has without asking.
 */
public final class KeptFrames {
  private static final int SHORTEST_BYTES = 2 << 10;
  private static final long KEPT_BYTES = 64 << 20;

  private long total;

  public static boolean isKept(int bytes) {
    return bytes >= SHORTEST_BYTES;
  }

  /** Counts a frame that {@link #isKept}, and returns its name: the bytes counted before it. */
  public long add(int bytes) {
    total += bytes;
    return total - bytes;
  }

  /** All that it has counted, kept or not. */
  public long totalBytes() {
    return total;
  }

  public boolean has(long name) {
    return total - name <= KEPT_BYTES;
  }
}
