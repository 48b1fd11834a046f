package io.fenceline.agent.core;

import static io.fenceline.agent.FakeLog.Outcome.ACKNOWLEDGED;
import static io.fenceline.agent.FakeLog.Outcome.BARRED;
import static io.fenceline.agent.FakeLog.Outcome.BLOCKED_AT_HOST;
import static io.fenceline.agent.FakeLog.Outcome.EXITED;
import static io.fenceline.agent.FakeLog.Outcome.LEASE_EXPIRED;
import static io.fenceline.agent.FakeLog.Outcome.PENDING;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the agent tells the log about its guards. */
class ReportsTest extends OnMemoryHost {
  @Test
  void guardThatWasNotAskedIsBlockedAtOnceAndNeverAcknowledgedForIt() throws Exception {
    Component healthy = enrolled();
    Component frozen = enrolled();
    frozen.paused = true;
    long revoke = log.revoke(1);
    run(1);
    assertThat(List.of(healthy.outcome(revoke), frozen.outcome(revoke)))
        .containsOnly(BLOCKED_AT_HOST);
    run(550);
    assertThat(List.of(healthy.outcome(revoke), frozen.outcome(revoke)))
        .containsExactly(ACKNOWLEDGED, BARRED);
    assertThat(List.of(healthy.receipt(revoke), frozen.receipt(revoke)))
        .containsOnly(BLOCKED_AT_HOST);

    frozen.paused = false;
    run(60);
    assertThat(frozen.outcome(revoke)).isEqualTo(ACKNOWLEDGED);
  }

  @Test
  void stormWakesOnlyTheGuardThatMustAbortAndEachFeedIsReportedInItsOwnTurn() throws Exception {
    Component bystander = enrolled();
    Component component = enrolled();
    bystander.begin(0);
    int before = bystander.wakeCount;
    for (int i = 1; i <= 1_000; i++) {
      Permit permit = component.begin(i);
      long revoke = log.revoke(i);
      run(1);
      assertThat(permit.abortedBy()).isNotNull();
      assertThat(List.of(bystander.receipt(revoke), component.receipt(revoke)))
          .containsExactly(BLOCKED_AT_HOST, PENDING);
      permit.close();
    }
    assertThat(bystander.wakeCount - before).as("one for each lease").isBetween(3, 5);
  }

  @Test
  void theBackupAloneCompletesAReceiptAndHearsOfAnEffectsEnd() throws Exception {
    nodeStates = (node, state) -> state.setBackup(node == 1);
    Component component = enrolled();
    Permit open = component.begin(2);
    inbound = (_, message) -> !message.hasFeed();
    outbound = (node, message) -> node == 1 || !message.hasReport();
    long revoke = log.revoke(1);
    long held = log.revoke(2);
    run(5);
    assertThat(component.receipt(revoke)).isEqualTo(PENDING);

    inbound = (_, _) -> true;
    withheld.forEach(feed -> deliver(1, feed));
    run(1);
    assertThat(component.receipt(revoke)).isEqualTo(BLOCKED_AT_HOST);
    assertThat(component.receipt(held)).isEqualTo(PENDING);

    open.close();
    run(2);
    assertThat(component.receipt(held)).isEqualTo(BLOCKED_AT_HOST);
  }

  @Test
  void aFeedIsAnsweredOnlyOnItsOwnPathAndOnlyToAParent() throws Exception {
    nodeStates = (node, state) -> state.setBackup(node == 1);
    enrolled();
    run(100);
    List<Integer> told = new ArrayList<>();
    outbound = (node, message) -> !message.hasReport() || told.add(node);
    inbound = (_, message) -> !message.hasFeed();
    log.revoke(1);
    run(1);
    inbound = (_, _) -> true;
    List<ToAgent> feeds = List.copyOf(withheld);

    for (int node : List.of(0, 1, 2)) {
      told.clear();
      feeds.forEach(feed -> deliver(node, feed));
      run(1);
      assertThat(told).isEqualTo(node == 2 ? List.of() : List.of(node));
    }
  }

  @Test
  void aFeederThatLagsIsLeftThoughAnotherNodeKeepsTheTableCurrent() throws Exception {
    enrolled();
    List<Integer> subscribed = new ArrayList<>();
    nodeStates = (node, state) -> state.setPosition(node == 0 ? 0 : state.getPosition());
    inbound = (node, message) -> node != 0 || !message.hasFeed();
    outbound = (node, message) -> !message.hasSubscribe() || subscribed.add(node);
    for (int i = 1; i <= 60; i++) {
      log.revoke(i);
      run(5);
      withheld.forEach(feed -> deliver(1, feed));
      withheld.clear();
      run(5);
    }
    assertThat(subscribed).isNotEmpty().doesNotContain(0);
  }

  @Test
  void guardsAcknowledgeEvenWhileNoLeaseIsOffered() throws Exception {
    Component component = enrolled();
    log.setLeasing(false);
    run(100);
    long revoke = log.revoke(1);
    run(400);
    assertThat(component.outcome(revoke)).isEqualTo(ACKNOWLEDGED);
  }

  @Test
  void busyGuardDelaysNoReceiptEvenWhenFrozen() throws Exception {
    Component busy = enrolled();
    for (boolean frozen : List.of(false, true)) {
      for (int i = 0; i < 5_000; i++) {
        busy.begin(0).close();
      }
      busy.paused = frozen;
      long revoke = log.revoke(1);
      run(1);
      assertThat(busy.receipt(revoke)).isEqualTo(BLOCKED_AT_HOST);
    }
  }

  @Test
  void guardWithAnInexactCountIsClearedOnlyByItsAnswerOrItsLease() throws Exception {
    Component component = enrolled();
    component.stopTellingTheKernel();
    long answered = log.revoke(1);
    run(4);
    assertThat(component.receipt(answered)).isEqualTo(BLOCKED_AT_HOST);

    component.paused = true;
    long unanswered = log.revoke(2);
    run(4_000);
    assertThat(component.receipt(unanswered)).isEqualTo(PENDING);
    run(500);
    assertThat(component.receipt(unanswered)).isNotEqualTo(PENDING);
  }

  @Test
  void guardThatExitsWithAnInexactCountIsWaitedOut() throws Exception {
    Component component = enrolled();
    component.stopTellingTheKernel();
    component.exited = true;
    long revoke = log.revoke(1);
    run(4_000);
    assertThat(component.receipt(revoke)).isEqualTo(PENDING);
    run(500);
    assertThat(component.receipt(revoke)).isNotEqualTo(PENDING);
  }

  @Test
  void slotThatIsPutBackWhileItHoldsARevokeGoesOnHoldingIt() throws Exception {
    Component component = enrolled();
    byte[] copy = component.slotMemory.toArray();
    component.begin(1);
    component.paused = true;
    long revoke = log.revoke(1);
    run(2);
    component.slotMemory.setBytes(0, copy);
    run(3_000);
    assertThat(component.receipt(revoke)).isEqualTo(PENDING);
  }

  @Test
  void ticketThatJoinsManyOpenOnesIsFoundByTheNextScan() throws Exception {
    Component component = enrolled();
    component.begin(IntStream.range(0, 500));
    for (int i = 0; i < 200; i++) {
      for (int quiet = 0; quiet < 3; quiet++) {
        long other = log.revoke(50_000 + i);
        run(1);
        assertThat(component.receipt(other)).isEqualTo(BLOCKED_AT_HOST);
      }
      long old = log.revoke(i);
      run(1);
      component.begin(1_000 + i);
      long fresh = log.revoke(1_000 + i);
      run(1);
      assertThat(List.of(component.receipt(old), component.receipt(fresh))).containsOnly(PENDING);
    }
  }

  @Test
  void openEffectHoldsEveryRevokeOfItsGrantOrAppAndNoOther() throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(1);
    long last = log.revoke(1, 2, -2, -3, 1);
    run(10);
    assertThat(log.report().getThrough()).isEqualTo(last);
    assertThat(log.report().getLaggards(0).getHeldList()).containsExactly(1L, 3L, 5L);

    Permit regranted = component.begin(1);
    permit.close();
    run(2);
    assertThat(log.report().getLaggardsList()).isEmpty();
    regranted.check();
  }

  @Test
  void floodOfHeldRevokesKeepsTheReportSmall() throws Exception {
    Component component = enrolled();
    component.begin(0);
    long last = log.revoke(new int[5_000]);
    run(10);
    assertThat(log.report().getLaggards(0).getHeldCount()).isEqualTo(1_024);
    assertThat(List.of(component.outcome(1), component.outcome(1_025), component.outcome(last)))
        .containsOnly(PENDING);
  }

  @Test
  @Timeout(30)
  void frozenGuardsWithFullSlotsCostLittleAndKeepTheReportSmall() throws Exception {
    Component neighbour = enrolled();
    for (int i = 0; i < 16; i++) {
      Component frozen = enrolled();
      frozen.begin(IntStream.range(0, SlotLayout.MAX_OPEN_TICKETS));
      frozen.paused = true;
    }
    long first = log.revoke(-1, -2, -3, -4);
    for (int from = 0; from < GRANTS; from += 10_000) {
      log.revoke(IntStream.range(from, from + 10_000).toArray());
      log.revoke(IntStream.generate(() -> -1).limit(10_000).toArray());
    }
    run(2_000);
    assertThat(neighbour.hasLease()).isTrue();
    assertThat(log.report().getSerializedSize()).isLessThan(16 << 10);
    assertThat(log.report().getLaggardsList()).allMatch(laggard -> laggard.getCellsOmitted());
    assertThat(log.outcome(log.components().getLast(), first)).isEqualTo(PENDING);
  }

  @Test
  void effectThatIgnoresItsAbortHoldsForOneFenceWaitThoughItsGuardKeepsRenewing() throws Exception {
    Component component = enrolled();
    component.begin(1);
    long revoke = log.revoke(1);
    run(3_900);
    assertThat(component.exited).isTrue();
    assertThat(component.outcome(revoke)).isEqualTo(PENDING);
    run(510);
    assertThat(component.outcome(revoke)).isEqualTo(EXITED);
    assertThat(log.lastRenew().getDeadlineKills()).isOne();
    assertThat(log.lastRenew().getMillisSinceKill()).isBetween(1L, 2_000L);
  }

  @Test
  void aKillIsNamedThoughTheGuardFrozeBeforeItTookItsLastLease() throws Exception {
    Component component = enrolled();
    component.begin(1);
    inbound = (_, message) -> !message.hasLease();
    run(1_200);
    inbound = (_, _) -> true;
    long asked = component.slotMemory.getLongVolatile(SlotLayout.ASKED);
    for (int i = 0;
        i < 1_000 && component.slotMemory.getLongVolatile(SlotLayout.ASKED) == asked;
        i++) {
      run(1);
    }
    component.paused = true;
    run(20);
    log.revoke(1);
    run(5_000);

    assertThat(component.exited).isTrue();
    assertThat(log.lastRenew().getDeadlineKills()).as("kills at a deadline").isOne();
  }

  @Test
  void aCrashShortlyBeforeTheDeadlineIsNotCalledAKill() throws Exception {
    Component component = enrolled();
    component.begin(1);
    log.revoke(1);
    run(2_900);
    assertThat(component.exited).isFalse();
    component.exited = true;
    run(1_500);

    assertThat(log.lastRenew().getDeadlineKills()).as("kills at a deadline").isZero();
  }

  @Test
  void agentThatStartsAfterAGuardFrozeNamesItsKill() throws Exception {
    Component component = enrolled();
    component.begin(1);
    component.paused = true;
    run(1_500);
    restartAgent();
    run(4_000);

    assertThat(component.exited).isTrue();
    assertThat(log.lastRenew().getDeadlineKills()).as("kills at a deadline").isOne();
  }

  @Test
  void aCrashAfterTheAgentsLastLookCountsAsAKill() throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(1);
    log.setLeasing(false);
    run(300);
    run((int) permit.remaining().toMillis() - 10);
    assertThat(component.exited).isFalse();
    component.exited = true;
    run(1_000);
    log.setLeasing(true);
    run(1_000);

    assertThat(log.lastRenew().getDeadlineKills()).as("kills at a deadline").isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400, 0, 86_400})
  void killsAreToldFromCrashesWithoutTheLogAndInAnyTimeNamespace(long seconds) throws Exception {
    guardsAheadNanos = seconds * 1_000_000_000;
    Component crashes = enrolled();
    Component isKilled = enrolled();
    Permit permit = crashes.begin(1);
    isKilled.begin(1);
    log.setLeasing(false);
    run(300);
    run((int) permit.remaining().toMillis() - 150);
    crashes.exited = true;
    run(1_000);
    log.setLeasing(true);
    run(1_000);

    assertThat(isKilled.exited).isTrue();
    assertThat(log.lastRenew().getDeadlineKills()).isOne();
  }

  @Test
  void aHostThatCatchesUpSaysWhichCellsItsOpenWorkWasOn() throws Exception {
    assertThat(cellsOfWorkAfterACatchUp(1))
        .containsExactly(TableLayout.appCell(log.ticket(7).app()), 7);
  }

  @Test
  void andSoDoesOneWithThousandsOfStaleTickets() throws Exception {
    assertThat(cellsOfWorkAfterACatchUp(StaleCells.MOST)).as("the cells of the work").isNotEmpty();
  }

  /** A packed feed revokes grant 2, and so many grants from 7 on, which one effect has open. */
  private List<Integer> cellsOfWorkAfterACatchUp(int grants) throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(IntStream.range(7, 7 + grants));
    CellPacker packer = new CellPacker();
    packer.add(2, 1);
    IntStream.range(7, 7 + grants).forEach(grant -> packer.add(grant, 1));
    Feed.Builder feed = Feed.newBuilder().setThrough(2).setDigest(2).setGrantCount(GRANTS);
    deliver(0, ToAgent.newBuilder().setFeed(feed.setPacked(packer.pack())).build());
    run(10);
    permit.close();
    run(10);
    return log.report().getOpenWork(0).getCellsList();
  }

  @Test
  void exitedGuardLeavesTheRosterAndItsSlotIsRemoved() throws Exception {
    Component component = enrolled();
    component.exited = true;
    long revoke = log.revoke(1);
    run(1);
    assertThat(component.receipt(revoke)).isEqualTo(BLOCKED_AT_HOST);
    run(300);
    assertThat(component.outcome(revoke)).isEqualTo(EXITED);
    assertThat(log.lastRenew().getDeadlineKills()).isZero();
    assertThat(log.lastRenew().hasMillisSinceKill()).isFalse();
    assertThat(log.components()).isEmpty();
    assertThat(component.removed).isTrue();
  }

  @Test
  void memberThatARestartedAgentCannotSeeIsPendingUntilItsLeaseIsOut() throws Exception {
    Component component = enrolled();
    components.clear();
    restartAgent();
    long revoke = log.revoke(1);
    run(4_390);
    assertThat(component.outcome(revoke)).isEqualTo(PENDING);
    run(70);
    assertThat(component.outcome(revoke)).isEqualTo(LEASE_EXPIRED);
  }

  @Test
  void damagedEntryIsNotTakenForAFreeOne() throws Exception {
    Component component = enrolled();
    component.begin(1);
    component.slotMemory.setBytes(1024, new byte[(int) SlotLayout.MAPPED_BYTES - 1024]);
    long revoke = log.revoke(1);
    run(4_000);
    assertThat(component.outcome(revoke)).isEqualTo(PENDING);
    assertThat(component.hasLease()).isFalse();
    run(500);
    assertThat(component.outcome(revoke)).isEqualTo(LEASE_EXPIRED);
  }

  @Test
  void anAnnouncedEndAbortsItsEffectAndHoldsOnlyItsOwnRevoke() throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(7);
    Feed.Builder carrier = Feed.newBuilder().setThrough(1).setDigest(1).setGrantCount(GRANTS);
    carrier.addOffsets(1).addCells(7).addEpochs(1).addOffsets(1).addCells(2).addEpochs(1);
    carrier.addAnnouncedBuilder().setFirst(0).setLast(0);
    deliver(0, ToAgent.newBuilder().setFeed(carrier).build());
    run(10);
    assertThat(permit.abortedBy()).isNotNull();
    assertThat(component.receipt(1)).as("another grant's receipt").isEqualTo(BLOCKED_AT_HOST);

    Feed.Builder own = Feed.newBuilder().setAfter(1).setThrough(2).setDigest(2);
    own.setGrantCount(GRANTS).addOffsets(1).addCells(7).addEpochs(1);
    deliver(0, ToAgent.newBuilder().setFeed(own).build());
    run(10);
    assertThat(component.receipt(2)).isEqualTo(PENDING);
    permit.close();
    run(2);
    assertThat(component.receipt(2)).isEqualTo(BLOCKED_AT_HOST);
  }

  @Test
  void packedFeedHoldsItsRevokesForAnEffectThatItMadeStale() throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(7);
    Feed.Builder feed = Feed.newBuilder().setThrough(50).setDigest(50).setGrantCount(GRANTS);
    CellPacker packer = new CellPacker();
    packer.add(2, 1);
    packer.add(7, 3);
    feed.setPacked(packer.pack());
    deliver(0, ToAgent.newBuilder().setFeed(feed).build());
    run(10);
    assertThat(List.of(component.outcome(1), component.outcome(50))).containsOnly(PENDING);
    permit.close();
    run(2);
    assertThat(component.outcome(50)).isEqualTo(ACKNOWLEDGED);
  }

  @Test
  void wholeTableHoldsItsRevokesForAnEffectThatItMadeStale() throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(7);
    TablePart.Builder part =
        TablePart.newBuilder().setPosition(50).setDigest(50).setGrantCount(GRANTS);
    deliver(
        0, ToAgent.newBuilder().setTablePart(part.setFirst(6).addEpochs(0).addEpochs(3)).build());
    run(10);
    assertThat(table.position()).isZero();
    deliver(0, ToAgent.newBuilder().setTablePart(part.clearEpochs().setLast(true)).build());
    run(10);
    assertThat(List.of(component.outcome(1), component.outcome(50))).containsOnly(PENDING);
    permit.close();
    run(2);
    assertThat(component.outcome(50)).isEqualTo(ACKNOWLEDGED);
  }

  @Test
  void agentThatStopsDuringALongEffectHoldsNoOtherGrantsReceipt() throws Exception {
    Component component = enrolled();
    try (Permit _ = component.begin(1)) {
      agent.stop(() -> false);
      for (int millis = 0; millis < 30_000 && !agent.hasStopped(); millis++) {
        run(1);
      }
      assertThat(agent.hasStopped()).isTrue();
      long revoke = log.revoke(2);
      run(500);
      assertThat(component.receipt(revoke))
          .as("the receipt of another grant")
          .isNotEqualTo(PENDING);
      assertThat(component.begin(3)).as("an effect inside the open one").isNull();
      assertThat(component.receipt(log.revoke(1))).isEqualTo(PENDING);
      assertThat(component.receipt(log.revoke(TableLayout.appCell(1)))).isEqualTo(PENDING);
    }
  }

  /** A guard of release 0.4.0 has revision 0. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void butItKeepsTheLeaseIfThatGuardKnowsNoFinalRecall(int revision) throws Exception {
    guardsRevision = revision;
    Component component = enrolled();
    try (Permit _ = component.begin(1)) {
      agent.stop(() -> false);
      run(6_000);
      assertThat(agent.hasStopped()).isTrue();
      assertThat(component.receipt(log.revoke(2))).isEqualTo(PENDING);
      assertThat(component.begin(3)).isNotNull();
    }
  }

  @Test
  @KnownBug(name = "agent-stop-holds-receipts", failsWith = "the receipt of a grant with no work")
  void agentThatStopsBesideWorkOnVeryManyGrantsHoldsNoOtherGrantsReceipt() throws Exception {
    for (int first = 1; first < 90_000; first += 15_000) {
      var _ = enrolled().begin(IntStream.range(first, first + 15_000));
    }
    agent.stop(() -> false);
    run(6_000);
    assertThat(agent.hasStopped()).isTrue();
    assertThat(components.getFirst().receipt(log.revoke(0)))
        .as("the receipt of a grant with no work")
        .isNotEqualTo(PENDING);
  }
}
