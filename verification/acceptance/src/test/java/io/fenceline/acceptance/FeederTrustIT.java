package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.job;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fenceline.agent.Feeder;
import io.fenceline.base.Addresses;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.testkit.TestHost;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only this cluster's feeders serve as such, and credentials end and renew behind them. */
class FeederTrustIT extends BehindFeeders {
  @Test
  void noOtherCredentialServesAsAFeeders() throws Exception {
    var node = cluster.nodes().getFirst();
    InetSocketAddress log = Addresses.resolve(node.agentListen());
    for (Credential other : List.of(cluster.issueHost("host"), Credential.load(node.keys()))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new Feeder(TestFeeder.loopback(0), List.of(log), other))
          .withMessageContaining("needs a feeder's credential");
    }
    feeders.add(new TestFeeder(Authority.create().issueFeeder("foreign"), cluster.nodes()));
    // A log node is a server with a node's credential, and would feed an agent that accepted it.
    TestHost host =
        addHost(cluster.issueHost("misled"), List.of(feeders.getFirst().address(), log));
    awaitAll("RAN");
    host.cutOff();
    awaitAll("LEASE_EXPIRED");
    assertThat(feeders.getFirst().counts()).isEqualTo(new Feeder.Counts(0, "", 0, 0));
  }

  @Test
  void aWithdrawnFeederIsLeftByTheLogAndByItsHosts() throws Exception {
    start(3, 4);
    TestFeeder withdrawn = feeders.getFirst();
    try (Traffic traffic = new Traffic(cluster.client(), guards)) {
      cluster.client().withdraw(withdrawn.credential.id()).get();
      Wait.until("no node", Site.PATIENCE, () -> withdrawn.counts().node().isEmpty());
      Wait.until("no hosts", Site.PATIENCE, () -> withdrawn.counts().agents() == 0);
      long received = withdrawn.counts().bytesFromLog();
      Thread.sleep(Duration.ofSeconds(5));
      assertNoneFenced(traffic.finish());
      assertThat(withdrawn.counts().bytesFromLog()).isEqualTo(received);
    }
  }

  @Test
  void aWithdrawnHostIsShutOutBehindItsFeeders() throws Exception {
    start(2, 2);
    Credential credential = cluster.issueHost("withdrawn");
    TestHost host = addHost(credential);
    awaitOnFeedersAlone();
    host.cutOff();
    Guard guard = guards.removeLast();
    cluster.client().withdraw(credential.id()).get();
    Wait.until("its lease's end", Site.PATIENCE, () -> job(guard, kept).equals("LEASE_EXPIRED"));
    Wait.until("the reason", Site.PATIENCE, () -> host.trouble().contains("has been withdrawn"));
    Thread.sleep(Duration.ofSeconds(3));
    assertThat(job(guard, kept)).isEqualTo("LEASE_EXPIRED");
    assertThat(guards).allMatch(other -> job(other, kept).equals("RAN"));
  }

  @Test
  void aHostBehindFeedersRenewsItsCredentialAtALogNode() throws Exception {
    start(3, 0);
    cluster.files().issueHost("brief", Duration.ofSeconds(15));
    Path home = cluster.files().hostDirectory("brief");
    Credential first = Credential.load(home);
    addHost(first);
    try (Traffic traffic = new Traffic(cluster.client(), guards)) {
      Wait.until(
          "two renewals", Site.PATIENCE, () -> Credential.load(home).terms().generation() >= 2);
      assertNoneFenced(traffic.finish());
    }
    assertThat(Credential.load(home).terms().key()).isNotEqualTo(first.terms().key());
    assertThat(cluster.client().status().get().toString()).doesNotContain("second copy");
  }

  @Test
  void aHostWhoseCredentialHasExpiredRenewsItAndIsServed() throws Exception {
    start(2, 0);
    cluster.files().issueHost("late", Duration.ofSeconds(6));
    Path home = cluster.files().hostDirectory("late");
    Thread.sleep(Duration.ofSeconds(8));
    addHost(Credential.load(home));
    awaitAll("RAN");
    assertThat(Credential.load(home).terms().generation()).isPositive();
  }
}
