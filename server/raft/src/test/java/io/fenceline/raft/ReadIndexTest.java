package io.fenceline.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.raft.TestCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Only a node that a majority still follows, and that has applied every commit, may read. */
@Timeout(60)
class ReadIndexTest {
  private static final Duration SOON = Duration.ofSeconds(10);

  @TempDir Path directory;

  @Test
  void aLeaderThatIsCutOffConfirmsNothingFromThatMomentOn() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 0).start()) {
      cluster.commit(1);
      Node old = cluster.leader();
      assertThat(old.log.readIndex()).succeedsWithin(SOON);
      assertThat(cluster.others(old).getFirst().log.readIndex()).completesExceptionallyWithin(SOON);

      cluster.isolate(old);
      CompletableFuture<Void> whileItStillLeads = old.log.readIndex();
      cluster.commitAmong(cluster.others(old), 1);

      assertThat(whileItStillLeads).completesExceptionallyWithin(SOON);
      assertThat(old.log.readIndex()).completesExceptionallyWithin(SOON);
      assertThat(cluster.leaderAmong(cluster.others(old)).log.readIndex()).succeedsWithin(SOON);
    }
  }

  @Test
  void itWaitsForWhatIsCommittedAndNotYetApplied() throws Exception {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory, 3, 0)) {
      cluster.nodes.forEach(node -> node.replicas = () -> heldBack(committed, released));
      Node leader = cluster.start().leader();
      var _ = leader.propose("slow".getBytes(UTF_8));
      committed.get(30, SECONDS);

      CompletableFuture<List<String>> seen =
          leader.log.readIndex().thenApply(_ -> leader.replica.texts());
      try {
        assertThatThrownBy(() -> seen.get(200, MILLISECONDS)).isInstanceOf(TimeoutException.class);
      } finally {
        released.complete(null);
      }
      assertThat(seen).succeedsWithin(SOON).isEqualTo(List.of("slow"));
    }
  }

  private static ListReplica heldBack(
      CompletableFuture<Void> committed, CompletableFuture<Void> released) {
    return new ListReplica() {
      @Override
      public void apply(List<Entry> entries) {
        committed.complete(null);
        released.join();
        super.apply(entries);
      }
    };
  }
}
