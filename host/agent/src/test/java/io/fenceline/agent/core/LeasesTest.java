package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.ClockRateCheck;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Refusal;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the agent and its guards hold a lease, and when they must not. */
class LeasesTest extends OnMemoryHost {
  private void releaseWithheld() throws IOException {
    inbound = (_, _) -> true;
    withheld.forEach(message -> deliver(0, message));
    run(20);
  }

  private void assertLeasedThroughout(Component component, int millis) throws IOException {
    for (int i = 0; i < millis; i += 10) {
      run(10);
      assertThat(component.hasLease()).isTrue();
    }
  }

  @Test
  void guardsLeaseNeverOutlastsTheAgents() throws Exception {
    Component component = enrolled();
    log.setLeasing(false);
    run(1_000);
    long agentLeftMillis = agent.status().leaseMillisLeft();
    assertThat(component.begin(1).remaining().toMillis())
        .isBetween(agentLeftMillis - 5, agentLeftMillis);
  }

  @Test
  void answerHeldForLongerThanTheLeaseIsDeadOnArrival() throws Exception {
    Component component = enrolled();
    inbound = (_, message) -> !message.hasLease();
    run(300);
    log.setLeasing(false);
    run(3_500);
    assertThat(withheld).isNotEmpty();
    releaseWithheld();
    assertThat(agent.status().serving()).isFalse();
    assertThat(component.hasLease()).isFalse();
  }

  @Test
  void leaseThatOvertakesTheFeedIsNotUsedUntilTheTableHasCaughtUp() throws Exception {
    Component component = enrolled();
    inbound = (_, message) -> !message.hasFeed();
    nodeStates = (_, state) -> state.setPosition(0);
    log.revoke(1);
    run(3_600);
    assertThat(agent.status().serving()).isFalse();
    releaseWithheld();
    assertThat(component.hasLease()).isTrue();
  }

  @Test
  void guardThatJoinsDuringARevokeGetsNoLeaseUntilTheTableHoldsIt() throws Exception {
    run(300);
    inbound = (_, message) -> !message.hasFeed();
    log.revoke(1);
    Component component = enrolled();
    assertThat(agent.status().serving()).isTrue();
    assertThat(component.hasLease()).isFalse();
    releaseWithheld();
    assertThat(component.hasLease()).isTrue();
  }

  @Test
  void guardOutsideTheRosterGetsNoLease() throws Exception {
    outbound = (_, message) -> !message.hasAmend();
    Component component = new Component();
    run(1_000);
    assertThat(agent.status().serving()).isTrue();
    assertThat(component.hasLease()).isFalse();
  }

  @Test
  void restartOfTheAgentCostsNoLease() throws Exception {
    Component component = enrolled();
    run(2_000);
    restartAgent();
    assertLeasedThroughout(component, 5_000);
  }

  @Test
  void agentLeavesASilentNodeWithinHalfASecondAndReturnsLater() throws Exception {
    enrolled();
    assertThat(agent.status().feeder()).isEqualTo("n0");
    inbound = (node, _) -> node != 0;
    run(510);
    assertThat(agent.status().feeder()).isNotEqualTo("n0");
    inbound = (_, _) -> true;
    run(10_200);
    assertThat(agent.status().feeder()).isEqualTo("n0");
  }

  @Test
  void agentStaysWithItsNodeWhileTheFollowersMissTheLeaderOneByOne() throws Exception {
    Component component = enrolled();
    List<FromAgent> sent = new ArrayList<>();
    outbound = (_, message) -> sent.add(message);
    run(100);
    nodeStates = (node, state) -> state.setInTouch(node != 0);
    run(200);
    nodeStates = (node, state) -> state.setInTouch(false).setTerm(9);
    run(200);
    nodeStates = (_, state) -> state.setTerm(9);
    assertLeasedThroughout(component, 3_000);
    assertThat(sent).noneMatch(FromAgent::hasSubscribe);
  }

  @Test
  void agentLeavesAtOnceANodeThatMissedAnElection() throws Exception {
    enrolled();
    run(100);
    nodeStates = (node, state) -> state.setInTouch(node != 0).setTerm(node == 0 ? 8 : 9);
    run(5);
    assertThat(agent.status().feeder()).isNotEqualTo("n0");
  }

  @Test
  void agentLeavesANodeThatLags() throws Exception {
    Component component = enrolled();
    inbound = (node, message) -> node != 0 || !message.hasFeed();
    nodeStates = (node, state) -> state.setPosition(node == 0 ? 0 : state.getPosition());
    long revoke = log.revoke(1);
    run(600);
    assertThat(component.outcome(revoke)).hasToString("ACKNOWLEDGED");
  }

  @Test
  void agentKeepsItsLeaseWhileAnyOneNodeHearsIt() throws Exception {
    Component component = enrolled();
    outbound = (node, _) -> node == 2;
    assertLeasedThroughout(component, 30_000);
  }

  @Test
  void agentKeepsItsLeaseWhileAnyOneNodeIsInTouch() throws Exception {
    Component component = enrolled();
    nodeStates = (node, state) -> state.setInTouch(node == 2);
    outbound = (node, _) -> node == 2;
    assertLeasedThroughout(component, 8_000);
  }

  @Test
  void logOfAnotherClusterIsRefusedByName() throws Exception {
    Component component = enrolled();
    nodeStates = (_, state) -> state.setCluster(0xabc);
    run(4_000);
    assertThat(component.hasLease()).isFalse();
    assertThat(agent.status().trouble()).contains("cluster 0000000000000abc");
  }

  @Test
  void logThatWentBackGivesNoLease() throws Exception {
    Component component = enrolled();
    deliver(0, ToAgent.newBuilder().setFeed(Feed.newBuilder().setThrough(9).setDigest(9)).build());
    run(4_000);
    assertThat(component.hasLease()).isFalse();
    assertThat(agent.status().trouble()).contains("restored from a backup");
  }

  @Test
  void nodesOfAnotherHistoryGiveNoLease() throws Exception {
    Component component = enrolled();
    inbound = (_, message) -> !message.hasFeed();
    for (int node = 0; node < NODES; node++) {
      deliver(
          node,
          ToAgent.newBuilder()
              .setRefusal(Refusal.newBuilder().setReason("other revokes").setOtherHistory(true))
              .build());
    }
    run(8_000);
    assertThat(component.hasLease()).isFalse();
    assertThat(agent.status().trouble()).contains("other revokes");
  }

  @Test
  void malformedFeedChangesNothing() throws Exception {
    Component component = enrolled();
    Feed.Builder feed = Feed.newBuilder().setThrough(2).setGrantCount(GRANTS);
    feed.addOffsets(1).addCells(1).addEpochs(1).addOffsets(2).addCells(GRANTS).addEpochs(1);
    agent.received(0, ToAgent.newBuilder().setFeed(feed).build());
    assertThat(agent.status().trouble()).contains("a cell that is not in use");
    assertThat(table.position()).isZero();
    component.begin(1).check();
  }

  @ParameterizedTest
  @ValueSource(ints = {GRANTS, Integer.MAX_VALUE, -1})
  void packedCellOutsideTheTableChangesNothing(int cell) throws Exception {
    Component component = enrolled();
    Feed.Builder feed = Feed.newBuilder().setThrough(2).setGrantCount(GRANTS);
    CellPacker packer = new CellPacker();
    IntStream.of(1, cell).sorted().forEach(each -> packer.add(each, 1));
    feed.setPacked(packer.pack());
    agent.received(0, ToAgent.newBuilder().setFeed(feed).build());
    assertThat(agent.status().trouble()).contains("a cell that is not in use");
    assertThat(table.position()).isZero();
    component.begin(1).check();
  }

  static Stream<ToAgent.Builder> rejected() {
    TablePart.Builder page = TablePart.newBuilder().setGrantCount(GRANTS).addEpochs(1);
    return Stream.of(
        ToAgent.newBuilder().setTablePart(page.clone().addEpochs(-1)),
        ToAgent.newBuilder().setTablePart(page.clone().setFirst(GRANTS)),
        ToAgent.newBuilder().setFeed(Feed.newBuilder().setThrough(1).addCells(0)),
        ToAgent.newBuilder().setNodeState(NodeState.newBuilder().setLeaseMillis(3_500)),
        ToAgent.newBuilder());
  }

  @ParameterizedTest
  @MethodSource("rejected")
  void rejectedMessageEndsItsTransferAndTheTableIsFetchedAgain(ToAgent.Builder bad)
      throws Exception {
    Component component = enrolled();
    Ticket ticket = log.ticket(0);
    inbound = (_, message) -> !message.hasFeed();
    long revoke = log.revoke(0);
    TablePart.Builder last = TablePart.newBuilder().setLast(true).setGrantCount(GRANTS);
    last.setPosition(revoke).setDigest(revoke);
    agent.received(0, bad.build());
    agent.received(0, ToAgent.newBuilder().setNodeState(log.state()).build());
    agent.received(0, ToAgent.newBuilder().setTablePart(last).build());
    assertThat(closing).containsExactly(0);
    run(4_000);
    assertThat(table.position()).isZero();
    assertThat(component.hasLease()).isFalse();

    inbound = (_, _) -> true;
    run(4_000);
    assertThat(component.hasLease()).isTrue();
    assertThat(table.table().findRevoked(List.of(ticket)).stream()).containsExactly(0);
  }

  @Test
  void agentThatALaterIncarnationHasShutOutGivesUpItsTable() throws Exception {
    enrolled();
    deliver(
        0,
        ToAgent.newBuilder()
            .setRoster(Roster.newBuilder().setVersion(9).setIncarnation(2))
            .build());
    assertThatThrownBy(() -> run(1)).isInstanceOf(DamagedFileException.class);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.79, 1.26, 2})
  void clockOutsideTheAllowanceLosesItsLeaseUntilItIsRightAgain(double rate) throws Exception {
    Component component = enrolled();
    hostRate = rate;
    run(4_000);
    assertThat(component.hasLease()).isFalse();
    assertThat(log.lastRenew().getTrouble()).contains("clock runs at");
    hostRate = 1;
    run(5_000);
    assertThat(component.hasLease()).isTrue();
    assertThat(log.lastRenew().getTrouble()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.9 / 1.1, 1, 1.1 / 0.9})
  void permittedClocksAreNeverFaultedWhateverTheDelays(double ratio) {
    SplittableRandom random = new SplittableRandom(1);
    ClockRateCheck check = new ClockRateCheck();
    for (long asked = 0; asked < 10_000_000 * MILLIS; asked += 250 * MILLIS) {
      long read = asked + random.nextLong(1L << random.nextInt(33));
      long heard = read + random.nextLong(1L << random.nextInt(33));
      check.sample(1, (long) (asked * ratio), read, (long) (heard * ratio));
      assertThat(check.faultyRatio()).isOne();
    }
  }

  /** Either clock may be the permitted one, so the log's may run at the slowest rate. */
  @ParameterizedTest
  @ValueSource(doubles = {0.83, 0.85, 0.94})
  void leaseOnASlowerClockLastsNoLongerThanOnTheLogs(double rate) throws Exception {
    Component component = enrolled();
    hostRate = rate;
    assertLeasedThroughout(component, 20_000);

    long longestMillis = 0;
    for (int i = 0; i < 2_000; i++) {
      run(1);
      long leftMillis = agent.status().leaseMillisLeft();
      longestMillis = Math.max(longestMillis, leftMillis);
      try (var permit = component.begin(1)) {
        assertThat(permit.remaining().toMillis()).isLessThanOrEqualTo(leftMillis + 1);
      }
    }

    assertThat(longestMillis / rate).as("the lease on the log's clock").isBetween(3_450.0, 3_510.0);
  }

  @Test
  void leaseThatIsRunningWhenTheClockSlowsOutlastsTheBoundOnlyByThatRate() throws Exception {
    enrolled();
    long asked = log.lastRenew().getRequest();
    while (log.lastRenew().getRequest() == asked) {
      run(1);
    }
    log.setLeasing(false);
    hostRate = 0.83;

    run(4_000);

    assertThat(agent.status().leaseMillisLeft()).as("the lease after the bound").isPositive();
    run(220);
    assertThat(agent.status().leaseMillisLeft()).as("the lease after 3.5 s / 0.83").isZero();
  }

  @Test
  void nodeWhoseOwnClockIsWrongCostsNoLease() throws Exception {
    Component component = enrolled();
    hostRate = 1.3;
    run(4_000);
    assertThat(component.hasLease()).isFalse();

    log.admitClockFault();
    run(1_000);

    assertLeasedThroughout(component, 10_000);
  }
}
