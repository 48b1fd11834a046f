package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.job;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.base.Addresses;
import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hosts work through feeders, whatever becomes of those. */
class FeederIT extends BehindFeeders {
  private static final int HOSTS = 8;
  private static final int GRANTS = 40_000;
  private static final int BATCH = 10_000;

  /** Longer than a lease, so that a host that could not renew would refuse jobs. */
  private static final Duration OUTAGE = Duration.ofSeconds(5);

  /** An agent takes at least this long to notice that its primary is silent. */
  private static final Duration NOTICE = Duration.ofMillis(250);

  private final List<Ticket> tickets = new ArrayList<>();
  private final List<Integer> revoked =
      new Random(1).ints(0, GRANTS).distinct().limit(BATCH).sorted().boxed().toList();

  @Test
  void hostsWorkThroughFeedersOnTwoLogNodesEach() throws Exception {
    start(3, HOSTS);
    try (Traffic traffic = new Traffic(cluster.client(), guards)) {
      Thread.sleep(OUTAGE);
      assertNoneFenced(traffic.finish());
    }
    assertThat(feeders).allMatch(feeder -> feeder.counts().agents() == HOSTS);
    assertThat(hosts).allMatch(host -> host.trouble().isEmpty());
    awaitOnFeedersAlone();
  }

  @Test
  void feedersDieInTurnAndNoJobIsRefused() throws Exception {
    start(3, HOSTS);
    try (Traffic traffic = new Traffic(cluster.client(), guards)) {
      for (TestFeeder feeder : feeders) {
        feeder.stop();
        Thread.sleep(OUTAGE);
        traffic.awaitProgress();
        feeder.start();
        awaitOnFeedersAlone();
      }
      assertNoneFenced(traffic.finish());
    }
  }

  @Test
  void feedersStallInTurnAndNoReceiptWaitsForThem() throws Exception {
    start(3, HOSTS);
    List<Duration> waits = new ArrayList<>();
    try (Traffic traffic = new Traffic(cluster.client(), guards)) {
      for (TestFeeder feeder : feeders) {
        var target = Targets.grant("kept", TestCluster.APP, "other");
        traffic.awaitProgress();
        feeder.stall();
        long start = System.nanoTime();
        cluster.client().revoke(target).await();
        waits.add(Duration.ofNanos(System.nanoTime() - start));
        Thread.sleep(OUTAGE);
        feeder.heal();
        awaitOnFeedersAlone();
      }
      assertNoneFenced(traffic.finish());
    }
    Collections.sort(waits);
    assertThat(waits.get(1)).as("the median of %s", waits).isLessThan(NOTICE);
  }

  @Test
  void hostsGoToTheLogWhileEveryFeederIsDownAndThenReturn() throws Exception {
    start(3, HOSTS);
    hosts.forEach(TestHost::heal);
    try (Traffic traffic = new Traffic(cluster.client(), guards)) {
      feeders.forEach(TestFeeder::stop);
      Thread.sleep(OUTAGE);
      traffic.awaitProgress();
      assertThat(logConnections()).isGreaterThanOrEqualTo(HOSTS);
      for (TestFeeder feeder : feeders) {
        feeder.start();
      }
      awaitOnFeedersAlone();
      assertNoneFenced(traffic.finish());
    }
  }

  @Test
  void hostsGoToTheLogWhileOnlyTheirFeedersAreCutOff() throws Exception {
    start(3, HOSTS);
    grantMany();
    feeders.forEach(TestFeeder::cutOff);
    awaitAll("LEASE_EXPIRED");
    revokeMany();
    hosts.forEach(TestHost::heal);
    assertExactlyThoseRevoked();
  }

  @Test
  void aHostOfAVastFleetIsWelcomedByTheLogLongBeforeItsTurn(@TempDir Path directory)
      throws Exception {
    start(1, 0);
    // With such a list, it would otherwise wait for up to half an hour.
    AgentOptions options =
        AgentOptions.of(
                directory,
                cluster.nodes().stream().map(node -> Addresses.parse(node.agentListen())).toList(),
                cluster.issueHost("h"))
            .withFeeders(Collections.nCopies(10_000, feeders.getFirst().address()));
    try (Agent agent = Agent.start(options)) {
      assertThat(agent.awaitServing(Site.PATIENCE)).isTrue();
      feeders.getFirst().cutOff();
      long id =
          cluster.client().revoke(Targets.grant("kept", TestCluster.APP, "other")).await().id();
      Wait.until("the revoke", Site.PATIENCE, () -> agent.status().position() >= id);
    }
  }

  @Test
  void whatWasMissedInACutOffCrossesTheFeedersLinkOnce() throws Exception {
    cutOffTheFeederAndRevoke();
    healAndExpectOneCopy();
  }

  @Test
  void aWholeTableCrossesTheFeedersLinkOnce() throws Exception {
    cutOffTheFeederAndRevoke();
    // A node that starts from a snapshot has no feed from before it.
    for (var node : cluster.nodes()) {
      await(cluster.client().compact(node.apiListen()));
    }
    cluster.restartLog();
    await(cluster.client().checkpoint());
    healAndExpectOneCopy();
  }

  private void cutOffTheFeederAndRevoke() throws Exception {
    start(1, HOSTS);
    grantMany();
    feeders.getFirst().cutOff();
    awaitAll("LEASE_EXPIRED");
    revokeMany();
  }

  private void healAndExpectOneCopy() throws Exception {
    TestFeeder feeder = feeders.getFirst();
    var before = feeder.counts();
    feeder.heal();
    awaitAll("RAN");
    var after = feeder.counts();
    assertExactlyThoseRevoked();
    long eachHostGot = (after.bytesToAgents() - before.bytesToAgents()) / HOSTS;
    assertThat(after.bytesFromLog() - before.bytesFromLog()).isBetween(1L, 2 * eachHostGot);
  }

  private void grantMany() {
    for (int first = 0; first < GRANTS; first += BATCH) {
      var grants =
          IntStream.range(first, first + BATCH)
              .mapToObj(i -> Grant.of("p" + i, TestCluster.APP, "records"));
      await(cluster.client().grantBatch(grants.toList(), true))
          .tickets()
          .forEach(ticket -> tickets.add(Ticket.parse(ticket)));
    }
  }

  private void revokeMany() {
    var targets = revoked.stream().map(i -> Targets.grant("p" + i, TestCluster.APP, "records"));
    await(cluster.client().revokeBatch(targets.toList()).accepted());
  }

  private void assertExactlyThoseRevoked() throws Exception {
    for (Guard guard : guards) {
      Wait.until("a job", Site.PATIENCE, () -> job(guard, kept).equals("RAN"));
      assertThat(guard.findRevoked(tickets).stream().boxed().toList()).isEqualTo(revoked);
    }
  }
}
