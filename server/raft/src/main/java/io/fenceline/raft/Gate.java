package io.fenceline.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import org.jspecify.annotations.Nullable;

/**
 * What this node may do so soon after its start. The {@link Gatekeeper} moves it on.
 *
 * <ol>
 *   <li>Shut: it takes no part in Raft.
 *   <li>Learned: it takes entries, and votes as if its log had reached the floor.
 *   <li>Open: its log has reached the floor.
 * </ol>
 */
final class Gate {
  private record State(Survey.@Nullable Floor floor, @Nullable String trouble) {}

  private volatile State state = new State(null, "start gate shut: asking the other nodes");

  void stayShut(String reason) {
    state = new State(null, "start gate shut: " + reason);
  }

  /** The node's term must already be at least the floor's. */
  void learn(Survey.Floor floor, String waitingFor) {
    state = new State(floor, "start gate shut: " + waitingFor);
  }

  void open(long floorTerm) {
    state = new State(new Survey.Floor(floorTerm, LogEnd.EMPTY), null);
  }

  boolean isLearned() {
    return state.floor() != null;
  }

  boolean isOpen() {
    return state.trouble() == null;
  }

  @Nullable String trouble() {
    return state.trouble();
  }

  /**
   * Whether this node may send this request for votes, or consider it. It may have voted in any
   * term up to the floor's, so it never does again.
   */
  boolean admits(RequestVoteRequest request) {
    Survey.Floor floor = state.floor();
    return floor != null
        && (request.getPreVote() || request.getTerm() > floor.term())
        && new LogEnd(request.getLastLogTerm(), request.getLastLogIndex()).reaches(floor.last());
  }
}
