package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Fenced;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.OpenWork;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.protocol.pb.StoppedWork;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealsTest extends OnOneNode {
  private static final int FENCE_WAIT_MILLIS = 4_400;
  private long sequence;

  @Test
  void aSealWaitsForEveryHost() {
    var a = host("a", 1);
    var b = host("b", 2);
    node.revoke(LABS);
    report(a, 1);
    assertThat(node.sealOf(1)).isEmpty();
    report(b, 1);
    assertThat(node.sealOf(1).orElseThrow().getFencedList()).isEmpty();
    assertThat(node.sealOf(1).orElseThrow().getBlockedAtHost()).isTrue();
  }

  @Test
  void aSealNamesOpenWorkForJustTheRevokesThatItHeld() {
    var a = host("a", 1);
    var b = host("b", 2);
    node.revoke(LABS, NOTES, OTHER);
    FromAgent.Builder message = report(3, roster(a).getVersion());
    var work = OpenWork.newBuilder().setFirst(2).setLast(2);
    message.getReportBuilder().addOpenWork(work.setComponent(1)).addOpenWork(work.setComponent(2));
    long heardMicros = node.wallMicros() + 1_000;
    a.say(message);
    report(a, 3);
    node.pass(1_000);
    report(b, 3);

    assertThat(node.sealOf(1).orElseThrow().getOpenWorkList()).isEmpty();
    assertThat(node.sealOf(3).orElseThrow().getOpenWorkList()).isEmpty();
    assertThat(node.sealOf(2).orElseThrow().getOpenWorkList())
        .as("its own member only, and when that was first heard")
        .containsExactly(
            StoppedWork.newBuilder().setComponent(1).setStoppedMicros(heardMicros).build());
  }

  @Test
  void aRevokesWorkIsNeverCalledLifted() {
    var a = host("a", 1);
    node.revoke(LABS);
    FromAgent.Builder message = report(1, roster(a).getVersion());
    message
        .getReportBuilder()
        .addOpenWorkBuilder()
        .setComponent(1)
        .setFirst(1)
        .setLast(1)
        .setLifted(true);
    a.say(message);
    node.pass(1_000);

    assertThat(node.sealOf(1).orElseThrow().getOpenWorkList())
        .hasSize(1)
        .noneMatch(StoppedWork::getLifted);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aLiftsWorkIsCalledStoppedOnlyIfItWasKilled(boolean wasKilled) {
    node.ask(OneNode.granting(List.of(LABS)));
    long hold = node.ask(HoldsTest.holding("case", LABS).build()).getFirstPosition();
    var a = host("a", 1);
    node.ask(HoldsTest.lifting(hold).build());
    long lift = hold + 1;
    FromAgent.Builder message = report(lift, roster(a).getVersion());
    OpenWork.Builder work = message.getReportBuilder().addOpenWorkBuilder();
    work.setComponent(1).setFirst(lift).setLast(lift);
    if (wasKilled) {
      work.setKilledEarlierNanos(0);
    }
    a.say(message);
    node.pass(1_000);

    assertThat(node.sealOf(lift).orElseThrow().getOpenWorkList())
        .map(StoppedWork::getLifted)
        .containsExactly(!wasKilled);
  }

  @Test
  void aSealNamesWorkThatAnAgentReportedBeforeItWasReplaced() {
    var first = host("a", 1);
    node.revoke(LABS, NOTES, OTHER);
    Laggard.Builder holding = laggard(1, 2, Cause.CAUSE_UNSPECIFIED).addHeld(1).setHoldsAllAfter(2);
    report(first, 3, holding.build());

    report(successor("a", 1), 3);

    StoppedWork stoppedByTheSeal = StoppedWork.newBuilder().setComponent(1).build();
    assertThat(node.sealOf(1).orElseThrow().getOpenWorkList()).containsExactly(stoppedByTheSeal);
    assertThat(node.sealOf(2).orElseThrow().getOpenWorkList()).isEmpty();
    assertThat(node.sealOf(3).orElseThrow().getOpenWorkList()).containsExactly(stoppedByTheSeal);
  }

  @Test
  void workThatOutlivesItsAgentKeepsTheTimesThatTheNextOneReports() {
    var first = host("a", 1);
    node.revoke(LABS);
    Laggard holding = laggard(1, 1, Cause.CAUSE_BLOCKED_AT_HOST).addHeld(1).build();
    report(first, 1, holding);
    var next = successor("a", 1);
    report(next, 1, holding);
    node.pass(1_000);

    FromAgent.Builder message = report(1, roster(next).getVersion());
    message
        .getReportBuilder()
        .addOpenWorkBuilder()
        .setComponent(1)
        .setFirst(1)
        .setLast(1)
        .setKilledEarlierNanos(0);
    long heardMicros = node.wallMicros() + 1_000;
    next.say(message);

    assertThat(node.sealOf(1).orElseThrow().getOpenWorkList())
        .containsExactly(
            StoppedWork.newBuilder()
                .setComponent(1)
                .setStoppedMicros(heardMicros)
                .setKilledMicros(heardMicros)
                .build());
  }

  @Test
  void workWhoseCellsWereLeftOutIsNamedNowhereAndItsHostCountsAsSilent() {
    var a = host("a", 1);
    node.revoke(LABS, NOTES, OTHER);
    FromAgent.Builder message = report(3, roster(a).getVersion());
    message
        .getReportBuilder()
        .addOpenWorkBuilder()
        .setComponent(1)
        .setFirst(1)
        .setLast(2)
        .setCellsOmitted(true);
    a.say(message);

    assertThat(node.sealOf(3).orElseThrow().getExpiredTablesList()).isEmpty();
    assertThatOnlyTheLeaseSeals(2);
  }

  @Test
  void soDoesItForRevokesWhoseCellsTheLeaderHasForgotten() throws IOException {
    node.close();
    node = new OneNode(directory.resolve("forgetful"), 8);
    node.elect();
    var a = host("a", 1);
    node.grant(LABS, 0);
    node.grant(OTHER, 0);
    for (int i = 0; i < 11; i++) {
      node.revoke(OTHER);
    }
    long own = node.revoke(LABS);
    FromAgent.Builder message = report(own, roster(a).getVersion());
    message
        .getReportBuilder()
        .addOpenWorkBuilder()
        .setComponent(1)
        .setFirst(1)
        .setLast(own)
        .addCells(0);
    a.say(message);

    assertThat(node.sealOf(own).orElseThrow().getOpenWorkList()).hasSize(1);
    assertThat(node.sealOf(own - 1).orElseThrow().getOpenWorkList()).isEmpty();
    assertThatOnlyTheLeaseSeals(1);
  }

  private void assertThatOnlyTheLeaseSeals(long position) {
    assertThat(node.sealOf(position)).isEmpty();
    node.pass(FENCE_WAIT_MILLIS);
    assertThat(node.sealOf(position).orElseThrow().getOpenWorkList()).isEmpty();
    assertThat(node.sealOf(position).orElseThrow().getExpiredTablesList()).containsExactly(1);
  }

  private OneNode.Agent successor(String name, long generation) {
    var agent = node.connect(name, generation, 2);
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    return agent;
  }

  @Test
  void aRollCallWaitsForTheAnswersButNotForTheSeal() {
    var a = host("a", 1);
    node.revoke(LABS, NOTES);
    report(a, 2, laggard(1, 2, Cause.CAUSE_BLOCKED_AT_HOST).addHeld(1).build());
    node.pass(500);
    assertThat(fenced(2)).isEmpty();
    assertThat(rollCalls()).isEmpty();

    FromAgent.Builder answers = answers(a, 2);
    answers.getReportBuilder().addLaggards(laggard(1, 2, Cause.CAUSE_BLOCKED_AT_HOST).addHeld(1));
    a.say(answers);
    node.pass(20);
    assertThat(node.sealOf(1)).isEmpty();
    assertThat(rollCalls()).containsExactly(rollCall(1, 2).build());
  }

  @Test
  void aRollCallNamesTheSilentAndAHostOnlyFromWhereItFellSilent() {
    var a = host("a", 1);
    var b = host("b", 2);
    node.revoke(LABS, NOTES, OTHER);
    node.pass(600);
    FromAgent.Builder answers = answers(a, 3);
    // The second is the other host's.
    for (int component : List.of(1, 2)) {
      answers
          .getReportBuilder()
          .addSilentBuilder()
          .setComponent(component)
          .setAcknowledgedThrough(2)
          .setCause(Cause.CAUSE_BARRED);
    }
    a.say(answers);
    b.say(answers(b, 1));
    node.pass(600);
    Fenced.Builder silent = fenced(1, Cause.CAUSE_BARRED).toBuilder().setAfter(2);
    assertThat(rollCalls())
        .containsExactly(
            rollCall(1, 1).build(), rollCall(2, 3).addSilent(silent).addSilentTables(2).build());
  }

  @Test
  void aRollCallCountsNeitherOneThatLeftAfterTheSealNorOneThatTheReportLacks() {
    var a = host("a", 1);
    var b = host("b", 2);
    FromAgent.Builder outdated = answers(b, 1);
    enrol(b, 77);
    node.revoke(LABS);
    report(a, 1);
    report(b, 1);
    assertThat(node.sealOf(1)).isPresent();
    b.say(outdated.setReport(outdated.getReport().toBuilder().setSequence(++sequence)));
    var departure = Departure.newBuilder().setComponent(1).setCause(Cause.CAUSE_EXITED);
    amend(a, Amend.newBuilder().addDepart(departure));
    node.elect();
    node.pass(800);
    assertThat(rollCalls())
        .containsExactly(
            rollCall(1, 1).addSilent(fenced(1, Cause.CAUSE_EXITED)).addSilentTables(2).build());
  }

  @Test
  void aSilentHostIsCountedFromItsLastRenewalBeforeTheRevokeAcrossElections() {
    var a = host("a", 1);
    node.pass(1_000);
    renew(a, 0, 0);
    node.pass(1_000);
    node.revoke(LABS);
    renew(a, 1, node.ledger.recent().digest());
    node.elect();
    node.pass(FENCE_WAIT_MILLIS - 1_050);
    assertThat(node.sealOf(1)).isEmpty();
    node.pass(50);
    assertThat(node.sealOf(1).orElseThrow().getExpiredTablesList()).containsExactly(1);
  }

  /** The link stands for one to a node that has not applied the withdrawal yet. */
  @Test
  void theLeaderHeedsNoWithdrawnCredential() {
    var a = host("a", 1);
    renew(a, 0, 0);
    var withdrawal = SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + a.credential());
    node.ask(Request.newBuilder().setSetting(withdrawal.setValue("admin")).build());
    renew(a, 0, 0);
    assertThat(a.heard).filteredOn(ToAgent::hasLease).hasSize(1);
    node.revoke(LABS);
    report(a, 1);
    assertThat(node.sealOf(1)).isEmpty();
  }

  @Test
  void aLateSubscribeOnAnAbandonedLinkTakesNoLeaseFromTheLiveOne() {
    var abandoned = node.connect("a", 1, 1);
    var live = host("a", 1);
    abandoned.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    node.core.closed(abandoned);
    renew(live, 0, 0);
    assertThat(live.heard).anyMatch(ToAgent::hasLease);
  }

  @Test
  void anOpenEffectHoldsOnlyItsOwnRevoke() {
    var a = host("a", 1);
    node.revoke(LABS, NOTES, OTHER);
    report(a, 3, laggard(1, 0, Cause.CAUSE_BARRED).addHeld(2).build());
    assertThat(fenced(1)).containsExactly(fenced(1, Cause.CAUSE_BARRED));
    assertThat(node.sealOf(2)).isEmpty();
    assertThat(node.sealOf(3)).isPresent();
    node.pass(FENCE_WAIT_MILLIS);
    assertThat(fenced(2)).containsExactly(fenced(1, Cause.CAUSE_LEASE_EXPIRED));
  }

  @Test
  void aReportSaysNothingOfComponentsThatItsRosterLacks() {
    var a = host("a", 1);
    long before = roster(a).getVersion();
    enrol(a, 77);
    node.revoke(LABS);
    a.say(report(1, before));
    assertThat(node.sealOf(1)).isEmpty();
    a.say(report(1, roster(a).getVersion() + 1));
    assertThat(node.sealOf(1)).isEmpty();
    report(a, 1);
    assertThat(node.sealOf(1)).isPresent();
  }

  @Test
  void noAgentSpeaksForAnotherHost() {
    var a = host("a", 1);
    var b = host("b", 2);
    node.revoke(LABS);
    node.connect("b", 1, 1).say(report(1, roster(a).getVersion()));
    report(b, 1, laggard(1, 0, Cause.CAUSE_EXITED).build());
    assertThat(node.sealOf(1)).isEmpty();
    report(a, 1);
    assertThat(fenced(1)).isEmpty();
  }

  @Test
  void aComponentThatLeftStaysInTheReceiptsThatWereOpen() {
    var a = host("a", 1);
    node.revoke(LABS);
    var departure = Departure.newBuilder().setComponent(1).setCause(Cause.CAUSE_EXITED);
    amend(a, Amend.newBuilder().addDepart(departure));
    assertThat(fenced(1)).containsExactly(fenced(1, Cause.CAUSE_EXITED));
    assertThat(fenced(node.revoke(LABS))).isEmpty();
    node.pass(500);
    assertThat(node.ledger.registry().departed()).isEmpty();
  }

  @Test
  void anAgentWhoseLagLeavesItAUsefulLeaseGetsOne() {
    var a = host("a", 1);
    node.revoke(LABS);
    node.pass(1_900);
    renew(a, 0, 0);
    assertThat(a.heard(ToAgent::hasLease, ToAgent::getLease)).hasSize(1);
  }

  @Test
  void anAgentThatLagsOrWasReplacedGetsNoLease() {
    var a = host("a", 1);
    renew(a, 0, 0);
    node.revoke(LABS);
    node.pass(2_100);
    renew(a, 0, 0);
    renew(a, 1, 12345);
    node.connect("a", 1, 2).say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    renew(a, 1, node.ledger.recent().digest());
    assertThat(a.heard(ToAgent::hasLease, ToAgent::getLease)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, true, 1", "33, true, 34", "1, false, 2"})
  void hostsThatVanishLeaveAfterFiveMinutesUnlessTheySeemCutOff(
      int vanished, boolean oneRenews, int left) {
    var survivor = host("survivor", 1);
    for (int i = 0; i < vanished; i++) {
      host("h" + i, 2);
    }
    for (int seconds = 2; seconds <= 304; seconds += 2) {
      node.pass(1_989);
      if (oneRenews) {
        renew(survivor, 0, 0);
      }
      if (seconds == 290) {
        assertThat(node.ledger.registry().tables()).hasSize(vanished + 1);
      }
    }
    assertThat(node.ledger.registry().tables()).hasSize(left);
  }

  @Test
  void aRebootedHostsOldTableLeavesOnlyOnceItsLeaseIsOut() {
    var old = host("a", 1);
    host("a", 2);
    node.pass(FENCE_WAIT_MILLIS - 200);
    assertThat(roster(old).getMembersCount()).isEqualTo(1);
    node.pass(1_300);
    assertThat(roster(old).getIncarnation()).isZero();
    assertThat(node.ledger.registry().tables()).hasSize(1);
  }

  @Test
  void aSilentHostStaysExpiredAsAWholeIfItIsEvictedBeforeTheSeal() {
    host("a", 1);
    var slow = host("slow", 2);
    host("a", 3);
    node.pass(3_000);
    renew(slow, 0, 0);
    node.revoke(LABS);
    node.pass(3_000);
    assertThat(node.ledger.registry().table(1)).isNull();
    assertThat(node.sealOf(1)).isEmpty();

    node.pass(FENCE_WAIT_MILLIS);

    assertThat(node.sealOf(1).orElseThrow().getExpiredTablesList()).contains(1);
    assertThat(fenced(1)).isEmpty();
  }

  @Test
  void theWorkThatARecallNamedOutlastsItsHostsEviction() {
    var a = host("a", 1);
    var slow = host("slow", 2);
    node.revoke(LABS);
    var work = OpenWork.newBuilder().setComponent(1).setFirst(1).setLast(1);
    amend(a, Amend.newBuilder().setLeave(true).addOpenWork(work));
    host("a", 3);
    node.pass(1_500);
    assertThat(node.ledger.registry().table(1)).isNull();

    report(slow, 1);

    assertThat(node.sealOf(1).orElseThrow().getOpenWorkList())
        .extracting(StoppedWork::getComponent)
        .containsExactly(1);
    assertThat(node.sealOf(1).orElseThrow().getExpiredTablesList()).isEmpty();
    assertThat(fenced(1)).containsExactly(fenced(1, Cause.CAUSE_LEASE_EXPIRED));
  }

  @Test
  void aLateRenewalOfARebootedHostsOldTableOnlyDelaysItsLeaving() {
    var old = host("a", 1);
    var rebooted = host("a", 2);
    renew(old, 0, 0);
    for (int second = 0; second < 4; second++) {
      node.pass(1_000);
      renew(rebooted, 0, 0);
    }
    assertThat(node.ledger.registry().tables()).as("while its lease may run").hasSize(2);

    node.pass(1_000);
    renew(rebooted, 0, 0);
    node.pass(1_300);

    assertThat(roster(old).getIncarnation()).as("the old table's place").isZero();
    assertThat(roster(rebooted).getMembersCount()).isOne();
  }

  @Test
  void theStatusKnowsTheAgeOfTheFleetsLatestKillWhateverItsAgentsForget() {
    var a = host("a", 1);
    var b = host("b", 2);
    assertThat(node.core.ownStatus().hasMillisSinceKill()).isFalse();

    a.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setMillisSinceKill(3_600_000)));
    assertThat(node.core.ownStatus().getMillisSinceKill()).isBetween(3_600_000L, 3_600_100L);

    b.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setMillisSinceKill(200)));
    a.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setMillisSinceKill(3_600_100)));
    renew(successor("b", 2), 0, 0);
    node.pass(1_000);
    assertThat(node.core.ownStatus().getMillisSinceKill()).isBetween(1_200L, 1_400L);
  }

  private OneNode.Agent host(String name, long generation) {
    var agent = node.connect(name, generation, 1);
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    enrol(agent, generation);
    return agent;
  }

  private static void enrol(OneNode.Agent agent, long slot) {
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    var enrolment = Enrolment.newBuilder().setSlot(slot).setInfo(info.setEnforcement("e"));
    amend(agent, Amend.newBuilder().addEnrol(enrolment));
  }

  private static void amend(OneNode.Agent agent, Amend.Builder amend) {
    agent.say(FromAgent.newBuilder().setAmend(amend.setRosterVersion(roster(agent).getVersion())));
  }

  private static void renew(OneNode.Agent agent, long position, long digest) {
    var renew = Renew.newBuilder().setPosition(position).setDigest(digest);
    agent.say(FromAgent.newBuilder().setRenew(renew));
  }

  private void report(OneNode.Agent agent, long through, Laggard... laggards) {
    FromAgent.Builder message = report(through, roster(agent).getVersion());
    message.getReportBuilder().addAllLaggards(List.of(laggards));
    agent.say(message);
  }

  private FromAgent.Builder report(long through, long rosterVersion) {
    var report = Report.newBuilder().setSequence(++sequence).setThrough(through);
    return FromAgent.newBuilder().setReport(report.setRosterVersion(rosterVersion));
  }

  private FromAgent.Builder answers(OneNode.Agent agent, long through) {
    FromAgent.Builder message = report(through, roster(agent).getVersion());
    message.getReportBuilder().setAcknowledgedThrough(through);
    return message;
  }

  private List<RollCall> rollCalls() {
    return node.events.stream()
        .filter(Event::hasRollCall)
        .map(event -> event.getRollCall().toBuilder().clearAt().build())
        .toList();
  }

  private static RollCall.Builder rollCall(long first, long last) {
    return RollCall.newBuilder().setFirst(first).setLast(last);
  }

  private static Roster roster(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasRoster, ToAgent::getRoster).getLast();
  }

  private static Laggard.Builder laggard(int component, long through, Cause cause) {
    return Laggard.newBuilder().setComponent(component).setBlockedThrough(through).setCause(cause);
  }

  private List<Fenced> fenced(long position) {
    return node.sealOf(position).orElseThrow().getFencedList();
  }

  private static Fenced fenced(int component, Cause cause) {
    return Fenced.newBuilder().setComponent(component).setCause(cause).build();
  }
}
