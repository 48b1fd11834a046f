package io.fenceline.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.fenceline.raft.TestCluster.Node;
import io.fenceline.raft.storage.StoredEntries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No node applies or passes on an entry that is not as it was proposed. */
class WholeEntriesTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"true, true, 1", "true, false, 5", "false, true, 5"})
  void aNodeWhoseSnapshotDoesNotCoverSuchAnEntryIsMendedByTheOthers(
      boolean emptied, boolean othersHaveSnapshots, int fromEnd) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(20));
      cluster.assertAgree(cluster.nodes, accepted);
      Node spoiled = cluster.others(cluster.leader()).getFirst();
      spoiled.stop();
      StoredEntries stored = new StoredEntries(spoiled.directory);
      LogEntry entry = stored.withData().reversed().get(fromEnd - 1);
      if (emptied) {
        stored.empty(entry);
      } else {
        stored.alter(entry);
      }
      for (Node node : othersHaveSnapshots ? cluster.running() : List.<Node>of()) {
        node.log.compact().get(20, SECONDS);
      }

      for (int start = 0; start < 2; start++) {
        spoiled.start();
        accepted.addAll(cluster.commit(5));
        cluster.assertAgree(cluster.nodes, accepted);
        spoiled.stop();
      }
    }
  }

  @Test
  void nodesWhoseSnapshotsCoverSuchAnEntryKeepTheirDataAndSendTheSnapshot() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(5));
      cluster.assertAgree(cluster.nodes, accepted);
      Node away = cluster.others(cluster.leader()).getFirst();
      away.stop();
      accepted.addAll(cluster.commit(20));
      List<Node> others = cluster.running();
      cluster.assertAgree(others, accepted);
      for (Node node : others) {
        node.log.compact().get(20, SECONDS);
      }
      others.forEach(Node::stop);
      for (Node node : others) {
        StoredEntries stored = new StoredEntries(node.directory);
        stored.empty(stored.withData().getLast());
        node.start();
      }

      away.start();
      accepted.addAll(cluster.commit(5));
      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(away.replica.loads).hasValue(1);
      others.forEach(node -> assertThat(node.directory.resolve("damaged-1")).doesNotExist());
    }
  }
}
