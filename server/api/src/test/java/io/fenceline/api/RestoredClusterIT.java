package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.HistoryGap;
import io.fenceline.client.Targets;
import io.fenceline.harness.FreePorts;
import io.fenceline.log.Service;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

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
  void soIsOneThatHasNoDataFromTheFirstStart() throws Exception {
    long id = client.revoke(Targets.patient("p")).await().id();
    restore(backUp("n1"));
    Disks.wipe(config("n1").data());
    start("n2");
    start("n3");

    assertStartsAndServes("n1", id);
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
  void anotherClustersBackupIsRefused() throws Exception {
    Path backup = backUp("n1");
    try (Cluster other = new Cluster(directory.resolve("other"), 3)) {
      assertThatThrownBy(() -> Restore.run(other.files, backup))
          .hasMessageContaining("another cluster's backup");
    }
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
