package io.fenceline.raft.election;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.transport.PeerTimings;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A follower's opinion of whether its leader is gone. It reads no clock: times are milliseconds on
 * the caller's. Being wrong costs little, since a campaign needs a majority that thinks the same.
 */
public final class FailureDetector {

  /** What a dead leader sent before its connection closed has arrived within this long. */
  static final int IN_FLIGHT_MILLIS = 15;

  private static final int MEMORY_MILLIS = 10_000;
  private static final long CONNECTED = Long.MAX_VALUE;

  private @Nullable Member leader;
  private long term;
  private long heardMillis;
  private long closedMillis = CONNECTED;
  private long longestGapMillis;
  private long longestGapEndMillis;

  public void heard(Member from, long inTerm, long nowMillis) {
    long gapMillis = leader != null && inTerm == term ? nowMillis - heardMillis : 0;
    // A leader that survives a longer gap was heard by others, so the fault was on this node's
    // side.
    gapMillis = gapMillis > PeerTimings.LONGEST_LEADER_SILENCE ? 0 : gapMillis;
    if (inTerm != term
        || gapMillis >= longestGapMillis
        || nowMillis - longestGapEndMillis > MEMORY_MILLIS) {
      longestGapMillis = gapMillis;
      longestGapEndMillis = nowMillis;
    }
    leader = from;
    term = inTerm;
    heardMillis = nowMillis;
  }

  /** Leaves out time in which this node itself was paused. */
  void discountOwnPause(long millis, long nowMillis) {
    heardMillis = Math.min(heardMillis + millis, nowMillis);
  }

  /** The leader that was heard last, in any term. */
  public @Nullable Member leader() {
    return leader;
  }

  public long term() {
    return term;
  }

  public long heardMillis() {
    return heardMillis;
  }

  /** Whether the leader fell silent as its connection closed. Call often, to note when that was. */
  boolean hasDied(Predicate<Member> connected, long nowMillis) {
    boolean open = leader != null && connected.test(leader);
    closedMillis = open ? CONNECTED : Math.min(closedMillis, nowMillis);
    // A leader that speaks after the close is alive, and only this node's way to it is broken.
    return !open
        && heardMillis - closedMillis < IN_FLIGHT_MILLIS
        && nowMillis - heardMillis >= IN_FLIGHT_MILLIS;
  }

  /** When the leader will have been silent for too long, on a healthy network. */
  long overdueAtMillis() {
    return heardMillis
        + Math.clamp(
            2 * longestGapMillis, PeerTimings.LEADER_SILENCE, PeerTimings.LONGEST_LEADER_SILENCE);
  }
}
