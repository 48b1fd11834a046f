package io.fenceline.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundTracesTest extends OnOneNode {
  @Test
  void aTraceSaysHowLongEachPhaseAndEachPartOfTheFleetTook() {
    List<OneNode.Agent> fleet = IntStream.range(0, 10).mapToObj(this::host).toList();
    Request.Builder request = OneNode.revoking("", LABS).toBuilder();
    request.getRevokeBuilder().setRequested(node.now().time().toMoment());
    node.pass(4);
    node.commits = false;
    node.core.call(Call.newBuilder().setRequest(request).build(), _ -> {});
    node.pass(30);
    node.commits = true;

    report(fleet.subList(0, 5), 20);
    report(fleet.subList(5, 9), 80);
    report(fleet.subList(9, 10), 600);
    assertThat(node.sealOf(1)).isPresent();
    node.pass(7);
    node.core.traces().replied(1);
    node.core.traces().replied(1);

    assertThat(millis("intake")).isBetween(4.0, 6.0);
    assertThat(millis("commit")).isBetween(29.0, 32.0);
    assertThat(millis("half_of_hosts")).isBetween(20.0, 24.0);
    assertThat(millis("most_hosts")).isBetween(100.0, 110.0);
    assertThat(millis("last_host")).isBetween(700.0, 705.0);
    assertThat(millis("gather")).isEqualTo(millis("last_host"));
    assertThat(millis("seal")).isLessThan(2);
    assertThat(millis("reply")).isBetween(7.0, 9.0);
  }

  private double millis(String phase) {
    Timer timer = node.meters.get("fenceline.revoke.trace").tag("phase", phase).timer();
    assertThat(timer.count()).as(phase).isOne();
    return timer.totalTime(MILLISECONDS);
  }

  private void report(List<OneNode.Agent> agents, int afterMillis) {
    node.pass(afterMillis);
    for (OneNode.Agent agent : agents) {
      var report = Report.newBuilder().setSequence(1).setThrough(1);
      node.core.received(
          agent, FromAgent.newBuilder().setReport(report.setRosterVersion(roster(agent))).build());
    }
    node.pass(1);
  }

  private OneNode.Agent host(int number) {
    var agent = node.connect("h" + number, number + 1, 1);
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    var enrolment = Enrolment.newBuilder().setSlot(1).setInfo(info.setEnforcement("e"));
    var amend = Amend.newBuilder().addEnrol(enrolment).setRosterVersion(roster(agent));
    agent.say(FromAgent.newBuilder().setAmend(amend));
    return agent;
  }

  private static long roster(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasRoster, ToAgent::getRoster).getLast().getVersion();
  }
}
