package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.log.LogNode;
import io.fenceline.log.Service;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WithdrawalTest {
  @Test
  void aRestartedNodeServesNobodyUntilItHasReplayedTheWithdrawals(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = Cluster.start(directory, 3)) {
      FencelineClient client = cluster.client(cluster.files.profile());
      var targets = IntStream.range(0, 10_000).mapToObj(i -> Targets.patient("p" + i)).toList();
      for (int batch = 0; batch < 10; batch++) {
        client.revokeBatch(targets, "long-replay-" + batch).await();
      }
      Token lost = cluster.files.issueToken("portal", Set.of(Role.GRANT));
      FencelineClient.await(client.withdraw(lost.id()));

      String name = cluster.follower();
      cluster.servers.get(name).close();
      Service restarted = cluster.start(cluster.files.config(name)).service();
      await().atMost(Cluster.START).pollInterval(Duration.ofMillis(1)).until(restarted::inTouch);

      assertThat(restarted.settings()).containsKey(LogNode.WITHDRAWN + lost.id());
    }
  }
}
