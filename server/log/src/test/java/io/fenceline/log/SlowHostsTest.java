package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.HostStatus;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowHostsTest extends OnOneNode {
  private List<OneNode.Agent> fleet;
  private long position;
  private long renewals;

  @BeforeEach
  void enrol() {
    fleet = IntStream.range(0, 3).mapToObj(this::host).toList();
  }

  @Test
  void aHostThatMostReceiptsWaitForIsNamedUntilItKeepsUp() {
    rounds(8, 5, 900);
    assertThat(inTrouble())
        .singleElement()
        .satisfies(host -> {
          assertThat(host.getHost()).isEqualTo("h2");
          assertThat(host.getReceiptsWaitMillis()).isBetween(890L, 930L);
          assertThat(host.getTrouble()).contains("receipts wait " + host.getReceiptsWaitMillis());
        });
    Gauges gauges = new Gauges();
    gauges.register(node.meters);
    gauges.update(node.core.ownStatus(), 0, 0);
    var named = node.meters.find("fenceline.slow.host.wait.seconds").tag("host", "h2");
    assertThat(named.gauge().value()).isBetween(0.89, 0.93);

    rounds(8, 5, 110);
    assertThat(inTrouble()).isEmpty();
    gauges.update(node.core.ownStatus(), 0, 0);
    assertThat(named.gauge()).isNull();
  }

  @Test
  void neitherAShortSpellNorASlowFleetNamesAnyone() {
    rounds(4, 5, 900);
    assertThat(inTrouble()).isEmpty();
    rounds(12, 800, 900);
    assertThat(inTrouble()).isEmpty();
  }

  @Test
  void aHostThatIsSetAsideHoldsReceiptsOnlyUntilItsLeaseIsOutEvenUnderANewLeader() {
    OneNode.Agent slow = fleet.getLast();
    rounds(1, 5, 900);
    setAside("operator");
    node.elect();
    int leases = leases(slow);

    long first = revokeWithout(slow);
    renewFor(4_000);
    assertThat(node.sealOf(first)).as("while its lease may be running").isEmpty();
    renewFor(600);
    assertThat(node.sealOf(first).orElseThrow().getExpiredTablesCount()).isOne();
    assertThat(node.sealOf(revokeWithout(slow))).isPresent();
    assertThat(leases(slow)).isEqualTo(leases);

    setAside("");
    renewFor(500);
    assertThat(leases(slow)).isGreaterThan(leases);
    assertThat(node.sealOf(revokeWithout(slow))).isEmpty();
  }

  @Test
  void aHostThatIsSetAsideJoinsButGetsNoLeaseAndHoldsNoReceipt() {
    OneNode.Agent slow = fleet.getLast();
    setAside("operator");
    renewFor(5_000);

    OneNode.Agent restarted = node.connect("h2", 3, 2);
    OneNode.Agent rebooted = node.connect("h2", 99, 1);
    for (OneNode.Agent agent : List.of(restarted, rebooted)) {
      agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
      agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
      agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(1)));
      node.pass(100);

      assertThat(agent.heard(ToAgent::hasRoster, ToAgent::getRoster).getLast().getIncarnation())
          .isEqualTo(agent.equals(restarted) ? 2 : 1);
      assertThat(leases(agent)).isZero();
      assertThat(node.sealOf(revokeWithout(slow))).isPresent();
    }
  }

  private void setAside(String by) {
    var setting = SettingRequest.newBuilder().setKey(LogNode.SET_ASIDE + "h2").setValue(by);
    node.ask(Request.newBuilder().setSetting(setting).build());
  }

  private List<HostStatus> inTrouble() {
    return node.core.ownStatus().getHostsList().stream()
        .filter(host -> !host.getTrouble().isEmpty())
        .toList();
  }

  /** In each, the last host reports after one time, and the others after another. */
  private void rounds(int count, int othersMillis, int lastMillis) {
    for (int i = 0; i < count; i++) {
      position = node.revoke(LABS);
      node.pass(othersMillis);
      fleet.subList(0, 2).forEach(this::report);
      node.pass(lastMillis - othersMillis);
      report(fleet.getLast());
      renewFor(50);
    }
  }

  private long revokeWithout(OneNode.Agent silent) {
    position = node.revoke(LABS);
    fleet.stream().filter(agent -> !agent.equals(silent)).forEach(this::report);
    node.pass(20);
    return position;
  }

  private void renewFor(int millis) {
    for (int left = millis; left > 0; left -= 50) {
      var renew = Renew.newBuilder().setRequest(++renewals).setPosition(position);
      renew.setDigest(node.ledger.recent().digest());
      fleet.forEach(
          agent -> node.core.received(agent, FromAgent.newBuilder().setRenew(renew).build()));
      node.pass(50);
    }
  }

  private void report(OneNode.Agent agent) {
    var report = Report.newBuilder().setSequence(position).setThrough(position);
    node.core.received(
        agent, FromAgent.newBuilder().setReport(report.setRosterVersion(roster(agent))).build());
  }

  private OneNode.Agent host(int number) {
    var agent = node.connect("h" + number, number + 1, 1);
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    var enrolment = Enrolment.newBuilder().setSlot(1).setInfo(info.setEnforcement("e"));
    agent.say(
        FromAgent.newBuilder()
            .setAmend(Amend.newBuilder().addEnrol(enrolment).setRosterVersion(roster(agent))));
    return agent;
  }

  private static int leases(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasLease, ToAgent::getLease).size();
  }

  private static long roster(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasRoster, ToAgent::getRoster).getLast().getVersion();
  }
}
