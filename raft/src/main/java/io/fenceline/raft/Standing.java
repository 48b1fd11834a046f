package io.fenceline.raft;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.fenceline.raft.pb.EntryId;
import io.fenceline.raft.pb.SurveyAnswer;
import java.util.List;
import java.util.Set;

/**
 * What a node says about itself to one that is at the start gate.
 *
 * @param incarnation differs with each start
 * @param learned it has itself learned, since it started, the term that it must respect
 * @param leading it leads in {@code term}
 * @param repairing it found its data damaged and set it aside
 */
record Standing(
    long incarnation,
    long term,
    LogEnd last,
    boolean learned,
    boolean leading,
    boolean repairing,
    Membership membership) {

  static Standing of(SurveyAnswer answer) {
    return new Standing(
        answer.getIncarnation(),
        answer.getTerm(),
        new LogEnd(answer.getLast().getTerm(), answer.getLast().getIndex()),
        answer.getLearned(),
        answer.getLeading(),
        answer.getRepairing(),
        new Membership(parse(answer.getMembersList()), parse(answer.getOldMembersList())));
  }

  SurveyAnswer toAnswer() {
    return SurveyAnswer.newBuilder()
        .setIncarnation(incarnation)
        .setTerm(term)
        .setLast(EntryId.newBuilder().setTerm(last.term()).setIndex(last.index()))
        .setLearned(learned)
        .setLeading(leading)
        .setRepairing(repairing)
        .addAllMembers(membership.current().stream().map(Member::toString).toList())
        .addAllOldMembers(membership.old().stream().map(Member::toString).toList())
        .build();
  }

  private static Set<Member> parse(List<String> members) {
    return members.stream().map(Member::parse).collect(toUnmodifiableSet());
  }
}
