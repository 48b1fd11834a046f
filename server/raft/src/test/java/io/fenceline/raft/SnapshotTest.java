package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.fenceline.raft.TestCluster.Node;
import io.fenceline.raft.jraft.SnapshotSender;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  @TempDir Path root;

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
}
