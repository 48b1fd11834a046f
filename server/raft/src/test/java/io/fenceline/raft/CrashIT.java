package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.raft.ProcessCluster.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashIT {
  @TempDir Path root;

  @Test
  void killingEveryNodeUnderLoadLosesNothingThatWasApplied() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(root, 3).start()) {
      cluster.tellAll("load 500 200");
      Node leader = cluster.leader();
      await().until(() -> leader.number("count") > 300);
      leader.ask("compact");

      long accepted = leader.number("count");
      cluster.nodes.parallelStream().forEach(Node::kill);
      cluster.start();

      await().until(() -> cluster.nodes.stream().allMatch(n -> n.number("count") >= accepted));
      assertThat(cluster.nodes).noneMatch(n -> n.home.resolve("log/damaged-1").toFile().exists());
    }
  }

  /** As when a hypervisor freezes their machines. The leader wakes first, and hears nobody. */
  @Test
  void aPauseOfEveryNodeAtOnceKeepsTheLeader() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(root, 3).start()) {
      cluster.tellAll("load 100 200");
      await().until(() -> cluster.leader().number("count") > 200);
      Node leader = cluster.leader();
      long term = leader.number("term");
      List<Node> inOrder =
          Stream.concat(Stream.of(leader), cluster.others(leader).stream()).toList();

      for (Node node : inOrder.reversed()) {
        node.signal("STOP");
      }
      Thread.sleep(1_500);
      for (Node node : inOrder) {
        node.signal("CONT");
      }

      long before = leader.number("count");
      await().until(() -> leader.number("count") > before + 200);
      assertThat(leader.number("term")).isEqualTo(term);
    }
  }

  @Test
  void aPausedLeaderIsReplacedAndFollowsWhenItWakes() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(root, 3).start()) {
      cluster.tellAll("load 500 200");
      Node paused = cluster.leader();

      paused.signal("STOP");
      Node next = cluster.leaderAmong(cluster.others(paused));
      long before = next.number("count");
      await().until(() -> next.number("count") > before + 100);
      paused.signal("CONT");

      cluster.tellAll("load 0 0");
      await().until(() -> cluster.nodes.stream().map(n -> n.ask("count")).distinct().count() == 1);
      await().until(() -> cluster.nodes.stream().filter(n -> n.is("leads")).count() == 1);
      assertThat(paused.number("count")).isGreaterThan(before + 100);
    }
  }
}
