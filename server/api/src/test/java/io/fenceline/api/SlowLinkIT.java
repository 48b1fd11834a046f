package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Addresses;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Granted;
import io.fenceline.harness.FaultProxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLinkIT {
  /** The batch then takes over 5 s to arrive, and its reply over 2 s. */
  private static final int BYTES_PER_SECOND = 125_000;

  @Test
  void aBatchAndItsReplyLastWhileTheyMakeProgress(@TempDir Path directory) throws Exception {
    try (Cluster cluster = Cluster.start(directory, 1)) {
      FaultProxy link =
          cluster.closing(
              new FaultProxy(Addresses.resolve(cluster.files.config("n1").apiListen())));
      link.limit(BYTES_PER_SECOND);
      FencelineClient client =
          cluster.client(
              cluster
                  .files
                  .profile()
                  .withNodes(List.of(link.address()))
                  .withPatience(Cluster.START));
      List<Grant> grants =
          IntStream.range(0, 10_000)
              .mapToObj(i -> Grant.of("%036d".formatted(i), "diary", "patient/Observation.read"))
              .toList();

      long beganNanos = System.nanoTime();
      Granted granted = await(client.grantBatch(grants, true));

      assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
          .isGreaterThan(Duration.ofSeconds(9));
      assertThat(granted.tickets()).hasSize(10_000).doesNotContainNull().doesNotHaveDuplicates();
    }
  }
}
