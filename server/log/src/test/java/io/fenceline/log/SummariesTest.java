package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.TableReport;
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

  private final List<PeerMessage> summaries = new ArrayList<>();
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
          if (message.hasClean()) {
            summaries.add(message);
          }
        };
    node.core.following();
    node.leader = "n2";
    node.pass(100);
  }

  @Test
  void aRoundsAnswersLeaveTogetherWithTheLastAndLoseNothing() {
    long position = applyRevoke();
    List<Report> sent = new ArrayList<>();
    for (OneNode.Agent agent : fleet.subList(1, HOSTS)) {
      sent.add(
          report(
              agent,
              Report.newBuilder().setThrough(position).setAcknowledgedThrough(sequence % 2)));
    }
    assertThat(summaries).isEmpty();
    Report held = report(fleet.getFirst(), holding(position));

    assertThat(summaries).hasSize(1);
    List<Report> read = new ArrayList<>();
    assertThat(ReportSummary.read(summaries.getFirst().getClean(), (_, _, each) -> read.add(each)))
        .isTrue();
    assertThat(read).isEqualTo(sent);
    assertThat(summaries.getFirst().getReportsList())
        .map(TableReport::getReport)
        .containsExactly(held);
  }

  @Test
  void aLateHostDelaysTheOthersByFourMillisecondsAndASilentOneNotAtAll() {
    answerButForOne(applyRevoke());
    node.pass(3);
    assertThat(summaries).isEmpty();
    node.pass(1);
    assertThat(summaries).hasSize(1);

    node.pass(100);
    long position = applyRevoke();
    answerButForOne(position);
    assertThat(summaries).hasSize(2);

    node.pass(1);
    report(fleet.getFirst(), Report.newBuilder().setThrough(position));
    assertThat(summaries).as("once it speaks again").hasSize(3);
  }

  @Test
  void theEndOfAnOpenEffectWaitsForNoRound() {
    long position = applyRevoke();
    answerButForOne(position);
    report(fleet.getFirst(), holding(position));
    node.pass(1);
    applyRevoke();

    report(fleet.getFirst(), Report.newBuilder().setThrough(position));

    assertThat(summaries).hasSize(2);
  }

  private static Report.Builder holding(long position) {
    return Report.newBuilder()
        .setThrough(position)
        .addLaggards(Laggard.newBuilder().addHeld(position));
  }

  private void answerButForOne(long position) {
    fleet
        .subList(1, HOSTS)
        .forEach(agent -> report(agent, Report.newBuilder().setThrough(position)));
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
