package io.fenceline.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Latency;
import io.fenceline.raft.election.SimulatedGroup.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections on a simulated clock. {@code -Dseeds} runs more of them. */
class ElectionTest {
  private static final int SEEDS = Integer.getInteger("seeds", 200);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aKilledLeaderIsReplacedAtTheFirstAttempt(int size) {
    replaces(size, 50, group -> group.leader().kill());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aPausedLeaderIsReplacedAtTheFirstAttempt(int size) {
    replaces(size, 280, group -> group.leader().running = false);
  }

  @Test
  void followersThatWereAwayThemselvesGiveTheLeaderNoLonger() {
    eachSeed(
        3,
        SEEDS,
        group -> {
          Node leader = group.leader();
          Node away = followers(group).getFirst();
          leader.delayTo(away, 600);
          group.run(4_000);
          leader.running = false;
          assertThat(group.runUntil(() -> group.leader() != null, 1_000)).isLessThanOrEqualTo(280);
        });
  }

  @Test
  void aZoneThatIsLostWithTheLeaderTakesNoTurn() {
    replaces(
        5,
        280,
        group -> {
          Node leader = group.leader();
          followers(group).getFirst().running = false;
          leader.running = false;
        });
  }

  @Test
  void theNextNodeTakesItsTurnWhenTheFirstCannotBeHeardByAMajority() {
    eachSeed(
        5,
        SEEDS,
        group -> {
          List<Node> followers = followers(group);
          followers.subList(2, 4).forEach(node -> node.deafTo.add(followers.getFirst()));
          group.leader().kill();
          assertThat(group.runUntil(() -> group.leader() != null, 1_000)).isLessThan(160);
        });
  }

  @ParameterizedTest
  @CsvSource({"3,0,1,0.01", "5,0,1,0.03", "3,20,60,0.01", "5,60,180,0.03", "3,205,215,0"})
  void aSlowOrLossyNetworkKeepsItsLeader(int size, int least, int most, double loss) {
    eachSeed(
        size,
        SEEDS / 10,
        group -> {
          long term = group.term();
          // The network worsens over a second.
          for (int tenth = 1; tenth <= 10; tenth++) {
            group.lag = new Latency(least * tenth / 10, most * tenth / 10, loss);
            group.run(100);
          }
          group.run(60_000);
          assertThat(group.term()).isEqualTo(term);
        });
  }

  @ParameterizedTest
  @CsvSource({"3,60,180,0.03", "5,60,180,0.03", "3,205,215,0", "5,205,215,0"})
  void aNetworkThatSlowsAllAtOnceKeepsItsLeader(int size, int least, int most, double loss) {
    eachSeed(
        size,
        SEEDS,
        group -> {
          long term = group.term();
          group.lag = new Latency(least, most, loss);
          group.run(5_000);
          assertThat(group.term()).isEqualTo(term);
        });
  }

  @Test
  void aPauseOfEveryNodeAtOnceIsNotHeldAgainstTheLeader() {
    eachSeed(
        5,
        SEEDS,
        group -> {
          long term = group.term();
          group.nodes.forEach(node -> node.running = false);
          group.run(2_000);
          group.nodes.forEach(Node::resume);
          group.run(2_000);
          assertThat(group.term()).isEqualTo(term);
        });
  }

  @Test
  void aLeaderThatHasJustBeenSlowIsGivenLonger() {
    eachSeed(
        3,
        SEEDS,
        group -> {
          long term = group.term();
          Node leader = group.leader();
          for (int pauseMillis : new int[] {165, 270}) {
            leader.running = false;
            group.run(pauseMillis);
            leader.resume();
            group.run(1_000);
          }
          assertThat(group.term()).isEqualTo(term);
        });
  }

  @Test
  void closedConnectionsToALeaderThatGoesOnSpeakingStopCounting() {
    eachSeed(
        5,
        SEEDS,
        group -> {
          long term = group.term();
          Node leader = group.leader();
          for (Node follower : followers(group)) {
            follower.closed.add(leader.member);
            group.run(500);
          }
          assertThat(group.term()).isEqualTo(term);
        });
  }

  @ParameterizedTest
  @CsvSource({"500,0,1", "3,205,215", "100,60,180"})
  void slowDisksAndNetworksStillElectALeader(int syncMillis, int least, int most) {
    eachSeed(
        5,
        SEEDS / 10,
        group -> {
          group.syncMillis = syncMillis;
          group.lag = new Latency(least, most, 0);
          group.leader().kill();
          assertThat(group.runUntil(() -> group.leader() != null, 15_000)).isLessThan(15_000);
        });
  }

  /** Its two round trips and three slow syncs take longer than an election within one site. */
  @Test
  void anElectionBetweenRegionsIsNotGivenUpJustBeforeItEnds() {
    eachSeed(
        3,
        SEEDS / 10,
        group -> {
          long term = group.term();
          group.lag = new Latency(22, 23, 0);
          group.syncMillis = 15;
          group.run(2_000);
          group.leader().kill();
          group.run(2_000);
          assertThat(group.leader()).isNotNull();
          assertThat(group.term()).isEqualTo(term + 1);
        });
  }

  /** Two of the rest are 25 ms from the lost region, and the third is 45 ms beyond them. */
  @Test
  void theBareMajorityThatALostRegionLeavesElectsAtTheFirstAttempt() {
    eachSeed(
        5,
        SEEDS,
        group -> {
          long term = group.term();
          List<Node> rest = new ArrayList<>(followers(group));
          Collections.shuffle(rest, group.random);
          rest.subList(1, 3).forEach(node -> node.placeMillis = 12);
          rest.getLast().placeMillis = 35;
          group.syncMillis = 10;
          group.run(3_000);

          group.leader().running = false;
          rest.getFirst().running = false;

          assertThat(group.runUntil(() -> group.term() > term, 1_000)).isLessThanOrEqualTo(345);
          group.run(1_000);
          assertThat(group.leader()).isNotNull();
          assertThat(group.term()).isEqualTo(term + 1);
        });
  }

  @Test
  void aNodeAtTheLeadingSiteGoesFirst() {
    eachSeed(
        5,
        SEEDS / 10,
        group -> {
          Node last = followers(group).getLast();
          last.preferred = true;
          group.leader().kill();
          group.run(1_000);
          assertThat(group.leader()).isSameAs(last);
        });
  }

  /** The leader fails with its last entries on some of the followers only. */
  private static void replaces(int size, long mostMillis, Consumer<SimulatedGroup> fault) {
    eachSeed(
        size,
        SEEDS,
        group -> {
          long term = group.term();
          for (Node follower : followers(group)) {
            group.leader().sendEntries(follower, group.random.nextInt(4));
          }
          fault.accept(group);
          long tookMillis = group.runUntil(() -> group.leader() != null, 1_000);
          assertThat(tookMillis).isLessThanOrEqualTo(mostMillis);
          group.run(1_000);
          assertThat(group.term()).isEqualTo(term + 1);
        });
  }

  private static List<Node> followers(SimulatedGroup group) {
    Node leader = group.leader();
    return group.nodes.stream().filter(node -> node != leader).toList();
  }

  private static void eachSeed(int size, int seeds, Consumer<SimulatedGroup> scenario) {
    LongStream.range(0, seeds)
        .forEach(seed -> {
          SimulatedGroup group = new SimulatedGroup(size, seed);
          try {
            group.run(1_000 + group.random.nextInt(100));
            assertThat(group.leader()).isNotNull();
            scenario.accept(group);
          } catch (AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
          }
        });
  }
}
