package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.raft.TestCluster.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aNewClusterFoundsItselfAndComesBackFromAFullStop(int size) throws Exception {
    try (TestCluster cluster = new TestCluster(root, size, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(200));
      cluster.assertAgree(cluster.nodes, accepted);
      cluster.nodes.getFirst().log.compact().get(20, SECONDS);
      accepted.addAll(cluster.commit(200));

      cluster.nodes.forEach(Node::stop);
      cluster.start();

      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(cluster.nodes.getFirst().replica.loads).hasValue(1);
    }
  }

  @Test
  void carriesTheLargestEntryAndRefusesALargerOne() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node leader = cluster.leader();
      leader.propose(Arrays.copyOf("big".getBytes(UTF_8), RaftLog.MAX_BYTES)).get(20, SECONDS);

      cluster.assertAgree(cluster.nodes, List.of("big"));
      assertThatThrownBy(() -> leader.propose(new byte[RaftLog.MAX_BYTES + 1]))
          .hasMessageContaining("over the limit");
    }
  }

  @Test
  void followersApplyACommitThoughTheEntryThatWasToTellThemNeverComes() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      cluster.nodes.forEach(node -> node.replica.proposesSoon = true);

      cluster.assertAgree(cluster.nodes, cluster.commit(3));
    }
  }

  @Test
  void abandonsProposalsForAnotherTermOrOnAFollower() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node leader = cluster.leader();
      Node follower = cluster.others(leader).getFirst();
      var stale = new CompletableFuture<Void>();
      var misplaced = new CompletableFuture<Void>();

      leader.log.propose(leader.log.term() + 1, new byte[] {'a'}, stale);
      follower.log.propose(follower.log.term(), new byte[] {'b'}, misplaced);

      await().until(() -> stale.isCompletedExceptionally() && misplaced.isCompletedExceptionally());
      List<String> accepted = cluster.commit(1);
      assertThat(cluster.leader().replica.texts()).isEqualTo(accepted);
    }
  }

  @Test
  void messagesArriveInOrderWithTheirSendersName() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node from = cluster.nodes.get(0);
      Node to = cluster.nodes.get(1);
      await()
          .until(() -> {
            from.log.send("n2", "hello".getBytes(UTF_8));
            return !to.replica.messages.isEmpty();
          });

      from.log.send("nobody", new byte[1]);
      IntStream.range(0, 500).forEach(i -> from.log.send("n2", ("" + i).getBytes(UTF_8)));

      await().until(() -> to.replica.messages.contains("n1:499"));
      assertThat(to.replica.messages.stream().dropWhile("n1:hello"::equals))
          .isEqualTo(IntStream.range(0, 500).mapToObj(i -> "n1:" + i).toList());
    }
  }
}
