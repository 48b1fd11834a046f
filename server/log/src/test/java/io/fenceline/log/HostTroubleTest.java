package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import org.junit.jupiter.api.Test;

/** What the log and a host tell each other of faults that need an operator. */
class HostTroubleTest extends OnOneNode {
  @Test
  void theStatusNamesATableOfAnotherCluster() {
    node.connect("h1", 7, 1).say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    Hello.Builder hello =
        Hello.newBuilder().setVersion(AgentLink.VERSION).setGeneration(7).setIncarnation(1);

    node.new Agent("h1")
        .say(FromAgent.newBuilder().setHello(hello.setCluster(node.ledger.cluster())));
    assertThat(node.core.ownStatus().getHosts(0).getTrouble()).isEmpty();

    node.new Agent("h1").say(FromAgent.newBuilder().setHello(hello.setCluster(2)));
    assertThat(node.core.ownStatus().getHosts(0).getTrouble()).contains("remove the table");
  }

  @Test
  void theStatusNamesItAlsoIfTheRegistryLacksIt() {
    Hello.Builder hello =
        Hello.newBuilder().setVersion(AgentLink.VERSION).setGeneration(7).setIncarnation(1);

    node.new Agent("h1").say(FromAgent.newBuilder().setHello(hello.setCluster(2)));

    assertThat(node.core.ownStatus().getHostsList()).as("the hosts in the status").hasSize(1);
    assertThat(node.core.ownStatus().getHosts(0).getHost()).isEqualTo("h1");
    assertThat(node.core.ownStatus().getHosts(0).getTrouble()).contains("remove the table");

    node.connect("h1", 8, 1).say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    assertThat(node.core.ownStatus().getHostsList())
        .singleElement()
        .matches(host -> host.getTrouble().isEmpty());
  }

  @Test
  void suchAHostLeavesTheStatusOnceItsAgentHasStopped() {
    Hello.Builder hello =
        Hello.newBuilder().setVersion(AgentLink.VERSION).setGeneration(7).setIncarnation(1);
    node.new Agent("h1").say(FromAgent.newBuilder().setHello(hello.setCluster(2)));

    node.pass(59_000);
    assertThat(node.core.ownStatus().getHostsList()).hasSize(1);
    node.pass(2_000);
    assertThat(node.core.ownStatus().getHostsList()).isEmpty();
  }

  @Test
  void aLeaseSaysWhetherItsNodesClockIsAtFault() {
    OneNode.Agent agent = node.connect("h1", 7, 1);
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));

    agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(1)));
    node.clockAtFault = true;
    agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(2)));

    assertThat(agent.heard(ToAgent::hasLease, message -> message.getLease().getClockAtFault()))
        .containsExactly(false, true);
  }
}
