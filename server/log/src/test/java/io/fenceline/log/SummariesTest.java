package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Iterables;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.HostAnswers;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.RenewalRequests;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.Summary;
import io.fenceline.raft.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a follower sends the leader of its hosts' reports, and when. */
class SummariesTest extends OnOneNode {
  private static final int HOSTS = 10;

  private final List<PeerMessage> sent = new ArrayList<>();
  private List<OneNode.Agent> fleet = List.of();
  private long sequence;

  @BeforeEach
  void joinAFleet() {
    node.grant(LABS, 0);
    fleet = IntStream.range(0, HOSTS).mapToObj(i -> node.connect("h" + i, i, 1)).toList();
    for (OneNode.Agent agent : fleet) {
      agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
      agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    }
    node.peers =
        (_, bytes) -> {
          PeerMessage message = assertDoesNotThrow(() -> PeerMessage.parseFrom(bytes));
          if (message.hasClean() || message.getSummariesCount() + message.getReportsCount() > 0) {
            sent.add(message);
          }
        };
    node.core.following();
    node.leader = "n2";
    for (int i = 0; i < 2; i++) {
      fleet.forEach(agent -> report(agent, clean(0)));
      node.pass(600);
    }
    sent.clear();
  }

  @Test
  void aRoundsAnswersLeaveWithTheLastAsOneSummaryAndItsExceptions() {
    long position = applyRevoke();
    for (OneNode.Agent agent : fleet.subList(1, HOSTS)) {
      report(agent, clean(position).setAcknowledgedThrough(sequence % 2));
    }
    assertThat(sent).isEmpty();
    Report held = report(fleet.getFirst(), holding(position));

    assertThat(sent).hasSize(1);
    assertThat(summary().getThrough()).isEqualTo(position);
    assertThat(summary().getAcknowledgedThrough()).isZero();
    assertThat(summary().getExceptedList()).containsExactly(0);
    assertThat(summary().hasList()).isFalse();
    assertThat(passedWhole()).containsExactly(held);
  }

  @Test
  void aLateHostIsExceptedAfter25MillisecondsAndThenDelaysNoSummary() {
    long first = applyRevoke();
    answerButForOne(first);
    node.pass(25);
    assertThat(sent).allMatch(message -> message.getSummaries(0).getThrough() < first);
    node.pass(2);
    assertThat(summary().getThrough()).isEqualTo(first);
    assertThat(summary().getExceptedList()).containsExactly(0);

    node.pass(100);
    long second = applyRevoke();
    answerButForOne(second);
    assertThat(summary().getThrough()).isEqualTo(second);

    node.pass(1);
    Report behind = report(fleet.getFirst(), clean(first));
    assertThat(passedWhole()).as("while it is behind").containsExactly(behind);
    node.pass(1);
    report(fleet.getFirst(), clean(second));
    assertThat(summary().getExceptedList()).as("once it has caught up").isEmpty();
  }

  @Test
  void aHostWhoseComponentsDoNotAnswerIsExceptedBeforeARollCallCouldBlameTheOthers() {
    long position = applyRevoke();
    answerButForOne(position);
    report(fleet.getFirst(), clean(position).setAcknowledgedThrough(0));
    assertThat(summary().getAcknowledgedThrough()).isZero();

    node.pass(540);
    assertThat(summary().getExceptedList()).as("while a healthy host may yet answer").isEmpty();
    node.pass(70);

    assertThat(summary().getAcknowledgedThrough()).isEqualTo(position);
    assertThat(summary().getExceptedList()).containsExactly(0);
    assertThat(passedWhole()).map(Report::getThrough).containsExactly(position);
  }

  /** The leader calls the roll 700 ms after it has applied a revoke, by its own clock. */
  @Test
  void andLongBeforeThatTheLeaderHearsWhatEachOfTheOthersHasAnswered() {
    long position = applyRevoke();
    answerButForOne(position);
    report(fleet.getFirst(), clean(position).setAcknowledgedThrough(0));
    node.pass(105);
    List<HostAnswers> told =
        sent.stream()
            .flatMap(message -> message.getSummariesList().stream())
            .filter(Summary::hasAnswers)
            .map(Summary::getAnswers)
            .toList();
    assertThat(told.getLast().getBeyondList())
        .map(beyond -> told.getLast().getLeast() + beyond)
        .as("the others' answers")
        .startsWith(0L)
        .filteredOn(each -> each == position)
        .hasSize(HOSTS - 1);
  }

  @Test
  void theEndOfAnOpenEffectWaitsForNoRound() {
    long position = applyRevoke();
    answerButForOne(position);
    report(fleet.getFirst(), holding(position));
    node.pass(1);
    applyRevoke();

    Report ended = report(fleet.getFirst(), clean(position));

    assertThat(sent).hasSize(2);
    assertThat(passedWhole()).containsExactly(ended);
  }

  @Test
  void aHostThatLeavesIsSpokenForNoMoreAndItsLastReportIsNotLost() {
    long position = applyRevoke();
    Report last = report(fleet.getFirst(), clean(position));

    node.core.closed(fleet.getFirst());
    node.pass(5);

    assertThat(summary().getList().getTablesList()).hasSize(HOSTS - 1).doesNotContain(1);
    assertThat(passedWhole()).containsExactly(last);

    node.core.closed(fleet.getLast());
    node.pass(5);
    assertThat(summary().getExceptedList()).as("until the next list").containsExactly(HOSTS - 2);
  }

  @Test
  void aHostWithANewRosterIsSpokenForOnlyUnderANewList() {
    long position = applyRevoke();
    answerButForOne(position);
    int before = sent.size();
    Report enrolled = report(fleet.getFirst(), clean(position).setRosterVersion(99));

    assertThat(sent).hasSize(before + 1);
    assertThat(summary().getList().getRosterVersions(0)).isEqualTo(99);
    assertThat(summary().getListVersion()).isEqualTo(summary().getSequence());
    assertThat(passedWhole()).containsExactly(enrolled);

    node.pass(1);
    report(fleet.getFirst(), clean(position).setRosterVersion(100));
    assertThat(summary().hasList()).as("so soon after the last").isFalse();
    assertThat(summary().getExceptedList()).containsExactly(0);
  }

  @Test
  void theListIsRepeatedToANewLeaderAndToOneThatAsks() {
    node.leader = "n3";
    node.pass(1);
    assertThat(summary().getList().getTablesCount()).isEqualTo(HOSTS);

    var ask = PeerMessage.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    node.core.received("n3", ask.addListsWanted(summary().getParent()).build());
    node.pass(1);
    assertThat(sent).hasSize(2);
    assertThat(summary().getList().getTablesCount()).isEqualTo(HOSTS);
  }

  @Test
  void requestsForLeasesLeaveTogetherAndOnceAndNameOnlyTheHostsThatAsked() {
    List<PeerMessage> all = new ArrayList<>();
    node.peers = (_, bytes) -> all.add(assertDoesNotThrow(() -> PeerMessage.parseFrom(bytes)));
    long position = applyRevoke();
    for (int i = 0; i < 4; i++) {
      var renew = Renew.newBuilder().setRequest(100 + i).setPosition(position);
      renew.setTrouble(i == 3 ? "its clock is slow" : "");
      node.core.received(fleet.get(i), FromAgent.newBuilder().setRenew(renew).build());
    }
    fleet.forEach(agent -> report(agent, clean(position)));
    assertThat(all).as("with the round's summary").hasSize(1);
    node.pass(1_000);

    assertThat(all)
        .flatMap(PeerMessage::getRenewalsList)
        .containsExactly(
            RenewalRequests.newBuilder()
                .setShared(Renew.newBuilder().setPosition(position))
                .addAllTables(List.of(1, 2, 3))
                .addAllIncarnations(List.of(1, 1, 1))
                .addAllRequests(List.of(100L, 101L, 102L))
                .build());
    assertThat(all)
        .flatMap(PeerMessage::getFromAgentsList)
        .map(whole -> whole.getMessage().getRenew().getRequest())
        .containsExactly(103L);
  }

  private Summary summary() {
    return Iterables.getOnlyElement(sent.getLast().getSummariesList());
  }

  private List<Report> passedWhole() {
    List<Report> reports = new ArrayList<>();
    sent.getLast().getReportsList().forEach(each -> reports.add(each.getReport()));
    assertThat(ReportSummary.read(sent.getLast().getClean(), (_, _, each) -> reports.add(each)))
        .isTrue();
    return reports;
  }

  private static Report.Builder clean(long position) {
    return Report.newBuilder().setThrough(position).setAcknowledgedThrough(position);
  }

  private static Report.Builder holding(long position) {
    return clean(position).addLaggards(Laggard.newBuilder().addHeld(position));
  }

  private void answerButForOne(long position) {
    fleet.subList(1, HOSTS).forEach(agent -> report(agent, clean(position)));
  }

  private Report report(OneNode.Agent agent, Report.Builder report) {
    report.setSequence(++sequence);
    node.core.received(agent, FromAgent.newBuilder().setReport(report).build());
    node.core.step();
    return report.build();
  }

  private long applyRevoke() {
    LogEntry entry =
        LogEntry.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .setRequest(OrderedRequest.newBuilder().setRequest(OneNode.revoking("", LABS)))
            .build();
    node.apply(
        new Replica.Entry(
            node.ledger.appliedIndex() + 1, ByteBuffer.wrap(entry.toByteArray()), null));
    node.core.step();
    return node.ledger.position();
  }
}
