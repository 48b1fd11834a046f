package io.fenceline.raft.service;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long ago the leader had applied what this node has yet to. A count of entries cannot tell
 * that, since one may hold thousands of revokes.
 *
 * <p>Its time passes only while there is a leader. Without one nothing can be applied, and a long
 * election must not make sound nodes look late.
 */
public final class ApplyLag {
  private static final long SPACING_MILLIS = 100;

  private record Sighting(long index, long millis) {}

  private final Deque<Sighting> unreached = new ArrayDeque<>();
  private long ledMillis;

  /** This node has followed a leader for so much longer, which had lately applied that index. */
  public synchronized void followed(long gapMillis, long leadersIndex) {
    ledMillis += gapMillis;
    Sighting last = unreached.peekLast();
    if (last == null
        || (leadersIndex > last.index() && ledMillis - last.millis() >= SPACING_MILLIS)) {
      unreached.addLast(new Sighting(leadersIndex, ledMillis));
    }
  }

  public synchronized long millis(long appliedIndex) {
    while (!unreached.isEmpty() && unreached.getFirst().index() <= appliedIndex) {
      unreached.removeFirst();
    }
    return unreached.isEmpty() ? 0 : ledMillis - unreached.getFirst().millis();
  }
}
