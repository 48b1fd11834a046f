package io.fenceline.raft.jraft;

import io.fenceline.raft.election.VoteConfirmer;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Shows the {@link VoteConfirmer} that a candidate's voters all ran at the moment of the last vote.
 *
 * <p>That takes an answer from each voter to a question that left after all the other votes had
 * come. So each vote sends one to every other voter, and the request for a vote counts as one too.
 * The farthest voter is thus confirmed while its vote is on the way, and a lone voter is not asked
 * again.
 */
final class Ballots {
  /** A request for a vote. */
  static final class Ballot {
    private final long term;
    private final Member voter;
    private final Supplier<CompletableFuture<?>> ask;
    private CompletableFuture<?> latestQuestion = CompletableFuture.completedFuture(null);

    /** Takes a way to get an answer that only the same run of the voter can give. */
    Ballot(long term, Member voter, Supplier<CompletableFuture<?>> ask) {
      this.term = term;
      this.voter = voter;
      this.ask = ask;
    }
  }

  private final VoteConfirmer votes;
  private final Map<Member, Ballot> latest = new HashMap<>();

  Ballots(Member self) {
    votes = new VoteConfirmer(self);
  }

  /** Call before the request is sent. */
  synchronized void open(Ballot ballot) {
    latest.put(ballot.voter, ballot);
  }

  /** Runs {@code count}, which must not block, once the vote is confirmed. */
  synchronized void granted(Ballot ballot, Membership members, Runnable count) {
    if (!ballot.equals(latest.get(ballot.voter))) {
      return;
    }
    // A voter's ballot of this term may have been replaced, and would then be asked nothing.
    if (latest.values().stream().anyMatch(other -> other.term > ballot.term)) {
      return;
    }
    for (Ballot other : latest.values()) {
      if (!other.equals(ballot) && other.term == ballot.term) {
        other.latestQuestion = other.ask.get();
      }
    }
    Runnable confirm =
        () -> {
          var _ = ballot.latestQuestion.thenRun(count);
        };
    votes.granted(ballot.term, ballot.voter, members, confirm).forEach(Runnable::run);
  }
}
