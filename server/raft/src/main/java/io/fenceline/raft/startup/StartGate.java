package io.fenceline.raft.startup;

import static com.google.common.base.Verify.verify;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fenceline.raft.group.LogEnd;
import org.jspecify.annotations.Nullable;

/**
 * What this node may do so soon after its start. The {@link StartupRecovery} moves it on.
 *
 * <ol>
 *   <li>Shut: it takes no part in Raft.
 *   <li>Learned: it takes entries, and votes as if its log had reached the floor.
 *   <li>Caught up: its log has reached the floor.
 *   <li>Open: it has also made the others' {@link Acquaintance}.
 * </ol>
 */
public final class StartGate {
  private static final String MEETING = "start gate shut: meeting the others after catching up";

  private record State(RecoveryQuorum.@Nullable Floor floor, @Nullable String trouble) {}

  private volatile State state = new State(null, "start gate shut: asking the other nodes");

  void stayShut(String reason) {
    verify(!isLearned(), "a floor is never forgotten");
    state = new State(null, "start gate shut: " + reason);
  }

  /** The node's term must already be at least the floor's. */
  public void learn(RecoveryQuorum.Floor floor, String waitingFor) {
    state = new State(floor, "start gate shut: " + waitingFor);
  }

  void catchUp(long floorTerm) {
    state = new State(new RecoveryQuorum.Floor(floorTerm, LogEnd.EMPTY), MEETING);
  }

  public boolean hasCaughtUp() {
    String trouble = state.trouble();
    return trouble == null || trouble.equals(MEETING);
  }

  public void open(long floorTerm) {
    verify(isLearned(), "the gate opens only once the floor is known");
    state = new State(new RecoveryQuorum.Floor(floorTerm, LogEnd.EMPTY), null);
  }

  public boolean isLearned() {
    return state.floor() != null;
  }

  public boolean isOpen() {
    return state.trouble() == null;
  }

  public @Nullable String trouble() {
    return state.trouble();
  }

  /**
   * Whether this node may send this request for votes, or consider it. It may have voted in any
   * term up to the floor's, so it never does again.
   */
  public boolean admits(RequestVoteRequest request) {
    RecoveryQuorum.Floor floor = state.floor();
    return floor != null
        && (request.getPreVote() || request.getTerm() > floor.term())
        && new LogEnd(request.getLastLogTerm(), request.getLastLogIndex()).reaches(floor.last());
  }
}
