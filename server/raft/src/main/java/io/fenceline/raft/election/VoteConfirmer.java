package io.fenceline.raft.election;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Defers counting a candidate's votes until there are enough, then counts each only if its voter is
 * still running.
 *
 * <p>The votes that elect a leader were thus all held at one moment. Otherwise a voter could lose
 * its disk, pass the start gate before the others had voted, and promise the same term twice.
 */
public final class VoteConfirmer {
  private final Member self;
  private final Map<Member, Runnable> held = new HashMap<>();
  private long term;

  public VoteConfirmer(Member self) {
    this.self = self;
  }

  /**
   * Notes a vote, and returns what is to be run now.
   *
   * @param confirm asks the voter whether it has restarted since, and counts its vote if not
   */
  public synchronized List<Runnable> granted(
      long voteTerm, Member voter, Membership membership, Runnable confirm) {
    if (voteTerm < term) {
      return List.of();
    }
    if (voteTerm > term) {
      term = voteTerm;
      held.clear();
    }
    // A vote that comes after the others were confirmed cannot be counted with them.
    if (isEnough(membership)) {
      return List.of();
    }
    held.put(voter, confirm);
    return isEnough(membership) ? List.copyOf(held.values()) : List.of();
  }

  private boolean isEnough(Membership membership) {
    return membership.isQuorum(member -> member.equals(self) || held.containsKey(member));
  }
}
