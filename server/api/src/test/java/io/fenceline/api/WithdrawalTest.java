package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Targets;
import io.fenceline.log.LogNode;
import io.fenceline.log.Service;
import io.fenceline.protocol.Authority;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WithdrawalTest {
  @Test
  void onlyAnIdOfTheClustersIsCalledWithdrawn(@TempDir Path directory) throws Exception {
    try (Cluster cluster = Cluster.start(directory, 3)) {
      FencelineClient client = cluster.client(cluster.files.profile());
      Token unused = cluster.files.issueToken("portal", Set.of(Role.GRANT));
      String host = cluster.files.issueHost("h1").id();
      String invitation = FencelineClient.await(client.inviteHost("h2", Duration.ofHours(1))).id();
      for (String id : List.of(unused.id(), host, invitation)) {
        for (int at : List.of(0, id.length() / 2, id.length() - 1)) {
          StringBuilder mistyped = new StringBuilder(id);
          mistyped.setCharAt(at, id.charAt(at) == '4' ? '5' : '4');
          assertUnknown(client, mistyped.toString());
        }
        FencelineClient.await(client.withdraw(id));
      }
      assertUnknown(client, Authority.create().issueHost("h1").id());
    }
  }

  @Test
  void aTokenWithoutCheckDigitsIsKnownOnceUsedAndIsBarredEitherWay(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = Cluster.start(directory, 3)) {
      FencelineClient admin = cluster.client(cluster.files.profile());
      FencelineClient used = cluster.clientWithClaims("flt2~000000000000000a~old~audit~" + times());
      await()
          .atMost(Cluster.START)
          .until(() -> {
            FencelineClient.await(used.registry());
            return FencelineClient.await(admin.tokenEnds()).containsKey("000000000000000a");
          });
      FencelineClient.await(admin.withdraw("000000000000000a"));

      assertUnknown(admin, "000000000000000b");
      FencelineClient unused =
          cluster.clientWithClaims("flt2~000000000000000b~old~audit~" + times());
      assertThatThrownBy(() -> FencelineClient.await(unused.registry()))
          .hasMessageContaining("withdrawn");
    }
  }

  private static String times() {
    long now = Instant.now().getEpochSecond();
    return now + "~" + (now + Tokens.LIFETIME.toSeconds());
  }

  private static void assertUnknown(FencelineClient client, String id) {
    assertThatThrownBy(() -> FencelineClient.await(client.withdraw(id)))
        .isInstanceOfSatisfying(
            FencelineException.class, e -> assertThat(e.problem().status()).isEqualTo(404))
        .hasMessageContaining("no record of that id");
  }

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
