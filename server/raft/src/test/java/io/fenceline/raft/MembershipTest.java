package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.harness.Latency;
import io.fenceline.raft.ReplicatedLog.NodeView;
import io.fenceline.raft.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path root;

  @Test
  void aNodeThatMissedAReplacementElectsTheNewcomer() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 1).start()) {
      cluster.commit(5);
      Node newcomer = cluster.nodes.get(3);
      newcomer.start();
      await().until(() -> newcomer.trouble().endsWith("waiting to be added"));
      Node leader = cluster.leader();
      Node away = cluster.others(leader, newcomer).getFirst();
      Node replaced = cluster.others(leader, newcomer).getLast();
      cluster.isolate(away);
      leader.log.addNode(newcomer.name, newcomer.address()).get(20, SECONDS);
      leader.log.removeNode(replaced.name).get(20, SECONDS);
      replaced.stop();
      cluster.isolate(leader);
      leader.stop();
      cluster.heal();

      await().atMost(5, SECONDS).until(() -> newcomer.leads() || away.leads());
      cluster.assertAgree(List.of(away, newcomer), cluster.commit(1));
    }
  }

  @Test
  void aNodeThatMissedAnAdditionElectsTheNewcomerIfThatHasTheLongestLog() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 1).start()) {
      cluster.assertAgree(cluster.running(), cluster.commit(5));
      Node away = cluster.nodes.get(2);
      Node newcomer = cluster.nodes.get(3);
      newcomer.start();
      await().until(() -> newcomer.trouble().endsWith("waiting to be added"));
      cluster.isolate(away);
      List<Node> present = cluster.others(away);
      cluster.commitAmong(present, 1);
      cluster.leaderAmong(present).log.addNode(newcomer.name, newcomer.address()).get(20, SECONDS);
      cluster.assertAgree(present, cluster.commitAmong(present, 1));
      Node leader = cluster.leaderAmong(present);
      cluster.isolate(cluster.others(leader, away, newcomer).getFirst());
      sendOnlyTo(newcomer, leader);
      cluster.isolate(leader);
      leader.stop();
      cluster.heal();

      cluster.assertAgree(cluster.running(), cluster.commit(1));
    }
  }

  /** The other follower's disk holds the change back until the leader has gone. */
  @Test
  void soDoesOneIfTheLeaderDiesBeforeTheAdditionIsCommitted() throws Exception {
    for (int setUp = 0; !losesItsLeaderDuringAnAddition(root.resolve("" + setUp)); setUp++) {
      assertThat(setUp).as("set-ups that an election has spoilt").isLessThan(5);
    }
  }

  /** False if the leader stepped down before the newcomer had the change. */
  private static boolean losesItsLeaderDuringAnAddition(Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(Files.createDirectory(root), 3, 1).start()) {
      Node newcomer = cluster.nodes.get(3);
      newcomer.start();
      await().until(() -> newcomer.trouble().endsWith("waiting to be added"));
      Node away = cluster.others(cluster.leader(), newcomer).getFirst();
      cluster.isolate(away);
      List<Node> present = cluster.others(away, newcomer);
      cluster.assertAgree(present, cluster.commitAmong(present, 1));
      Node leader = cluster.leaderAmong(present);
      Node slow = cluster.others(leader, away, newcomer).getFirst();
      long change = slow.mark().getLastIndex() + 1;
      CompletableFuture<Void> disk = new CompletableFuture<>();
      slow.beforeSync =
          () -> {
            slow.beforeSync = () -> {};
            cluster.isolate(slow);
            var _ = leader.propose(new byte[] {'x'});
            disk.join();
          };
      try {
        long term = leader.replica.leadingTerm;
        var adding = leader.log.addNode(newcomer.name, newcomer.address());
        await().until(() -> adding.isDone() || newcomer.mark().getLastIndex() > change);
        if (newcomer.mark().getLastIndex() <= change) {
          assertThat(adding).isCompletedExceptionally();
          await().until(() -> !leader.leads() || leader.replica.leadingTerm != term);
          return false;
        }
        cluster.isolate(leader);
        leader.stop();
      } finally {
        disk.complete(null);
      }
      cluster.heal();

      assertThatCode(() ->
              await()
                  .atMost(5, SECONDS)
                  .until(() -> cluster.running().stream().anyMatch(Node::leads)))
          .as("a leader among three of four")
          .doesNotThrowAnyException();
      return true;
    }
  }

  /** Returns once the node has stored one more entry, unless the leader has stepped down first. */
  private static void sendOnlyTo(Node node, Node leader) {
    long index = node.mark().getLastIndex();
    CompletableFuture<Void> proposed = leader.propose(new byte[] {'x'});
    await().until(() -> proposed.isDone() || node.mark().getLastIndex() > index);
  }

  @Test
  void replacesADeadNodeAndThenTheLeaderUnderLoad() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 2).start()) {
      AtomicBoolean loading = new AtomicBoolean(true);
      CompletableFuture<List<String>> load =
          CompletableFuture.supplyAsync(
              () -> {
                List<String> accepted = new ArrayList<>();
                while (loading.get()) {
                  accepted.addAll(cluster.commit(5));
                }
                return accepted;
              },
              Thread::startVirtualThread);
      Node fourth = cluster.nodes.get(3);
      Node fifth = cluster.nodes.get(4);
      Node leader = cluster.leader();
      Node dead = cluster.others(leader).getFirst();
      try {
        dead.stop();
        leader.log.compact().get(20, SECONDS);
        fourth.start();
        leader.log.removeNode(dead.name).get(20, SECONDS);
        leader.log.addNode(fourth.name, fourth.address()).get(20, SECONDS);
        fifth.start();
        await().until(() -> fifth.trouble().endsWith("waiting to be added"));
        leader.log.addNode(fifth.name, fifth.address()).get(20, SECONDS);
        leader.log.removeNode(leader.name).get(20, SECONDS);
        leader.stop();
      } finally {
        loading.set(false);
      }
      List<String> accepted = load.get(30, SECONDS);
      List<Node> members = cluster.running();
      cluster.assertAgree(members, accepted);

      // The founder's options name neither newcomer, and theirs name nodes that have gone.
      members.forEach(Node::stop);
      for (Node member : members) {
        member.start();
      }
      cluster.awaitOpen();
      cluster.assertAgree(members, accepted);
      assertThat(fifth.log.nodes())
          .extracting(NodeView::name)
          .isEqualTo(members.stream().map(node -> node.name).toList());
    }
  }

  @Test
  void aChangeWaitsForTheOneBeforeIt() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 2).start()) {
      Node leader = cluster.leader();
      cluster.commit(1);
      List<Node> joining = cluster.nodes.subList(3, 5);
      for (Node node : joining) {
        node.start();
        await().until(() -> node.trouble().endsWith("waiting to be added"));
      }

      List<CompletableFuture<Void>> changes =
          joining.stream().map(node -> leader.log.addNode(node.name, node.address())).toList();

      for (CompletableFuture<Void> change : changes) {
        change.get(20, SECONDS);
      }
      assertThat(leader.log.nodes()).hasSize(5);
    }
  }

  @Test
  void refusesChangesThatMakeNoSenseOrWouldStopTheLog() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 1).start()) {
      Node leader = cluster.leader();
      Node up = cluster.others(leader).getFirst();
      Node down = cluster.others(leader).getLast();
      Node absent = cluster.nodes.get(3);
      CompletableFuture<Void> notRunning = leader.log.addNode(absent.name, absent.address());
      down.stop();
      await().until(() -> !leader.viewOf(down).reachable());

      assertRefused(leader.log.removeNode(up.name), "too few of the members");
      assertRefused(leader.log.removeNode("n9"), "n9 is not a member");
      assertRefused(up.log.removeNode(down.name), "only the leader");
      assertRefused(leader.log.addNode(up.name, absent.address()), "remove it first");
      assertRefused(leader.log.addNode("n 4", absent.address()), "is not a name");
      assertRefused(leader.log.addNode("n4", "nowhere"), "is not an address");
      assertRefused(notRunning, "Start it first");
      cluster.assertAgree(cluster.running(), cluster.commit(1));
    }
  }

  private static void assertRefused(CompletableFuture<Void> change, String reason) {
    assertThatThrownBy(() -> change.get(20, SECONDS)).hasMessageContaining(reason);
  }

  @Test
  void aDistantNodeCanBeAdded() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 1).start()) {
      List<String> accepted = cluster.commit(100);
      Node distant = cluster.nodes.getLast();
      cluster.slow(List.of(distant), cluster.running(), new Latency(150, 150, 0));
      distant.start();
      await().until(() -> distant.trouble().contains("waiting to be added"));

      cluster.leader().log.addNode(distant.name, distant.address()).get(30, SECONDS);

      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aRemovalThatWouldLeaveAStalledDiskInTheMajorityIsRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node leader = cluster.leader();
      Node sick = cluster.others(leader).getFirst();
      CompletableFuture<Void> disk = new CompletableFuture<>();
      sick.beforeSync = disk::join;
      try {
        cluster.commit(1);
        await().until(() -> String.valueOf(leader.viewOf(sick).trouble()).contains("stalled"));

        assertRefused(
            leader.log.removeNode(cluster.others(leader, sick).getFirst().name),
            "its disk has stalled");

        cluster.commit(1);
      } finally {
        disk.complete(null);
      }
    }
  }

  @Test
  void theLeadReturnsToItsSiteAndNoAddGivesASiteAMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 2)) {
      List<String> sites = List.of("west", "north", "east", "east", "west");
      for (Node node : cluster.nodes) {
        node.settings = options -> options.sites(sites.get(cluster.nodes.indexOf(node)), "east");
      }
      Node east = cluster.start().nodes.get(2);
      await().atMost(Duration.ofSeconds(90)).until(east::leads);
      cluster.nodes.getFirst().stop();
      cluster.leader().log.removeNode("n1").get(20, SECONDS);
      Node alsoEast = cluster.nodes.get(3);
      Node west = cluster.nodes.get(4);
      alsoEast.start();
      west.start();

      assertThatThrownBy(() ->
              cluster.leader().log.addNode(alsoEast.name, alsoEast.address()).get(20, SECONDS))
          .hasMessageContaining("site east would hold 2 of the 3");
      cluster.leader().log.addNode(west.name, west.address()).get(20, SECONDS);

      await().until(() -> east.viewOf(west).site().equals("west"));
    }
  }
}
