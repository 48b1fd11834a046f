package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.job;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Troubles, on real sockets, that must cost a serving host not one job. */
@Timeout(180)
class ServingHostsIT {
  private static final Duration LONGER_THAN_A_LEASE = Duration.ofSeconds(4);

  /** By then an agent has moved to the leader. */
  private static final Duration SETTLING = Duration.ofSeconds(3);

  private static final int COLD_HOSTS = 70;

  @TempDir Path directory;

  @Test
  void aHostThatReachesAnyOneNodeKeepsWorking() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      Ticket kept = cluster.grant("kept", "records");
      List<TestHost> hosts =
          List.of(cluster.addHost("h0"), cluster.addHost("h1"), cluster.addHost("h2"));
      List<Guard> guards =
          List.of(hosts.get(0).guard("a"), hosts.get(1).guard("b"), hosts.get(2).guard("c"));
      cluster.revoke("warm-up", "records");

      for (int node = 0; node < hosts.size(); node++) {
        hosts.get(node).reachOnly(node);
      }
      assertWorkFor(LONGER_THAN_A_LEASE, guards, kept);

      cluster.revoke("kept", "records");
      assertThat(guards).allMatch(guard -> job(guard, kept).equals("REVOKED"));
    }
  }

  @Test
  void hostsAndCallersLeaveALeaderThatHasLostTheMajority() throws Exception {
    try (TestCluster cluster = TestCluster.splittable(directory, 3)) {
      Ticket kept = cluster.grant("kept", "records");
      Guard guard = cluster.addHost("h0").guard("worker");
      assertWorkFor(SETTLING, List.of(guard), kept);
      String leader = Site.leader(cluster.client());

      cluster.splitOff(leader);
      var meanwhile = cluster.client().revoke(Targets.patient("other")).complete();
      assertWorkFor(LONGER_THAN_A_LEASE, List.of(guard), kept);

      assertThat(meanwhile).isCompleted();
      assertThat(Site.leader(cluster.client())).isNotEqualTo(leader);
    }
  }

  @Test
  void aColdStartLeavesAServingHostWorking() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1);
        var threads = Executors.newFixedThreadPool(COLD_HOSTS)) {
      Ticket kept = cluster.grant("kept", "records");
      Ticket revoked = cluster.grant("p0", "records");
      var patients =
          IntStream.range(0, 10_000)
              .mapToObj(i -> Targets.grant("p" + i, TestCluster.APP, "records"));
      cluster.client().revokeBatch(patients.toList()).await();
      // The feed starts at the snapshot that a node has loaded, so every new host needs the table.
      await(cluster.client().compact("n1"));
      cluster.restart();
      Guard serving = cluster.addHost("serving").guard("worker");

      List<Future<Guard>> cold =
          IntStream.range(0, COLD_HOSTS)
              .mapToObj(i -> threads.submit(() -> cluster.addHost("h" + i).guard("worker")))
              .toList();
      assertWorkUntil(() -> cold.stream().allMatch(Future::isDone), List.of(serving), kept);

      for (Future<Guard> guard : cold) {
        assertThat(job(guard.get(), kept)).isEqualTo("RAN");
        assertThat(job(guard.get(), revoked)).isEqualTo("REVOKED");
      }
    }
  }

  private static void assertWorkFor(Duration length, List<Guard> guards, Ticket ticket)
      throws InterruptedException {
    Instant end = Instant.now().plus(length);
    assertWorkUntil(() -> Instant.now().isAfter(end), guards, ticket);
  }

  private static void assertWorkUntil(BooleanSupplier over, List<Guard> guards, Ticket ticket)
      throws InterruptedException {
    for (; !over.getAsBoolean(); Thread.sleep(20)) {
      assertThat(guards).map(guard -> job(guard, ticket)).containsOnly("RAN");
    }
  }
}
