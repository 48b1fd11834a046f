package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.job;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.relay.Relay;
import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hosts that share a relay come back with the right table, whatever becomes of the relay. */
class RelayIT {
  private static final int HOSTS = 8;
  private static final int GRANTS = 40_000;
  private static final int BATCH = 10_000;

  private final List<TestHost> hosts = new ArrayList<>();
  private final List<Guard> guards = new ArrayList<>();
  private final List<Ticket> tickets = new ArrayList<>();
  private final List<Integer> revoked =
      new Random(1).ints(0, GRANTS).distinct().limit(BATCH).sorted().boxed().toList();
  private TestCluster cluster;
  private Credential relayCredential;
  private Relay relay;
  private FaultProxy proxy;
  private Ticket kept;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    relayCredential = cluster.issueHost("relay");
    relay = relay(relayCredential);
    proxy = new FaultProxy(relay.address().getPort());
    kept = cluster.grant("kept", "records");
    for (int first = 0; first < GRANTS; first += BATCH) {
      var grants =
          IntStream.range(first, first + BATCH)
              .mapToObj(i -> Grant.of("p" + i, TestCluster.APP, "records"));
      await(cluster.client().grantBatch(grants.toList(), true))
          .tickets()
          .forEach(ticket -> tickets.add(Ticket.parse(ticket)));
    }
    for (int i = 0; i < HOSTS; i++) {
      hosts.add(cluster.addHost("h" + i, loopback(proxy.port())));
      guards.add(hosts.getLast().guard("worker"));
    }
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
    proxy.close();
    relay.close();
  }

  @Test
  void theLogSendsWhatWasMissedToFewOfThem() throws Exception {
    cutOffAndRevoke();
    healAndCheck();
    assertThat(fetches()).isBetween(1.0, HOSTS - 1.0);
    assertThat(hosts).allMatch(host -> !host.trouble().contains("relay"));
    assertThat(relay.counts().agents()).isEqualTo(HOSTS);
    assertThat(relay.counts().fetched()).isPositive().isLessThan(relay.counts().wanted());
  }

  @Test
  void aWithdrawnRelaySeesNoMoreChunks() throws Exception {
    cluster.client().withdraw(relayCredential.id()).get();
    cutOffAndRevoke();
    healAndCheck();
    assertThat(relay.counts()).isEqualTo(new Relay.Counts(HOSTS, 0, 0));
  }

  @Test
  void aSilentRelayIsGivenUp() throws Exception {
    cutOffAndRevoke();
    proxy.hold();
    healAndCheck();
    assertThat(fetches()).isZero();
    awaitTrouble(hosts.getFirst(), "it sent nothing in time");
  }

  @Test
  void aRelayThatHasGoneIsDoneWithout() throws Exception {
    cutOffAndRevoke();
    relay.close();
    healAndCheck();
    awaitTrouble(hosts.getFirst(), "no relay at");
  }

  @Test
  void anotherClustersRelayIsNotUsed() throws Exception {
    try (Relay foreign = relay(Authority.create().issueHost("relay"))) {
      hosts.add(cluster.addHost("misled", foreign.address()));
      guards.add(hosts.getLast().guard("worker"));
      awaitTrouble(hosts.getLast(), "no relay at");
      cutOffAndRevoke();
      healAndCheck();
    }
  }

  private void cutOffAndRevoke() throws Exception {
    hosts.forEach(TestHost::cutOff);
    awaitAll("LEASE_EXPIRED");
    var targets = revoked.stream().map(i -> Targets.grant("p" + i, TestCluster.APP, "records"));
    await(cluster.client().revokeBatch(targets.toList()).accepted());
  }

  private void healAndCheck() throws Exception {
    hosts.forEach(TestHost::heal);
    awaitAll("RAN");
    for (Guard guard : guards) {
      assertThat(guard.findRevoked(tickets).stream().boxed().toList()).isEqualTo(revoked);
    }
  }

  private double fetches() throws IOException {
    return await(cluster.client().metrics(cluster.nodes().getFirst().apiListen()))
        .lines()
        .filter(line -> line.startsWith("fenceline_agent_messages_total") && line.contains("fetch"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private void awaitAll(String outcome) throws Exception {
    for (Guard guard : guards) {
      Wait.until(outcome, Site.PATIENCE, () -> job(guard, kept).equals(outcome));
    }
  }

  private static void awaitTrouble(TestHost host, String trouble) throws Exception {
    Wait.until(trouble, Site.PATIENCE, () -> host.trouble().contains(trouble));
  }

  private static Relay relay(Credential credential) throws IOException {
    return new Relay(loopback(0), credential);
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
