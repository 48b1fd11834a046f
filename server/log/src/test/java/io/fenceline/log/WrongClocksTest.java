package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.CellValues;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.time.ClockJumps;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.Request;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import io.fenceline.receipt.HoldStep;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While the time is in doubt, a grant is held and not revoked. Times are in hours from the start.
 */
class WrongClocksTest extends OnOneNode {
  private static final long HOUR_MICROS = 3_600_000_000L;

  private int takeOvers;

  @Test
  void aStepAheadOfRunningNodesIsLoggedBeforeTheyRestart() {
    grant(30 * 24, 0);
    node.straddles = true;
    step(40 * 24);
    assertThat(node.ledger.doubtedEnds().jumpMicros()).isPositive();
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

  @Test
  void onlyAWithdrawnGrantsHoldBecomesARevokeAndOnlyAfterADay() {
    var doubted = OneNode.target("other", "diary", "meds");
    node.ask(OneNode.granting(doubted, 0));
    node.ask(HoldsTest.holding("(in doubt)", doubted).build());
    withdraw();

    node.skip(Duration.ofHours(23));
    assertThat(node.ledger.holds().count()).isEqualTo(2);
    node.skip(Duration.ofHours(2));
    assertThat(node.ledger.holds().count()).isOne();
    assertThat(node.ledger.apps().liveGrants()).isOne();
    assertThat(grant(0, 0).getEpoch()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noJumpShortensAWithdrawalsDay(boolean straddles) {
    node.straddles = straddles;
    node.skip(Duration.ofHours(50));
    step(-30);
    withdraw();

    for (int hours : new int[] {0, 30}) {
      step(hours);
      node.skip(Duration.ofHours(1));
      assertThat(node.ledger.revokeCount()).isZero();
    }
  }

  @Test
  void aWithdrawalThatIsDatedFarAheadStillEnds() {
    step(10_000);
    withdraw();
    step(0);

    node.skip(Duration.ofHours(30));
    node.skip(Duration.ofHours(30));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  /** To the new node, this is the same as a log that has been off for two hours. */
  @Test
  @KnownBug(name = "wrong-clocks-move-end-dates", failsWith = "revoked before its end")
  void clocksThatAreAllAheadFromTheStartEndNoGrantEarly() throws IOException {
    grant(1, 0);
    node.checkpoint(directory.resolve("rebooted"));

    try (OneNode rebooted = new OneNode(directory.resolve("rebooted"))) {
      rebooted.continueAfter(node);
      rebooted.wallErrorMicros = 2 * HOUR_MICROS;
      rebooted.elect();
      rebooted.pass(1_000);

      assertThat(rebooted.ledger.revokeCount()).as("revoked before its end").isZero();
    }
  }

  @Test
  void aStepBackThatIsMendedWhileTheLogIsDownHoldsNoGrant() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(120, 0);
    step(-48);
    node.checkpoint(directory.resolve("mended"));

    try (OneNode mended = new OneNode(directory.resolve("mended"))) {
      mended.continueAfter(node);
      // Its boot clock starts from zero, so this is the right time.
      mended.wallErrorMicros = 100 * HOUR_MICROS;
      mended.elect();
      mended.pass(1_000);

      assertThat(mended.ledger.holds().count()).as("held under right clocks").isZero();
    }
  }

  /** To the new node, this is the same as two hours off under clocks that are still behind. */
  @Test
  @KnownBug(name = "mended-clocks-hold-valid-grants", failsWith = "held under right clocks")
  void norDoesAShortOneThatIsMendedByAReboot() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(101, 0);
    step(-2);

    reboot(100);
    lead();

    assertThat(isHeld()).as("held under right clocks").isFalse();
  }

  @Test
  @KnownBug(name = "mended-step-back-revives-ended-grants", failsWith = "stopped after its end")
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
  void aRebootNeitherEndsNorProlongsTheDayOfAStepBack() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(110, 0);
    step(-48);

    reboot(52 + 20);
    lead();
    assertThat(isHeld()).isTrue();
    node.skip(Duration.ofHours(3));
    assertThat(isHeld()).isTrue();
    node.skip(Duration.ofHours(2));
    assertThat(isHeld()).isFalse();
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

    assertHeldUntilTheClocksAreRightAndRevokedAfter(1);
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

    assertHeldUntilTheClocksAreRightAndRevokedAfter(1);
  }

  @Test
  void aLongPauseHidesNoStepAhead() {
    grant(9, 0);

    node.standStill(Duration.ofHours(8));
    step(1);

    assertHeldUntilTheClocksAreRightAndRevokedAfter(1);
  }

  @Test
  void aLongStopHidesNoStepBack() throws IOException {
    grant(8, 0);

    restart(8, -1);

    assertThat(isHeld()).isTrue();
  }

  /** The clocks are then five hours before the log's last request. */
  @Test
  void aStepBackDuringARebootLetsNoGrantOutliveItsEnd() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(101, 0);

    reboot(95);
    lead();
    node.skip(Duration.ofHours(2));

    assertThat(node.ledger.cells().get(0)).as("stopped after its end").isNotZero();
  }

  /** The step of five hours is less than the log's silence, so only a member can show it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebootedLeaderLearnsOfAStepBackFromAMember(boolean late) throws IOException {
    grant(12, 0);
    node.skip(Duration.ofHours(10));
    LongSupplier member = asAMember();
    reboot(5);
    if (late) {
      node.earliestOfAll = OptionalLong::empty;
      lead();
      node.earliestOfAll = () -> OptionalLong.of(node.wallMicros());
    }
    node.latestUnjumped = member;
    lead();
    node.skip(Duration.ofHours(1));
    assertThat(isHeld()).isFalse();

    node.skip(Duration.ofHours(1));
    assertThat(isHeld()).as("stopped after its end").isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
    step(10);
    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.doubtedEnds().jumpMicros()).isZero();
  }

  @Test
  void aMembersStepBackIsInDoubtForOneDayAlthoughAnotherStaysAway() throws IOException {
    grant(130, 0);
    reboot(50);
    node.earliestOfAll = OptionalLong::empty;
    node.latestUnjumped = () -> node.wallMicros() + 90 * HOUR_MICROS;
    lead();
    assertThat(isHeld()).isTrue();

    node.skip(Duration.ofHours(25));

    assertThat(isHeld()).isFalse();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  /** The log's last request and a member's last reading are both from the wrong time. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theMendingOfAJumpAheadIsNoStepBackToARebootedLeader(boolean beforeTheReboot)
      throws IOException {
    grant(10, 0);
    step(5);
    grant(10, 0);
    LongSupplier member = asAMember();
    if (beforeTheReboot) {
      step(0);
    }
    reboot(0);
    node.latestUnjumped = member;
    lead();

    node.skip(Duration.ofHours(9));

    assertThat(node.ledger.position()).isZero();
  }

  @Test
  void aMemberThatWasAwayForOverADayTellsOfNoStepBack() throws IOException {
    grant(31, 0);
    LongSupplier member = asAMember();
    reboot(-5);
    node.standStill(Duration.ofHours(30));
    node.latestUnjumped = member;
    lead();

    node.skip(Duration.ofHours(2));

    assertThat(node.ledger.position()).isZero();
  }

  @Test
  void theNextLeaderKeepsAJumpThatWasSeenBeforeASilence() throws IOException {
    grant(30 * 24, 0);
    step(40 * 24);
    reboot(41 * 24);
    node.earliestOfAll = OptionalLong::empty;
    lead();
    reboot(42 * 24);
    lead();

    assertThat(node.ledger.doubtedEnds().jumpMicros()).isEqualTo(40 * 24 * HOUR_MICROS);
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStepBackHidesNoLaterStepAheadFromARebootedLeader(boolean heard) throws IOException {
    node.skip(Duration.ofHours(100));
    grant(105, 0);
    step(-2);
    reboot(110);
    node.earliestOfAll = () -> heard ? OptionalLong.of(98 * HOUR_MICROS) : OptionalLong.empty();
    lead();

    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
    assertThat(isHeld()).isTrue();
  }

  @Test
  void aLongSilenceHidesNoStepBackAndDoesNotProlongItsDay() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(111, 0);
    step(-2);
    reboot(110);
    node.earliestOfAll = OptionalLong::empty;
    lead();
    assertThat(isHeld()).isTrue();

    node.earliestOfAll = () -> OptionalLong.of(node.wallMicros());
    node.pass(1_000);
    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.doubtedEnds().jumpMicros()).isEqualTo(-2 * HOUR_MICROS);
    node.skip(Duration.ofHours(13));
    assertThat(node.ledger.doubtedEnds().jumpMicros()).isZero();
  }

  @Test
  void aMemberThatRestartsDoesNotVouchForASilence() throws IOException {
    grant(90, 0);
    reboot(100);
    node.earliestOfAll = OptionalLong::empty;
    lead();

    assertThat(node.hostClocks.unjumpedOffsetMicros()).isEqualTo(100 * HOUR_MICROS);
  }

  @Test
  void aSilenceStaysInDoubtAcrossARestartWithAStepAhead() throws IOException {
    grant(30 * 24, 0);
    reboot(40 * 24);
    node.earliestOfAll = OptionalLong::empty;
    lead();

    restart(0, 41 * 24);

    assertThat(node.ledger.revokeCount()).isZero();
  }

  /** To the leader, this is the same as a jump that only the absent member saw. */
  @Test
  @KnownBug(name = "absent-member-puts-ends-off", failsWith = "revoked at its end")
  void anEndDuringARebootIsRevokedAtOnceAlthoughAMemberIsAway() throws IOException {
    grant(90, 0);
    reboot(100);
    node.earliestOfAll = OptionalLong::empty;
    lead();

    assertThat(node.ledger.revokeCount()).as("revoked at its end").isOne();
  }

  @Test
  void theNextLeaderAlsoEndsTheDoubtOfARebootOnceAllAgree() throws IOException {
    grant(90, 0);
    reboot(100);
    node.earliestOfAll = OptionalLong::empty;
    lead();
    restart(0, 100);
    assertThat(isHeld()).isTrue();

    node.earliestOfAll = () -> OptionalLong.of(node.wallMicros());
    node.skip(Duration.ofMinutes(1));

    assertThat(node.ledger.revokeCount()).as("revoked once all agree").isOne();
  }

  @Test
  void anEndDuringARestartIsRevokedAtOnceAlthoughAMemberIsAway() throws IOException {
    grant(1, 0);

    restart(2, 0);

    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.position()).isOne();
  }

  @Test
  void aJumpThatOnlyAnAbsentMemberSawEndsNoGrantEarly() throws IOException {
    grant(30 * 24, 0);
    reboot(40 * 24);
    node.earliestOfAll = OptionalLong::empty;
    lead();
    assertThat(isHeld()).isTrue();

    node.earliestOfAll = () -> OptionalLong.of(node.bootNanos() / 1_000);
    node.pass(1_000);

    assertHeldUntilTheClocksAreRightAndRevokedAfter(30 * 24);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEndDuringARebootIsRevokedOnceAllAgreeOrADayHasPassed(boolean returns) throws IOException {
    grant(90, 0);
    reboot(100);
    node.earliestOfAll = OptionalLong::empty;
    lead();
    assertThat(isHeld()).isTrue();

    if (returns) {
      node.earliestOfAll = () -> OptionalLong.of(node.wallMicros());
    }
    node.skip(Duration.ofHours(returns ? 0 : 25));

    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.doubtedEnds().jumpMicros()).isZero();
  }

  /** The right time is 0 throughout, and the clocks stay ahead of it. */
  @ParameterizedTest
  @CsvSource({"9, true", "9, false", "3, true", "3, false"})
  void aStepBackLeavesTheRestOfASilenceInDoubt(int hoursAhead, boolean reboots) throws IOException {
    grant(2, 0);
    rebootWithAMemberAway(10);
    if (reboots) {
      rebootWithAMemberAway(hoursAhead);
    } else {
      step(hoursAhead);
    }
    assertThat(node.ledger.revokeCount()).as("while the member is away").isZero();

    node.earliestOfAll = () -> OptionalLong.of(node.bootNanos() / 1_000);
    node.pass(1_000);
    assertThat(node.ledger.revokeCount()).as("once it is back").isZero();
    reboot(hoursAhead);
    lead();
    assertThat(node.ledger.revokeCount()).as("once it has rebooted too").isZero();
    assertThat(isHeld()).isTrue();
  }

  /** The silence was an outage, so the time was right until the step. */
  @ParameterizedTest
  @CsvSource({"9, true", "9, false", "-5, true", "-5, false"})
  void aSilenceHidesNoLaterStepBack(int wallHours, boolean reboots) throws IOException {
    grant(11, 0);
    rebootWithAMemberAway(10);
    if (reboots) {
      rebootWithAMemberAway(wallHours);
    } else {
      step(wallHours);
    }
    assertThat(isHeld()).isFalse();
    node.skip(Duration.ofHours(1));
    assertThat(isHeld()).as("stopped after its end").isTrue();

    node.earliestOfAll = () -> OptionalLong.of(node.wallMicros());
    node.pass(1_000);
    assertThat(isHeld()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
    node.skip(Duration.ofHours(11 - wallHours));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  @Test
  void oneSlowClockCancelsNoStepBack() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(111, 0);
    step(-2);
    reboot(110);
    node.earliestOfAll = () -> OptionalLong.of(node.wallMicros() - 5 * HOUR_MICROS);
    lead();
    assertThat(isHeld()).as("stopped after its end").isTrue();

    restart(0, 110);
    assertThat(isHeld()).as("under the next leader").isTrue();
    node.skip(Duration.ofHours(3));
    assertThat(node.ledger.revokeCount()).isZero();
    node.skip(Duration.ofHours(4));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  @Test
  void aMemberThatRestartsStillVouchesForAStepThatALeaderOnlyGuessed() throws IOException {
    grant(2, 0);
    rebootWithAMemberAway(10);
    HostClockSamples kept = new HostClockSamples();
    var wall = new Interval(10 * HOUR_MICROS, 10 * HOUR_MICROS);
    kept.keepOfNodes(new ClockJumps.Seen(new Stamp(0, wall), 9 * HOUR_MICROS));
    takeOver(10, kept);
    node.earliestOfAll = OptionalLong::empty;
    lead();

    restart(0, 10);
    restart(0, 10);

    assertThat(node.hostClocks.unjumpedOffsetMicros()).isEqualTo(HOUR_MICROS);
    node.earliestOfAll = () -> OptionalLong.of(node.wallMicros());
    node.pass(1_000);
    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
  }

  /** The log's last request shows five hours of the step, and only the member knows of ten more. */
  @Test
  void theNextLeaderAlsoAsksTheMembersAboutAStepBack() throws IOException {
    node.skip(Duration.ofHours(100));
    grant(112, 0);
    node.skip(Duration.ofHours(10));
    LongSupplier member = asAMember();
    rebootWithAMemberAway(95);
    restart(0, 95);

    node.latestUnjumped = member;
    node.skip(Duration.ofHours(1));
    assertThat(isHeld()).isFalse();
    node.skip(Duration.ofHours(1));

    assertThat(isHeld()).as("stopped after its end").isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  /** To the leader, this is the same as an outage of ten hours and then a step back. */
  @Test
  @KnownBug(name = "mended-guess-holds-valid-grants", failsWith = "held under right clocks")
  void aSilenceThatARebootTakesBackHoldsNoGrant() throws IOException {
    grant(5, 0);
    LongSupplier member = asAMember();
    rebootWithAMemberAway(10);

    reboot(0);
    node.latestUnjumped = member;
    lead();

    assertThat(isHeld()).as("held under right clocks").isFalse();
  }

  @Test
  @KnownBug(name = "two-doubts-shorten-withdrawals-day", failsWith = "revoked within its day")
  void aStepBackBesideASilenceShortensNoWithdrawalsDay() throws IOException {
    node.skip(Duration.ofHours(100));
    step(-10);
    rebootWithAMemberAway(102);
    withdraw();
    node.earliestOfAll = () -> OptionalLong.of(node.wallMicros());
    node.pass(1_000);

    step(112);
    node.skip(Duration.ofHours(15));

    assertThat(node.ledger.revokeCount()).as("revoked within its day").isZero();
  }

  private void rebootWithAMemberAway(int wallHours) throws IOException {
    reboot(wallHours);
    node.earliestOfAll = OptionalLong::empty;
    lead();
  }

  private void assertHeldUntilTheClocksAreRightAndRevokedAfter(int hours) {
    assertThat(node.ledger.revokeCount()).as("revoked before its end").isZero();
    assertThat(isHeld()).isTrue();
    step(0);
    assertThat(isHeld()).isFalse();
    assertThat(node.ledger.revokeCount()).isZero();
    node.skip(Duration.ofHours(hours));
    assertThat(node.ledger.revokeCount()).isOne();
  }

  /** What this node would tell the one that takes over, if it stayed up and read no more clocks. */
  private LongSupplier asAMember() {
    HostClockSamples kept = node.hostClocks;
    long bootNanos = node.bootNanos();
    return () -> kept.unjumpedMicros(bootNanos + node.bootNanos());
  }

  /** A new node takes over the state. Its boot clock starts from zero, at this wall time. */
  private void reboot(int wallHours) throws IOException {
    takeOver(wallHours, new HostClockSamples());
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

  /** The same within one boot, and with a member that does not return. */
  private void restart(int hoursDown, int errorHours) throws IOException {
    Path file = directory.resolve("witnesses");
    try (var before = new ClockSampleFile(file, "boot", node.hostClocks, node)) {
      before.save();
    }
    Duration sinceBoot = Duration.ofNanos(node.bootNanos()).plusHours(hoursDown);
    HostClockSamples kept = new HostClockSamples();
    try (var after = new ClockSampleFile(file, "boot", kept, node)) {
      after.load();
    }
    takeOver(errorHours, kept);
    node.standStill(sinceBoot);
    node.earliestOfAll = OptionalLong::empty;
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
    Request.Builder request = OneNode.granting(LABS, 0).toBuilder();
    request
        .getGrantBuilder()
        .getItemsBuilder(0)
        .setEndsMicros(endsHours * HOUR_MICROS)
        .setExtendsMicros(extendsHours * HOUR_MICROS);
    return node.ask(request.build()).getGrants(0);
  }
}
