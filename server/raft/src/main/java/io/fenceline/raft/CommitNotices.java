package io.fenceline.raft;

import com.google.protobuf.ByteString;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.pb.EntryId;
import io.fenceline.raft.transport.pb.Kind;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tells followers of a commit at once; the library would wait for the next entry or heartbeat. */
final class CommitNotices {
  private final Member self;
  private final JRaftNode jraft;
  private final Peers peers;
  private final Proposals proposals;

  private record Notice(Member leader, EntryId entry) {}

  /** A notice that came before its entry. */
  private final AtomicReference<@Nullable Notice> early = new AtomicReference<>();

  CommitNotices(Member self, JRaftNode jraft, Peers peers, Proposals proposals) {
    this.proposals = proposals;
    this.self = self;
    this.jraft = jraft;
    this.peers = peers;
  }

  /**
   * Unless it is urgent, sends nothing while later entries are in flight: they carry the commit
   * index, or are announced themselves.
   */
  void announce(long term, long index, boolean urgent) {
    if (!urgent && proposals.isBusy()) {
      return;
    }
    ByteString notice = EntryId.newBuilder().setTerm(term).setIndex(index).build().toByteString();
    for (Member member : jraft.recentMembership().current()) {
      if (!member.equals(self)) {
        peers.link(member, Peers.Lane.ENTRIES).tell(Kind.KIND_COMMITTED, notice);
      }
    }
  }

  /** A leader announces only entries of its own term. */
  void received(String from, EntryId entry) {
    for (Member member : jraft.recentMembership().all()) {
      if (member.name().equals(from)) {
        early.set(new Notice(member, entry));
        retry();
      }
    }
  }

  /** Call after entries have arrived. */
  void retry() {
    Notice notice = early.get();
    if (notice != null
        && jraft.commitIfHeld(
            notice.leader(), notice.entry().getTerm(), notice.entry().getIndex())) {
      early.compareAndSet(notice, null);
    }
  }
}
