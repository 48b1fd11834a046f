package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.client.HeldBy;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Targets;
import io.fenceline.harness.FreePorts;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Renewals;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

/** What a cluster can do from the moment at which it has been restored. */
class RestoredClusterIT extends OnOwnNodes {
  @Test
  void aNodeWithNoDataIsTakenAtOnceAndTheCopyOfTheBackupGoes() throws Exception {
    long id = client.revoke(Targets.patient("p")).await().id();
    restore(backUp("n1"));
    cluster.log.startAll();
    awaitReady(NODES);
    String emptied = othersThan(leader()).getFirst();

    cluster.log.stop(emptied);
    Disks.wipe(config(emptied).data());
    assertStartsAndServes(emptied, id);

    for (String node : NODES) {
      assertThat(config(node).state().resolve("restored")).doesNotExist();
    }
  }

  @Test
  void aRestoreFromASurvivorKeepsItsBarsAndReceipts() throws Exception {
    long bar = client.revokeAndBar("breached", "C", "breach", "bar").join().id();
    String survivor = leader();
    cluster.log.stopAll();
    Path kept = directory.resolve("survivor");
    FileUtils.copyDirectory(config(survivor).data().toFile(), kept.toFile());

    restore(kept);
    cluster.log.startAll();
    awaitReady(NODES);

    assertThat(client.lookUp(Targets.grant("p", "breached", "labs")).join().hold())
        .isEqualTo(new HeldBy(bar, "C"));
    assertThat(client.completeReceipt(bar).join().caseReference()).isEqualTo("C");
  }

  @Test
  void soIsOneThatHasNoDataFromTheFirstStart() throws Exception {
    long id = client.revoke(Targets.patient("p")).await().id();
    restore(backUp("n1"));
    Disks.wipe(config("n1").data());
    start("n2");
    start("n3");

    assertStartsAndServes("n1", id);
  }

  @Test
  void oneNodeWithTheRestoredDataIsEnough() throws Exception {
    long id = client.revoke(Targets.patient("p")).await().id();
    restore(backUp("n1"));
    Disks.wipe(config("n1").data());
    Disks.wipe(config("n2").data());
    start("n2");
    start("n3");

    assertStartsAndServes("n1", id);

    cluster.log.stop("n1");
    assertStartsAndServes("n1", id);
  }

  @Test
  void aNodeWhoseCopyOfTheBackupIsDamagedSaysHowToStartIt() throws Exception {
    long id = client.revoke(Targets.patient("p")).await().id();
    restore(backUp("n1"));
    Disks.flip(Disks.largestTable(config("n1").state(), "ledger"), 0.1);
    start("n2");
    start("n3");

    assertThatThrownBy(() -> start("n1")).hasMessageContainingAll("damaged", "move its data away");

    Disks.wipe(config("n1").data());
    assertStartsAndServes("n1", id);
  }

  @Test
  void aSurvivorsOldLogAndAChangedCopyOfTheBackupAreRefused() throws Exception {
    Path backup = backUp("n1");
    cluster.log.stop("n3");
    File old = directory.resolve("survivor").toFile();
    FileUtils.copyDirectory(config("n3").data().toFile(), old);
    restore(backup);

    FileUtils.copyDirectory(old, config("n3").data().toFile());
    assertThatThrownBy(() -> start("n3"), "under a copy of the restored directory")
        .hasMessageContaining("from before the restore");

    Disks.wipe(config("n3").data());
    FileUtils.copyDirectory(old, config("n3").data().toFile());
    assertThatThrownBy(() -> start("n3"), "with only the new keys")
        .hasMessageContaining("from before the restore");

    ServerConfig added = cluster.files.issueJoiningNode(Cluster.node("n4"));
    FileUtils.copyDirectory(old, added.data().toFile());
    assertThatThrownBy(() -> cluster.start(added), "with keys that were issued later")
        .hasMessageContaining("from before the restore");

    // An entry of the log that parses, and says that nothing was renewed.
    LogEntry harmless =
        LogEntry.newBuilder().setVersion(1).setRenewals(Renewals.getDefaultInstance()).build();
    try (var seals = Files.newOutputStream(config("n1").state().resolve("restored/seals"))) {
      harmless.writeDelimitedTo(seals);
    }
    assertThatThrownBy(() -> start("n1"), "with changed seals").hasMessageContaining("seals");
  }

  /** A member is not added again, so only the node itself can refuse. */
  @Test
  void aMemberDoesNotStartOnAnotherClustersDisk() throws Exception {
    giveAnotherClustersDiskToN1(false);

    assertThatThrownBy(() -> start("n1")).hasMessageContaining("belongs to another cluster");
  }

  /** Data that release 0.4.0 wrote has no file that names its owner. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norOnOneThatAnEarlierReleaseWrote(boolean withSnapshot) throws Exception {
    awaitOwnRecord(cluster);
    giveAnotherClustersDiskToN1(withSnapshot);
    Files.delete(owner("n1"));

    assertThatThrownBy(() -> start("n1")).hasMessageContaining("belongs to another cluster");
    assertThat(owner("n1")).doesNotExist();

    compactAll();
    cluster.log.stop("n2");
    Files.delete(owner("n2"));
    start("n2");
    awaitReady(List.of("n2", "n3"));
    assertThat(owner("n2")).hasSameTextualContentAs(owner("n3"));
  }

  @Test
  void aDamagedRecordOfTheOwnerIsWrittenAgain() throws Exception {
    cluster.log.stop("n1");
    Disks.flip(owner("n1"), 0.1);

    start("n1");

    assertThat(owner("n1")).hasSameBinaryContentAs(owner("n2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberWhoseDiskPassesForItsOwnIsKeptOutByTheOthers(boolean withSnapshot) throws Exception {
    long id = client.revoke(Targets.patient("p")).await().id();
    giveAnotherClustersDiskToN1(withSnapshot);
    Files.copy(owner("n2"), owner("n1"), StandardCopyOption.REPLACE_EXISTING);

    start("n1");
    awaitInStatusOf("n2", "different clusters' logs, so it does not count n2, n3");
    assertThat(cluster.servers.get("n1").service().inTouch()).isFalse();

    cluster.log.stopAll();
    Files.delete(config("n2").restartMark());
    Files.deleteIfExists(config("n2").raft().resolve("stopped"));
    cluster.log.startAll();
    awaitInStatusOf("n2", "different clusters' logs, so it does not count n1");

    cluster.log.stop("n1");
    Disks.wipe(config("n1").data());
    assertStartsAndServes("n1", id);
  }

  /** Each of the two clusters has records under both authorities, or may have. */
  @Test
  void aLoneNodeDoesNotStartOnTheOldDiskOfARestoredCopyOfItsCluster() throws Exception {
    try (Cluster lone = Cluster.start(directory.resolve("lone"), 1)) {
      awaitOwnRecord(lone);
      Path backup = directory.resolve("backup");
      Files.move(Path.of(lone.client(lone.files.profile()).backUp("n1").join()), backup);
      lone.log.stopAll();
      ServerConfig original = lone.files.config("n1");
      Disks.wipe(original.data());
      File copied = directory.resolve("copy").toFile();
      FileUtils.copyDirectory(lone.files.directory().toFile(), copied);
      ClusterFiles copy = ClusterFiles.open(copied.toPath());
      // A certificate's end is in whole seconds, and the restore's must be the later one.
      Thread.sleep(1_000);
      Restore.run(copy, backup);
      ServerConfig restored = copy.config("n1");
      Path mark = restored.restartMark();
      lone.closing(() -> Files.deleteIfExists(mark));
      Server server = lone.start(restored);
      String id = NodeKeys.read(restored.keys()).credential().id();
      Awaitility.await()
          .atMost(Cluster.START)
          .until(() ->
              server.service().settings().keySet().stream().anyMatch(key -> key.endsWith(id)));
      lone.log.stopAll();
      Files.delete(restored.data().resolve("owner"));
      lone.start(restored);
      assertThat(restored.data().resolve("owner")).as("under its own keys").exists();
      lone.log.stopAll();
      FileUtils.copyDirectory(restored.raft().toFile(), original.raft().toFile());
      FileUtils.copyDirectory(restored.state().toFile(), original.state().toFile());

      assertThat(catchThrowable(() -> lone.start(original)))
          .as("the refusal of the disk")
          .hasMessageContainingAll("nothing shows which cluster", "node claim");

      DataOwner.claim(original, NodeKeys.read(original.keys()).credential());
      assertThat(lone.start(original).stopped()).as("on the operator's word").isNotDone();
    }
  }

  private Path owner(String node) throws IOException {
    return config(node).data().resolve("owner");
  }

  private void awaitInStatusOf(String node, String trouble) {
    Awaitility.await()
        .atMost(Cluster.START)
        .untilAsserted(() ->
            assertThat(cluster.servers.get(node).service().status().join().getNodesList())
                .anyMatch(each -> each.getTrouble().contains(trouble)));
  }

  /** A node records its certificate in its first seconds. */
  private static void awaitOwnRecord(Cluster lone) {
    Service service = lone.servers.get("n1").service();
    Awaitility.await()
        .atMost(Cluster.START)
        .until(() ->
            service.settings().keySet().stream().anyMatch(key -> key.startsWith("credential.")));
  }

  private void giveAnotherClustersDiskToN1(boolean withSnapshot) throws Exception {
    cluster.log.stop("n1");
    Disks.wipe(config("n1").data());
    try (Cluster other = Cluster.start(directory.resolve("other"), 1)) {
      awaitOwnRecord(other);
      if (withSnapshot) {
        other.client(other.files.profile()).compact("n1").join();
      }
      other.log.stopAll();
      FileUtils.copyDirectory(
          other.files.config("n1").data().toFile(), config("n1").data().toFile());
    }
  }

  /** The leader refuses it even if the node itself takes the data for its own. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatHoldsAnotherClustersLogIsNotAdded(boolean withSnapshot) throws Exception {
    ServerConfig added = cluster.files.issueJoiningNode(Cluster.node("n4"));
    try (Cluster other = Cluster.start(directory.resolve("other"), 1)) {
      if (withSnapshot) {
        other.client(other.files.profile()).compact("n1").join();
      }
      other.log.stopAll();
      FileUtils.copyDirectory(other.files.config("n1").data().toFile(), added.data().toFile());
    }
    Files.copy(owner("n1"), added.data().resolve("owner"), StandardCopyOption.REPLACE_EXISTING);
    Files.delete(added.raft().resolve("data/node"));
    cluster.start(added);

    assertThatThrownBy(() -> client.addNode("n4", added.peerAddress()).join())
        .hasMessageContaining("may be another cluster's");

    cluster.log.stop("n4");
    Disks.wipe(added.data());
    cluster.start(added);
    client.addNode("n4", added.peerAddress()).join();
    awaitReady(List.of("n4"));
  }

  @Test
  void itKnowsBetweenWhichTimesEachRestoreDroppedTheHistory() throws Exception {
    assertThat(client.restores().join()).isEmpty();
    for (int restores = 1; restores <= 2; restores++) {
      Instant beforeBackup = Instant.now();
      Path backup = backUp("n2");
      Instant lost = client.revoke(Targets.patient("lost")).await().accepted().latest();
      restore(backup);
      cluster.log.startAll();
      awaitReady(NODES);

      List<HistoryGap> gaps = client.restores().join();

      assertThat(gaps).hasSize(restores);
      // With no hosts to vouch for the nodes' clocks, a time is some seconds wide.
      assertThat(gaps.getLast().from()).isBetween(beforeBackup.minusSeconds(10), lost);
      assertThat(gaps.getLast().until()).isBetween(lost, Instant.now().plusSeconds(10));
    }
  }

  @Test
  void nodesThatLackTheRestoredDataFoundNoEmptyCluster() throws Exception {
    restore(backUp("n1"));
    for (String node : NODES) {
      Disks.wipe(config(node).data());
    }

    cluster.log.startAll();

    Service first = cluster.servers.get("n1").service();
    Awaitility.await()
        .atMost(Cluster.START)
        .until(() -> first.inTouch() || first.status().join().toString().contains("restored data"));
    assertThat(first.inTouch()).as("an empty cluster serves").isFalse();
  }

  @Test
  void anAddressCanBeCorrectedUntilItHasHadAnElection() throws Exception {
    restore(backUp("n1"));
    start("n1");
    start("n2");
    cluster.log.stopAll();
    String old = config("n3").peerAddress();
    String corrected = "127.0.0.1:" + FreePorts.one();
    for (String node : NODES) {
      Path file = cluster.files.configFile(node);
      Files.writeString(file, Files.readString(file).replace(old, corrected));
    }

    cluster.log.startAll();

    awaitReady(NODES);
  }

  @Test
  void aBackupOfAnotherClusterOrOfALaterReleaseIsRefused() throws Exception {
    Path backup = backUp("n1");
    try (Cluster other = new Cluster(directory.resolve("other"), 3)) {
      assertThatThrownBy(() -> Restore.run(other.files, backup))
          .hasMessageContaining("another cluster's backup");
    }

    Path later = directory.resolve("later");
    FileUtils.copyDirectory(backup.toFile(), later.toFile());
    try (RocksDB history = RocksDB.open(later.resolve("history/store").toString())) {
      // The saved state begins with its format, as a zigzag number.
      history.put(ByteBuffer.allocate(17).put(4, (byte) 'H').array(), new byte[] {2 * 60});
    }
    Disks.reseal(later);
    String authority = Files.readString(cluster.files.authorityFile());

    assertThatThrownBy(() -> restore(later)).hasMessageContaining("history format 60");
    assertThat(cluster.files.authorityFile()).as("the keys after a refusal").hasContent(authority);
  }

  @Test
  void itsTokenKeyCanBeReplacedAndTheMarkOfItsRestoreMayRot() throws Exception {
    restore(backUp("n1"));
    cluster.log.startAll();
    awaitReady(NODES);
    cluster.log.stop("n1");

    Disks.flip(config("n1").data().resolve("restored-authority"), 0.3);
    Files.writeString(config("n1").keys().resolve(NodeKeys.TOKEN_KEY_FILE), Tokens.newKey());
    start("n1");

    awaitReady(NODES);
  }

  @Test
  void aLinkToABackupWillDoButADirectoryWithNoNodesWillNot() throws Exception {
    Path link = Files.createSymbolicLink(directory.resolve("latest"), backUp("n1"));
    assertThat(restore(link).nodes()).isEqualTo(NODES);
    String authority = Files.readString(cluster.files.authorityFile());
    for (String node : NODES) {
      Disks.wipe(cluster.files.configFile(node).getParent());
    }

    assertThatThrownBy(() -> Restore.run(cluster.files, link))
        .hasMessageContaining("no node to restore");

    assertThat(cluster.files.authorityFile()).hasContent(authority);
  }

  private void assertStartsAndServes(String node, long receipt) throws Exception {
    Server server = cluster.start(config(node));
    Awaitility.await()
        .atMost(Cluster.START)
        .until(() -> server.service().inTouch() || server.stopped().isDone());
    assertThat(server.stopped()).as("the node with no data has stopped").isNotDone();
    Http http = Http.to(cluster.files, node, HttpClient.Version.HTTP_2);
    assertThat(http.get("/v1/receipts/" + receipt).status()).isEqualTo(200);
  }
}
