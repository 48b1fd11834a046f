package io.fenceline.example.effects;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Directories;
import io.fenceline.harness.Threads;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestCluster;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;

/** Times receipts that meet an open effect, for each way in which an effect learns of its abort. */
final class AbortBench {
  private static final int ROUNDS = 25;

  private AbortBench() {}

  public static void main(String[] args) throws Exception {
    Path home = Files.createTempDirectory("aborts");
    try (TestCluster cluster = new TestCluster(home, 1)) {
      Guard guard = cluster.addHost("host").guard("bench");
      for (String name : new String[] {"warm-up", "no effect"}) {
        time(cluster, guard, name, permit -> {});
      }
      time(cluster, guard, "sleeps", permit -> Thread.sleep(10_000));
      time(cluster, guard, "calls check", permit -> repeat(() -> permit.check()));
      time(
          cluster,
          guard,
          "writes to a channel",
          permit -> {
            try (var file = FileChannel.open(Path.of("/dev/zero"), StandardOpenOption.WRITE)) {
              repeat(() -> file.write(ByteBuffer.allocate(1)));
            }
          });
      time(
          cluster,
          guard,
          "polls its interrupt",
          permit -> {
            while (!Thread.currentThread().isInterrupted()) {
              Thread.onSpinWait();
            }
          });
    } finally {
      Directories.delete(home);
    }
  }

  private interface Step {
    void run() throws Exception;
  }

  private static void repeat(Step step) throws Exception {
    while (true) {
      step.run();
    }
  }

  private static void time(
      TestCluster cluster, Guard guard, String name, Guard.Effect<Exception> effect)
      throws InterruptedException {
    double[] millis = new double[ROUNDS];
    for (int i = 0; i < ROUNDS; i++) {
      Ticket ticket = cluster.grant(name + i, "labs");
      CountDownLatch begun = new CountDownLatch(1);
      Thread worker = Threads.start(() -> work(guard, ticket, begun, effect));
      begun.await();
      Thread.sleep(20);
      long start = System.nanoTime();
      cluster.client().revoke(new Target(name + i, TestCluster.APP, "labs")).await();
      millis[i] = (System.nanoTime() - start) / 1e6;
      worker.join();
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-22s median %6.1f ms, worst %6.1f ms%n", name, millis[ROUNDS / 2], millis[ROUNDS - 1]);
  }

  private static void work(
      Guard guard, Ticket ticket, CountDownLatch begun, Guard.Effect<Exception> effect) {
    try {
      guard.<Exception>run(
          ticket,
          permit -> {
            begun.countDown();
            effect.perform(permit);
          });
    } catch (Refused aborted) {
      begun.countDown();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
