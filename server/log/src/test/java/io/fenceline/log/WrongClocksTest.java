package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.fenceline.base.CellValues;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.log.time.LogClock;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import io.fenceline.receipt.HoldStep;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While the time is in doubt, a grant is held and not revoked. Times are in hours from the start.
 */
class WrongClocksTest extends OnOneNode {
  private static final long HOUR_MICROS = 3_600_000_000L;

  private static final ByteString SECRET = ByteString.copyFrom(new byte[32]);

  private int takeOvers;

  @Test
  void aStepAheadOfRunningNodesIsLoggedBeforeTheyRestart() {
    grant(30 * 24, 0);
    node.straddles = true;
    step(40 * 24);
    assertThat(node.doubtsTheTime()).isTrue();
    assertThat(isHeld()).isTrue();

    node.skip(Duration.ofHours(25));
    assertThat(isHeld()).isTrue();
    step(0);
    assertThat(isHeld()).isFalse();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void afterAStepOfRunningNodesAnEndIsHeldByEitherTimeAndRevokedByBoth(int hours) {
    node.skip(Duration.ofHours(3));
    grant(6, 0);
    node.straddles = true;
    step(hours);
    assertThat(isHeld()).isFalse();

    node.skip(Duration.ofHours(hours < 0 ? 3 : 1));
    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
    node.skip(Duration.ofHours(2));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEndThatIsInDoubtCanBeExtended(boolean straddles) {
    grant(2, 0);
    node.straddles = straddles;
    step(10);
    assertThat(isHeld()).isTrue();

    assertThat(grant(5, 2).getEndsMicros()).isEqualTo(5 * HOUR_MICROS);
    node.pass(1_000);
    assertThat(grant(20, 5).getEndsMicros()).isEqualTo(20 * HOUR_MICROS);
    step(0);
    node.skip(Duration.ofHours(19));
    assertThat(isHeld()).isFalse();
    assertThat(node.ledger.revokeCount()).isZero();
    node.skip(Duration.ofHours(1));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"-2, 2", "-2, -3", "2, -2", "2, 3"})
  void aStepThatTheNodesTakeUnevenlyCountsOnce(int hours, int othersAhead) {
    node.skip(Duration.ofHours(10));
    grant(20, 0);
    node.othersAheadMicros = othersAhead * HOUR_MICROS;
    step(hours);
    node.pass(30_000);
    node.othersAheadMicros = 0;
    node.pass(1_000);

    node.skip(Duration.ofHours(hours < 0 ? 9 : 7));
    assertThat(node.ledger.position()).as("before its end by either time").isZero();
    node.skip(Duration.ofHours(1));
    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @Test
  void aStepBackOnWhichTheNodesNeverAgreeLetsNoGrantOutliveItsEnd() {
    node.skip(Duration.ofHours(10));
    grant(20, 0);
    node.othersAheadMicros = -HOUR_MICROS;
    step(-5);

    node.skip(Duration.ofHours(10));

    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
    assertThat(node.confirmTime(20 * HOUR_MICROS).getRejection().getReason())
        .startsWith("nothing was confirmed");
    assertThat(isHeld()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000, -30})
  void noTimeTurnsAWithdrawalsHoldIntoARevokeAndTheStatusKeepsNamingIt(int hoursAhead) {
    var other = OneNode.target("other", "diary", "meds");
    node.ask(OneNode.granting(other, 0));
    node.ask(HoldsTest.holding("an operator's", other).build());
    assertThat(node.core.ownStatus().getOldestConnectorsHoldMicros()).isZero();
    node.skip(Duration.ofHours(50));
    step(hoursAhead);
    withdraw();
    step(0);

    node.skip(Duration.ofHours(30));
    node.skip(Duration.ofHours(30));
    assertThat(node.ledger.revokeCount()).isZero();
    assertThat(node.ledger.holds().count()).isEqualTo(2);
    var status = node.core.ownStatus();
    assertThat(status.getOldestConnectorsHoldMicros()).isGreaterThan(status.getOldestHoldMicros());
  }

  @Test
  void clocksThatAreAllAheadFromTheStartEndNoGrantEarly() throws IOException {
    grant(100, 0);
    reboot(200);
    node.skip(Duration.ofDays(3));

    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
    assertThat(isHeld()).isTrue();
  }

  /** To the new node, this is the same as an outage of one hour. */
  @Test
  @KnownBug(name = "wrong-clocks-move-end-dates", failsWith = "stopped after its end")
  void clocksThatAreAllBehindAfterAnOutageLetNoGrantOutliveItsEnd() throws IOException {
    grant(5, 0);
    // The log was off for ten hours.
    reboot(1);

    assertThat(node.ledger.cells().get(0)).as("stopped after its end").isNotZero();
  }

  /** To the new node, this is the same as an outage under clocks that are still behind. */
  @Test
  @KnownBug(name = "mended-clocks-hold-valid-grants", failsWith = "held under right clocks")
  void aStepBackThatIsMendedByARebootHoldsNoGrant() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(101, 0);
    step(-2);

    reboot(100);

    assertThat(isHeld()).as("held under right clocks").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"-2, 100", "-48, 100", "10, 100"})
  void aConfirmationLiftsWhatMendedClocksHaveHeld(int step, int trueHours) throws IOException {
    node.skip(Duration.ofHours(100));
    grant(101, 0);
    if (step < 0) {
      step(step);
    } else {
      reboot(100 + step);
    }
    reboot(trueHours);
    assertThat(isHeld()).isTrue();

    confirm();

    assertThat(isHeld()).isFalse();
    assertThat(node.ledger.revokeCount()).isZero();
    node.skip(Duration.ofHours(1));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  @Test
  void anEndedGrantStaysStoppedIfTheClocksAreMendedAfterARestart() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(101, 0);
    step(-2);
    node.skip(Duration.ofMinutes(90));
    restart(0, -2);
    assertThat(isHeld()).isTrue();

    node.errorAtStartMicros = node.wallErrorMicros;
    node.straddles = true;
    step(0);
    node.pass(5_000);

    assertThat(isHeld() || node.ledger.revokeCount() == 1).as("stopped after its end").isTrue();
  }

  @Test
  void neitherARebootNorADayEndsTheDoubtOfAStepBack() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(110, 0);
    step(-48);

    reboot(52 + 20);
    assertThat(isHeld()).isTrue();
    node.skip(Duration.ofHours(30));
    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @Test
  void aStepBackThatIsMendedDuringARestartHoldsNoGrant() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(102, 0);
    step(-2);

    restart(1, 0);

    assertThat(node.ledger.position()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 48})
  void aStepAheadDuringARestartEndsNoGrantEarly(int hoursDown) throws IOException {
    grant(hoursDown + 1, 0);

    restart(hoursDown, 40 * 24);

    assertHeldUntilTheClocksAreRightAndRevokedAfter(1, hoursDown > 0);
  }

  @Test
  void aStepBackDuringARestartLetsNoGrantOutliveItsEnd() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(101, 0);

    restart(2, -5);

    assertThat(isHeld()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 48})
  void aLongStopHidesNoStepAhead(int hoursDown) throws IOException {
    grant(hoursDown + 1, 0);

    restart(hoursDown, 1);

    assertHeldUntilTheClocksAreRightAndRevokedAfter(1, true);
  }

  @Test
  void aLongPauseHidesNoStepAhead() {
    grant(9, 0);

    node.standStill(Duration.ofHours(8));
    step(1);

    assertHeldUntilTheClocksAreRightAndRevokedAfter(1, true);
  }

  @Test
  void aLongStopHidesNoStepBack() throws IOException {
    grant(8, 0);

    restart(8, -1);

    assertThat(isHeld()).isTrue();
  }

  /** The clocks are then five hours before the log's last time. */
  @Test
  void aStepBackDuringARebootLetsNoGrantOutliveItsEnd() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(101, 0);

    reboot(95);
    node.skip(Duration.ofHours(2));

    assertThat(node.ledger.cells().get(0)).as("stopped after its end").isNotZero();
  }

  /** The step of five hours is less than the outage, so only a member can show it. */
  @Test
  void aRebootedLeaderLearnsOfAStepBackFromAMember() throws IOException {
    grant(12, 0);
    var member = new LogClock(new LogClock.Measured(0, node.ledger.time().last()));
    reboot(5);
    long outageNanos = Duration.ofHours(10).toNanos();
    hear(member.read(outageNanos, node.wallMicros(), true, node.ledger.time().last(), false));
    // The member's boot clock may have run a tenth slow.
    node.skip(Duration.ofMinutes(50));
    assertThat(isHeld()).isFalse();

    node.skip(Duration.ofMinutes(70));
    assertThat(isHeld()).as("stopped after its end").isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
    step(10);
    confirm();
    assertThat(node.ledger.revokeCount()).isOne();
  }

  @Test
  void oneSlowMemberCancelsNoStepBackAndNorDoesTheNextLeader() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(111, 0);
    step(-2);
    reboot(110);
    hearAMemberAt(50);
    assertThat(isHeld()).as("stopped after its end").isTrue();

    restart(0, 110);
    assertThat(isHeld()).as("under the next leader").isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @Test
  void aMemberThatMeasuredTheOutageEndsTheDoubt() throws IOException {
    grant(90, 0);
    reboot(100);
    assertThat(isHeld()).isTrue();

    hearAMemberAt(100);

    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.doubtsTheTime()).isFalse();
  }

  @Test
  void aFollowerTellsItsLeaderOnlyOfTimeThatTheLogLacks() {
    List<LogTime> told = new ArrayList<>();
    node.peers =
        (_, sent) -> {
          PeerMessage message = assertDoesNotThrow(() -> PeerMessage.parseFrom(sent));
          if (message.hasMeasured()) {
            told.add(message.getMeasured());
          }
        };
    node.pass(100);
    node.core.following();
    node.leader = "n2";
    node.skip(Duration.ofHours(10));
    assertThat(told).isEmpty();

    // It replays a step that was taken back long ago.
    commit(
        LogEntry.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .setTime(node.ledger.time().last().toBuilder().setWallMicros(2 * HOUR_MICROS)));
    node.pass(1_100);
    assertThat(told).isEmpty();

    // A leader that has rebooted commits an outage that it has not measured.
    LogTime unmeasured =
        node.ledger.time().last().toBuilder()
            .setWallMicros(node.wallMicros())
            .setMostMicros(node.wallMicros())
            .build();
    commit(LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setTime(unmeasured));
    node.pass(100);

    assertThat(told).singleElement().matches(time -> time.getLeastMicros() >= 10 * HOUR_MICROS);
  }

  @Test
  void aConfirmationVoidsWhatMembersMeasuredBefore() {
    node.skip(Duration.ofHours(100));
    grant(101, 0);
    LogTime before = node.ledger.time().last();
    step(-50);
    confirm();

    hear(before.toBuilder().setLeastMicros(102 * HOUR_MICROS).build());

    assertThat(node.doubtsTheTime()).isFalse();
    assertThat(node.ledger.position()).isZero();
  }

  @Test
  void afterAWholeRebootAnEndIsHeldUntilTheTimeIsConfirmed() throws IOException {
    grant(90, 0);
    reboot(100);
    node.skip(Duration.ofHours(25));
    assertThat(isHeld()).isTrue();
    assertThat(node.core.ownStatus().getHeldEnds()).isOne();

    for (long errorMicros : new long[] {-65_000_000, 65_000_000}) {
      assertThat(node.confirmTime(node.wallMicros() + errorMicros).getRejection().getReason())
          .startsWith("nothing was confirmed");
    }
    assertThat(node.ledger.revokeCount()).isZero();
    confirm();

    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.holds().count()).isZero();
  }

  /** Until it restarts, a node otherwise allows for what its clock read before. */
  @Test
  void aConfirmedStepAheadNeedsNoRestart() {
    grant(5, 0);
    node.straddles = true;
    step(10);

    confirm();

    assertThat(node.ledger.revokeCount()).isOne();
  }

  @Test
  void theMendingOfAJumpAheadIsNoStepBackToARebootedLeader() throws IOException {
    grant(10, 0);
    step(5);
    step(0);
    reboot(0);

    node.skip(Duration.ofHours(9));

    assertThat(node.ledger.position()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"960, 984", "-2, 110", "10, 9", "10, 3"})
  void noStepsAndRebootsAddUpToARevoke(int step, int wallHours) throws IOException {
    grant(2, 0);
    step(step);
    reboot(wallHours + 1);
    reboot(wallHours);
    restart(0, wallHours + 24);
    restart(0, wallHours);

    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
    assertThat(isHeld()).isTrue();
  }

  @Test
  void anEndDuringARestartIsRevokedAtOnce() throws IOException {
    grant(1, 0);
    node.skip(Duration.ofMinutes(55));

    restart(Duration.ofMinutes(8), 0);

    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.position()).isOne();
    assertThat(node.doubtsTheTime()).isFalse();
  }

  @Test
  void soIsOneThatHasSurelyComeDuringALongStopWhichLeavesADoubt() throws IOException {
    grant(1, 0);

    restart(2, 0);

    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.position()).as("its hold and its revoke").isEqualTo(2);
    assertThat(node.ledger.holds().count()).isZero();
    assertThat(node.doubtsTheTime()).isTrue();
  }

  /** To the node, 21 hours have passed by both clocks, and the truth may be 20. */
  @Test
  void aStepThatMatchesTheBootClocksDriftEndsNoGrantEarly() throws IOException {
    grant(21, 0);

    restart(21, 0);

    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
    assertThat(isHeld()).isTrue();
    confirm();
    assertThat(node.ledger.revokeCount()).isOne();
  }

  /** The outage was real, so the time was right until the step. */
  @ParameterizedTest
  @CsvSource({"9, true", "9, false", "-5, true", "-5, false"})
  void anOutageHidesNoLaterStepBack(int wallHours, boolean reboots) throws IOException {
    grant(11, 0);
    reboot(10);
    if (reboots) {
      reboot(wallHours);
    } else {
      step(wallHours);
    }
    assertThat(isHeld()).isFalse();
    node.skip(Duration.ofHours(1));

    assertThat(isHeld()).as("stopped after its end").isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @Test
  void aPatientsLimitOfHoldsTurnsNoDoubtIntoARevoke() {
    grant(5, 0);
    var other = OneNode.target(LABS.getPatient(), "other", "meds");
    node.ask(OneNode.granting(other, 0));
    Target[] all = Collections.nCopies(Limits.HOLDS_PER_PATIENT, other).toArray(Target[]::new);
    assertThat(node.ask(HoldsTest.holding("case", all).build()).hasRejection()).isFalse();
    node.pass(1_000);

    step(10);

    assertHeldUntilTheClocksAreRightAndRevokedAfter(5, false);
  }

  @Test
  void norDoesAGrantsLimitSinceItsLastHoldIsNeverLifted() {
    grant(5, 0);
    for (int i = 0; i < CellValues.MAX_HOLDS; i++) {
      lift(node.ask(HoldsTest.holding("case", LABS).build()).getFirstPosition());
    }
    assertThat(node.ask(HoldsTest.holding("case", LABS).build()).hasRejection()).isTrue();

    step(10);
    long last = node.ledger.position();
    step(0);

    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
    assertThat(lift(last).getRejection().getReason()).contains("no further hold");
    node.skip(Duration.ofHours(5));
    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(lift(last).hasRejection()).isFalse();
    assertThat(isHeld()).isFalse();
  }

  /** The wall clocks read 100, and the earlier release had seen them jump by so many hours. */
  @ParameterizedTest
  @CsvSource({"10, 95", "-10, 105"})
  void anUpgradeKeepsAnOpenDoubt(int jumpHours, int endsHours) throws IOException {
    node.close();
    node = new OneNode(directory.resolve("earlier"));
    var founded = Founded.newBuilder().setCluster(1).setLeaseMillis(3_500);
    commit(LogEntry.newBuilder().setVersion(7).setFound(founded.setSecret(SECRET)));
    var granting = OrderedRequest.newBuilder().setRequest(granting(endsHours, 0));
    commit(LogEntry.newBuilder().setVersion(7).setRequest(granting));
    var jump = Expiry.newBuilder().setJumpMicros(jumpHours * HOUR_MICROS);
    commit(LogEntry.newBuilder().setVersion(7).setExpiry(jump));
    node.wallErrorMicros = 100 * HOUR_MICROS;

    lead();

    assertThat(node.ledger.entryVersion()).isEqualTo(Ledger.FORMAT_VERSION);
    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
    step(100 - jumpHours);
    assertThat(node.doubtsTheTime()).as("once the jump is taken back").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void anUpgradeBelievesTheClocksOnlyIfAnEarlierLeaderHasWatchedThem(
      boolean isRolling, boolean stepsLater) throws IOException {
    node.close();
    node = new OneNode(directory.resolve("earlier"));
    var founded = Founded.newBuilder().setCluster(1).setLeaseMillis(3_500);
    commit(LogEntry.newBuilder().setVersion(7).setFound(founded.setSecret(SECRET)));
    var ordered = Moment.newBuilder().setEarliestMicros(HOUR_MICROS).setLatestMicros(HOUR_MICROS);
    var granting = OrderedRequest.newBuilder().setRequest(granting(30, 0)).setOrdered(ordered);
    commit(LogEntry.newBuilder().setVersion(7).setRequest(granting));
    node.wallErrorMicros = 40 * HOUR_MICROS;
    if (isRolling) {
      node.leader = "n2";
      node.core.received("n2", PeerMessage.newBuilder().setVersion(7).build());
      node.pass(100);
      node.core.received("n2", PeerMessage.newBuilder().setVersion(Ledger.FORMAT_VERSION).build());
      node.leader = "n1";
    }
    node.wallErrorMicros += stepsLater ? HOUR_MICROS : 0;

    lead();

    boolean believes = isRolling && !stepsLater;
    assertThat(node.doubtsTheTime()).isEqualTo(!believes);
    assertThat(node.ledger.revokeCount()).isEqualTo(believes ? 1 : 0);
    assertThat(isHeld()).isEqualTo(!believes);
  }

  private void commit(LogEntry.Builder entry) {
    var data = ByteBuffer.wrap(entry.build().toByteArray());
    node.entries.add(new Replica.Entry(node.entries.size() + 1, data, null));
    node.pass(1);
  }

  private Answer lift(long hold) {
    return node.ask(
        Request.newBuilder().setLift(LiftRequest.newBuilder().addHolds(hold).setRank(2)).build());
  }

  /** A long stop leaves a doubt of a tenth of it, which only an operator ends. */
  private void assertHeldUntilTheClocksAreRightAndRevokedAfter(int hours, boolean wasLongStop) {
    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
    assertThat(isHeld()).isTrue();
    step(0);
    assertThat(node.ledger.revokeCount()).isZero();
    if (wasLongStop) {
      confirm();
    }
    assertThat(isHeld()).isFalse();
    assertThat(node.ledger.revokeCount()).isZero();
    node.skip(Duration.ofHours(hours));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  private void confirm() {
    assertThat(node.confirmTime(node.wallMicros()).getDone()).isTrue();
    assertThat(node.doubtsTheTime()).isFalse();
  }

  private void hearAMemberAt(int hours) {
    hear(node.ledger.time().last().toBuilder().setLeastMicros(hours * HOUR_MICROS).build());
  }

  private void hear(LogTime measured) {
    node.core.received(
        "n2",
        PeerMessage.newBuilder().setVersion(Ledger.FORMAT_VERSION).setMeasured(measured).build());
    node.pass(1_000);
  }

  /** A new node takes over the state. Its boot clock starts from zero, at this wall time. */
  private void reboot(int wallHours) throws IOException {
    takeOver(wallHours, new HostClockSamples());
    lead();
  }

  private void takeOver(int wallHours, HostClockSamples kept) throws IOException {
    Path next = directory.resolve("next".repeat(++takeOvers));
    node.checkpoint(next);
    try (OneNode earlier = node) {
      node = new OneNode(next, new Ledger.Retention(64, 4), kept);
      node.continueAfter(earlier);
    }
    node.wallErrorMicros = wallHours * HOUR_MICROS;
  }

  /** The same within one boot. */
  private void restart(int hoursDown, int errorHours) throws IOException {
    restart(Duration.ofHours(hoursDown), errorHours);
  }

  private void restart(Duration down, int errorHours) throws IOException {
    Path file = directory.resolve("witnesses");
    try (var before = new ClockSampleFile(file, "boot", node.hostClocks, node)) {
      before.save();
    }
    Duration sinceBoot = Duration.ofNanos(node.bootNanos()).plus(down);
    HostClockSamples kept = new HostClockSamples();
    try (var after = new ClockSampleFile(file, "boot", kept, node)) {
      after.load();
    }
    takeOver(errorHours, kept);
    node.standStill(sinceBoot);
    lead();
  }

  private void lead() {
    node.elect();
    node.pass(1_000);
  }

  private void withdraw() {
    grant(0, 0);
    node.ask(HoldsTest.holding(HoldStep.OF_A_WITHDRAWAL, LABS).build());
  }

  private void step(int hours) {
    node.wallErrorMicros = hours * HOUR_MICROS;
    node.pass(1_000);
  }

  private boolean isHeld() {
    return CellValues.isHeld(node.ledger.cells().get(0));
  }

  private GrantState grant(int endsHours, int extendsHours) {
    return node.ask(granting(endsHours, extendsHours)).getGrants(0);
  }

  private static Request granting(int endsHours, int extendsHours) {
    Request.Builder request = OneNode.granting(LABS, 0).toBuilder();
    request
        .getGrantBuilder()
        .getItemsBuilder(0)
        .setEndsMicros(endsHours * HOUR_MICROS)
        .setExtendsMicros(extendsHours * HOUR_MICROS);
    return request.build();
  }
}
