package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.job;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.Credential;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test three log nodes in this JVM, to which it adds feeders and hosts. */
abstract class BehindFeeders {
  final List<TestFeeder> feeders = new ArrayList<>();
  final List<TestHost> hosts = new ArrayList<>();
  final List<Guard> guards = new ArrayList<>();
  TestCluster cluster;

  /** Is never revoked. */
  Ticket kept;

  @BeforeEach
  void found(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
    kept = cluster.grant("kept", "records");
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
    feeders.forEach(TestFeeder::close);
  }

  /** The hosts are cut off from the log's nodes, so that only the feeders can serve them. */
  void start(int feederCount, int hostCount) throws Exception {
    for (int i = 0; i < feederCount; i++) {
      feeders.add(new TestFeeder(cluster.files().issueFeeder("f" + i), cluster.nodes()));
    }
    for (TestFeeder feeder : feeders) {
      Wait.until("a feeder's node", Site.PATIENCE, () -> !feeder.counts().node().isEmpty());
    }
    for (int i = 0; i < hostCount; i++) {
      addHost(cluster.issueHost("h" + i));
    }
    awaitOnFeedersAlone();
    hosts.forEach(TestHost::cutOff);
  }

  TestHost addHost(Credential credential) throws Exception {
    return addHost(credential, feeders.stream().map(TestFeeder::address).toList());
  }

  TestHost addHost(Credential credential, List<InetSocketAddress> through) throws Exception {
    TestHost host = cluster.addHost(credential, through);
    hosts.add(host);
    guards.add(host.guard("worker"));
    return host;
  }

  /** Until each host has every feeder and no log node, and a backup on another node if it can. */
  void awaitOnFeedersAlone() throws Exception {
    awaitLogConnections(cluster.nodes().size() * feeders.size());
    for (TestHost host : hosts) {
      Wait.until(
          "every feeder", Site.PATIENCE, () -> host.status().nodesInTouch() == feeders.size());
      Wait.until("two paths", Site.PATIENCE, () -> feeders.size() < 2 || hasTwoPaths(host));
    }
  }

  static boolean hasTwoPaths(TestHost host) {
    var status = host.status();
    return !status.backup().isEmpty() && !status.backup().equals(status.feeder());
  }

  void awaitLogConnections(int count) throws Exception {
    Wait.until(count + " connections to the log", Site.PATIENCE, () -> logConnections() == count);
  }

  /** Of agents and feeders, at all nodes together. */
  int logConnections() throws Exception {
    double sum = 0;
    for (var node : cluster.nodes()) {
      sum +=
          cluster
              .client()
              .metrics(node.apiListen())
              .get()
              .lines()
              .filter(line -> line.startsWith("fenceline_agent_connections"))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
              .sum();
    }
    return (int) sum;
  }

  void awaitAll(String outcome) throws Exception {
    for (Guard guard : guards) {
      Wait.until(outcome, Site.PATIENCE, () -> job(guard, kept).equals(outcome));
    }
  }

  /** Each lists every guard, and none had to be waited out. */
  void assertNoneFenced(List<Receipt> receipts) {
    assertThat(receipts)
        .isNotEmpty()
        .allSatisfy(receipt -> {
          assertThat(receipt.expiredHosts()).isEmpty();
          assertThat(receipt.fenced()).isEmpty();
          assertThat(receipt.counts().total()).isEqualTo(guards.size());
        });
  }
}
