package io.fenceline.raft.startup;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fenceline.raft.election.VoteConfirmer;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.storage.MarkProof;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One test for each rule that verification/models/gate.pml shows to be needed. */
class RecoveryQuorumTest {
  private static final List<Member> N =
      IntStream.range(0, 5).mapToObj(i -> new Member("n" + i, "[::1]:" + (i + 1))).toList();
  private static final Membership FIVE = new Membership(Set.copyOf(N), Set.of());
  private static final Member SELF = N.getFirst();
  private static final LogEnd LONG = new LogEnd(7, 90);
  private static final LogEnd SHORT = new LogEnd(7, 80);

  private final Map<Member, PeerState> answers = new HashMap<>(Map.of(SELF, shut(1, SHORT)));

  private static PeerState shut(long incarnation, LogEnd last) {
    return new PeerState(incarnation, 7, last, false, false, false, FIVE, MarkProof.NONE, Set.of());
  }

  private static PeerState follower(long term) {
    return new PeerState(1, term, SHORT, true, false, false, FIVE, MarkProof.NONE, Set.of());
  }

  private static PeerState leader(Membership membership) {
    return new PeerState(1, 7, LONG, true, true, false, membership, MarkProof.NONE, Set.of());
  }

  private RecoveryQuorum.Outcome decide() {
    return RecoveryQuorum.decide(SELF, answers, answers);
  }

  @Test
  void theLeaderAndTwoOtherWitnessesOfFiveAreEnough() {
    answers.putAll(Map.of(N.get(1), leader(FIVE), N.get(2), follower(7)));
    assertThat(decide()).isInstanceOf(RecoveryQuorum.Waiting.class);

    answers.put(N.get(3), shut(1, SHORT));
    assertThat(decide()).isInstanceOf(RecoveryQuorum.Waiting.class);

    answers.put(N.get(3), follower(6));
    assertThat(RecoveryQuorum.decide(SELF, answers, Map.of()))
        .isInstanceOf(RecoveryQuorum.Waiting.class);
    assertThat(decide()).isEqualTo(new RecoveryQuorum.Floor(7, LONG));
  }

  @Test
  void witnessesNeedTheLeaderOfTheHighestTerm() {
    answers.putAll(Map.of(N.get(1), follower(7), N.get(2), follower(7), N.get(3), follower(7)));
    assertThat(decide()).isInstanceOf(RecoveryQuorum.Waiting.class);

    answers.putAll(Map.of(N.get(1), leader(FIVE), N.get(2), follower(8)));
    assertThat(decide()).isInstanceOf(RecoveryQuorum.Waiting.class);
  }

  @Test
  void duringAChangeTheWitnessesMustMeetTheQuorumsOfBothSets() {
    Membership joint = new Membership(Set.copyOf(N), Set.of(N.get(0), N.get(1), N.get(4)));
    answers.putAll(Map.of(N.get(1), leader(joint), N.get(2), follower(7), N.get(3), follower(7)));
    assertThat(decide()).isInstanceOf(RecoveryQuorum.Waiting.class);

    answers.put(N.get(4), follower(7));
    assertThat(decide()).isEqualTo(new RecoveryQuorum.Floor(7, LONG));
  }

  @Test
  void withoutALeaderEveryMemberMustAnswerTwiceWithoutRestarting() {
    N.forEach(member -> answers.put(member, shut(1, SHORT)));
    Map<Member, PeerState> first = Map.copyOf(answers);
    answers.put(N.get(4), shut(2, LONG));

    assertThat(RecoveryQuorum.decide(SELF, answers, first))
        .isEqualTo(
            new RecoveryQuorum.Waiting(
                "nothing shows that its disk is the one that it stopped with (see 'fenceline node trust'), so it is waiting to hear from n4"));
    assertThat(RecoveryQuorum.decide(SELF, answers, Map.copyOf(answers)))
        .isEqualTo(new RecoveryQuorum.Floor(7, LONG));
  }

  @Test
  void trustCountsNoNodeThatHasLostItsData() {
    MarkProof old =
        new MarkProof(1, MarkProof.Disk.OLD, FIVE, List.of(), 0, false, Map.of(), Map.of());
    answers.put(N.get(1), shut(1, LONG));
    for (PeerState lost :
        List.of(
            new PeerState(1, 0, LogEnd.EMPTY, false, false, false, FIVE, MarkProof.NONE, Set.of()),
            new PeerState(1, 7, SHORT, false, false, true, FIVE, MarkProof.NONE, Set.of()),
            new PeerState(1, 7, SHORT, false, false, false, FIVE, old, Set.of()))) {
      answers.put(N.get(2), lost);
      assertThat(RecoveryQuorum.fromRunning(answers, answers).toString())
          .contains("n2 lost its data");
    }
    answers.put(N.get(3), shut(1, SHORT));
    assertThat(RecoveryQuorum.fromRunning(answers, answers))
        .isEqualTo(new RecoveryQuorum.Floor(7, LONG));
  }

  @Test
  void aNodeThatHasSetItsDataAsideSaysSo() {
    answers.putAll(Map.of(N.get(1), shut(1, LONG), N.get(2), shut(1, LONG)));
    answers.put(
        SELF,
        new PeerState(1, 0, LogEnd.EMPTY, false, false, true, FIVE, MarkProof.NONE, Set.of()));
    assertThat(RecoveryQuorum.decide(SELF, answers, answers).toString())
        .contains("it has lost its data")
        .doesNotContain("node trust");
  }

  @Test
  void theGateAdmitsVotesOnlyAboveTheFloorsTermAndFromItsLog() {
    StartGate gate = new StartGate();
    assertThat(gate.admits(vote(8, LONG))).isFalse();

    gate.learn(new RecoveryQuorum.Floor(7, LONG), "catching up");
    assertThat(gate.admits(vote(7, LONG))).isFalse();
    assertThat(gate.admits(vote(8, SHORT))).isFalse();
    assertThat(gate.admits(vote(8, LONG))).isTrue();

    gate.open(7);
    assertThat(gate.admits(vote(7, LONG))).isFalse();
    assertThat(gate.admits(vote(8, SHORT))).isTrue();
  }

  @Test
  void votesAreConfirmedTogetherOnceThereAreEnoughInOneTerm() {
    VoteConfirmer votes = new VoteConfirmer(SELF);
    List<String> confirmed = new ArrayList<>();
    int[][] termsAndVoters = {{1, 1}, {2, 2}, {1, 3}, {2, 2}, {2, 4}, {2, 3}};
    List<Integer> counts = new ArrayList<>();

    for (int[] vote : termsAndVoters) {
      Member voter = N.get(vote[1]);
      votes.granted(vote[0], voter, FIVE, () -> confirmed.add(voter.name())).forEach(Runnable::run);
      counts.add(confirmed.size());
    }

    assertThat(counts).containsExactly(0, 0, 0, 0, 2, 2);
    assertThat(confirmed).containsExactlyInAnyOrder("n2", "n4");
  }

  @Test
  void standingsAndMembersSurviveTheirEncodings() {
    assertThat(PeerState.of(leader(FIVE).toAnswer())).isEqualTo(leader(FIVE));
    assertThat(Member.of(PeerId.parsePeer(SELF.peerId().toString()))).isEqualTo(SELF);
  }

  private static RequestVoteRequest vote(long term, LogEnd last) {
    return RequestVoteRequest.newBuilder()
        .setTerm(term)
        .setLastLogTerm(last.term())
        .setLastLogIndex(last.index())
        .buildPartial();
  }
}
