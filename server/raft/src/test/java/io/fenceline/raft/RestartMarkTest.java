package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.TestCluster.Node;
import io.fenceline.raft.startup.TrustRequest;
import io.fenceline.raft.storage.MarkFiles;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.storage.pb.Mark;
import io.fenceline.raft.transport.PeerTimings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes restart while a minority is lost. */
class RestartMarkTest {
  private static final Duration A_WHILE = Duration.ofSeconds(1);

  @TempDir Path root;

  @Test
  void aStopMarkStartsANodeOnceAndItsCopyNeverStartsItBesideTheLostPair() throws Exception {
    try (TestCluster cluster = settled(5)) {
      Node node = cluster.nodes.getFirst();
      List<Node> three = cluster.nodes.subList(0, 3);
      List<Node> pair = cluster.nodes.subList(3, 5);
      pair.forEach(lost -> three.forEach(other -> cluster.cut(lost, other)));
      List<String> accepted = new ArrayList<>(cluster.commitAmong(three, 10));
      await().until(() -> pair.stream().noneMatch(lost -> node.viewOf(lost).reachable()));
      node.stop();
      node.loseMemory();
      Path copy = root.resolve("copy");
      FileUtils.copyDirectory(node.directory.toFile(), copy.toFile());
      node.start();
      accepted.addAll(cluster.commitAmong(three, 10));

      node.stop();
      node.loseMemory();
      node.replaceDisk(copy);
      three.subList(1, 3).forEach(other -> cluster.cut(node, other));
      pair.forEach(lost -> cluster.mend(node, lost));
      node.start();
      await().until(() -> node.trouble().contains("too few nodes can confirm"));
      await().during(A_WHILE).until(() -> node.trouble().endsWith("waiting to hear from n2, n3"));

      cluster.heal();
      accepted.addAll(cluster.commit(1));
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aDiskThatLacksWhatTheMarkInMemoryHoldsIsNamedAsOld() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node node = cluster.nodes.getFirst();
      Path copy = node.copyDisk();
      cluster.nodes.getLast().stop();
      cluster.commit(10);
      node.stop();
      node.replaceDisk(copy);
      node.start();

      await().until(() -> node.trouble().contains("its disk lacks entries"));
    }
  }

  @Test
  void afterAPowerCutTheLogWaitsForAnOperatorWhoNeedsAMajority() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node first = cluster.nodes.get(0);
      Node second = cluster.nodes.get(1);
      cluster.nodes.getLast().stop();
      List<String> accepted = new ArrayList<>(cluster.commit(10));
      for (Node node : List.of(first, second)) {
        node.stop();
        node.loseMemory();
        Files.delete(node.directory.resolve("stopped"));
      }
      first.start();
      await().until(() -> first.trouble().endsWith("waiting to hear from n2, n3"));
      assertThatThrownBy(() -> TrustRequest.send(first.directory))
          .hasMessage("only n1 can be reached, which is no majority");

      second.start();
      await().until(() -> first.trouble().contains("nothing shows that its disk"));
      await().during(A_WHILE).until(() -> !first.leads() && !second.leads());
      TrustRequest.send(first.directory);

      accepted.addAll(cluster.commit(1));
      cluster.assertAgree(cluster.running(), accepted);
    }
  }

  @Test
  void aMarkThatIsDamagedCountsAsNone() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node node = cluster.nodes.getFirst();
      cluster.nodes.getLast().stop();
      node.stop();
      for (Path mark : List.of(node.memoryFile(), node.directory.resolve("stopped"))) {
        byte[] bytes = Files.readAllBytes(mark);
        bytes[10] ^= 1;
        Files.write(mark, bytes);
      }
      node.start();

      await().until(() -> node.trouble().contains("nothing shows that its disk"));
    }
  }

  private TestCluster settled(int size) throws Exception {
    return settled(new TestCluster(root, size, 0));
  }

  /** Each node has seen that the others have passed their gates, with entries in their logs. */
  private static TestCluster settled(TestCluster cluster) throws Exception {
    cluster.start().assertAgree(cluster.running(), cluster.commit(10));
    for (Node node : cluster.running()) {
      await()
          .until(() ->
              node.log.nodes().stream()
                  .allMatch(view -> view.reachable() && view.trouble() == null));
    }
    return cluster;
  }

  @Test
  void aStartThatFailsDoesNotUseUpTheMarkOnTheDisk() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = cluster.commit(10);
      cluster.assertAgree(cluster.nodes, accepted);
      cluster.nodes.getLast().stop();
      Node node = cluster.nodes.getFirst();
      await().until(() -> !node.viewOf(cluster.nodes.getLast()).reachable());
      node.stop();
      try (ServerSocket _ = new ServerSocket(node.port, 1, InetAddress.getLoopbackAddress())) {
        assertThatThrownBy(node::start).isInstanceOf(IOException.class);
      }
      node.loseMemory();

      node.start();

      cluster.awaitOpen();
      cluster.assertAgree(cluster.running(), accepted);
    }
  }

  @Test
  @KnownBug(name = "reboot-beside-a-loss-stops-the-log", failsWith = "the two sound nodes resume")
  void aNodeThatDiesDuringAnothersRebootDoesNotStopTheLog() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      cluster.assertAgree(cluster.nodes, cluster.commit(10));
      Node rebooted = cluster.nodes.getFirst();
      await()
          .until(() -> cluster.nodes.stream().allMatch(node -> rebooted.viewOf(node).reachable()));
      reboot(cluster, rebooted).getLast().stop();

      rebooted.start();

      await()
          .until(() ->
              rebooted.log.leader().isPresent()
                  || rebooted.trouble().contains("too few nodes can confirm"));
      assertThat(rebooted.log.leader()).as("the two sound nodes resume").isPresent();
    }
  }

  @Test
  void aPowerCutBesideADeadNodeLeavesTheLogWaitingForIt() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      cluster.assertAgree(cluster.nodes, cluster.commit(10));
      cluster.nodes.forEach(Node::stop);

      Node first = startAsAfterAPowerCut(cluster.nodes.subList(0, 2));

      await().until(() -> first.trouble().endsWith("waiting to hear from n3"));
      assertThat(first.log.leader()).isEmpty();
    }
  }

  /** With no host that heard of the entry, nothing that runs has any trace of it. */
  @Test
  void trustInADiskThatWasPutBackIsRefusedOnlyIfAHostHasHeardOfLaterEntries() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      cluster.assertAgree(cluster.nodes, cluster.commit(10));
      Node putBack = cluster.nodes.get(0);
      long sharedIndex = putBack.replica.appliedIndex;
      Path copy = putBack.copyDisk();
      cluster.nodes.get(1).stop();
      List<String> accepted = cluster.commit(1);
      cluster.assertAgree(cluster.running(), accepted);
      long acceptedIndex = putBack.replica.appliedIndex;
      cluster.running().forEach(Node::stop);
      putBack.replaceDisk(copy);
      startAsAfterAPowerCut(cluster.nodes.subList(0, 2));

      putBack.replica.heardByHost = acceptedIndex;
      assertThatThrownBy(() -> TrustRequest.send(putBack.directory))
          .hasMessageContaining("h1 has heard of accepted entries that no running node has");
      assertThat(putBack.log.leader()).isEmpty();

      putBack.replica.heardByHost = sharedIndex;
      TrustRequest.send(putBack.directory);
      cluster.assertAgree(cluster.running(), cluster.commit(1));
      assertThat(putBack.replica.texts()).doesNotContainAnyElementsOf(accepted);
    }
  }

  @Test
  void aNodeThatMissedAChangeOfMembersCanUseItsMark() throws Exception {
    try (TestCluster cluster = settled(5)) {
      Node removed = cluster.nodes.get(4);
      Node stopped = cluster.nodes.get(3);
      removed.stop();
      stopped.stop();
      cluster.commit(1);
      cluster.leader().log.removeNode(removed.name).get(20, SECONDS);
      List<String> accepted = new ArrayList<>(cluster.commit(1));
      cluster.assertAgree(cluster.running(), accepted);

      startBesideALoss(cluster, stopped);

      assertThat(stopped.log.leader()).as("three of four members resume").isPresent();
      accepted.addAll(cluster.commit(1));
      cluster.assertAgree(cluster.running(), accepted);
    }
  }

  @Test
  void aNodeThatWasAddedMeanwhileCanConfirmAMark() throws Exception {
    try (TestCluster cluster = settled(new TestCluster(root, 3, 1))) {
      Node stopped = cluster.nodes.get(2);
      Node added = cluster.nodes.get(3);
      stopped.stop();
      cluster.commit(1);
      added.start();
      cluster.leader().log.addNode(added.name, added.address()).get(20, SECONDS);
      cluster.assertAgree(cluster.running(), cluster.commit(1));

      startBesideALoss(cluster, stopped);

      assertThat(stopped.log.leader()).as("three of four members resume").isPresent();
    }
  }

  /** The cut holds open the moment after an add in which a member has not yet heard the node. */
  @Test
  void aNodeThatHasJustBeenAddedCanUseItsMark() throws Exception {
    try (TestCluster cluster = settled(new TestCluster(root, 3, 1))) {
      Node unaware = cluster.nodes.get(2);
      Node added = cluster.nodes.get(3);
      unaware.stop();
      cluster.commit(1);
      added.start();
      cluster.leader().log.addNode(added.name, added.address()).get(20, SECONDS);
      cluster.awaitOpen();
      cluster.proxy(unaware, added).drop();
      unaware.start();
      cluster.awaitOpen();
      await().until(() -> unaware.mark().containsEarlierPeers(added.name));
      unaware.replica.warnings = List.of("a later answer");
      await().until(() -> !added.viewOf(unaware).warnings().isEmpty());
      added.stop();
      cluster.heal();
      cluster.assertAgree(cluster.running(), cluster.commit(1));

      startBesideALoss(cluster, added);

      assertThat(added.log.leader()).as("three of four members resume").isPresent();
    }
  }

  /** Loses the first node, and returns once the other has a leader. */
  private static void startBesideALoss(TestCluster cluster, Node stopped) throws IOException {
    cluster.nodes.getFirst().stop();
    await().until(() -> cluster.running().stream().noneMatch(Node::leads));
    stopped.start();
    await().until(() -> stopped.log.leader().isPresent());
  }

  /** The hold stretches the moment after a start in which a peer has not yet probed the node. */
  @Test
  void aNodeThatIsStoppedJustAfterItsStartCanUseItsMark() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node lost = cluster.leader();
      Node node = cluster.others(lost).getFirst();
      Node late = cluster.others(lost).getLast();
      node.stop();
      node.loseMemory();
      Files.delete(node.directory.resolve("stopped"));
      cluster.proxy(late, node).hold();
      node.start();
      await()
          .until(
              () -> node.trouble().matches("null|.*catching up") && node.viewOf(late).reachable());

      Thread stopping = Thread.ofPlatform().start(node::stop);
      var _ = stopping.join(Duration.ofMillis(200));
      cluster.heal();
      stopping.join();
      lost.stop();
      node.start();

      await().until(() -> node.log.leader().isPresent());
      cluster.assertAgree(cluster.running(), cluster.commit(1));
    }
  }

  /** The same hold. A kill cannot wait, so the start must. */
  @Test
  void aNodeThatIsKilledJustAfterItsStartCanUseItsMark() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node lost = cluster.leader();
      Node node = cluster.others(lost).getFirst();
      Node late = cluster.others(lost).getLast();
      node.stop();
      node.loseMemory();
      Files.delete(node.directory.resolve("stopped"));
      cluster.proxy(late, node).hold();
      node.start();
      await().until(() -> node.trouble().matches("null|.*catching up"));

      var healed = runAsync(cluster::heal, delayedExecutor(200, MILLISECONDS));
      await().until(() -> node.viewOf(node).trouble() == null);

      assertThat(late.mark().getPeersMap()).containsEntry(node.name, node.mark().getLineage());
      assertThat(node.mark().getPeersMap()).containsEntry(late.name, late.mark().getLineage());
      healed.join();
      var _ = node.stopAsInACrash();
      lost.stop();
      node.start();
      await().until(() -> node.log.leader().isPresent());
      cluster.assertAgree(cluster.running(), cluster.commit(1));
    }
  }

  @Test
  void aPeerThatPausesBrieflyDuringAStopCanConfirmItsMark() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node lost = cluster.leader();
      Node node = cluster.others(lost).getFirst();
      Node paused = cluster.others(lost).getLast();
      cluster.proxy(node, paused).hold();

      Thread stopping = Thread.ofPlatform().start(node::stop);
      var _ = stopping.join(Duration.ofMillis(RestartMark.ANSWERING_MILLIS + 50));
      cluster.heal();
      stopping.join();

      assertThat(node.mark().getHoldersList()).contains(paused.name);
      lost.stop();
      node.start();
      await().until(() -> node.log.leader().isPresent());
      cluster.assertAgree(cluster.running(), cluster.commit(1));
    }
  }

  @Test
  @KnownBug(name = "reboot-beside-a-loss-stops-the-log", failsWith = "three of four members resume")
  void aRemovalAndALossDuringARebootDoNotStopTheLog() throws Exception {
    try (TestCluster cluster = settled(5)) {
      Node rebooted = cluster.nodes.get(0);
      List<Node> holders = reboot(cluster, rebooted);
      Node removed = holders.getFirst();
      removed.stop();
      cluster.commit(1);
      cluster.leader().log.removeNode(removed.name).get(20, SECONDS);
      cluster.assertAgree(cluster.running(), cluster.commit(1));
      holders.getLast().stop();
      // A leader could vouch for the node, even one that has just been elected and cannot commit.
      await()
          .during(A_WHILE)
          .until(() -> cluster.running().stream().allMatch(node -> node.log.leader().isEmpty()));

      rebooted.start();

      Throwable timeout =
          catchThrowable(
              () -> await().atMost(5, SECONDS).until(() -> rebooted.log.leader().isPresent()));
      assertThat(timeout).as("three of four members resume").isNull();
    }
  }

  /** Stops a node as for a reboot, and returns those that answered in time to hold its mark. */
  private static List<Node> reboot(TestCluster cluster, Node node) throws IOException {
    node.stop();
    List<String> holders = node.mark().getHoldersList();
    node.loseMemory();
    return cluster.nodes.stream().filter(each -> holders.contains(each.name)).toList();
  }

  @Test
  void anAddReturnsOnceEveryNodeCouldRestartOnItsMark() throws Exception {
    try (TestCluster cluster = settled(new TestCluster(root, 3, 1))) {
      Node added = cluster.nodes.get(3);
      added.start();

      cluster.leader().log.addNode(added.name, added.address()).get(20, SECONDS);

      assertThat(added.trouble()).doesNotContain("start gate");
      for (Node node : cluster.nodes) {
        Mark mark = node.mark();
        assertThat(mark.getPeersCount() + mark.getEarlierPeersCount()).isEqualTo(3);
      }
    }
  }

  /** No peer saw it after the image, its machine's clock has gone on, and there is no host. */
  @Test
  @KnownBug(name = "restored-memory-skips-the-gate", failsWith = "the entries beside an old image")
  void aNodeThatIsResumedFromAnOldImageLosesNothing() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node resumed = cluster.nodes.get(0);
      Node lagging = cluster.nodes.get(1);
      Node lost = cluster.nodes.get(2);
      byte[] memory = resumed.stopAsInACrash();
      cluster.isolate(lagging);
      Path disk = root.resolve("image");
      FileUtils.copyDirectory(resumed.directory.toFile(), disk.toFile());
      resumed.start();
      List<String> accepted = cluster.commitAmong(List.of(resumed, lost), 1);
      lost.stop();
      resumed.stop();

      resumed.replaceDisk(disk);
      Files.write(resumed.memoryFile(), memory);
      cluster.heal();
      resumed.start();

      // A node that waited would lose nothing.
      await()
          .until(
              () -> resumed.log.leader().isPresent() || resumed.trouble().contains("node trust"));
      if (resumed.log.leader().isPresent()) {
        cluster.assertAgree(cluster.running(), cluster.commit(1));
        assertThat(resumed.replica.texts())
            .as("the entries beside an old image")
            .containsAll(accepted);
      }
    }
  }

  @Test
  void theHypervisorsWordKeepsItFromVotingThoughNoPeerSawItLater() throws Exception {
    Path device = showGeneration(1);
    TestCluster virtual = new TestCluster(root, 3, 0);
    Node resumed = virtual.nodes.get(0);
    resumed.settings = options -> options.vmClock(device);
    try (TestCluster cluster = settled(virtual)) {
      Node lost = cluster.nodes.get(2);
      byte[] memory = resumed.stopAsInACrash();
      cluster.isolate(cluster.nodes.get(1));
      Path disk = root.resolve("image");
      FileUtils.copyDirectory(resumed.directory.toFile(), disk.toFile());
      resumed.start();
      List<String> accepted = cluster.commitAmong(List.of(resumed, lost), 1);
      lost.stop();
      resumed.stop();

      resumed.replaceDisk(disk);
      Files.write(resumed.memoryFile(), memory);
      showGeneration(2);
      cluster.heal();
      resumed.start();

      await()
          .until(
              () -> resumed.log.leader().isPresent() || resumed.trouble().contains("its disk is"));
      assertThat(resumed.log.leader()).isEmpty();
      lost.start();
      cluster.assertAgree(cluster.nodes, accepted);

      // An image may also hold the running process.
      showGeneration(3);
      var _ = cluster.leader().propose(new byte[1]);
      assertThat(resumed.fatal.get(30, SECONDS)).hasMessageContaining("from an image");
    }
  }

  /** The machine's clock goes back with its memory, and the one peer that is left goes on. */
  @Test
  void timeThatItsMachineHasMissedKeepsItFromVotingThoughNoPeerSawItLater() throws Exception {
    AtomicLong laterNanos = new AtomicLong();
    TestCluster timed = new TestCluster(root, 3, 0);
    Node resumed = timed.nodes.get(0);
    timed.nodes.get(1).settings =
        options -> options.runningNanos(() -> System.nanoTime() + laterNanos.get());
    try (TestCluster cluster = settled(timed)) {
      List<String> accepted = acceptAfterAnImage(cluster);
      laterNanos.set(SECONDS.toNanos(60));
      resumed.start();
      cluster.heal();

      await().until(() -> resumed.fatal.isDone() || resumed.log.leader().isPresent());
      assertThat(resumed.fatal.getNow(null)).hasMessageContaining("an old image");
      resumed.stop();
      resumed.start();
      await().until(() -> resumed.trouble().contains("nothing shows that its disk"));
      cluster.nodes.get(2).start();
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void onePeersClockStopsNoNodeThatAnotherPeerHasSeenRunning() throws Exception {
    AtomicLong aheadNanos = new AtomicLong();
    TestCluster timed = new TestCluster(root, 3, 0);
    Node fast = timed.nodes.getLast();
    fast.settings = options -> options.runningNanos(() -> System.nanoTime() + aheadNanos.get());
    try (TestCluster cluster = settled(timed)) {
      List<Node> sound = cluster.others(fast);
      cluster.isolate(fast);
      await()
          .until(() ->
              sound.stream()
                  .noneMatch(
                      node -> node.viewOf(fast).reachable() || fast.viewOf(node).reachable()));
      List<String> accepted = new ArrayList<>(cluster.commitAmong(sound, 1));
      Thread.sleep(2 * PeerTimings.CONNECTION_SILENCE);
      aheadNanos.set(SECONDS.toNanos(3_600));
      cluster.heal();

      await()
          .until(() ->
              sound.stream().anyMatch(node -> node.fatal.isDone())
                  || sound.stream().allMatch(node -> fast.viewOf(node).reachable()));
      assertThat(cluster.nodes).noneMatch(node -> node.fatal.isDone());
      accepted.addAll(cluster.commit(1));
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  @Test
  void aProcessThatWasLongAwayKeepsItsMarkIfItsMachineRanOn() throws Exception {
    AtomicLong laterNanos = new AtomicLong();
    TestCluster timed = new TestCluster(root, 3, 0);
    for (Node node : timed.nodes) {
      node.settings = options -> options.runningNanos(() -> System.nanoTime() + laterNanos.get());
    }
    try (TestCluster cluster = settled(timed)) {
      Node away = cluster.nodes.getFirst();
      List<String> accepted = new ArrayList<>(cluster.commit(1));
      var _ = away.stopAsInACrash();
      cluster.nodes.getLast().stop();
      laterNanos.set(SECONDS.toNanos(86_400));
      away.start();

      accepted.addAll(cluster.commit(1));
      cluster.assertAgree(cluster.running(), accepted);
      assertThat(away.fatal).isNotDone();
    }
  }

  @Test
  void aHostsWordKeepsItFromVotingThoughNeitherAPeerNorAClockCanTell() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node resumed = cluster.nodes.get(0);
      Node lost = cluster.nodes.get(2);
      List<String> accepted = acceptAfterAnImage(cluster);
      resumed.start();
      resumed.replica.heardByHost = lost.replica.appliedIndex;
      await().during(Duration.ofMillis(200)).until(() -> resumed.log.leader().isEmpty());
      cluster.heal();

      await().until(() -> resumed.log.leader().isPresent() || resumed.trouble().contains("h1"));
      assertThat(resumed.trouble()).contains("h1 has heard of accepted entries");
      await().during(A_WHILE).until(() -> resumed.log.leader().isEmpty());
      lost.start();
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  /**
   * Cuts n2 off, takes an image of n1, and has n1 and n3 accept an entry. It then stops both, and
   * puts the image back.
   */
  private List<String> acceptAfterAnImage(TestCluster cluster) throws Exception {
    Node resumed = cluster.nodes.get(0);
    Node lost = cluster.nodes.get(2);
    byte[] memory = resumed.stopAsInACrash();
    cluster.isolate(cluster.nodes.get(1));
    Path disk = root.resolve("image");
    FileUtils.copyDirectory(resumed.directory.toFile(), disk.toFile());
    resumed.start();
    List<String> accepted = cluster.commitAmong(List.of(resumed, lost), 1);
    cluster.assertAgree(List.of(resumed, lost), accepted);
    lost.stop();
    resumed.stop();
    resumed.replaceDisk(disk);
    Files.write(resumed.memoryFile(), memory);
    return accepted;
  }

  /** Writes a {@code struct vmclock_abi}. */
  private Path showGeneration(long generation) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(4_096).order(ByteOrder.LITTLE_ENDIAN);
    page.put("VCLK".getBytes(US_ASCII)).putInt(4_096).putShort((short) 1);
    page.putLong(24, 0x300).putLong(104, generation);
    Path device = root.resolve("vmclock0");
    DurableFiles.replace(device, page.array());
    return device;
  }

  @Test
  void twoOfThreeRebootTogetherOnceTheThirdHasLongBeenDead() throws Exception {
    try (TestCluster cluster = settled(3)) {
      cluster.nodes.getLast().stop();
      Thread.sleep(RestartMark.GONE_MILLIS);
      List<String> accepted = new ArrayList<>(cluster.commit(1));
      List<Node> two = cluster.running();

      two.forEach(Node::stop);
      for (Node node : two) {
        node.loseMemory();
      }
      two.getFirst().start();
      assertThat(MarkFiles.read(two.getFirst().directory.resolve("stopped")).getEarlierPeersMap())
          .as("what a power cut would bring back")
          .isEmpty();
      two.getLast().start();

      accepted.addAll(cluster.commit(1));
      cluster.assertAgree(two, accepted);
    }
  }

  /** An image of a machine holds its disk and its mark, as they were at one moment. */
  @Test
  void aPeerThatSawItLaterKeepsItFromVoting() throws Exception {
    try (TestCluster cluster = settled(3)) {
      Node resumed = cluster.nodes.get(0);
      Node lagging = cluster.nodes.get(1);
      Node lost = cluster.nodes.get(2);
      byte[] memory = resumed.stopAsInACrash();
      Path disk = root.resolve("image");
      FileUtils.copyDirectory(resumed.directory.toFile(), disk.toFile());
      resumed.start();
      cluster.awaitOpen();
      cluster.assertAgree(cluster.nodes, cluster.commit(1));
      resumed.replica.warnings = List.of("after the image");
      await().until(() -> !lagging.viewOf(resumed).warnings().isEmpty());
      cluster.isolate(lagging);
      List<String> accepted = cluster.commitAmong(List.of(resumed, lost), 1);
      cluster.isolate(lost);
      resumed.stop();

      resumed.replaceDisk(disk);
      Files.write(resumed.memoryFile(), memory);
      resumed.start();
      cluster.mend(resumed, lagging);

      await().until(() -> resumed.fatal.isDone() || resumed.log.leader().isPresent());
      assertThat(resumed.fatal.getNow(null)).hasMessageContaining("an old image");
      resumed.stop();
      resumed.start();
      await().until(() -> resumed.trouble().contains("nothing shows that its disk"));
      cluster.heal();
      cluster.assertAgree(cluster.nodes, accepted);
    }
  }

  /** Returns the first, once it has a leader or has said why it waits. */
  private static Node startAsAfterAPowerCut(List<Node> stopped) throws IOException {
    for (Node node : stopped) {
      node.loseMemory();
      Files.deleteIfExists(node.directory.resolve("stopped"));
      node.start();
    }
    Node first = stopped.getFirst();
    await()
        .until(() -> first.log.leader().isPresent() || first.trouble().contains("nothing shows"));
    return first;
  }
}
