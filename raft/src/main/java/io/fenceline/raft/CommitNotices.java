package io.fenceline.raft;

import com.google.protobuf.ByteString;
import io.fenceline.raft.pb.EntryId;
import io.fenceline.raft.pb.Kind;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells followers of a commit at once; the library would wait for the next entry or heartbeat. A
 * notice states a fact that stays true, so it may come late or from a deposed leader.
 */
final class CommitNotices {
  private final Member self;
  private final Engine engine;
  private final Peers peers;

  /** A notice that came before its entry. */
  private final AtomicReference<@Nullable EntryId> early = new AtomicReference<>();

  CommitNotices(Member self, Engine engine, Peers peers) {
    this.self = self;
    this.engine = engine;
    this.peers = peers;
  }

  /**
   * Says nothing while later entries are on their way: the news comes with those, or after them.
   */
  void announce(long term, long index) {
    if (engine.logEnd().index() > index) {
      return;
    }
    ByteString notice = EntryId.newBuilder().setTerm(term).setIndex(index).build().toByteString();
    for (Member member : engine.recentMembership().current()) {
      if (!member.equals(self)) {
        peers.link(member, Peers.Lane.ENTRIES).tell(Kind.KIND_COMMITTED, notice);
      }
    }
  }

  void received(EntryId notice) {
    early.set(notice);
    retry();
  }

  /** Call after entries have arrived. */
  void retry() {
    EntryId notice = early.get();
    if (notice != null && engine.commitIfHeld(notice.getTerm(), notice.getIndex())) {
      early.compareAndSet(notice, null);
    }
  }
}
