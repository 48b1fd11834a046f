package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.Status;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipIT extends OnSite {
  private final List<String> members = new ArrayList<>(FOUNDERS);

  @Test
  void nodesAreAddedReplacedAndRemovedUnderLoad() throws Exception {
    Traffic traffic = trafficOn("h1");
    add("n4");
    traffic.awaitProgress();

    site.kill(List.of("n1"));
    remove("n1");
    add("n5");
    traffic.awaitProgress();

    String leader = Site.leader(client);
    remove(leader);
    site.stop(List.of(leader));
    traffic.awaitProgress();

    // What is left is a majority only with a newcomer.
    site.kill(List.of(members.removeFirst()));
    assertServed(traffic.finish(), members);
  }

  @Test
  void aPowerCutWaitsForALostMemberUntilAnEmptyOneStandsIn() throws Exception {
    site.addHost("h1");
    Guard guard = site.guard("h1");
    Ticket kept = grant("ada");
    Ticket revoked = grant("bob");
    site.awaitHealthy(FOUNDERS);
    // Only n1 and n3 hold this revoke, and n3 will be lost.
    site.stop(List.of("n2"));
    Receipt receipt = client.revoke(Targets.patient("bob")).await();
    site.kill(List.of("n1", "n3"));
    site.loseMemory(FOUNDERS);
    Files.move(site.data("n3"), site.file("lost"));

    site.launch(List.of("n1", "n2"));
    site.process("n1").awaitOutput("serves");
    site.process("n2").awaitOutput("serves");
    Wait.until(
        "the status to name the lost node",
        Site.PATIENCE,
        () -> client.status().get().toString().contains("waiting to hear from n3"));
    assertThat(site.run(1, "status")).contains("CANNOT CONFIRM", "waiting to hear from n3");

    site.stop(List.of("n1", "n2"));
    standInElsewhere("n3", "n4");
    site.launch(FOUNDERS);
    site.process("n3").awaitOutput("the start gate is open");
    site.awaitHealthy(List.of("n1", "n2"));
    assertServed(List.of(receipt), List.of("n1", "n2", "n4"));
    assertThat(guard.awaitLease(Site.PATIENCE)).isTrue();
    assertThat(job(guard, kept)).isEqualTo("RAN");
    assertThat(job(guard, revoked)).isEqualTo("REVOKED");
    remove("n3");
  }

  private void standInElsewhere(String lost, String machine) throws Exception {
    site.edit(
        Site.nodeFile(lost),
        json ->
            json.put("peer_listen", site.address(machine, 0))
                .put("agent_listen", site.address(machine, 1))
                .put("api_listen", site.address(machine, 2)));
    for (String node : FOUNDERS) {
      site.edit(
          Site.nodeFile(node),
          json -> json.putObject("routes").put(site.address(lost, 0), site.address(machine, 0)));
    }
  }

  private void add(String node) throws Exception {
    site.ok("node issue " + node + "=" + site.address(node, 0));
    site.launch(List.of(node));
    site.process(node).awaitOutput("serves");
    site.ok("node add " + node);
    members.add(node);
    assertMembers();
    site.edit(
        Site.agentFile("h1"),
        json -> members.stream().map(n -> site.address(n, 1)).forEach(json.putArray("logs")::add));
    site.handOver("h1");
  }

  private void remove(String node) throws Exception {
    site.ok("node remove " + node);
    members.remove(node);
    assertMembers();
  }

  private void assertMembers() throws Exception {
    Wait.until(
        "the members to be " + members,
        Site.PATIENCE,
        () -> {
          Status status = client.status().get();
          return status.leader() != null
              && members.contains(status.leader())
              && status.nodes().stream().map(Status.Node::name).sorted().toList().equals(members);
        });
  }
}
