package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Manifest.Selection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with 1 GiB makes the largest bundle, and refuses larger ones without harm. */
class LargeBundleIT {
  private FencelineClient client;

  @Test
  void theLimitsAreInRevokesAndInBytes(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      NodeProcess node = cluster.closing(NodeProcess.start(cluster.files.configFile("n1"), "1g"));
      client = cluster.client(cluster.files.profile().withPatience(Duration.ofMinutes(1)));
      Selection many = new Selection("many", null, null);
      revoke("many", Evidence.MAX_REVOKES / 10_000, 10_000, "labs");
      revoke("long", 30, 900, "s".repeat(4_096));

      assertThat(BundleFile.read(await(client.bundleFile(many))).summary().revokes())
          .isEqualTo(Evidence.MAX_REVOKES);
      revoke("many", 1, 1, "labs");
      assertThatThrownBy(() -> await(client.bundleFile(many)))
          .hasMessageContaining("at most 200000 revokes");
      assertThatThrownBy(() -> await(client.bundleFile(new Selection("long", null, null))))
          .hasMessageContainingAll("more memory", "in parts");
      assertThat(node.process().isAlive()).isTrue();
    }
  }

  private void revoke(String caseReference, int batches, int each, String scope) {
    for (int batch = 0; batch < batches; batch++) {
      var targets =
          Stream.generate(() -> Targets.grant(UUID.randomUUID().toString(), "app", scope));
      client
          .revokeBatch(targets.limit(each).toList(), UUID.randomUUID().toString(), caseReference)
          .await();
    }
  }
}
