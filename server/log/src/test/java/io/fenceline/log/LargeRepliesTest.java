package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.RaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the leader tells another node must fit the link, however much trouble the fleet is in. */
class LargeRepliesTest extends OnOneNode {
  private static final int HOSTS = 20;
  private static final int COMPONENTS = 1_000;

  @Test
  void theStatusOfAFleetFullOfLaggardsIsShortenedAndKeepsThePendingOnes() throws Exception {
    for (int host = 1; host <= HOSTS; host++) {
      lag(host);
    }
    List<byte[]> sent = new ArrayList<>();
    node.peers = (_, message) -> sent.add(message);

    node.core.received(
        "n2",
        PeerMessage.newBuilder()
            .setVersion(Ledger.FORMAT_VERSION)
            .setCall(Call.newBuilder().setStatus(true))
            .build());

    assertThat(sent.getFirst().length).isLessThan(RaftLog.MAX_BYTES / 4);
    assertThat(PeerMessage.parseFrom(sent.getFirst()).getReply().getStatus().getHostsList())
        .hasSize(HOSTS)
        .allSatisfy(host -> {
          assertThat(host.getLaggardsCount() + host.getMoreLaggards()).isEqualTo(COMPONENTS);
          assertThat(host.getLaggardsList()).isNotEmpty().allMatch(each -> each.getHeldCount() > 0);
        });
  }

  /** Every other component holds 200 receipts, in a report of 600 kB. */
  private void lag(int host) {
    OneNode.Agent agent = node.connect("h" + host, host, 1);
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    Amend.Builder amend = Amend.newBuilder().setRosterVersion(roster(agent).getVersion());
    for (int slot = 1; slot <= COMPONENTS; slot++) {
      amend.addEnrol(Enrolment.newBuilder().setSlot(slot).setInfo(info.setEnforcement("e")));
    }
    agent.say(FromAgent.newBuilder().setAmend(amend));
    List<Long> held = LongStream.range(0, 200).mapToObj(i -> (1L << 40) + i).toList();
    var report = Report.newBuilder().setSequence(1).setRosterVersion(roster(agent).getVersion());
    for (Member member : roster(agent).getMembersList()) {
      report.addLaggards(
          Laggard.newBuilder()
              .setComponent(member.getComponent())
              .setCause(Cause.CAUSE_BARRED)
              .addAllHeld(member.getComponent() % 2 == 0 ? held : List.of()));
    }
    agent.say(FromAgent.newBuilder().setReport(report));
  }

  private static Roster roster(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasRoster, ToAgent::getRoster).getLast();
  }
}
