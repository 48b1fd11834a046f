package io.fenceline.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.Targets;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpringReadersIT {
  @Test
  void appsThatShareARecordAreRevokedOneByOne(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, 1);
        var site = new Site(directory, Program.SPRING, 1)) {
      site.startOneOfEach(cluster.addHost("host"));
      site.authorize(cluster, Site.READER, List.of("ann"));
      site.authorize(cluster, "coach", List.of("ann"));
      site.producer
          .send(Site.job("imports", cluster.grant("ann", "labs"), "1", "ann,labs,4"))
          .get();
      await().atMost(Duration.ofMinutes(1)).until(site::isDrained);
      List<Integer> ports = List.of(site.cachePort, site.exportPort);
      for (int port : ports) {
        assertThat(site.get(port, "coach", "ann").body()).startsWith("labs,");
        assertThat(site.get(port, "stranger", "ann").statusCode()).isEqualTo(403);
      }

      cluster.client().revoke(Targets.grant("ann", "coach", "read")).await();
      for (int port : ports) {
        assertThat(site.get(port, "coach", "ann").statusCode()).isEqualTo(403);
      }
      assertThat(site.readable("ann")).containsExactly("labs,1,4.0", "labs,mean,4.0");

      cluster.revoke("ann", "labs");
      assertThat(site.readable("ann")).isEmpty();
    }
  }
}
