package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ElectionPaceTest {
  /** How long after the leader fell silent the node first asks for pre-votes. */
  private static int firstCampaignMillis(int rank, long termsWithoutLeader) {
    for (int silentMillis = 0; ; silentMillis++) {
      int pollMillis = ElectionPace.of(rank, termsWithoutLeader, silentMillis, 0).pollMillis();
      if (pollMillis != ElectionPace.NOT_YET_MILLIS) {
        return silentMillis + pollMillis;
      }
    }
  }

  @Test
  void followersTakeTurnsFromTheElectionTimeout() {
    assertThat(IntStream.range(0, 4).map(rank -> firstCampaignMillis(rank, 0)))
        .containsExactly(400, 480, 560, 640);
  }

  @Test
  void aNodeThatHasJustStartedGoesAfterTheOthersAndTheLostLeaderLast() {
    List<Member> nodes =
        IntStream.range(0, 4).mapToObj(i -> new Member("n" + i, "host:" + i)).toList();

    assertThat(nodes)
        .map(node -> ElectionPace.rank(node, Set.copyOf(nodes), nodes.get(1), nodes.get(0)::equals))
        .containsExactly(2, 3, 0, 1);
  }

  @Test
  void aSplitVoteIsRetriedInTurnAndFurtherFailuresBackOff() {
    assertThat(IntStream.range(0, 3).map(rank -> ElectionPace.of(rank, 1, 0, 0).voteMillis()))
        .containsExactly(120, 200, 280);
    assertThat(
            IntStream.of(2, 3, 6, 1_000).map(terms -> ElectionPace.of(0, terms, 0, 0).voteMillis()))
        .containsExactly(240, 480, 3_840, 3_840);
    assertThat(firstCampaignMillis(0, 4)).isEqualTo(960);
  }
}
