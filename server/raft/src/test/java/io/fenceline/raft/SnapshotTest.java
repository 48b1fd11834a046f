package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.fenceline.raft.TestCluster.Node;
import io.fenceline.raft.jraft.SnapshotSender;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  private static final int SNAPSHOT_BYTES = 100_000;

  @TempDir Path root;

  @Test
  void manySmallEntriesBringASnapshotAsEarlyAsAFewLargeOnes() throws Exception {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(root, 1, 0)) {
      Node node = cluster.nodes.getFirst();
      node.settings =
          options ->
              options.snapshotInterval(Duration.ofSeconds(40)).snapshotBytes(128 * SNAPSHOT_BYTES);
      node.replicas =
          () ->
              new ListReplica() {
                @Override
                public CompletableFuture<Void> save(Path directory) {
                  saved.complete(null);
                  return super.save(directory);
                }
              };

      List<String> entries = cluster.start().commit(1_000);

      assertThat(String.join("", entries)).hasSizeLessThan(SNAPSHOT_BYTES / 2);
      assertThat(saved).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void anEmptyNodeIsSentASnapshotOfSeveralChunks() throws Exception {
    byte[] big = new byte[12 * SnapshotSender.CHUNK_BYTES];
    new Random(1).nextBytes(big);
    Path table = Files.write(root.resolve("table"), big);
    AtomicReference<byte[]> loaded = new AtomicReference<>();
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      for (Node node : cluster.nodes) {
        node.replicas =
            () ->
                new ListReplica() {
                  @Override
                  public CompletableFuture<Void> save(Path directory) {
                    try {
                      Files.createLink(directory.resolve("1.sst"), table);
                      Files.createFile(directory.resolve("empty"));
                    } catch (IOException e) {
                      throw new UncheckedIOException(e);
                    }
                    return super.save(directory);
                  }

                  @Override
                  public void load(Path directory) throws IOException {
                    assertThat(directory.resolve("2.sst")).doesNotExist();
                    loaded.set(Files.readAllBytes(directory.resolve("1.sst")));
                    super.load(directory);
                  }
                };
      }
      Node empty = cluster.start().others(cluster.leader()).getFirst();
      empty.stop();
      empty.wipeDisk();
      List<String> accepted = new ArrayList<>(cluster.commit(100));
      for (Node node : cluster.running()) {
        node.log.compact().get(20, SECONDS);
      }
      accepted.addAll(cluster.commit(100));
      cluster.isolate(empty);
      empty.start();
      Path cancelledInstall = empty.directory.resolve("data/snapshots/temp/state");
      Files.writeString(Files.createDirectories(cancelledInstall).resolve("2.sst"), "half a file");

      cluster.heal();

      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(loaded.get()).isEqualTo(big);
      empty.stop();
      empty.start();
      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(empty.directory.resolve("damaged-1")).doesNotExist();
    }
  }

  @Test
  void anInstallThatAnotherLeaderLeftUnfinishedHindersNoLaterOne() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Node empty = cluster.start().others(cluster.leader()).getFirst();
      empty.stop();
      empty.wipeDisk();
      List<String> accepted = cluster.commit(100);
      for (Node node : cluster.running()) {
        node.log.compact().get(20, SECONDS);
      }
      cluster.isolate(empty);
      empty.start();
      Path unfinished = Files.createDirectories(empty.directory.resolve("data/snapshots/temp"));
      var copied = new LocalSnapshotMetaTable(new com.alipay.sofa.jraft.option.RaftOptions());
      for (String name : List.of("7.sst", "8.sst")) {
        Files.createFile(unfinished.resolve(name));
        copied.addFile(name, LocalFileMeta.newBuilder().setChecksum("0:00000000").build());
      }
      copied.saveToFile(unfinished.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString());
      cluster.heal();

      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void snapshotsFollowTheLogsSizeAndSpareAFollowerThatLagsByOne() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      AtomicInteger saves = new AtomicInteger();
      for (Node node : cluster.nodes) {
        node.settings =
            options -> options.snapshotInterval(Duration.ofDays(1)).snapshotBytes(1_000);
        node.replicas =
            () ->
                new ListReplica() {
                  @Override
                  public CompletableFuture<Void> save(Path directory) {
                    saves.incrementAndGet();
                    return super.save(directory);
                  }
                };
      }
      Node lagging = cluster.start().others(cluster.leader()).getFirst();
      cluster.isolate(lagging);

      List<String> accepted = cluster.commitAmong(cluster.others(lagging), 150);

      await().until(() -> saves.get() == 2);
      cluster.heal();
      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(lagging.replica.loads).hasValue(0);
    }
  }

  /** It led, so its log ends in an entry that the others never had. */
  @Test
  void aNodeThatMissedManySnapshotsNeedsNoneEvenIfTheOthersHaveRestarted() throws Exception {
    try (TestCluster cluster = withFrequentSnapshots(1, SNAPSHOT_BYTES)) {
      List<String> accepted = new ArrayList<>(cluster.commit(10));
      cluster.assertAgree(cluster.nodes, accepted);
      Node away = cluster.leader();
      List<Node> others = cluster.others(away);
      cluster.isolate(away);
      var _ = away.propose("stranded".getBytes(UTF_8));
      accepted.addAll(commitThroughSnapshots(cluster, others));
      for (Node node : others) {
        await().until(() -> Files.exists(node.directory.resolve("data/entries/first")));
        node.stop();
        node.start();
        await().until(() -> node.log.leader().isPresent());
        accepted.addAll(cluster.commitAmong(others, 10));
      }

      cluster.heal();

      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(away.replica.loads).hasValue(0);
      assertThat(away.replica.texts()).doesNotContain("stranded");
      cluster.assertStoredAlike();
    }
  }

  @Test
  void aSecondNodeThatCatchesUpGetsTheSameEntriesAsTheFirst() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 5, 0)) {
      TableReplica.install(cluster, root, 1);
      cluster.nodes.forEach(node -> node.settings = options -> options.snapshotBytes(1));
      List<String> accepted = new ArrayList<>(cluster.start().commit(1));
      cluster.assertAgree(cluster.nodes, accepted);
      Node leader = cluster.leader();
      List<Node> away = cluster.others(leader).subList(0, 2);
      away.forEach(Node::stop);
      AtomicInteger saves = ((TableReplica) leader.replica).saves;
      for (int round = 0; round < 4; round++) {
        saves.set(0);
        accepted.addAll(cluster.commit(1));
        await().until(() -> saves.get() > 0);
      }

      for (Node node : away) {
        node.start();
        cluster.assertAgree(cluster.running(), accepted);
      }
      cluster.assertStoredAlike();
    }
  }

  @Test
  void entriesBeyondTheLimitGoAndTheirNodeGetsASnapshot() throws Exception {
    try (TestCluster cluster = withFrequentSnapshots(1, 1)) {
      List<String> accepted = new ArrayList<>(cluster.commit(10));
      Node away = cluster.others(cluster.leader()).getFirst();
      List<Node> others = cluster.others(away);
      cluster.isolate(away);
      // Each change of the file is one round of trimming.
      for (int round = 0; round < 4; round++) {
        List<Long> before = firstFilesTimes(others);
        await()
            .until(() -> {
              accepted.addAll(commitThroughSnapshots(cluster, others));
              return Collections.disjoint(before, firstFilesTimes(others));
            });
      }

      cluster.heal();

      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(away.replica.loads).hasPositiveValue();
    }
  }

  @Test
  void aCopyGoesOnAfterARestartAndANewerSnapshotAndIsFollowedByNoOther() throws Exception {
    try (TestCluster cluster =
        withFrequentSnapshots(6 * SnapshotSender.CHUNK_BYTES, SNAPSHOT_BYTES)) {
      Node empty = cluster.others(cluster.leader()).getFirst();
      List<Node> others = cluster.others(empty);
      empty.stop();
      empty.wipeDisk();
      List<String> accepted = new ArrayList<>(commitThroughSnapshots(cluster, others));
      others.forEach(other -> cluster.proxy(empty, other).limit(SnapshotSender.CHUNK_BYTES / 2));
      empty.start();
      File incoming = empty.directory.resolve("data/incoming").toFile();
      File[] begun =
          await()
              .until(
                  () -> incoming.listFiles(file -> file.length() >= SnapshotSender.CHUNK_BYTES),
                  files -> files != null && files.length > 0);
      Path sameFile = Files.createLink(root.resolve("begun"), begun[0].toPath());
      empty.stop();
      accepted.addAll(commitThroughSnapshots(cluster, others));

      empty.start();
      await().until(() -> Files.size(sameFile) >= 2 * SnapshotSender.CHUNK_BYTES);
      accepted.addAll(commitThroughSnapshots(cluster, others));
      others.forEach(other -> cluster.proxy(empty, other).limit(Integer.MAX_VALUE));

      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(Files.mismatch(sameFile, root.resolve("table"))).isNegative();
      assertThat(empty.replica.loads).hasValue(1);
      cluster.assertStoredAlike();
    }
  }

  private TestCluster withFrequentSnapshots(int tableBytes, int snapshotBytes) throws IOException {
    TestCluster cluster = new TestCluster(root, 3, 0);
    TableReplica.install(cluster, root, tableBytes);
    cluster.nodes.forEach(node -> node.settings = options -> options.snapshotBytes(snapshotBytes));
    return cluster.start();
  }

  /** Commits until the Raft library on each of these nodes has given up all earlier entries. */
  private static List<String> commitThroughSnapshots(TestCluster cluster, List<Node> nodes) {
    List<String> accepted = cluster.commitAmong(nodes, 10);
    cluster.assertAgree(nodes, accepted);
    for (int round = 0; round < 3; round++) {
      nodes.forEach(node -> ((TableReplica) node.replica).saves.set(0));
      await()
          .ignoreExceptions()
          .untilAsserted(
              () -> cluster.leaderAmong(nodes).propose(new byte[SNAPSHOT_BYTES]).get(20, SECONDS));
      await()
          .until(
              () -> nodes.stream().allMatch(node -> ((TableReplica) node.replica).saves.get() > 0));
    }
    return accepted;
  }

  private static List<Long> firstFilesTimes(List<Node> nodes) {
    return nodes.stream()
        .map(node -> node.directory.resolve("data/entries/first").toFile().lastModified())
        .toList();
  }
}
