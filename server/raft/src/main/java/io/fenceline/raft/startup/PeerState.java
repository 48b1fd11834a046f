package io.fenceline.raft.startup;

import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.transport.pb.EntryId;
import io.fenceline.raft.transport.pb.PeerStateReply;
import java.util.Set;

/**
 * What a node says about itself to one that is at the start gate.
 *
 * @param incarnation differs with each start
 * @param learned it has itself learned, since it started, the term that it must respect
 * @param leading it leads in {@code term}
 * @param repairing it set its data aside or had none, and has not caught up
 * @param trusted the incarnations that an operator has told to start without the absent members
 * @param cluster whose log it holds, or 0 if it cannot tell
 */
public record PeerState(
    long incarnation,
    long term,
    LogEnd last,
    boolean learned,
    boolean leading,
    boolean repairing,
    Membership membership,
    MarkProof proof,
    Set<Long> trusted,
    long cluster) {

  /** Of a node that cannot tell whose log it holds. */
  public PeerState(
      long incarnation,
      long term,
      LogEnd last,
      boolean learned,
      boolean leading,
      boolean repairing,
      Membership membership,
      MarkProof proof,
      Set<Long> trusted) {
    this(incarnation, term, last, learned, leading, repairing, membership, proof, trusted, 0);
  }

  public static PeerState of(PeerStateReply answer) {
    return new PeerState(
        answer.getIncarnation(),
        answer.getTerm(),
        new LogEnd(answer.getLast().getTerm(), answer.getLast().getIndex()),
        answer.getLearned(),
        answer.getLeading(),
        answer.getRepairing(),
        Membership.parse(answer.getMembersList(), answer.getOldMembersList()),
        MarkProof.of(answer.getProof()),
        Set.copyOf(answer.getTrustedList()),
        answer.getCluster());
  }

  public PeerStateReply toAnswer() {
    return PeerStateReply.newBuilder()
        .setIncarnation(incarnation)
        .setTerm(term)
        .setLast(EntryId.newBuilder().setTerm(last.term()).setIndex(last.index()))
        .setLearned(learned)
        .setLeading(leading)
        .setRepairing(repairing)
        .addAllMembers(Membership.texts(membership.current()))
        .addAllOldMembers(Membership.texts(membership.old()))
        .setProof(proof.toMessage())
        .addAllTrusted(trusted)
        .setCluster(cluster)
        .build();
  }
}
