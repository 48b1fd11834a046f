package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.HostAnswers;
import io.fenceline.protocol.pb.HostList;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Summary;
import io.fenceline.protocol.pb.TableReport;
import io.fenceline.protocol.pb.TableRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the leader makes of parents' summaries. Three hosts have tables and components 1 to 3. */
class CohortsTest extends OnOneNode {
  private static final long PARENT = 7;

  private final List<OneNode.Agent> agents = new ArrayList<>();
  private final List<Long> wanted = new ArrayList<>();
  private long sequence;

  @BeforeEach
  void joinAFleet() {
    node.peers =
        (_, bytes) ->
            wanted.addAll(
                assertDoesNotThrow(() -> PeerMessage.parseFrom(bytes)).getListsWantedList());
    node.grantAll(List.of(LABS, NOTES, OTHER));
    for (int table = 1; table <= 3; table++) {
      agents.add(node.connect("h" + table, table, 1));
      agents.getLast().say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
      enrol(table, table);
    }
    hear(summary(0).setList(list(1, 2, 3)));
    node.revoke(LABS);
  }

  @Test
  void oneSummarySealsForAllAndItsSecondPositionAnswersTheRollCall() {
    hear(summary(1));
    assertThat(sealedClean(1)).isTrue();
    node.pass(300);
    assertThat(rollCalls()).isEmpty();

    hear(summary(1).setAcknowledgedThrough(1));
    node.pass(20);
    assertThat(rollCalls()).singleElement().matches(call -> call.getSilentTablesCount() == 0);
  }

  @Test
  void aRollCallNamesOnlyTheHostThatHoldsASummarysAnswerBack() {
    hear(summary(1).setAnswers(HostAnswers.newBuilder().addAllBeyond(List.of(1L, 0L, 1L))));
    hear(summary(1));
    node.pass(750);
    assertThat(rollCalls()).flatMap(RollCall::getSilentTablesList).containsExactly(2);
  }

  @Test
  void anExceptedHostKeepsWhatWasSaidBeforeAndIsWaitedOutForTheRest() {
    node.revoke(NOTES);
    hear(summary(1), summary(2).setAcknowledgedThrough(2).addExcepted(1));
    assertThat(sealedClean(1)).isTrue();
    assertThat(node.sealOf(2)).isEmpty();
    assertThat(pendingTables(2)).containsExactly(2);

    node.pass(4_400);
    assertThat(node.sealOf(2).orElseThrow().getExpiredTablesList()).containsExactly(2);
    assertThat(rollCalls().getLast().getSilentTablesList()).containsExactly(2);
  }

  @Test
  void theHostsOfASilentParentCountThroughTheirBackupsOrAreWaitedOut() {
    report(1, clean(1, 1));
    report(3, clean(3, 1));
    assertThat(node.sealOf(1)).isEmpty();
    assertThat(pendingTables(1)).containsExactly(2);

    node.pass(4_400);
    assertThat(node.sealOf(1).orElseThrow().getExpiredTablesList()).containsExactly(2);
    assertThat(rollCalls().getLast().getSilentTablesList()).containsExactly(2);
  }

  @Test
  void aSummaryOfAListThatWasLostCountsForNobodyAndTheListIsAskedFor() {
    hear(summary(1).setListVersion(2));
    assertThat(node.sealOf(1)).isEmpty();
    assertThat(wanted).containsExactly(PARENT);

    hear(summary(1).setListVersion(2).setList(list(3, 1)));
    hear(summary(1).setList(list(1, 2, 3)));
    assertThat(node.sealOf(1)).as("nor does one of an earlier list").isEmpty();
    report(2, clean(2, 1));
    assertThat(sealedClean(1)).isTrue();
  }

  @Test
  void aSummaryDoesNotSpeakForALaterComponentOrIncarnation() {
    enrol(1, 9);
    node.revoke(NOTES);
    hear(summary(2));
    assertThat(sealedClean(1)).isTrue();
    assertThat(node.sealOf(2)).isEmpty();
    report(1, clean(1, 2));
    assertThat(sealedClean(2)).isTrue();

    node.connect("h2", 2, 2).say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    node.revoke(OTHER);
    hear(summary(3));
    report(1, clean(1, 3));
    assertThat(node.sealOf(3)).isEmpty();
  }

  @Test
  void anExceptionFromTheBackupHoldsUntilASummarySaysMore() {
    report(
        2,
        clean(2, 1)
            .addLaggards(Laggard.newBuilder().setComponent(2).setBlockedThrough(1).addHeld(1)));
    hear(summary(1));
    assertThat(node.sealOf(1)).isEmpty();

    hear(summary(1).setAcknowledgedThrough(1));
    assertThat(sealedClean(1)).isTrue();
  }

  @Test
  void hostsThatHaveMovedFollowTheirNewParentWhateverTheOldOneStillSays() {
    hear(summary(0).setParent(PARENT + 1).setList(list(3, 2, 1)));
    hear(summary(1).setParent(PARENT + 1), summary(0));

    assertThat(sealedClean(1)).isTrue();
  }

  private boolean sealedClean(long position) {
    return node.sealOf(position)
        .filter(seal -> seal.getFencedCount() + seal.getExpiredTablesCount() == 0)
        .isPresent();
  }

  private List<Integer> pendingTables(long position) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    node.core.call(Call.newBuilder().setProgress(position).build(), reply::complete);
    return reply.resultNow().getProgress().getPendingTablesList();
  }

  private List<RollCall> rollCalls() {
    return node.events.stream().filter(Event::hasRollCall).map(Event::getRollCall).toList();
  }

  private TableRow row(int table) {
    return Objects.requireNonNull(node.ledger.registry().table(table));
  }

  private void enrol(int table, long slot) {
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    var enrolment = Enrolment.newBuilder().setSlot(slot).setInfo(info.setEnforcement("e"));
    var amend = Amend.newBuilder().setRosterVersion(row(table).getVersion()).addEnrol(enrolment);
    agents.get(table - 1).say(FromAgent.newBuilder().setAmend(amend));
  }

  private HostList.Builder list(int... tables) {
    HostList.Builder list = HostList.newBuilder();
    for (int table : tables) {
      list.addTables(table).addIncarnations(1).addRosterVersions(row(table).getVersion());
    }
    return list;
  }

  private Summary.Builder summary(long through) {
    return Summary.newBuilder()
        .setParent(PARENT)
        .setSequence(++sequence)
        .setListVersion(1)
        .setThrough(through);
  }

  private Report.Builder clean(int table, long through) {
    return Report.newBuilder()
        .setSequence(++sequence)
        .setRosterVersion(row(table).getVersion())
        .setThrough(through)
        .setAcknowledgedThrough(through);
  }

  private void report(int table, Report.Builder report) {
    var whole = TableReport.newBuilder().setTable(table).setIncarnation(1).setReport(report);
    receive(PeerMessage.newBuilder().addReports(whole));
  }

  private void hear(Summary.Builder... summaries) {
    PeerMessage.Builder message = PeerMessage.newBuilder();
    List.of(summaries).forEach(message::addSummaries);
    receive(message);
  }

  private void receive(PeerMessage.Builder message) {
    node.core.received("n2", message.setVersion(Ledger.FORMAT_VERSION).build());
    node.pass(2);
  }
}
