package io.fenceline.raft.transport;

import java.util.Collection;

/**
 * How much longer than usual a node waits for the others, because they have been slow to answer.
 * Fixed limits that replace a leader within a second would, on a slow network or a starved machine,
 * replace every leader before it had done anything. None of this bears on safety.
 */
public final class AdaptiveTimeout {
  /** The usual limits are made for round trips up to this. */
  private static final int USUAL_ROUND_TRIP_MILLIS = 60;

  private volatile int extraMillis;

  /** Zero on a healthy network. An election, or the gap between heartbeats, is two round trips. */
  public int extraMillis() {
    return extraMillis;
  }

  /**
   * Uses the round trips to the nearest nodes that make a majority with this one. So neither a slow
   * minority nor a failing leader delays an election.
   *
   * @param others the other members that have answered lately
   */
  public void adjust(Collection<RoundTrip> others, int members) {
    int[] millis = others.stream().mapToInt(RoundTrip::longMillis).sorted().toArray();
    int needed = Math.min(members / 2, millis.length);
    if (needed > 0) {
      extraMillis = 2 * Math.max(0, millis[needed - 1] - USUAL_ROUND_TRIP_MILLIS);
    }
  }
}
