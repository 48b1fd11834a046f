package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Tells a new leader where a follower's log ends, which the election has just shown. The library
 * would spend a round trip on asking, or two if the follower is behind, before it sent its first
 * entry.
 *
 * <p>An answer that is out of date does no harm. The library counts no probe towards a commit, and
 * the follower checks the entries that come next against its log.
 */
final class FirstProbes {
  private final Function<Member, Optional<LogEnd>> ends;

  /** The latest term in which each follower has begun to answer for itself. */
  private final Map<Member, Long> askedTerms = new ConcurrentHashMap<>();

  FirstProbes(Function<Member, Optional<LogEnd>> ends) {
    this.ends = ends;
  }

  /** Takes a request that is no heartbeat. Returns nothing if it must be sent. */
  Optional<AppendEntriesResponse> answer(Member to, AppendEntriesRequest request) {
    if (request.getEntriesCount() > 0
        || request.getPrevLogTerm() == request.getTerm()
        || askedTerms.getOrDefault(to, 0L) >= request.getTerm()) {
      return Optional.empty();
    }
    Optional<AppendEntriesResponse> answer =
        ends.apply(to)
            .filter(end -> end.term() == request.getPrevLogTerm())
            .map(end ->
                AppendEntriesResponse.newBuilder()
                    .setTerm(request.getTerm())
                    .setSuccess(end.index() >= request.getPrevLogIndex())
                    .setLastLogIndex(end.index())
                    .build());
    if (answer.isEmpty() || answer.get().getSuccess()) {
      askedTerms.put(to, request.getTerm());
    }
    return answer;
  }
}
