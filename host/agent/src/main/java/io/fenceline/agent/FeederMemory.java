package io.fenceline.agent;

import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Limits what all of a feeder's agents together make it hold. Past a limit, it drops the connection
 * that holds most, whose agent has other parents. The feeder's thread owns it.
 */
final class FeederMemory {
  /** Frames that wait for agents. One that many wait for counts once. */
  static final long MOST_QUEUED_BYTES = 128 << 20;

  /** What is kept of the agents' messages, at their size on the wire. Parsing multiplies that. */
  static final long MOST_HEARD_BYTES = 32 << 20;

  /** A place in a queue, or an array's header and its entry here. */
  private static final int OVERHEAD_BYTES = 32;

  /** One agent's connection. */
  interface Holder {
    long queuedBytes();

    long heardBytes();

    /** Hangs up, and lets go of all that it holds. */
    void drop();
  }

  private final Set<Holder> holders = new LinkedHashSet<>();
  private final IdentityHashMap<byte[], Integer> uses = new IdentityHashMap<>();
  private long queuedBytes;
  private long heardBytes;

  /** How many connections it has, with those that are still shaking hands. */
  int holders() {
    return holders.size();
  }

  void add(Holder holder) {
    holders.add(holder);
  }

  void remove(Holder holder) {
    holders.remove(holder);
  }

  void queued(byte[] frame) {
    boolean isFirst = uses.merge(frame, 1, Integer::sum) == 1;
    queuedBytes += OVERHEAD_BYTES + (isFirst ? frame.length + OVERHEAD_BYTES : 0);
  }

  void released(byte[] frame) {
    boolean wasLast = uses.compute(frame, (_, count) -> count == 1 ? null : count - 1) == null;
    queuedBytes -= OVERHEAD_BYTES + (wasLast ? frame.length + OVERHEAD_BYTES : 0);
  }

  /** Takes a change of a holder's {@link Holder#heardBytes}. */
  void heard(long moreBytes) {
    heardBytes += moreBytes;
  }

  void enforce() {
    while (queuedBytes > MOST_QUEUED_BYTES) {
      dropLargest(Holder::queuedBytes);
    }
    while (heardBytes > MOST_HEARD_BYTES) {
      dropLargest(Holder::heardBytes);
    }
  }

  private void dropLargest(ToLongFunction<Holder> bytes) {
    Collections.max(holders, Comparator.comparingLong(bytes)).drop();
  }
}
