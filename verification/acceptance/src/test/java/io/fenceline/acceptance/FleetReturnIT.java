package io.fenceline.acceptance;

import static io.fenceline.acceptance.OnSite.job;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cut-off on real sockets, of more hosts than a node feeds in one round. It waits for each state
 * and times nothing: the simulator's OutagesTest holds the same logic to the targets.
 */
class FleetReturnIT {
  private static final int HOSTS = 70;

  @Test
  void everyHostReturnsWithAllThatWasRevokedMeanwhile(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      List<TestHost> hosts = new ArrayList<>();
      List<Guard> guards = new ArrayList<>();
      for (int i = 0; i < HOSTS; i++) {
        hosts.add(cluster.addHost("h" + i));
        guards.add(hosts.getLast().guard("worker"));
      }
      Ticket kept = cluster.grant("kept", "records");
      List<Ticket> revoked =
          List.of(cluster.grant("p0", "records"), cluster.grant("p9999", "records"));

      hosts.forEach(TestHost::cutOff);
      var patients =
          IntStream.range(0, 10_000)
              .mapToObj(i -> Targets.grant("p" + i, TestCluster.APP, "records"));
      await(cluster.client().revokeBatch(patients.toList()).accepted());
      awaitAll(guards, kept, "LEASE_EXPIRED");
      Receipt duringCut = cluster.revoke("other", "records");
      assertThat(duringCut.counts().fenced()).isEqualTo(HOSTS);

      hosts.forEach(TestHost::heal);
      awaitAll(guards, kept, "RAN");
      for (Ticket ticket : revoked) {
        assertThat(guards).noneMatch(guard -> job(guard, ticket).equals("RAN"));
        awaitAll(guards, ticket, "REVOKED");
      }
    }
  }

  private static void awaitAll(List<Guard> guards, Ticket ticket, String outcome) throws Exception {
    for (Guard guard : guards) {
      Wait.until(outcome, Site.PATIENCE, () -> job(guard, ticket).equals(outcome));
    }
  }
}
