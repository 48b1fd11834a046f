package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.fenceline.raft.TestCluster.Node;
import io.fenceline.raft.storage.CorruptionException;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamageTest {
  @TempDir Path root;

  /** The largest of the node's files whose name matches. */
  private static Path file(Node node, String pattern) throws IOException {
    try (Stream<Path> files = Files.walk(node.directory.resolve("data"))) {
      return files
          .filter(path -> path.getFileName().toString().matches(pattern))
          .max(Comparator.comparingLong(path -> path.toFile().length()))
          .orElseThrow();
    }
  }

  private static void flipABit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 0x10;
    Files.write(file, bytes);
  }

  @Test
  void damageToAnyKindOfFileIsSetAsideAndRepaired() throws Exception {
    List<String> flipped =
        List.of("vote", "format", "\\d+\\.log", "MANIFEST.*", "texts", "contents", "__raft_snap.*");
    List<String> deleted = List.of("vote", "format", "CURRENT", "texts", "__raft_snap.*");
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node node = cluster.others(cluster.leader()).getFirst();
      List<String> accepted = new ArrayList<>();
      for (int i = 0; i < flipped.size() + deleted.size(); i++) {
        accepted.addAll(cluster.commit(20));
        cluster.assertAgree(cluster.nodes, accepted);
        node.log.compact().get(20, SECONDS);
        node.stop();
        Path victim =
            file(node, i < flipped.size() ? flipped.get(i) : deleted.get(i - flipped.size()));
        if (i < flipped.size()) {
          flipABit(victim);
        } else {
          Files.delete(victim);
        }

        node.start();

        cluster.awaitOpen();
        cluster.assertAgree(cluster.nodes, accepted);
        assertThat(node.directory.resolve("damaged-" + (i + 1))).as("%s", victim).isDirectory();
        assertThat(node.directory.resolve("repairing")).doesNotExist();
      }
    }
  }

  @Test
  void aWriteCutShortIsNotDamage() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = cluster.commit(50);
      cluster.assertAgree(cluster.nodes, accepted);
      // A stop moves the tail into the database, in one write.
      cluster.nodes.forEach(Node::stop);
      cluster.start();
      // A write that is cut short has not returned, so it has not been noted as synced.
      Map<Node, byte[]> notes = new HashMap<>();
      for (Node node : cluster.nodes) {
        notes.put(node, Files.readAllBytes(file(node, "synced")));
      }
      cluster.assertAgree(cluster.nodes, cluster.commit(1));
      cluster.nodes.forEach(Node::stop);
      for (Node node : cluster.nodes) {
        Files.write(file(node, "synced"), notes.get(node));
        Path log = file(node, "\\d+\\.log");
        byte[] bytes = Files.readAllBytes(log);
        Files.write(log, Arrays.copyOf(bytes, bytes.length - 5));
      }

      cluster.start().assertAgree(cluster.nodes, accepted);

      assertThat(cluster.nodes).noneMatch(n -> Files.exists(n.directory.resolve("damaged-1")));
    }
  }

  @Test
  void damageOnEveryNodeDoesNotFoundANewCluster() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      cluster.commit(10);
      cluster.nodes.forEach(Node::stop);
      for (Node node : cluster.nodes) {
        flipABit(file(node, "vote"));
        node.start();
        node.stop();
        node.start();
      }

      for (Node node : cluster.nodes) {
        await().until(() -> node.trouble().contains("n1, n2, n3 have lost their data"));
        assertThat(node.directory.resolve("damaged-1/entries")).isNotEmptyDirectory();
      }
    }
  }

  @Test
  void aLoneNodeRefusesDamageOtherVersionsAndASecondProcess() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, 0).start()) {
      Node node = cluster.leader();
      assertThatThrownBy(() -> RaftLog.start(node.options(), new ListReplica()))
          .hasMessageContaining("in use by another log node");
      node.stop();

      flipABit(file(node, "vote"));
      assertThatThrownBy(node::start).hasMessageContainingAll("vote", "checksum", "backup");
      Files.writeString(file(node, "format"), "fenceline log 3\n");
      assertThatThrownBy(node::start).hasMessageContainingAll("version 3", "version 1 or 2");
      assertThat(node.directory.resolve("damaged-1")).doesNotExist();
    }
  }

  @Test
  void aLoneNodeNoticesRotInEveryCopyOfItsLastWrite() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, 0).start()) {
      Node node = cluster.leader();
      String last = cluster.commit(1).getFirst();
      Path crashed = root.resolve("crashed");
      FileUtils.copyDirectory(node.directory.toFile(), crashed.toFile());
      node.stop();
      for (File file : FileUtils.listFiles(crashed.toFile(), null, true)) {
        String bytes = Files.readString(file.toPath(), ISO_8859_1);
        Files.writeString(file.toPath(), bytes.replace(last, "E" + last.substring(1)), ISO_8859_1);
      }
      node.replaceDisk(crashed);
      node.loseMemory();

      assertThatThrownBy(node::start).hasMessageContaining("restore from a backup");
    }
  }

  @Test
  void aDamagedSnapshotStopsItsSenderAndDoesNotSpread() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node behind = cluster.others(cluster.leader()).getFirst();
      cluster.isolate(behind);
      List<String> accepted = cluster.commitAmong(cluster.others(behind), 100);
      Node sender = cluster.leaderAmong(cluster.others(behind));
      sender.log.compact().get(20, SECONDS);
      flipABit(file(sender, "texts"));

      // On a busy machine the lead may move, and no other node must bring this one up to date.
      cluster.mend(sender, behind);
      Node other = cluster.others(sender, behind).getFirst();
      await()
          .atMost(Duration.ofSeconds(20))
          .until(() -> {
            other.log.handOver(List.of(sender.name));
            return sender.fatal.isDone();
          });
      cluster.heal();

      assertThat(sender.fatal.get(20, SECONDS)).hasMessageContainingAll("texts", "checksum");
      sender.stop();
      sender.start();
      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(behind.fatal).isNotDone();
    }
  }

  @Test
  void aFailedSyncStopsTheNodeWithItsCause() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node full = cluster.leader();
      full.beforeSync =
          () -> {
            throw new UncheckedIOException(new IOException("No space left on device"));
          };

      List<String> accepted = new ArrayList<>(cluster.commit(1));

      assertThat(full.fatal.get(20, SECONDS)).hasMessageContaining("No space left on device");
      assertThat(full.log.leader()).isEmpty();
      full.stop();
      accepted.addAll(cluster.commit(10));
      full.beforeSync = () -> {};
      full.start();
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aReplicaThatThrowsStopsTheNode() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Node broken = cluster.nodes.getFirst();
      broken.replicas =
          () ->
              new ListReplica() {
                @Override
                public void apply(List<Entry> entries) {
                  throw new IllegalStateException("out of order");
                }
              };
      var unused = cluster.start().leader().propose(new byte[] {1});

      assertThat(broken.fatal.get(20, SECONDS)).hasMessage("out of order");
      broken.stop();
      cluster.assertAgree(cluster.running(), cluster.commit(1));
    }
  }

  @Test
  void aChangeOfLocaleIsNoDamageNorIsDataFromAReleaseThatWroteInOne() throws Exception {
    Locale usual = Locale.getDefault();
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = cluster.commit(10);
      cluster.assertAgree(cluster.nodes, accepted);
      for (Node node : cluster.nodes) {
        node.log.compact().get(20, SECONDS);
      }
      cluster.nodes.forEach(Node::stop);
      writeInPersianDigits(file(cluster.nodes.getFirst(), "contents"));

      Locale.setDefault(Locale.of("ar", "EG"));
      for (Node node : cluster.nodes) {
        node.start();
        assertThat(node.directory.resolve("damaged-1")).doesNotExist();
      }

      cluster.assertAgree(cluster.nodes, accepted);
    } finally {
      Locale.setDefault(usual);
    }
  }

  /** Only the sizes and the first line's numbers were formatted. */
  private static void writeInPersianDigits(Path contents) throws IOException {
    UnaryOperator<String> persian =
        text ->
            Pattern.compile("(?m)^\\d+(?=:)|(?<=entry |term )\\d+")
                .matcher(text)
                .replaceAll(number ->
                    String.format(Locale.of("fa", "IR"), "%d", Long.valueOf(number.group())));
    Files.writeString(contents, persian.apply(Files.readString(contents)));
    String list = contents.resolveSibling("__raft_snapshot_meta").toString();
    var table = new LocalSnapshotMetaTable(new com.alipay.sofa.jraft.option.RaftOptions());
    table.loadFromFile(list);
    for (String name : List.copyOf(table.listFiles())) {
      LocalFileMeta meta = table.getFileMeta(name);
      table.removeFile(name);
      table.addFile(name, meta.toBuilder().setChecksum(persian.apply(meta.getChecksum())).build());
    }
    table.saveToFile(list);
  }

  @Test
  void aListThatCannotBeReadStopsTheStartAndLeavesTheData() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = cluster.commit(10);
      cluster.assertAgree(cluster.nodes, accepted);
      Node node = cluster.others(cluster.leader()).getFirst();
      node.log.compact().get(20, SECONDS);
      node.stop();
      // No permission keeps root out, but nobody can follow a link to itself.
      Path list = file(node, "__raft_snap.*");
      Path kept = Files.move(list, root.resolve("kept"));
      Files.createSymbolicLink(list, list);

      assertThatThrownBy(node::start).hasMessageContaining("symbolic links");

      Files.move(kept, list, StandardCopyOption.REPLACE_EXISTING);
      node.start();
      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(node.directory.resolve("damaged-1")).doesNotExist();
    }
  }

  @Test
  void aSnapshotThatWasSealedOverDamageIsReplaced() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Node node = cluster.nodes.getFirst();
      node.replicas =
          () ->
              new ListReplica() {
                @Override
                public CompletableFuture<Void> save(Path directory) {
                  assertThatCode(() -> Files.createFile(directory.resolve("bad.sst")))
                      .doesNotThrowAnyException();
                  return super.save(directory);
                }
              };
      List<String> accepted = cluster.start().commit(10);
      cluster.assertAgree(cluster.nodes, accepted);
      for (Node each : cluster.nodes) {
        each.log.compact().get(20, SECONDS);
      }
      node.stop();
      node.replicas =
          () ->
              new ListReplica() {
                @Override
                public void checkFile(Path file) throws IOException {
                  throw new CorruptionException(file + " fails its own checksums");
                }
              };

      node.start();

      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(node.directory.resolve("damaged-1"))
          .isDirectoryRecursivelyContaining("glob:**/bad.sst");
    }
  }

  @Test
  void aNodeThatStopsBeforeItHasReadALargeSnapshotStartsAsQuicklyButNotForEver() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Path table = TableReplica.install(cluster, root, 200_000);
      cluster.assertAgree(cluster.nodes, cluster.start().commit(10));
      Node node = cluster.others(cluster.leader()).getFirst();
      node.log.compact().get(20, SECONDS);
      node.settings =
          options -> options.snapshotBytes(100_000).snapshotInterval(Duration.ofDays(1));
      AtomicInteger readFirst = new AtomicInteger();
      node.replicas =
          () ->
              new TableReplica(table) {
                @Override
                public void checkFile(Path file) throws IOException {
                  if (!file.startsWith(node.directory.resolve("data/unchecked"))) {
                    readFirst.incrementAndGet();
                    return;
                  }
                  while (!Thread.currentThread().isInterrupted()) {
                    LockSupport.park();
                  }
                  throw new InterruptedIOException();
                }
              };

      for (int start = 1; start <= 5; start++) {
        node.stop();
        node.start();
        assertThat(readFirst).hasValue(start / 5);
      }
    }
  }

  @Test
  void aLargeSnapshotIsReadAfterTheStartAndItsDamageStillStopsTheNodeOnce() throws Exception {
    CompletableFuture<Void> read = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(root, 3, 0)) {
      Path table = TableReplica.install(cluster, root, 200_000);
      List<String> accepted = new ArrayList<>(cluster.start().commit(10));
      cluster.assertAgree(cluster.nodes, accepted);
      Node node = cluster.others(cluster.leader()).getFirst();
      node.log.compact().get(20, SECONDS);
      node.stop();
      flipABit(file(node, "1\\.sst"));
      node.settings =
          options -> options.snapshotBytes(100_000).snapshotInterval(Duration.ofDays(1));
      node.replicas =
          () ->
              new TableReplica(table) {
                @Override
                public void checkFile(Path file) throws IOException {
                  read.orTimeout(60, SECONDS).join();
                  super.checkFile(file);
                }
              };

      node.start();
      accepted.addAll(cluster.commit(10));
      cluster.assertAgree(cluster.nodes, accepted);
      read.complete(null);

      assertThat(node.fatal.get(20, SECONDS)).hasMessageEndingWith("1.sst is damaged");
      assertThat(node.log.leader()).isEmpty();
      node.stop();
      node.start();
      assertThat(node.directory.resolve("damaged-1")).isDirectory();
      cluster.assertAgree(cluster.nodes, accepted);
      await().until(() -> Files.notExists(node.directory.resolve("data/unchecked")));
      assertThat(node.fatal).isNotDone();
    }
  }
}
