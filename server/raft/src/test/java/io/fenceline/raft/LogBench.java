package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;

import io.fenceline.harness.Directories;
import io.fenceline.harness.Latency;
import io.fenceline.raft.ProcessCluster.Node;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.FileUtils;

/** Measures the replicated log. Its arguments name the cases, such as {@code failover bulk}. */
class LogBench {
  private static final int NODES = Integer.getInteger("nodes", 5);
  private static final int TRIALS = Integer.getInteger("trials", 10);

  private Path root;

  void main(String[] cases) throws Exception {
    for (String name : cases) {
      root = Files.createTempDirectory("fenceline-bench");
      try {
        switch (name) {
          case "latency" -> latency();
          case "failover" -> failover();
          case "slowNetwork" -> slowNetwork();
          case "bulk" -> bulk();
          case "snapshots" -> snapshots();
          default -> throw new IllegalArgumentException("no case is named " + name);
        }
      } finally {
        Directories.delete(root);
      }
    }
  }

  void latency() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(root, NODES).start()) {
      cluster.tellAll("load 5000 200");
      Thread.sleep(15_000);
      for (int perSecond : new int[] {1_000, 100}) {
        cluster.tellAll("load " + perSecond + " 200");
        Thread.sleep(1_000);
        watch(cluster, perSecond + " entries a second", perSecond == 100 ? 10 : 30);
      }
      cluster.tellAll("load 0 0");
      watch(cluster, "idle", 5);
    }
  }

  void failover() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(root, NODES).start()) {
      for (String fault : List.of("kill", "pause", "stall", "close")) {
        List<Long> gapsMillis = new ArrayList<>();
        for (int trial = 0; trial < TRIALS; trial++) {
          gapsMillis.add(loseTheLeader(cluster, fault));
        }
        System.out.println(fault + ": longest gap, ms: " + gapsMillis.stream().sorted().toList());
      }
    }
  }

  private static long loseTheLeader(ProcessCluster cluster, String fault) throws Exception {
    cluster.awaitOpen();
    cluster.tellAll("load 1000 200");
    Thread.sleep(1_500);
    Node leader = cluster.leader();
    cluster.tellAll("gap");
    switch (fault) {
      case "kill" -> leader.kill();
      case "pause" -> leader.signal("STOP");
      case "stall" -> leader.ask("slow 2000");
      default -> leader.stop();
    }
    Node next = cluster.leaderAmong(cluster.others(leader));
    Thread.sleep(300);
    long gapMillis = next.number("gap");
    switch (fault) {
      case "pause" -> leader.signal("CONT");
      case "stall" -> leader.ask("slow 0");
      default -> leader.start();
    }
    Thread.sleep(fault.equals("stall") ? 2_000 : 0);
    return gapMillis;
  }

  /** In this process, with 60 to 180 ms and 3% loss each way between five nodes. */
  void slowNetwork() throws Exception {
    try (TestCluster cluster = new TestCluster(root, NODES, 0).start()) {
      long term = cluster.leader().log.term();
      cluster.slow(cluster.nodes, cluster.nodes, new Latency(60, 180, 0.03));
      List<Long> gapsMillis = new ArrayList<>();
      for (long endNanos = System.nanoTime() + 30_000_000_000L; System.nanoTime() < endNanos; ) {
        long startNanos = System.nanoTime();
        cluster.commit(1);
        gapsMillis.add((System.nanoTime() - startNanos) / 1_000_000);
      }
      System.out.printf(
          "%d commits in turn, %d new terms, longest gap %d ms%n",
          gapsMillis.size(), cluster.leader().log.term() - term, Collections.max(gapsMillis));
    }
  }

  void bulk() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(root, 3).start()) {
      long term = cluster.leader().number("term");
      cluster.tellAll("load 25 " + (4 << 20));
      long largestBytes = 0;
      for (int second = 0; second < 40; second++) {
        Thread.sleep(1_000);
        largestBytes = Math.max(largestBytes, size(cluster.nodes.getFirst().home.resolve("log")));
      }
      Node leader = cluster.leader();
      System.out.printf(
          "4 MiB entries, 25 a second: %s; largest log %d MiB; elections %d%n",
          leader.ask("latency"), largestBytes >> 20, leader.number("term") - term);
    }
  }

  void snapshots() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(root, 3).start()) {
      Node leader = cluster.leader();
      writeTables(leader.home.resolve("tables"), 48);
      cluster.tellAll("load 5000 200");
      Thread.sleep(15_000);
      cluster.tellAll("load 1000 200");
      leader.ask("compact");
      watch(cluster, "with snapshots of 3 GiB", 30);

      Node empty = cluster.others(leader).getFirst();
      empty.kill();
      FileUtils.deleteDirectory(empty.home.resolve("log").toFile());
      leader.ask("compact");
      leader.ask("latency");
      long startNanos = System.nanoTime();
      empty.start();
      await().atMost(Duration.ofMinutes(5)).until(() -> empty.is("open"));
      System.out.printf(
          "empty node open after %d ms; leader meanwhile: %s%n",
          (System.nanoTime() - startNanos) / 1_000_000, leader.ask("latency"));
    }
  }

  private static void watch(ProcessCluster cluster, String title, int seconds) throws Exception {
    Node leader = cluster.leader();
    long term = leader.number("term");
    long cpuMillis = leader.cpuMillis();
    cluster.tellAll("latency");
    leader.ask("width");
    Thread.sleep(seconds * 1_000L);
    System.out.printf(
        "%s%n  leader   %s%n  follower %s%n  now()    %s%n  leader's CPU %d%%, elections %d, load %s%n",
        title,
        leader.ask("latency"),
        cluster.others(leader).getFirst().ask("latency"),
        leader.ask("width"),
        (leader.cpuMillis() - cpuMillis) / seconds / 10,
        leader.number("term") - term,
        Files.readString(Path.of("/proc/loadavg")).substring(0, 5));
  }

  private static void writeTables(Path directory, int count) throws IOException {
    byte[] table = new byte[64 << 20];
    new Random(1).nextBytes(table);
    for (int i = 0; i < count; i++) {
      try (OutputStream out = Files.newOutputStream(directory.resolve(i + ".sst"))) {
        out.write(table);
      }
    }
  }

  /** Files come and go while it is measured. */
  private static long size(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Arrays.stream(children).mapToLong(child -> size(child.toPath())).sum();
  }
}
