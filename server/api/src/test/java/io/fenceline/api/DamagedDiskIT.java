package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.history.History;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One changed bit stays on its node, which repairs itself, and nothing that is sound is given up.
 */
class DamagedDiskIT extends OnOwnNodes {
  private static final Pattern RANGE = Pattern.compile("(\\d+) to (\\d+)");

  @Test
  void damageToTheLeadersHistoryIsNotCopiedToNewDisks() throws Exception {
    fill();
    String first = leader();
    Disks.flip(Disks.largestTable(config(first).state(), "history"), 0.7);
    client.grant(Grant.of("later", "app", "labs")).join();
    cluster.servers.get(first).service().compact().handle((_, _) -> true).join();

    for (String other : othersThan(first)) {
      awaitReady(NODES);
      assertThat(unprovable(first)).as("what %s cannot prove", first).isEmpty();
      cluster.log.stop(other);
      Disks.wipe(config(other).data());
      start(other);
    }

    awaitReady(NODES);
    for (String node : NODES) {
      assertThat(unprovable(node)).as("what %s cannot prove", node).isEmpty();
    }
  }

  @Test
  void damageToTheLeadersLedgerEntersNoSnapshot() throws Exception {
    fill();
    String first = leader();
    String behind = othersThan(first).getFirst();
    cluster.log.stop(behind);
    Disks.flip(Disks.largestTable(config(first).state(), "ledger"), 0.5);
    client.grant(Grant.of("later", "app", "labs")).join();
    Server damaged = cluster.servers.get(first);

    assertThat(damaged.service().compact().handle((_, failure) -> failure).join())
        .as("the snapshot's failure")
        .isNotNull();
    await().atMost(Cluster.START).until(damaged.stopped()::isCompletedExceptionally);
    start(behind);
    awaitReady(NODES);

    assertThat(config(first).raft().resolve("damaged-1")).isDirectory();
    assertThat(config(behind).raft().resolve("damaged-1")).doesNotExist();
    assertEveryGrantIsRevoked();
  }

  @Test
  void twoNodesWithDamagedLedgersKeepTheirLogsAndBorrowASnapshot() throws Exception {
    fill();
    cluster.log.stop("n3");
    long onlyInTheirLogs = client.revoke(Targets.patient("last")).await().id();
    cluster.log.stopAll();
    for (String node : List.of("n1", "n2")) {
      Disks.rot(Disks.largestTable(config(node).raft(), "state/ledger"), 0.5);
    }

    for (String node : NODES.reversed()) {
      start(node);
    }

    awaitReady(NODES);
    assertThat(client.receipt(onlyInTheirLogs).join().target().patient()).isEqualTo("last");
    assertEveryGrantIsRevoked();
  }

  @Test
  void withNoSoundCopyInReachANodeKeepsItsDataAndSaysWhyItWaits() throws Exception {
    fill();
    cluster.log.stopAll();
    Disks.rot(Disks.largestTable(config("n1").raft(), "state/ledger"), 0.5);
    Http http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    FutureTask<Server> starting = new FutureTask<>(() -> Server.start(config("n1")));
    Thread.ofPlatform().daemon().start(starting);

    await()
        .atMost(Cluster.START)
        .ignoreExceptions()
        .until(() -> http.get("/v1/status").raw().body().contains("lost its snapshot"));
    assertThat(http.get("/readyz").status()).isEqualTo(503);
    assertThat(config("n1").raft().resolve("damaged-1")).doesNotExist();
    start("n2");

    cluster.closing(starting.get(1, TimeUnit.MINUTES));
    start("n3");
    assertEveryGrantIsRevoked();
  }

  @Test
  void nodesThatAreAllDamagedInDifferentPlacesMendEachOther() throws Exception {
    fill();
    cluster.log.stopAll();
    for (int i = 0; i < NODES.size(); i++) {
      Disks.rot(Disks.largestTable(config(NODES.get(i)).raft(), "state/history"), 0.5 + 0.15 * i);
    }

    cluster.log.startAll();

    awaitReady(NODES);
    for (String node : NODES) {
      assertThat(unprovable(node)).as("what %s cannot prove", node).isEmpty();
      assertThat(config(node).raft().resolve("damaged-1")).doesNotExist();
    }
  }

  @Test
  void aBackupOfRotIsRefusedAndTheNextOneIsWhole() throws Exception {
    fill();
    Disks.rot(Disks.largestTable(config("n1").state(), "history"), 0.7);

    assertThatThrownBy(() -> backUp("n1"), "a backup of rot").hasMessageContaining("damaged");
    awaitReady(NODES);
    assertThat(unprovable("n1")).isEmpty();
    restore(backUp("n1"));

    cluster.log.startAll();
    awaitReady(NODES);
    assertThat(unprovable("n2")).isEmpty();
  }

  @Test
  void aBackupThatWasSealedOverADamagedTileLosesNothing() throws Exception {
    fill();
    Path backup = backUp("n1");
    Disks.rot(Disks.largestTable(backup, "history"), 0.7);
    Disks.reseal(backup);

    assertThat(restore(backup).lost()).isNull();
    cluster.log.startAll();
    awaitReady(NODES);
    assertThat(unprovable("n1")).isEmpty();
  }

  @Test
  void aBackupThatWasSealedOverDamageRestoresTheRestAndNamesWhatIsLost() throws Exception {
    fill();
    Path backup = backUp("n1");
    rotFirstRecords(backup);
    Disks.reseal(backup);

    Restore restore = restore(backup);
    cluster.log.startAll();
    awaitReady(NODES);
    // RocksDB merges its tables at every fourth snapshot, and so reads all of them.
    for (int i = 0; i < 6; i++) {
      long id = client.revoke(Targets.patient("later" + i)).await().id();
      compactAll();
      assertThat(client.fullReceipt(id).join().proof()).isNotNull();
    }

    assertThat(cluster.servers.values()).noneMatch(server -> server.stopped().isDone());
    List<Long> lost = unprovable("n1");
    assertThat(lost).hasSizeBetween(1, 5);
    Matcher named = RANGE.matcher(restore.lost());
    assertThat(named.find()).isTrue();
    assertThat(lost)
        .allMatch(
            id -> Long.parseLong(named.group(1)) <= id && id <= Long.parseLong(named.group(2)));
    await()
        .atMost(Cluster.START)
        .untilAsserted(() ->
            assertThat(client.status().join().nodes())
                .allSatisfy(node -> assertThat(node.trouble()).contains(restore.lost())));
    assertThat(client.takeBackup("n2").join().lost()).isEqualTo(restore.lost());
  }

  @Test
  void aBackupThatWasSealedOverADamagedLedgerIsRefusedBeforeAnyKeyIsReplaced() throws Exception {
    fill();
    Path backup = backUp("n1");
    Disks.rot(Disks.largestTable(backup, "ledger"), 0.5);
    Disks.reseal(backup);
    String authority = Files.readString(cluster.files.authorityFile());

    assertThatThrownBy(() -> restore(backup)).hasMessageContaining("taken from a damaged disk");

    assertThat(cluster.files.authorityFile()).hasContent(authority);
  }

  /** They follow the index, whose length differs from run to run. */
  private void rotFirstRecords(Path backup) throws IOException {
    Path table = Disks.largestTable(backup, "history");
    byte[] sound = Files.readAllBytes(table);
    for (int thousandths = 100; thousandths < 250; thousandths += 2) {
      Disks.rot(table, thousandths / 1000.0);
      try (History history = History.open(directory.resolve("probe" + thousandths), "", _ -> {})) {
        history.salvage(backup.resolve("history"));
        history.mending().recompute();
        history.mending().countLoss();
        Matcher named = RANGE.matcher(history.mending().describeLoss().orElse(""));
        // A block that the index shares may have fewer than a sample would notice.
        if (named.find()
            && Long.parseLong(named.group(2)) - Long.parseLong(named.group(1)) >= 200) {
          return;
        }
      }
      Files.write(table, sound);
    }
    throw new AssertionError("no fault cost any receipt");
  }

  private void assertEveryGrantIsRevoked() {
    List<Target> all =
        IntStream.range(0, RECEIPTS).mapToObj(i -> Targets.grant("p" + i, "app", "labs")).toList();
    assertThat(client.lookUpBatch(all).join())
        .allMatch(state -> state.epoch() == 1 && state.ticket() == null);
  }
}
