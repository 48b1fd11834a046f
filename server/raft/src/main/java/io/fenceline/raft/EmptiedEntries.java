package io.fenceline.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.fenceline.raft.storage.EntryCheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps out the entries that a leader of release 0.5.0 has emptied, and sends with no checksum.
 *
 * <p>That leader would offer them for ever. Its snapshot covers them, and it sends that to a node
 * which seems to have no log.
 */
final class EmptiedEntries {
  private static final Logger LOG = LoggerFactory.getLogger(EmptiedEntries.class);

  /** Of the leader whose snapshot this node needs, or 0. */
  private volatile long term;

  boolean areIn(AppendEntriesRequest request) {
    boolean any =
        request.getEntriesList().stream()
            .anyMatch(entry -> EntryCheck.isEmptied(entry.getType(), entry.getDataLen()));
    if (any && term != request.getTerm()) {
      LOG.warn("{} has sent emptied entries, and is asked for its snapshot", request.getServerId());
      term = request.getTerm();
    }
    return any;
  }

  /** The end of the log in a refusal is only a hint of where the leader should try next. */
  @Nullable Message askingForSnapshot(@Nullable Message answer) {
    return term != 0
            && answer instanceof AppendEntriesResponse refusal
            && !refusal.getSuccess()
            && refusal.getTerm() == term
        ? refusal.toBuilder().setLastLogIndex(0).build()
        : answer;
  }

  void snapshotOffered() {
    term = 0;
  }
}
