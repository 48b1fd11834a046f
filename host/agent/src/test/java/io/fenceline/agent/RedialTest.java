package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedialTest {
  private static final long MILLIS = 1_000_000;
  private static final int FEEDERS = 3;

  /**
   * A connection that was open or dialled during a cut-off stays dead, as if TCP had backed off.
   */
  private static final class Network implements Redial.Dialler {
    final Redial redial;
    final long[] answersAtMillis;
    final List<Long> dialsAtMillis = new ArrayList<>();
    long nowMillis;
    long handshakeMillis = 10;
    boolean cutOff;
    boolean logHasRoom;
    final List<Integer> reachedAt = new ArrayList<>();
    int knocks;
    int knockedAt = -1;
    int deadBelow;
    int withoutMajority = -1;

    Network(int nodes, int seed) {
      this(nodes, 0, seed);
    }

    /** With any feeders in the fleet, the first three nodes are the agent's own. */
    Network(int nodes, int fleetFeeders, int seed) {
      int own = Math.min(fleetFeeders, FEEDERS);
      redial = new Redial(nodes, own, fleetFeeders, this, new SplittableRandom(seed));
      answersAtMillis = new long[nodes];
      Arrays.fill(answersAtMillis, Long.MAX_VALUE);
    }

    void cutOff() {
      cutOff = true;
      Arrays.fill(answersAtMillis, Long.MAX_VALUE);
    }

    void run(long millis) {
      for (long end = nowMillis + millis; nowMillis < end; nowMillis += 50) {
        redial.tend(nowMillis * MILLIS);
        reachedAt.forEach(node -> redial.reached(node, nowMillis * MILLIS));
        reachedAt.clear();
        if (knockedAt >= 0 && logHasRoom) {
          redial.welcomed(knockedAt, nowMillis * MILLIS);
        }
        knockedAt = -1;
        for (int node = 0; node < answersAtMillis.length; node++) {
          if (nowMillis >= answersAtMillis[node]) {
            redial.heard(node, nowMillis * MILLIS);
            if (node == withoutMajority) {
              redial.toldInTouch(node, false);
            }
          }
        }
      }
    }

    List<Integer> linksToTheLog() {
      return IntStream.range(FEEDERS, answersAtMillis.length)
          .filter(node -> answersAtMillis[node] <= nowMillis)
          .boxed()
          .toList();
    }

    long up() {
      return Arrays.stream(answersAtMillis).filter(at -> at <= nowMillis).count();
    }

    @Override
    public void dial(int node) {
      dialsAtMillis.add(nowMillis);
      answersAtMillis[node] = cutOff ? Long.MAX_VALUE : nowMillis + handshakeMillis;
      if (node < deadBelow && !cutOff) {
        hangUp(node);
      }
    }

    @Override
    public void knock(int node) {
      knockedAt = node;
      knocks++;
      probe(node);
    }

    @Override
    public void probe(int node) {
      if (!cutOff && node >= deadBelow) {
        reachedAt.add(node);
      }
    }

    @Override
    public void stopKnocking() {
      knockedAt = -1;
    }

    @Override
    public void hangUp(int node) {
      answersAtMillis[node] = Long.MAX_VALUE;
      redial.ended(node);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyAgentIsBackSoonAfterASilentCutOffWithOneHandshake(int nodes) {
    for (int seed = 0; seed < 1_000; seed++) {
      Network network = new Network(nodes, seed);
      network.run(1_000);
      network.cutOff();
      network.run(60_000);
      assertThat(network.dialsAtMillis).hasSizeLessThan(60 * 4);
      network.cutOff = false;
      network.run(500);
      assertThat(network.up()).isPositive();
      network.run(500);
      assertThat(network.up()).isOne();
      network.run(10_000);
      assertThat(network.up()).isEqualTo(nodes);
    }
  }

  @ParameterizedTest
  @CsvSource({"3,true", "3,false", "5,true", "5,false"})
  void aNodeThatDiedOrLostItsMajorityMeanwhileHardlyDelaysTheReturn(int nodes, boolean died) {
    for (int seed = 0; seed < 1_000; seed++) {
      Network network = new Network(nodes, seed);
      network.run(1_000);
      network.cutOff();
      network.run(10_000);
      network.deadBelow = died ? 1 : 0;
      network.withoutMajority = died ? -1 : 0;
      network.cutOff = false;
      network.run(500);
      assertThat(IntStream.range(1, nodes))
          .as("seed %d", seed)
          .anyMatch(node -> network.answersAtMillis[node] <= network.nowMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void networkTooSlowForHastyAttemptsStillConnects(int nodes) {
    Network network = new Network(nodes, 1);
    network.cutOff();
    network.run(10_000);
    network.cutOff = false;
    network.handshakeMillis = 3_000;
    network.run(60_000);
    assertThat(network.up()).isEqualTo(nodes);
  }

  @Test
  void theFirstAnswerEndsTheAttemptsThatTcpWouldRetry() {
    Network network = new Network(5, 1);
    network.run(1_000);
    network.cutOff();
    network.run(20_000);
    network.cutOff = false;
    // Every open attempt repeats its SYN, and they would get through one after another.
    Arrays.setAll(network.answersAtMillis, node -> network.nowMillis + 100L * node);
    network.run(1_000);
    assertThat(network.up()).isOne();
  }

  @Test
  void nodesWithoutTheMajorityDoNotSlowTheSearch() {
    Network network = new Network(5, 1);
    network.run(1_000);
    network.cutOff();
    network.run(20_000);
    network.cutOff = false;
    IntStream.range(0, 5).forEach(node -> network.redial.toldInTouch(node, false));
    network.run(2_500);
    assertThat(network.up()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void anElectionMakesNoHostBehindFeedersDialTheLog() {
    assertThat(dialsOfTheLog(100, 10_000, 450)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void aFleetWhoseFeedersHaveLostTheLogDialsItAThousandTimesASecondAtMost(int feeders) {
    assertThat(dialsOfTheLog(feeders, 100 * feeders, 3_000)).isBetween(500, 3_000);
  }

  @Test
  void aHostOfALargeFleetGoesToTheLogAtOnceWhenItsFeedersDie() {
    for (int seed = 0; seed < 1_000; seed++) {
      Network network = new Network(FEEDERS + 5, 100, seed);
      network.run(5_000);
      network.deadBelow = FEEDERS + seed % 2;
      IntStream.range(0, FEEDERS).forEach(network::hangUp);

      network.run(100);

      assertThat(network.up()).as("seed %d", seed).isPositive();
    }
  }

  /** How often a fleet dials in so long a time, while its feeders say that they lack a leader. */
  private static int dialsOfTheLog(int feeders, int hosts, long millis) {
    int dials = 0;
    for (int seed = 0; seed < hosts; seed++) {
      Network network = new Network(FEEDERS + 5, feeders, seed);
      network.run(5_000);
      IntStream.range(0, FEEDERS).forEach(node -> network.redial.toldInTouch(node, false));
      network.run(millis);
      dials += network.dialsAtMillis.size() - FEEDERS;
    }
    return dials;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void aSlowParentCostsNoHandshakeWhileAnotherServes(int fleetFeeders) {
    Network network = new Network(FEEDERS + 2, fleetFeeders, 1);
    network.run(10_000);
    network.dialsAtMillis.clear();
    for (int turn = 0; turn < 12; turn++) {
      network.answersAtMillis[turn % FEEDERS] = network.nowMillis + 4_000;
      network.run(4_100);
    }
    assertThat(network.dialsAtMillis).isEmpty();
  }

  @Test
  void feedersThatAreAllSlowCostOneHandshakeWithTheLogAndNoneWithThem() {
    Network network = new Network(FEEDERS + 3, 40, 1);
    network.run(10_000);
    network.dialsAtMillis.clear();
    Arrays.fill(network.answersAtMillis, 0, FEEDERS, network.nowMillis + 8_000);
    network.logHasRoom = true;
    network.run(1_400);
    assertThat(network.dialsAtMillis).hasSize(1);
    network.run(6_500);
    assertThat(network.up()).as("it has kept its link to the log").isPositive();
    assertThat(network.answersAtMillis).startsWith(18_000, 18_000, 18_000);
  }

  @Test
  void feedersThatSendHeartbeatsAndNoLeasesCostOneLinkToTheLogWhileThatLasts() {
    Network network = new Network(FEEDERS + 3, 40, 1);
    network.run(10_000);
    network.dialsAtMillis.clear();
    network.logHasRoom = true;

    network.redial.setFeedersFallShort(true, false);
    network.run(2_100);
    assertThat(network.up()).isEqualTo(FEEDERS + 1);
    network.run(30_000);
    assertThat(network.up()).isEqualTo(FEEDERS + 1);
    assertThat(network.dialsAtMillis).hasSize(1);

    network.redial.setFeedersFallShort(false, false);
    network.run(6_000);
    assertThat(network.up()).isEqualTo(FEEDERS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void aFarHostKeepsALinkToTheLogReady(int fleetFeeders) {
    Network network = new Network(FEEDERS + 3, fleetFeeders, 1);
    network.logHasRoom = true;
    network.redial.setFeedersFallShort(false, true);
    network.run(30_000);
    assertThat(network.up()).isEqualTo(FEEDERS + 1);
  }

  @ParameterizedTest
  @CsvSource({"true,2400", "false,260"})
  void tenThousandHostsWhoseLeasesAreAllSlowTakeTurnsAtTheLog(boolean late, int mostPerSecond) {
    Multiset<Long> dialsInSecond = HashMultiset.create();
    for (int seed = 0; seed < 10_000; seed++) {
      Network network = new Network(FEEDERS + 5, 100, seed);
      network.run(1_000);
      network.dialsAtMillis.clear();
      network.logHasRoom = true;
      network.redial.setFeedersFallShort(late, !late);
      network.run(6_000);
      network.dialsAtMillis.forEach(millis -> dialsInSecond.add(millis / 1_000));
      assertThat(network.knocks).isLessThanOrEqualTo(1);
    }
    assertThat(dialsInSecond.entrySet())
        .isNotEmpty()
        .allMatch(second -> second.getCount() <= mostPerSecond);
  }

  @Test
  void aHostOfTwoThousandHasItsLinkInTimeIfItsLeasesAreLate() {
    for (int seed = 0; seed < 2_000; seed++) {
      Network network = new Network(FEEDERS + 5, 24, seed);
      network.run(1_000);
      network.logHasRoom = true;
      network.redial.setFeedersFallShort(true, false);
      network.run(1_350);
      assertThat(network.up()).as("seed %d", seed).isEqualTo(FEEDERS + 1);
    }
  }

  @Test
  void aHostWhoseFeedersHaveStalledKeepsItsPlaceInTheQueue() {
    for (int seed = 0; seed < 100; seed++) {
      Network network = new Network(FEEDERS + 5, 100, seed);
      network.run(10_000);
      network.dialsAtMillis.clear();
      Arrays.fill(network.answersAtMillis, Long.MAX_VALUE);

      network.run(3_000);

      assertThat(network.dialsAtMillis).as("seed %d", seed).hasSizeLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterAnOutageAHostDialsTheLogOnlyIfItsFeedersStayAway(boolean theyReturn) {
    Network network = new Network(FEEDERS + 5, 1_000, 1);
    network.run(1_000);
    IntStream.range(0, FEEDERS).forEach(node -> network.redial.toldInTouch(node, false));
    network.run(5_000);
    network.dialsAtMillis.clear();

    network.logHasRoom = true;
    network.run(400);
    IntStream.range(0, FEEDERS).forEach(node -> network.redial.toldInTouch(node, theyReturn));
    network.run(500);

    assertThat(network.dialsAtMillis).hasSize(theyReturn ? 0 : 1);
  }

  @Test
  void twoThousandHostsGetTheirLinksToTheLogReadySlowlyAndEvenly() {
    Multiset<Long> dialsInSecond = HashMultiset.create();
    Multiset<Integer> linksOfNode = HashMultiset.create();
    for (int seed = 0; seed < 2_000; seed++) {
      Network network = new Network(FEEDERS + 5, 24, seed);
      network.logHasRoom = true;
      network.run(30_000);
      assertThat(network.dialsAtMillis).hasSize(FEEDERS + 1);
      dialsInSecond.add(network.dialsAtMillis.getLast() / 1_000);
      int node = network.linksToTheLog().getFirst();
      linksOfNode.add(node);

      network.hangUp(node);
      network.run(30_000);
      assertThat(network.linksToTheLog()).hasSize(1);
      dialsInSecond.add(network.dialsAtMillis.getLast() / 1_000);
    }
    assertThat(dialsInSecond.entrySet()).allMatch(second -> second.getCount() < 220);
    assertThat(linksOfNode.entrySet()).hasSize(5).allMatch(node -> node.getCount() < 470);
  }

  @Test
  void aHostKeepsOneLinkToTheLogOnceItsFeedersAreBack() {
    Network network = new Network(FEEDERS + 5, 24, 1);
    network.logHasRoom = true;
    network.run(15_000);
    network.deadBelow = FEEDERS;
    IntStream.range(0, FEEDERS).forEach(network::hangUp);
    network.run(15_000);
    assertThat(network.linksToTheLog()).hasSize(2);

    network.deadBelow = 0;
    network.run(15_000);

    assertThat(network.linksToTheLog()).hasSize(1);
  }

  @Test
  void aHostWithoutItsFeedersKeepsOnlyTwoLinksToTheLog() {
    Network network = new Network(FEEDERS + 5, 24, 1);
    network.run(10_000);
    network.deadBelow = FEEDERS;
    IntStream.range(0, FEEDERS).forEach(network::hangUp);

    network.run(30_000);

    assertThat(network.up()).isEqualTo(2);
  }

  @Test
  void aFeederIsBackOnTheFirstNodeThatItReachesRightAfterACutOff() {
    for (int seed = 0; seed < 1_000; seed++) {
      Network network = new Network(5, seed);
      network.redial.hurryBack();
      network.run(1_000);
      network.cutOff();
      network.run(20_000 + seed % 10 * 50);
      network.cutOff = false;

      network.run(150);

      assertThat(network.answersAtMillis[0]).as("seed %d", seed).isLessThan(network.nowMillis);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,0,1", "0,1,1"})
  void itPrefersItsOwnNodeIfThatIsThere(int home, int deadBelow, int expected) {
    Multiset<Boolean> returns = HashMultiset.create();
    for (int seed = 0; seed < 200; seed++) {
      Network network = new Network(5, seed);
      network.redial.hurryBack();
      network.run(1_000);
      network.redial.toldPreferred(home);
      network.cutOff();
      network.run(20_000 + seed % 10 * 50);
      network.deadBelow = deadBelow;
      network.cutOff = false;

      network.run(250);

      // An ordinary attempt may have come first.
      assertThat(network.up()).as("seed %d", seed).isPositive();
      returns.add(network.answersAtMillis[expected] < network.nowMillis);
    }
    assertThat(returns.count(true)).isGreaterThan(returns.count(false));
  }

  @Test
  void aFeedersProbesDoNotCutASlowHandshakeShort() {
    Network network = new Network(5, 1);
    network.redial.hurryBack();
    network.handshakeMillis = 3_000;
    network.run(3_200);
    assertThat(network.up()).isPositive();
  }

  @Test
  void aHostOfASmallFleetDoesNotQueueWhenItsFeedersStall() {
    Network network = new Network(FEEDERS + 3, FEEDERS, 1);
    network.run(10_000);
    Arrays.fill(network.answersAtMillis, Long.MAX_VALUE);
    network.run(750);
    assertThat(network.up()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBalancerIsDialledAgainWhileItsNodeLacksTheMajority(int addresses) {
    Network network = new Network(addresses, 1);
    network.run(10_000);
    network.dialsAtMillis.clear();
    IntStream.range(0, addresses).forEach(node -> network.redial.toldInTouch(node, false));

    network.run(450);
    assertThat(network.dialsAtMillis).as("in an election").isEmpty();
    network.run(700);
    assertThat(network.dialsAtMillis).isNotEmpty();
    network.run(60_000);
    assertThat(network.dialsAtMillis).as("in an outage").hasSizeLessThan(20 * addresses);
  }

  @Test
  void aLinkThatStaysSilentIsReplacedInTheEnd() {
    Network network = new Network(FEEDERS + 3, 40, 1);
    network.run(10_000);
    network.answersAtMillis[0] = Long.MAX_VALUE;
    network.run(12_000);
    assertThat(network.up()).isEqualTo(FEEDERS);
  }

  @Test
  void ownPauseClosesNoConnection() {
    Network network = new Network(3, 1);
    network.run(1_000);
    network.nowMillis += 10_000;
    network.run(1_000);
    assertThat(network.dialsAtMillis).hasSize(3);
  }

  @Test
  void agentWhoseFeedersHaveLostTheLogDialsItBeforeItsLeaseEnds() {
    for (int seed = 0; seed < 100; seed++) {
      Network network = new Network(FEEDERS + 3, 40, seed);
      network.run(10_000);
      network.dialsAtMillis.clear();
      for (int feeder = 0; feeder < FEEDERS; feeder++) {
        network.redial.toldInTouch(feeder, false);
      }
      network.logHasRoom = true;
      network.run(800);
      assertThat(network.dialsAtMillis).as("attempts on the log").hasSize(1);
    }
  }

  @Test
  void soDoesOneWhoseFeedersHaveStalledAndItKeepsThatLink() {
    Network network = new Network(FEEDERS + 3, 40, 1);
    network.run(10_000);
    network.dialsAtMillis.clear();
    Arrays.fill(network.answersAtMillis, Long.MAX_VALUE);
    network.logHasRoom = true;
    network.run(800);
    assertThat(network.up()).isOne();
    network.run(600);
    assertThat(network.up()).isOne();
    assertThat(network.dialsAtMillis).hasSize(1);
  }
}
