package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.core.Committed;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.SettledEntries;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ConfirmOutcome;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of a recovery that the simulator's gaps do not reach. */
class RecoveryTest {
  private static final Target LABS = OneNode.target("ada", "diary", "labs");
  private static final Request OPEN = Request.newBuilder().setOpenRecovery(true).build();

  @TempDir Path directory;
  private final List<OneNode> nodes = new ArrayList<>();
  private OneNode node;
  private String ticket;

  @BeforeEach
  void grant() throws IOException {
    node = OneNode.leading(directory.resolve("first"));
    nodes.add(node);
    ticket = node.grant(LABS, 0).getTicket();
  }

  @AfterEach
  void close() {
    nodes.forEach(OneNode::close);
  }

  @Test
  void noReceiptCompletesUntilAFenceWaitHasPassedUnderOneLeader() throws IOException {
    recover();
    int fenceMillis = (int) (LeaseTerms.DEFAULT.fenceWaitNanos() / 1_000_000);
    long id = node.revoke(LABS);
    node.pass(fenceMillis / 2);
    node.elect();
    node.pass(fenceMillis - 10);
    assertThat(node.sealOf(id)).isEmpty();
    node.pass(20);
    assertThat(node.sealOf(id)).isPresent();
  }

  @Test
  void aGrantKeepsItsTicketThroughEveryHoldThatIsTakenAndEveryRecovery() throws IOException {
    recover();
    confirm();
    assertThat(holdAndLiftUpTo(1_000)).isBetween(100, 999);
    for (int i = 1; i < CarriedCells.MAX_RECOVERIES; i++) {
      recover();
      assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED);
      assertThat(node.grant(LABS, 0).getTicket()).isEqualTo(ticket);
    }
    assertThatThrownBy(this::recover).hasMessageContaining("which is the limit");
  }

  @Test
  void aGrantThatHasHadAllItsHoldsIsStillHeldAtADoubtedEndAndOutlastsEveryRecovery()
      throws IOException {
    recover();
    confirmUntil(Duration.ofHours(5).toNanos() / 1_000);
    assertThat(holdAndLiftUpTo(1_000)).isLessThan(1_000);

    long rightMicros = node.wallErrorMicros;
    node.wallErrorMicros += Duration.ofHours(10).toNanos() / 1_000;
    node.pass(1_000);
    assertThat(CellValues.isHeld(node.ledger.cells().get(0))).as("held at its end").isTrue();

    node.wallErrorMicros = rightMicros;
    node.pass(1_000);
    for (int i = 1; i < CarriedCells.MAX_RECOVERIES; i++) {
      recover();
      assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED);
      assertThat(node.grant(LABS, 0).getTicket()).isEqualTo(ticket);
    }
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @Test
  @KnownBug(name = "app-revoke-leaves-grant-unconfirmed", failsWith = "the new grant's ticket")
  void anUnconfirmedGrantThatHasEndedWithItsAppCanBeGrantedAnew() throws IOException {
    recover();
    node.revoke(OneNode.target("", "diary", ""));

    assertThat(node.grant(LABS, 1).getTicket()).as("the new grant's ticket").isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anUnconfirmedGrantsCellShowsAnotherHoldWhileThatIsOpen(int earlier) throws IOException {
    holdAndLiftUpTo(earlier);
    recover();
    assertThat(CarriedCells.isOnlyUnconfirmed(node.ledger.cells().get(0), 1)).isTrue();

    long hold = node.ask(HoldsTest.holding("c", LABS).build()).getFirstPosition();
    assertThat(CarriedCells.isOnlyUnconfirmed(node.ledger.cells().get(0), 1)).isFalse();
    node.ask(HoldsTest.lifting(hold).build());
    assertThat(CarriedCells.isOnlyUnconfirmed(node.ledger.cells().get(0), 1)).isTrue();

    assertThat(holdAndLiftUpTo(1_000)).isEqualTo(1_000);
    assertThat(node.ledger.recoveries().last().orElseThrow().getUnconfirmed()).isOne();
    assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED);
    assertThat(node.ledger.recoveries().last().orElseThrow().getUnconfirmed()).isZero();
    assertThat(node.grant(LABS, 0).getTicket()).isEqualTo(ticket);
  }

  @Test
  void anAppsRevokeIsNotTakenForALift() throws IOException {
    recover();
    confirm();
    long id = node.revoke(OneNode.target("", "diary", ""));
    assertThat(node.ledger.recent().freedACell(id)).isFalse();
  }

  @Test
  void aGrantThatCannotBeHeldIsRevokedWithAReceipt() throws IOException {
    holdAndLiftUpTo(230);
    recover();
    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_NOT_RECOVERED);
  }

  @Test
  void aRestoreLeavesNoCellHeldAndNoPositionThatHostsCannotStore() throws IOException {
    recover();
    for (int i = 0; i < 8; i++) {
      foundAgain(false);
    }
    assertThat(node.grant(LABS, node.grant(LABS, 0).getEpoch()).getTicket()).isNotEmpty();
    assertThat(CellValues.isHeld(node.ledger.cells().get(0))).isFalse();
    assertThat(node.ledger.position()).isLessThan(1L << 48);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ada", ""})
  void aHoldBetweenARecoveryAndARestoreCostsNoTicketInTheNextRecovery(String patient)
      throws IOException {
    recover();
    node.revoke(LABS);
    Target held = OneNode.target(patient, "diary", "");
    node.revoke(held);
    node.grant(LABS, node.grant(LABS, 0).getEpoch());
    Request hold = Request.newBuilder().setHold(HoldRequest.newBuilder().addTargets(held)).build();
    long id = node.ask(hold).getFirstPosition();
    node.ask(Request.newBuilder().setLift(LiftRequest.newBuilder().addHolds(id)).build());
    foundAgain(false);
    int epoch = node.grant(LABS, 0).getEpoch();
    String anew = node.grant(LABS, epoch).getTicket();
    assertThat(anew).isNotEmpty();

    for (int i = 0; i < 2; i++) {
      recover();
      Path stored = directory.resolve("stored-" + i);
      node.checkpoint(stored);
      try (OneNode reopened = new OneNode(stored)) {
        assertThat(reopened.ledger.cells().get(0)).isEqualTo(node.ledger.cells().get(0));
      }
      assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED);
      assertThat(node.grant(LABS, epoch).getTicket()).isEqualTo(anew);
    }
  }

  @Test
  void aSecondExportShortensAConfirmedGrantButNoRepeatUndoesARenewal() throws IOException {
    recover();
    confirm();
    long end = node.wallMicros() + 1_000_000_000L;

    confirmUntil(node.wallMicros() - 1);
    assertThat(node.grant(LABS, 0).getEndsMicros()).as("after a period that is over").isZero();
    confirmUntil(end);
    assertThat(node.grant(LABS, 0).getEndsMicros()).isEqualTo(end);

    extend(end, end + 5);
    confirmUntil(end);
    assertThat(node.grant(LABS, 0).getEndsMicros()).isEqualTo(end + 5);
    confirmUntil(end - 5);
    assertThat(node.grant(LABS, 0).getEndsMicros()).isEqualTo(end - 5);
  }

  @Test
  void norDoesARepeatAfterAnUpgrade() throws IOException {
    long offMicros = node.wallMicros();
    recover();
    long end = node.wallMicros() + 1_000_000_000L;
    confirmUntil(end);
    extend(end, end + 5);
    try (OneNode old = new OneNode(directory.resolve("old"))) {
      replayInVersion5(nodes.getFirst(), old);
      old.ledger.recoveries().prepare(offMicros, List.of());
      old.ledger.restore(0);
      replayInVersion5(node, old);
      old.checkpoint(directory.resolve("upgraded"));
    }
    node = new OneNode(directory.resolve("upgraded"));
    nodes.add(node);
    node.elect();
    node.pass(2_000);
    assertThat(node.grant(LABS, 0).getEndsMicros()).isEqualTo(end + 5);

    node.ask(OPEN);
    Request.Builder preview = confirming(end).toBuilder();
    preview.getConfirmBuilder().setPreview(true);
    ConfirmOutcome foreseen = node.ask(preview.build()).getConfirmed(0);
    ConfirmOutcome repeat = confirmUntil(end);

    assertThat(node.grant(LABS, 0).getEndsMicros())
        .as("the end after the repeat")
        .isEqualTo(end + 5);
    assertThat(List.of(foreseen, repeat)).containsOnly(ConfirmOutcome.CONFIRM_OUTCOME_END_IN_DOUBT);
    assertThat(confirmUntil(end + 5)).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED_EARLIER);
  }

  @Test
  void aSealShowsThatASurvivorsRevokeIsCommittedThoughNoEntrySaysSo() throws IOException {
    long sealed = node.revoke(LABS);
    node.pass(10_000);
    assertThat(node.sealOf(sealed)).isPresent();
    node.commits = false;
    var _ = node.offer(OneNode.revoking("", OneNode.target("bob", "diary", "labs")));
    node.pass(10);

    OneNode survivor = new OneNode(directory.resolve("survivor"));
    nodes.add(survivor);
    SettledEntries entries = new SettledEntries(survivor.ledger);
    for (var entry : node.entries) {
      LogEntry decoded = Committed.decode(entry, _ -> ReadAhead.NONE).entry();
      entries.add(entry.index(), decoded.toBuilder().clearSettledIndex().build());
    }

    assertThat(survivor.ledger.position()).isEqualTo(sealed);
    assertThat(entries.unsettled()).hasSize(1);
  }

  @Test
  void aRestoredLogPlacesEveryHoldThatItsSurvivorWasUnsureOf() throws IOException {
    Request hold = Request.newBuilder().setHold(HoldRequest.newBuilder().addTargets(LABS)).build();
    node.ledger.recoveries().oweToRestore(List.of(hold, OneNode.granting(LABS, 0), hold));

    foundAgain(false);
    foundAgain(false);

    Request.Builder ofAda = Request.newBuilder();
    ofAda.getListHoldsBuilder().setPatient(LABS.getPatient()).setLimit(10);
    assertThat(node.ask(ofAda.build()).getHoldsList()).hasSize(2);
  }

  /** The gap revoked the app, and then gave Ada a ticket whose stamp is one higher. */
  @Test
  void anEndDateAndARepeatedRevokeOfTheAppOvertakeNoTicketFromTheGap() throws IOException {
    node.grant(OneNode.target("eve", "diary", "labs"), 0);
    recoverPastTheEnd();

    node.revoke(OneNode.target("", "diary", ""));
    node.ask(OPEN);
    node.pass(1_000);

    assertThat(
            CellValues.count(node.ledger.cells().get(0))
                + CellValues.count(node.ledger.apps().revokes(0)))
        .isEqualTo(Ticket.parse(ticket).stamp() + 1);
    assertThat(node.ledger.apps().liveGrants()).isZero();
  }

  @Test
  @KnownBug(name = "closed-recovery-puts-ends-off", failsWith = "revoked at its end")
  void aGrantIsRevokedAtItsEndWhileARecoveryIsClosed() throws IOException {
    recoverPastTheEnd();

    assertThat(node.ledger.revokeCount()).as("revoked at its end").isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEndThatTheGapMayHaveMovedIsOnlyHeldUntilTheTimeIsConfirmed(boolean wasExtended)
      throws IOException {
    recoverPastTheEnd();
    node.ask(OPEN);
    node.skip(Duration.ofHours(1));
    assertThat(node.ledger.revokeCount()).as("revoked before the time was confirmed").isZero();
    assertThat(node.doubtsTheTime()).isTrue();
    assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED);
    assertThat(CellValues.isHeld(node.ledger.cells().get(0))).isTrue();
    if (wasExtended) {
      extend(60_000_000, 86_400_000_000L);
    }

    assertThat(node.confirmTime(node.wallMicros()).getDone()).isTrue();

    assertThat(node.ledger.revokeCount()).isEqualTo(wasExtended ? 0 : 1);
    assertThat(CellValues.isHeld(node.ledger.cells().get(0))).isFalse();
    assertThat(node.doubtsTheTime()).isFalse();
  }

  /** An export's empty end may also be that of a consent system which keeps none. */
  @Test
  @KnownBug(
      name = "recovery-loses-extensions",
      failsWith = "revokes of a grant that has no end now")
  void aGrantThatTheGapExtendedToNoEndIsNotRevoked() throws IOException {
    recoverPastTheEnd();
    node.ask(OPEN);
    node.skip(Duration.ofHours(1));
    assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED);
    assertThat(node.confirmTime(node.wallMicros()).getDone()).isTrue();
    node.pass(1_000);

    assertThat(node.ledger.revokeCount()).as("revokes of a grant that has no end now").isZero();
  }

  @Test
  void noConfirmationGetsAheadOfAnEndThatWaitedForTheOpening() throws IOException {
    recoverPastTheEnd();
    assertThat(node.confirmTime(node.wallMicros()).getDone()).isTrue();
    var early = node.offer(confirming(0));
    var _ = node.offer(OPEN);
    var close = node.offer(confirming(0));
    node.pass(1_000);

    assertThat(early.resultNow().toString()).contains("recover apply");
    assertThat(close.resultNow().getAnswer().getConfirmedList())
        .doesNotContain(ConfirmOutcome.CONFIRM_OUTCOME_CONFIRMED);
    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(confirm()).isEqualTo(ConfirmOutcome.CONFIRM_OUTCOME_NOT_RECOVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCellShowsAnOpenHoldWhetherItsGrantEndsBeforeOrAfter(boolean recovered) throws IOException {
    if (recovered) {
      recover();
      confirm();
    }
    Request hold = Request.newBuilder().setHold(HoldRequest.newBuilder().addTargets(LABS)).build();
    for (boolean closedByRevoke : List.of(false, true)) {
      long id = node.ask(hold).getFirstPosition();
      assertThat(CellValues.isHeld(node.ledger.cells().get(0))).as("after the hold").isTrue();
      for (Target target : List.of(LABS, OneNode.target("ada", "", ""))) {
        long revoke = node.revoke(target);
        assertThat(CellValues.isHeld(node.ledger.cells().get(0))).as("after a revoke").isTrue();
        assertThat(node.ledger.recent().inOrder(revoke - 1, revoke).getEpochsList())
            .endsWith(node.ledger.cells().get(0));
        assertThat(node.ledger.recent().leftACellHeld(revoke)).as("can be lifted").isFalse();
      }
      node.ask(
          Request.newBuilder()
              .setLift(LiftRequest.newBuilder().addHolds(id).setRevoke(closedByRevoke))
              .build());
      assertThat(CellValues.isHeld(node.ledger.cells().get(0))).as("once it is closed").isFalse();
    }
  }

  @Test
  void aStepOfTheClocksIsLoggedWhileTheRecoveryIsClosed() throws IOException {
    recoverPastTheEnd();

    node.wallErrorMicros += 3_600_000_000L;
    node.pass(1_000);

    assertThat(node.doubtsTheTime()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  private void recoverPastTheEnd() throws IOException {
    Request.Builder ending = OneNode.granting(LABS, 0).toBuilder();
    ending.getGrantBuilder().getItemsBuilder(0).setEndsMicros(60_000_000);
    node.ask(ending.build());
    foundAgain(true);
    node.skip(Duration.ofMinutes(2));
  }

  private void extend(long fromMicros, long toMicros) {
    Request.Builder renewal = OneNode.granting(LABS, 0).toBuilder();
    renewal
        .getGrantBuilder()
        .getItemsBuilder(0)
        .setExtendsMicros(fromMicros)
        .setEndsMicros(toMicros);
    node.ask(renewal.build());
  }

  /** That is the version of release 0.5.0. */
  private static void replayInVersion5(OneNode from, OneNode to) {
    for (var entry : from.entries) {
      LogEntry decoded = Committed.decode(entry, _ -> ReadAhead.NONE).entry();
      to.ledger.apply(0, decoded.toBuilder().setVersion(5).build(), ReadAhead.NONE, false);
    }
  }

  private void recover() throws IOException {
    foundAgain(true);
    node.ask(OPEN);
  }

  private void foundAgain(boolean keepingGrants) throws IOException {
    Path copy = directory.resolve("copy-" + nodes.size());
    node.checkpoint(copy);
    long nowMicros = node.wallMicros();
    node = new OneNode(copy);
    nodes.add(node);
    node.wallErrorMicros = nowMicros;
    if (keepingGrants) {
      node.ledger.recoveries().prepare(nowMicros, List.of());
    }
    node.ledger.restore(0);
    node.elect();
  }

  private ConfirmOutcome confirm() {
    return confirmUntil(0);
  }

  private ConfirmOutcome confirmUntil(long endsMicros) {
    return node.ask(confirming(endsMicros)).getConfirmed(0);
  }

  private Request confirming(long endsMicros) {
    Request.Builder request = Request.newBuilder();
    request
        .getConfirmBuilder()
        .setExportedMicros(node.wallMicros())
        .addItemsBuilder()
        .setTarget(LABS)
        .setSinceMicros(1)
        .setEndsMicros(endsMicros);
    return request.build();
  }

  /** Returns how many holds the log took. */
  private int holdAndLiftUpTo(int most) {
    for (int taken = 0; taken < most; taken++) {
      Answer held =
          node.ask(Request.newBuilder().setHold(HoldRequest.newBuilder().addTargets(LABS)).build());
      if (held.hasRejection()) {
        return taken;
      }
      node.ask(
          Request.newBuilder()
              .setLift(LiftRequest.newBuilder().addHolds(held.getFirstPosition()))
              .build());
    }
    return most;
  }
}
