package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Clock;
import io.fenceline.harness.Latency;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.raft.TestCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverTest {
  @TempDir Path root;

  @Test
  void aLeaderThatIsCutOffStepsDownCommitsNothingAndRejoins() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(10));
      Node old = cluster.leader();

      cluster.isolate(old);
      CompletableFuture<Void> stranded = old.propose("stranded".getBytes(UTF_8));

      accepted.addAll(cluster.commitAmong(cluster.others(old), 10));
      await().until(() -> stranded.isCompletedExceptionally() && old.log.leader().isEmpty());
      Node next = cluster.leaderAmong(cluster.others(old));
      await().until(() -> !next.viewOf(old).reachable());
      cluster.heal();
      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(old.replica.texts()).doesNotContain("stranded");
    }
  }

  @Test
  void aLeaderWhoseDiskStallsGivesUpTheLead() throws Exception {
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node stalled = cluster.leader();
      List<String> accepted = new ArrayList<>();
      stalled.beforeSync = released::join;
      try {
        accepted.addAll(cluster.commit(1));

        accepted.addAll(cluster.commitAmong(cluster.others(stalled), 10));
        assertThat(stalled.leads()).isFalse();
        assertThat(stalled.log.leader()).isNotEqualTo(Optional.of(stalled.name));
        Node next = cluster.leaderAmong(cluster.others(stalled));
        await().until(() -> "its disk has stalled".equals(next.viewOf(stalled).trouble()));
      } finally {
        released.complete(null);
      }
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void disksSlowerThanTheElectionTimeoutStillElectALeader() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node old = cluster.leader();
      List<Node> others = cluster.others(old);
      others.forEach(node -> node.beforeSync = () -> LockSupport.parkNanos(500_000_000));

      cluster.isolate(old);

      cluster.assertAgree(others, cluster.commitAmong(others, 1));
    }
  }

  @Test
  void nothingCommitsUntilAMajorityHasSynced() throws Exception {
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node leader = cluster.leader();
      cluster.assertAgree(cluster.nodes, cluster.commit(1));
      cluster.others(leader).forEach(node -> node.beforeSync = released::join);
      CompletableFuture<Void> entry = leader.propose("held".getBytes(UTF_8));
      try {
        await().until(() -> leader.viewOf(cluster.others(leader).getFirst()).trouble() != null);
        await().until(leader.log::isStuck);
        assertThat(entry).isNotCompleted();
        assertThat(cluster.nodes).noneMatch(node -> node.replica.texts().contains("held"));
      } finally {
        released.complete(null);
      }
      cluster.assertAgree(cluster.nodes, List.of("held"));
    }
  }

  @Test
  void closingHandsOverTheLeadBeforeItReturns() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node leader = cluster.leader();
      await().until(() -> leader.log.nodes().stream().allMatch(FailoverTest::isFit));
      long term = leader.log.term();

      leader.stop();

      assertThat(cluster.running()).anyMatch(node -> node.log.term() > term);
      cluster.assertAgree(cluster.running(), cluster.commit(1));
    }
  }

  @Test
  void theLeadingSiteDoesNotAttractTheLeadFromAnOlderRelease() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Node east = cluster.nodes.getFirst();
      for (Node node : cluster.nodes) {
        node.settings = options -> options.sites(node.equals(east) ? "east" : "west", "east");
      }
      cluster.start();
      east.stop();
      cluster.commitAmong(cluster.others(east), 1);
      Node older = cluster.leaderAmong(cluster.others(east));
      long term = older.log.term();
      east.start();
      east.log.followsOlderRelease(true);
      cluster.awaitOpen();
      Thread.sleep(Duration.ofSeconds(14));

      assertThat(older.log.term()).isEqualTo(term);
    }
  }

  /** It has every entry on its disk, but would serve nobody until it had applied them. */
  @Test
  void theLeadReturnsToItsSiteOnlyOnceTheNodeThereHasReplayed() throws Exception {
    CompletableFuture<Void> replayed = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Node east = cluster.nodes.getFirst();
      for (Node node : cluster.nodes) {
        node.settings = options -> options.sites(node.equals(east) ? "east" : "west", "east");
      }
      cluster.start();
      east.stop();
      List<Node> others = cluster.others(east);
      List<String> accepted = cluster.commitAmong(others, 100);
      Node away = cluster.leaderAmong(others);
      long term = away.log.term();
      east.replicas =
          () ->
              new ListReplica() {
                @Override
                public void apply(List<Entry> entries) {
                  replayed.join();
                  super.apply(entries);
                }
              };
      try {
        east.start();
        cluster.awaitOpen();
        Thread.sleep(Duration.ofSeconds(14));

        assertThat(away.log.term()).as("the term during the replay").isEqualTo(term);
      } finally {
        replayed.complete(null);
      }
      await().atMost(Duration.ofSeconds(40)).until(east::leads);
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aLeaderWithAWildClockGivesUpTheLeadAndTheTimeStaysTrue() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      List<WrongClock> clocks = List.of(new WrongClock(), new WrongClock(), new WrongClock());
      for (int i = 0; i < 3; i++) {
        WrongClock clock = clocks.get(i);
        cluster.nodes.get(i).settings = options -> options.clock(clock);
      }
      Node leader = cluster.start().leader();

      clocks.get(cluster.nodes.indexOf(leader)).speedUp();

      Node next = cluster.leaderAmong(cluster.others(leader));
      await().until(() -> String.valueOf(next.viewOf(leader).trouble()).contains("too fast"));
      assertTrueTime(next, SECONDS.toMicros(1));
      clocks.forEach(clock -> clock.stepMicros.set(-SECONDS.toMicros(3_600)));
      assertTrueTime(next, SECONDS.toMicros(3_700));
    }
  }

  private static void assertTrueTime(Node node, long widestMicros) {
    long beforeMicros = Clock.system().wallMicros();
    Moment now = node.log.now().time().toMoment();
    assertThat(now.getEarliestMicros()).isLessThanOrEqualTo(Clock.system().wallMicros());
    assertThat(now.getLatestMicros()).isGreaterThanOrEqualTo(beforeMicros);
    assertThat(now.getLatestMicros() - now.getEarliestMicros()).isLessThan(widestMicros);
  }

  private static boolean isFit(ReplicatedLog.NodeView node) {
    return node.reachable() && node.trouble() == null;
  }

  /** Right until it is stepped, or made to run at twice the true rate. */
  private static final class WrongClock implements Clock {
    final AtomicLong stepMicros = new AtomicLong();
    private volatile long fastFromNanos = Long.MAX_VALUE;

    void speedUp() {
      fastFromNanos = Clock.system().bootNanos();
    }

    private long gainedNanos() {
      return Math.max(0, Clock.system().bootNanos() - fastFromNanos);
    }

    @Override
    public long bootNanos() {
      return Clock.system().bootNanos() + gainedNanos();
    }

    @Override
    public long wallMicros() {
      return Clock.system().wallMicros() + gainedNanos() / 1_000 + stepMicros.get();
    }

    @Override
    public long kernelNanosAt(long bootNanos) {
      throw new UnsupportedOperationException("the log sets no kernel timer");
    }
  }

  @Test
  void aLeaderWhoseReplicaIsBlockedHandsOver() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node blocked = cluster.leader();

      blocked.replica.stalled = true;

      cluster.leaderAmong(cluster.others(blocked));
      assertThat(blocked.trouble()).contains("stalled");
    }
  }

  @Test
  void aLeaderWhoseCoreTakesNoWorkHandsOver() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node hung = cluster.leader();
      hung.replica.thread = _ -> {};

      cluster.assertAgree(cluster.nodes, cluster.commitAmong(cluster.others(hung), 1));
    }
  }

  @Test
  void aLeaderThatMostNodesCannotDialHandsOverAndSaysWhy() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node deaf = cluster.leader();
      // One at a time, or both might give it up as their connections close.
      for (Node other : cluster.others(deaf)) {
        cluster.proxy(other, deaf).drop();
        await().until(() -> !other.viewOf(deaf).reachable());
      }

      cluster.assertAgree(cluster.others(deaf), cluster.commitAmong(cluster.others(deaf), 1));
      await().until(() -> deaf.trouble().equals("most nodes cannot dial it"));
      cluster.heal();
      await().until(() -> deaf.viewOf(deaf).trouble() == null);
    }
  }

  @Test
  void aLeaderWhoseLinksAloneAreSlowHandsOver() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(1));
      Node slow = cluster.leader();
      cluster.slow(List.of(slow), cluster.others(slow), new Latency(90, 90, 0));

      accepted.addAll(cluster.commitAmong(cluster.others(slow), 1));

      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  /** Heartbeats have a connection to themselves, and still arrive at once. */
  @Test
  void aLeaderThatCannotGetItsEntriesOutIsReplacedThoughNobodyCatchesUp() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(1));
      Node narrow = cluster.leader();
      cluster.others(narrow).forEach(other -> cluster.proxy(narrow, other).limit(100_000));
      byte[] entry = new byte[RaftLog.MAX_BYTES];
      new Random(1).nextBytes(entry);
      CompletableFuture<Void> stranded = narrow.propose(entry);

      accepted.addAll(cluster.commitAmong(cluster.others(narrow), 1));

      await().until(stranded::isCompletedExceptionally);
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aFollowerThatHearsItsLeaderAndCannotCallItNamesNone() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node mute = cluster.others(cluster.leader()).getFirst();

      cluster.others(mute).forEach(other -> cluster.proxy(mute, other).drop());

      await().until(() -> mute.log.leader().isEmpty());
      cluster.assertAgree(cluster.nodes, cluster.commit(1));
      cluster.heal();
      cluster.awaitOpen();
    }
  }

  /** Only the first has the last entry, so it wins the election, and its replay never ends. */
  @Test
  void aWinnerWithALongReplayAheadHandsOverToANodeThatHasNone() throws Exception {
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Node behind = cluster.nodes.get(0);
      Node ready = cluster.nodes.get(1);
      behind.settings = options -> options.snapshotInterval(Duration.ofDays(1));
      List<String> accepted = new ArrayList<>(cluster.start().commit(6_000));
      cluster.assertAgree(cluster.nodes, accepted);
      await().until(() -> isFit(ready.viewOf(behind)));
      cluster.isolate(ready);
      accepted.addAll(cluster.commitAmong(cluster.others(ready), 1));
      cluster.nodes.get(2).stop();
      await().until(() -> !behind.viewOf(cluster.nodes.get(2)).reachable());
      behind.stopAsInACrash();
      behind.replicas =
          () ->
              new ListReplica() {
                @Override
                public void apply(List<Entry> entries) {
                  released.join();
                  super.apply(entries);
                }
              };
      try {
        behind.start();

        accepted.addAll(cluster.commitAmong(List.of(ready), 1));
      } finally {
        released.complete(null);
      }
      cluster.assertAgree(cluster.running(), accepted);
    }
  }

  @Test
  void aLeaderGoesIfTheDeadAndThoseThatCannotDialItAreAMajorityOnlyTogether() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 5, 0).start()) {
      Node deaf = cluster.leader();
      await().until(() -> cluster.nodes.stream().allMatch(node -> node.viewOf(deaf).reachable()));
      cluster.others(deaf).getFirst().stop();

      cluster.others(deaf).subList(0, 2).forEach(other -> cluster.proxy(other, deaf).drop());

      cluster.assertAgree(cluster.others(deaf), cluster.commitAmong(cluster.others(deaf), 1));
    }
  }
}
