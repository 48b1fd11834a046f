package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.harness.KnownBug;
import io.fenceline.raft.TestCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartGateTest {
  /** Several election timeouts. */
  private static final Duration A_WHILE = Duration.ofSeconds(2);

  @TempDir Path root;

  /** A replay that is held stands for one that is short of processor time. */
  @Test
  @KnownBug(name = "unexplained-stalls", failsWith = "a leader serves during its replay")
  void aSlowReplayDoesNotKeepTheLogFromAccepting() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      for (Node node : cluster.nodes) {
        node.settings = options -> options.snapshotInterval(Duration.ofDays(1));
      }
      cluster.start().commit(10);
      cluster.nodes.forEach(Node::stop);
      CompletableFuture<Void> replaying = new CompletableFuture<>();
      CompletableFuture<Void> released = new CompletableFuture<>();
      try {
        for (Node node : cluster.nodes) {
          node.replicas =
              () ->
                  new ListReplica() {
                    @Override
                    public void apply(List<Entry> entries) {
                      replaying.complete(null);
                      released.join();
                      super.apply(entries);
                    }
                  };
          node.start();
        }

        // Only a new leader's first commit begins a replay.
        await().until(replaying::isDone);

        assertThat(catchThrowable(() -> await().atMost(A_WHILE).until(() -> leads(cluster))))
            .as("a leader serves during its replay")
            .isNull();
      } finally {
        released.complete(null);
      }
    }
  }

  /** It counts the work, which earlier snapshots would save. One round may meet a timed one. */
  @Test
  @KnownBug(name = "unexplained-stalls", failsWith = "old entries that a new leader replays")
  void aStartReplaysNoEntryThatWasSecondsOld() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      for (int round = 0; round < 3; round++) {
        cluster.assertAgree(cluster.nodes, cluster.commit(1_000));
        Thread.sleep(A_WHILE);
        cluster.nodes.forEach(Node::stop);
        Map<Node, Integer> replayed = new ConcurrentHashMap<>();
        for (Node node : cluster.nodes) {
          node.replicas =
              () ->
                  new ListReplica() {
                    @Override
                    public void apply(List<Entry> entries) {
                      replayed.merge(node, entries.size(), Integer::sum);
                      super.apply(entries);
                    }
                  };
        }

        Node leader = cluster.start().leader();

        assertThat(replayed.getOrDefault(leader, 0))
            .as("old entries that a new leader replays")
            .isZero();
      }
    }
  }

  private static boolean leads(TestCluster cluster) {
    return cluster.nodes.stream().anyMatch(Node::leads);
  }

  @ParameterizedTest(name = "empty disk: {0}")
  @ValueSource(booleans = {true, false})
  void aNodeThatForgotAnEntryDoesNotElectOneThatNeverHadIt(boolean empty) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(10));
      Node a = cluster.nodes.get(0);
      Node b = cluster.nodes.get(1);
      Node c = cluster.nodes.get(2);
      Path oldDisk = b.copyDisk();
      cluster.isolate(c);
      accepted.addAll(cluster.commitAmong(List.of(a, b), 100));

      cluster.isolate(a);
      b.stop();
      if (empty) {
        b.wipeDisk();
      } else {
        b.replaceDisk(oldDisk);
      }
      cluster.mend(b, c);
      b.start();

      await().until(() -> b.trouble().endsWith("waiting to hear from n1"));
      await().during(A_WHILE).until(() -> !b.leads() && !c.leads() && b.log.leader().isEmpty());
      cluster.heal();
      accepted.addAll(cluster.commit(1));
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aNodeThatForgotANewLeaderDoesNotHelpTheDeposedOneCommit() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node deposed = cluster.leader();
      Node forgetful = cluster.others(deposed).getFirst();
      Path oldDisk = forgetful.copyDisk();
      cluster.isolate(deposed);
      List<String> accepted = cluster.commitAmong(cluster.others(deposed), 10);

      cluster.isolate(cluster.others(deposed, forgetful).getFirst());
      forgetful.stop();
      forgetful.replaceDisk(oldDisk);
      cluster.mend(deposed, forgetful);
      forgetful.start();

      await().until(() -> !deposed.leads());
      await().during(A_WHILE).until(() -> !deposed.leads() && !forgetful.leads());
      cluster.heal();
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void fiveNodesServeWithOneOldDiskAndTheLeaderCutOff() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 5, 0).start()) {
      Node old = cluster.others(cluster.leader()).getFirst();
      Path oldDisk = old.copyDisk();
      List<String> accepted = new ArrayList<>(cluster.commit(100));
      old.stop();
      old.replaceDisk(oldDisk);

      Node leader = cluster.leader();
      cluster.isolate(leader);
      old.start();

      accepted.addAll(cluster.commitAmong(cluster.others(leader), 100));
      await().until(() -> old.log.leader().isPresent());
      cluster.assertAgree(cluster.others(leader), accepted);
    }
  }

  @Test
  void everyDiskMayBeLostSoLongAsItIsOneAtATime() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>();
      for (Node node : cluster.nodes) {
        node.stop();
        node.wipeDisk();
        accepted.addAll(cluster.commit(50));
        node.start();
        cluster.awaitOpen();
      }
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aFullRestartWithTwoLostDisksOfFiveLosesNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 5, 0).start()) {
      List<Node> n = cluster.nodes;
      Path oldDisk = n.get(1).copyDisk();
      cluster.isolate(n.get(3));
      cluster.isolate(n.get(4));
      List<String> accepted = cluster.commitAmong(n.subList(0, 3), 100);
      n.forEach(cluster::isolate);
      n.forEach(Node::stop);

      n.get(0).wipeDisk();
      n.get(1).replaceDisk(oldDisk);
      cluster.heal();
      cluster.start();

      cluster.assertAgree(n, accepted);
    }
  }

  @Test
  void aMajorityOfEmptyDisksIsRefusedAndSoIsACopyOfTheSurvivors() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = cluster.commit(100);
      cluster.assertAgree(cluster.nodes, accepted);
      Node survivor = cluster.nodes.get(2);
      cluster.nodes.forEach(Node::stop);
      cluster.nodes.get(0).wipeDisk();
      cluster.nodes.get(1).wipeDisk();
      for (Node node : cluster.nodes) {
        node.start();
      }

      for (Node node : cluster.nodes) {
        await().until(() -> node.trouble().contains("n1, n2 have lost their data"));
      }
      cluster.nodes.forEach(Node::stop);
      cluster.nodes.get(0).replaceDisk(survivor.directory);
      assertThatThrownBy(cluster.nodes.get(0)::start)
          .hasMessageContainingAll("a copy of n3's log", "restore");
      assertThat(cluster.nodes.get(0).directory.resolve("damaged-1")).doesNotExist();
    }
  }
}
