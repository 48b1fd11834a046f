package io.fenceline.log.core;

import io.fenceline.log.ledger.IssuerSetting;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.raft.RaftLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls that this node's users are waiting on. Each gets exactly one reply. */
final class Calls {
  static final String NO_LEADER = "this node knows of no leader";
  static final String LEADER_CHANGING = "the leader is changing";
  static final String LEADER_CHANGED = "the leader changed";

  private static final Logger LOG = LoggerFactory.getLogger(Calls.class);
  private static final int ENVELOPE_BYTES = 64;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** On the leader no call can be lost in transit, and a retry would only add to the backlog. */
  private static final long AT_LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A new node has to copy a snapshot before it is added. */
  private static final long MEMBERSHIP_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Waiting(Consumer<Reply> reply, long deadlineNanos, boolean outlastsLeader) {}

  private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
  private long nextId;

  /**
   * The first id is random, so that a late reply to an earlier run of this node matches nothing.
   */
  Calls(long firstId) {
    nextId = firstId;
  }

  static Reply rejected(Rejection.Kind kind, String reason) {
    return Reply.newBuilder().setRejection(Requests.rejection(kind, reason)).build();
  }

  static Reply unavailable(String reason) {
    return rejected(Rejection.Kind.KIND_UNAVAILABLE, reason);
  }

  /** Why the leader must not serve this caller, or null if it may. */
  static @Nullable Rejection signedOut(Call call, Ledger ledger) {
    if (ledger.withdrawn(call.getToken())) {
      return Requests.rejection(Rejection.Kind.KIND_WITHDRAWN, "the token has been withdrawn");
    }
    if (!call.getIssuer().isEmpty()
        && IssuerSetting.in(ledger.settings(), call.getIssuer())
            .hasSignedOut(call.getIssuerRevision())) {
      return Requests.rejection(
          Rejection.Kind.KIND_WITHDRAWN,
          "the token's issuer has been changed or removed; sign in again");
    }
    return null;
  }

  /** A question changes nothing, so its failure is its caller's and need not stop the node. */
  static Reply question(Supplier<Reply> answer) {
    try {
      return answer.get();
    } catch (RuntimeException e) {
      LOG.error("could not answer a question about the cluster", e);
      return unavailable("the leader failed to answer; see its log");
    }
  }

  /** The reply to another node's call, or a refusal if the link could not carry it. */
  static Reply.Builder forPeer(long id, Reply reply) {
    boolean fits = reply.getSerializedSize() <= RaftLog.MAX_BYTES - ENVELOPE_BYTES;
    return (fits ? reply : unavailable("the answer is too large to pass on; ask the leader"))
        .toBuilder().setId(id);
  }

  /** Returns the call with its id. */
  Call add(Call call, Consumer<Reply> reply, boolean atLeader, long nowNanos) {
    boolean membership = call.hasAddNode() || call.hasRemoveNode();
    long usualNanos = atLeader ? AT_LEADER_TIMEOUT_NANOS : TIMEOUT_NANOS;
    long timeoutNanos = membership ? MEMBERSHIP_TIMEOUT_NANOS : usualNanos;
    waiting.put(nextId, new Waiting(reply, nowNanos + timeoutNanos, membership && atLeader));
    return call.toBuilder().setId(nextId++).build();
  }

  void complete(long id, Reply reply) {
    Waiting call = waiting.remove(id);
    if (call != null) {
      call.reply().accept(reply);
    }
  }

  void expire(long nowNanos) {
    waiting.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue().deadlineNanos() > 0)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(id -> complete(id, unavailable("the leader did not answer in time")));
  }

  /**
   * A change of members that this node serves itself keeps waiting: the log always ends it, and a
   * leader that has removed itself has nobody left to ask.
   */
  void leaderChanged() {
    waiting.entrySet().stream()
        .filter(entry -> !entry.getValue().outlastsLeader())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(id -> complete(id, unavailable(LEADER_CHANGED)));
  }

  void failAll(String reason) {
    List.copyOf(waiting.keySet()).forEach(id -> complete(id, unavailable(reason)));
  }
}
