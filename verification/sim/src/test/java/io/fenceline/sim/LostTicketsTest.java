package io.fenceline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.shm.Table.Verdict;
import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.pb.Target;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bob gets Ada's number in a gap. Nobody revokes his grant, so no purger may delete his data. */
class LostTicketsTest {
  private static final Target ADA = grant("ada", "diary");
  private static final Target DIARY = Target.newBuilder().setApp(ADA.getApp()).build();
  private static final Target BOB = grant("bob", "coach");
  private static final Target CARL = grant("carl", "coach");

  private final GapSimulation log = new GapSimulation(0, null);
  private int number;

  @BeforeEach
  void grantAda() {
    log.found();
    // The ticket of an app that is new in the gap is never taken for revoked.
    log.grant(grant("dora", "coach"));
    log.grant(ADA);
    number = log.ticketOf(ADA).grant();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hisTicketIsKeptIfTheNumberWasWaitingBeforeTheGap(boolean endedWithItsApp) {
    log.revoke(endedWithItsApp ? DIARY : ADA);
    log.sealAndRestart();
    log.save();
    Ticket lost = grantBobAndRecover();

    anotherGrantComesAndGoes();

    assertThat(log.verdict(lost)).isEqualTo(Verdict.FOREIGN);
  }

  @Test
  void hisTicketIsKeptIfTheNumberWasFreedInTheGap() {
    log.save();
    log.revoke(ADA);
    log.sealAndRestart();
    Ticket lost = grantBobAndRecover();
    log.revoke(ADA);
    log.sealAndRestart();
    assertThat(log.verdict(lost)).isEqualTo(Verdict.FOREIGN);

    anotherGrantComesAndGoes();

    assertThat(log.verdict(lost)).as("after a stranger's revoke").isEqualTo(Verdict.FOREIGN);
  }

  @Test
  void hisTicketIsKeptWhateverBecomesOfAdasGrant() {
    log.save();
    log.revoke(ADA);
    log.sealAndRestart();
    Ticket lost = grantBobAndRecover();

    log.revoke(ADA);
    log.revoke(ADA);
    log.grant(ADA);
    log.revoke(ADA);

    assertThat(log.verdict(lost)).isEqualTo(Verdict.FOREIGN);
  }

  @Test
  void herTicketFromAfterARevokeOfTheAppOutlastsThatRevokesReplay() {
    Ticket old = log.ticketOf(ADA);
    Ticket lost = grantAdaAfterHerAppsRevokeAndRecover();

    log.revoke(DIARY);
    log.revoke(ADA);

    assertThat(log.verdict(old)).isEqualTo(Verdict.REVOKED);
    assertThat(log.verdict(lost)).isEqualTo(Verdict.FOREIGN);
  }

  @Test
  void herTicketFromAfterARevokeOfTheAppOutlastsTwoReplays() {
    Ticket lost = grantAdaAfterHerAppsRevokeAndRecover();

    log.revoke(DIARY);
    log.revoke(DIARY);

    assertThat(log.verdict(lost)).as("after a second replay").isEqualTo(Verdict.FOREIGN);
  }

  @Test
  @KnownBug(name = "lost-ticket-can-count-as-revoked", failsWith = "after her old grant's end")
  void herTicketOutlastsThatReplayAfterHerRecoveredGrantHasEnded() {
    log.grant(grant("eve", ADA.getApp()));
    Ticket lost = grantAdaAfterHerAppsRevokeAndRecover();

    // The log ends a grant at its date by just such a revoke.
    log.revoke(ADA);
    log.revoke(DIARY);

    assertThat(log.verdict(lost)).as("after her old grant's end").isEqualTo(Verdict.FOREIGN);
  }

  @Test
  @KnownBug(name = "recovery-misses-some-holds", failsWith = "what hosts hear of the hold")
  void hostsHearOfAHoldOnAPatientWithNoGrant() {
    log.hold(BOB);

    assertThat(log.lastFed()).as("what hosts hear of the hold").isNotEmpty();
  }

  @Test
  @KnownBug(name = "gaps-hold-meets-former-owner", failsWith = "the cells that show his hold")
  void aHoldOnHimInTheGapDoesNotShowInTheCellThatWasHers() {
    log.save();
    log.revoke(ADA);
    log.sealAndRestart();
    raiseWaitingNumbers();
    log.grant(BOB);

    log.hold(BOB);

    assertThat(log.lastFed()).as("the cells that show his hold").doesNotContain(number);
  }

  @Test
  void receiptsStillWaitForWorkUnderHerRecoveredTicket() {
    log.save();
    log.recover();
    log.revoke(ADA);
    log.revoke(ADA);
    assertThat(log.lastFed()).containsExactly(number);

    log.grant(ADA);
    int next = log.ticketOf(ADA).grant();
    log.revoke(ADA);
    assertThat(log.lastFed()).containsExactlyInAnyOrder(number, next);
    log.hold(ADA);
    assertThat(log.lastFed()).containsExactlyInAnyOrder(number, next);
  }

  @Test
  void herNumberIsUsedAgainOnceTheGapIsForgotten() {
    log.revoke(ADA);
    log.sealAndRestart();
    log.save();
    log.recover();
    log.forgetGap();

    log.grant(CARL);

    assertThat(log.ticketOf(CARL).grant()).isEqualTo(number);
  }

  private Ticket grantAdaAfterHerAppsRevokeAndRecover() {
    log.save();
    log.revoke(DIARY);
    log.grant(ADA);
    Ticket lost = log.ticketOf(ADA);
    log.recover();
    return lost;
  }

  private Ticket grantBobAndRecover() {
    raiseWaitingNumbers();
    log.grant(BOB);
    Ticket lost = log.ticketOf(BOB);
    assertThat(lost.grant()).isEqualTo(number);
    log.recover();
    return lost;
  }

  private void anotherGrantComesAndGoes() {
    raiseWaitingNumbers();
    log.grant(CARL);
    log.revoke(CARL);
  }

  private void raiseWaitingNumbers() {
    log.revoke(grant("nobody", "coach"));
  }

  private static Target grant(String patient, String app) {
    return Target.newBuilder().setPatient(patient).setApp(app).setScope("labs").build();
  }
}
