package io.fenceline.raft;

import io.fenceline.raft.pb.EntryId;
import io.fenceline.raft.pb.SurveyAnswer;
import java.util.Set;

/**
 * What a node says about itself to one that is at the start gate.
 *
 * @param incarnation differs with each start
 * @param learned it has itself learned, since it started, the term that it must respect
 * @param leading it leads in {@code term}
 * @param repairing it found its data damaged and set it aside
 * @param trusted the incarnations that an operator has told to start without the absent members
 */
record Standing(
    long incarnation,
    long term,
    LogEnd last,
    boolean learned,
    boolean leading,
    boolean repairing,
    Membership membership,
    Proof proof,
    Set<Long> trusted) {

  static Standing of(SurveyAnswer answer) {
    return new Standing(
        answer.getIncarnation(),
        answer.getTerm(),
        new LogEnd(answer.getLast().getTerm(), answer.getLast().getIndex()),
        answer.getLearned(),
        answer.getLeading(),
        answer.getRepairing(),
        Membership.parse(answer.getMembersList(), answer.getOldMembersList()),
        Proof.of(answer.getProof()),
        Set.copyOf(answer.getTrustedList()));
  }

  SurveyAnswer toAnswer() {
    return SurveyAnswer.newBuilder()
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
        .build();
  }
}
