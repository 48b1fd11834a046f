package io.fenceline.raft.startup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.fenceline.raft.startup.SimulatedGates.Disk;
import io.fenceline.raft.startup.SimulatedGates.Node;
import io.fenceline.raft.storage.RestartMark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The start gate on a simulated clock. {@code -Dseeds} runs more of them. */
class StartupRecoveryTest {
  private static final int SEEDS = Integer.getInteger("seeds", 200);
  private static final int A_WHILE_MILLIS = 2_000;

  @ParameterizedTest
  @CsvSource({"3,crash", "3,stop", "3,reboot", "5,crash", "5,stop", "5,reboot"})
  void withAMinorityDeadEachOtherNodeComesBackByItself(int size, String how) {
    withAMinorityDead(
        size,
        gates -> {
          for (Node node : survivors(gates)) {
            for (int again = 0; again < 2; again++) {
              halt(node, how);
              node.start();
              assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
            }
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"3,crash", "3,stop", "5,crash", "5,stop"})
  void theyAlsoComeBackFromRestartingTogether(int size, String how) {
    withAMinorityDead(
        size,
        gates -> {
          List<Node> survivors = survivors(gates);
          survivors.forEach(node -> halt(node, how));
          survivors.forEach(Node::start);
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
        });
  }

  @ParameterizedTest
  @CsvSource({"3,crash", "3,stop", "3,reboot", "5,crash", "5,stop", "5,reboot"})
  void aBareMajorityComesBackThoughTheRestRestartDuringOnesReboot(int size, String how) {
    withAMinorityDead(
        size,
        gates -> {
          gates.run((int) RestartMark.GONE_MILLIS);
          List<Node> survivors = survivors(gates);
          for (int again = 0; again < 2; again++) {
            halt(survivors.getFirst(), "reboot");
            gates.run(gates.random.nextInt(A_WHILE_MILLIS));
            survivors.stream().skip(1).forEach(node -> halt(node, how));
            survivors.forEach(Node::start);
            assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
          }
        });
  }

  /** The third has its own disk, so it knows that the copies have been claimed. */
  @Test
  void twoCopiesFromABareMajorityDoNotVouchForEachOtherBesideTheLostPair() {
    eachSeed(
        5,
        SEEDS / 10,
        gates -> {
          gates.nodes.subList(3, 5).forEach(lost -> lost.side = 1);
          gates.run((int) RestartMark.GONE_MILLIS + A_WHILE_MILLIS);
          List<Node> two = gates.nodes.subList(0, 2);
          two.forEach(node -> halt(node, "reboot"));
          Map<Node, Disk> copies = Maps.toMap(two, node -> node.disk);
          two.forEach(Node::start);
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();

          for (Node node : two) {
            halt(node, "power cut");
            node.replaceDisk(copies.get(node));
            node.side = 1;
            node.start();
          }
          gates.run(A_WHILE_MILLIS);

          assertThat(two).noneMatch(node -> node.run.gate.isLearned());
        });
  }

  @Test
  void aNodeComesBackThoughAZoneWasLostWhileItWasStopped() {
    eachSeed(
        5,
        SEEDS / 10,
        gates -> {
          gates.nodes.getFirst().stop();
          gates.nodes.subList(3, 5).forEach(Node::crash);
          gates.nodes.getFirst().start();
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
        });
  }

  @Test
  void nodesThatLostTheirMemoryWhileOneWasDownCanConfirmItBesideALostZone() {
    eachSeed(
        5,
        SEEDS / 10,
        gates -> {
          gates.nodes.getFirst().crash();
          gates.nodes.subList(1, 3).forEach(node -> forget(gates, node));
          gates.nodes.subList(3, 5).forEach(Node::crash);
          gates.nodes.getFirst().start();
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
        });
  }

  /** The third node has let the mark in memory be claimed, and then forgets that. */
  @Test
  void hearsayDoesNotLetACopyClaimAMarkAgain() {
    eachSeed(
        5,
        SEEDS / 10,
        gates -> {
          Node node = gates.nodes.getFirst();
          node.stop();
          Disk copy = node.disk;
          gates.nodes.subList(3, 5).forEach(each -> each.side = 1);
          node.start();
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
          int committedBefore = gates.committed.size();
          halt(node, "power cut");
          gates.nodes.forEach(each -> each.side = 0);
          forget(gates, gates.nodes.get(2));

          gates.nodes.get(1).side = 1;
          int acknowledged = Math.min(node.disk.log().size(), committedBefore);
          node.replaceDisk(copy);
          node.start();
          // The three others have a leader, from which it may learn how far to catch up.
          for (int step = 0; step < A_WHILE_MILLIS && !node.run.gate.isOpen(); step++) {
            gates.run(1);
          }
          assertThat(node.disk.log()).hasSizeGreaterThanOrEqualTo(acknowledged);
        });
  }

  private static void forget(SimulatedGates gates, Node node) {
    halt(node, "power cut");
    node.start();
    gates.run(A_WHILE_MILLIS);
    assertThat(node.run.gate.isOpen()).isTrue();
  }

  @Test
  void aNodeThatCrashesAgainWhileClaimingItsMarkStillComesBack() {
    withAMinorityDead(
        5,
        gates -> {
          Node node = gates.nodes.getFirst();
          halt(node, "reboot");
          node.start();
          gates.run(5 + gates.random.nextInt(15));
          node.crash();
          node.start();
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void afterAPowerCutOneWordFromAnOperatorStartsThemAll(int size) {
    withAMinorityDead(
        size,
        gates -> {
          List<Node> survivors = survivors(gates);
          survivors.forEach(node -> halt(node, "power cut"));
          Node first = survivors.getFirst();
          first.start();
          first.run.trustAsked = true;
          gates.run(A_WHILE_MILLIS);
          assertThat(first.run.trustAnswer).contains("no majority");

          survivors.stream().skip(1).forEach(Node::start);
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isFalse();
          assertThat(first.run.gate.trouble()).contains("nothing shows", "fenceline node trust");

          first.run.trustAsked = true;
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
          assertThat(first.run.trustAnswer).isEmpty();

          halt(first, "power cut");
          first.start();
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isFalse();
        });
  }

  /** The pair was only cut off, so it still remembers the lineage that the copy belongs to. */
  @ParameterizedTest
  @ValueSource(strings = {"crash", "stop", "reboot", "power cut"})
  void aRolledBackDiskDoesNotStartWithTheLostPair(String how) {
    eachSeed(
        5,
        SEEDS / 10,
        gates -> {
          Node node = gates.nodes.getFirst();
          List<Node> pair = gates.nodes.subList(3, 5);
          pair.forEach(lost -> lost.side = 1);
          gates.run(A_WHILE_MILLIS);
          halt(node, "reboot");
          Disk copy = node.disk;
          node.start();
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();

          halt(node, how);
          node.replaceDisk(copy);
          node.side = 1;
          node.start();
          gates.run(A_WHILE_MILLIS);
          assertThat(node.run.gate.isLearned()).isFalse();

          gates.nodes.forEach(each -> each.side = 0);
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
        });
  }

  /** The third node never hears of the stand-in, so it lets the second's own machine back in. */
  @Test
  void aStandInThatNobodyKnowsOfDoesNotHideAStartFromTheMachineThatItReplaced() {
    eachSeed(
        3,
        SEEDS / 10,
        gates -> {
          Node node = gates.nodes.get(0);
          Node replaced = gates.nodes.get(1);
          Node third = gates.nodes.get(2);
          third.side = 1;
          gates.run(A_WHILE_MILLIS);
          halt(node, "reboot");
          Disk copy = node.disk;
          replaced.crash();
          Disk original = replaced.disk;

          third.side = 0;
          replaced.machine = 1;
          replaced.replaceDisk(Disk.EMPTY);
          replaced.cannotDial = true;
          replaced.start();
          node.start();
          gates.run(A_WHILE_MILLIS);

          halt(node, "power cut");
          replaced.crash();
          third.crash();
          replaced.machine = 0;
          replaced.replaceDisk(original);
          replaced.cannotDial = false;
          third.start();
          replaced.start();
          for (int step = 0; step < A_WHILE_MILLIS && !replaced.run.gate.isOpen(); step++) {
            gates.run(1);
          }
          third.side = 1;
          int promised = node.disk.log().size();
          node.replaceDisk(copy);
          node.start();
          for (int step = 0; step < A_WHILE_MILLIS && !node.run.gate.isOpen(); step++) {
            gates.run(1);
          }

          assertThat(node.run.gate.isOpen() && node.disk.log().size() < promised)
              .as("it has passed with an old disk")
              .isFalse();
        });
  }

  @Test
  void aMachineThatWasReplacedDoesNotStartFromItsOldMark() {
    eachSeed(
        5,
        SEEDS / 10,
        gates -> {
          Node node = gates.nodes.getFirst();
          node.crash();
          Disk original = node.disk;
          gates.nodes.get(4).side = 1;
          node.machine = 1;
          node.replaceDisk(Disk.EMPTY);
          node.start();
          gates.run(A_WHILE_MILLIS);
          assertThat(node.run.gate.isOpen()).isTrue();

          node.crash();
          node.machine = 0;
          node.replaceDisk(original);
          node.side = 1;
          gates.nodes.get(3).side = 1;
          node.start();
          gates.run(A_WHILE_MILLIS);
          assertThat(node.run.gate.isLearned()).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noMixOfFaultsInABareMajorityLosesAnEntry(int size) {
    eachSeed(
        size,
        SEEDS,
        gates -> {
          gates.nodes.subList(size / 2 + 1, size).forEach(lost -> lost.side = 1);
          gates.run((int) RestartMark.GONE_MILLIS + A_WHILE_MILLIS);
          Map<Node, List<Disk>> copies = new HashMap<>();
          for (int i = 0; i < 30; i++) {
            Node node = survivors(gates).get(gates.random.nextInt(size / 2 + 1));
            disturb(gates, node, copies.computeIfAbsent(node, _ -> new ArrayList<>()));
            gates.run(gates.random.nextBoolean() ? 0 : gates.random.nextInt(600));
          }
          gates.nodes.forEach(node -> node.side = 0);
          gates.nodes.stream().filter(node -> node.run == null).forEach(Node::start);
          assertThat(gates.commitsWithin(2 * A_WHILE_MILLIS)).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noMixOfRestartsOldDisksAndSplitsLosesAnEntry(int size) {
    int[] passesByMark = {0};
    eachSeed(
        size,
        SEEDS,
        gates -> {
          Map<Node, List<Disk>> copies = new HashMap<>();
          for (int i = 0; i < 100; i++) {
            Node node = gates.nodes.get(gates.random.nextInt(size));
            disturb(gates, node, copies.computeIfAbsent(node, _ -> new ArrayList<>()));
            gates.run(gates.random.nextInt(300));
          }
          passesByMark[0] += gates.passesByMark;
          gates.nodes.forEach(node -> node.side = 0);
          gates.nodes.stream().filter(node -> node.run == null).forEach(Node::start);
          assertThat(gates.commitsWithin(2 * A_WHILE_MILLIS)).isTrue();
        });
    assertThat(passesByMark[0]).isGreaterThan(SEEDS / 2);
  }

  private static void disturb(SimulatedGates gates, Node node, List<Disk> copies) {
    Random random = gates.random;
    if (random.nextInt(4) == 0) {
      boolean split = random.nextBoolean();
      gates.nodes.forEach(each -> each.side = split ? random.nextInt(2) : 0);
      return;
    }
    if (node.run != null) {
      halt(node, List.of("crash", "stop", "reboot", "reboot", "power cut").get(random.nextInt(5)));
      copies.add(node.disk);
    }
    long lost = gates.nodes.stream().filter(each -> each.lost && each != node).count();
    if (random.nextInt(3) == 0 && lost < gates.nodes.size() / 2) {
      int back = 1 + random.nextInt(3);
      node.replaceDisk(back > copies.size() ? Disk.EMPTY : copies.get(copies.size() - back));
      node.machine = random.nextInt(2);
    }
    if (random.nextInt(8) > 0) {
      node.start();
    }
  }

  private static void halt(Node node, String how) {
    switch (how) {
      case "crash", "power cut" -> node.crash();
      default -> node.stop();
    }
    if (how.equals("reboot") || how.equals("power cut")) {
      node.reboot();
    }
  }

  private static List<Node> survivors(SimulatedGates gates) {
    return gates.nodes.subList(0, gates.nodes.size() / 2 + 1);
  }

  private static void withAMinorityDead(int size, Consumer<SimulatedGates> scenario) {
    eachSeed(
        size,
        SEEDS / 10,
        gates -> {
          gates.nodes.subList(size / 2 + 1, size).forEach(Node::crash);
          assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
          scenario.accept(gates);
        });
  }

  private static void eachSeed(int size, int seeds, Consumer<SimulatedGates> scenario) {
    for (int seed = 0; seed < seeds; seed++) {
      SimulatedGates gates = new SimulatedGates(size, seed);
      try {
        assertThat(gates.commitsWithin(A_WHILE_MILLIS)).isTrue();
        scenario.accept(gates);
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }
}
