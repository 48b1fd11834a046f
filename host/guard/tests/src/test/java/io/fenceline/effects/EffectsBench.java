package io.fenceline.effects;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.harness.Directories;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** What an empty effect costs, on one thread and on as many as the property "threads" says. */
public final class EffectsBench {
  private static final int THREADS = Integer.getInteger("threads", 4);
  private static final int PASSES = 5;
  private static final long PASS_NANOS = 300_000_000;
  private static final int BATCH = 1_000;
  private static final EffectOptions REMOTE =
      EffectOptions.receiverEnforced(Duration.ofMillis(500)).withReceiverClock();

  private EffectsBench() {}

  private enum Kind {
    /** The timer is armed and disarmed each time. */
    DIRECT,
    /** Another direct permit is open on the thread, so the timer stays as it is. */
    OVERLAPPED,
    RECEIVER,
    CHECK,
    /** No guard: shows what the machine lets the threads do. */
    CLOCK
  }

  public static void main(String[] args) throws Exception {
    ExecutorService platform = Executors.newFixedThreadPool(THREADS);
    ExecutorService virtual = Threads.virtual();
    Path home = Files.createTempDirectory("effects");
    try (TestCluster cluster = new TestCluster(home, 1)) {
      Guard guard = cluster.addHost("host").guard("bench");
      Ticket ticket = cluster.grant("patient", "labs");
      for (Kind kind : Kind.values()) {
        Callable<Double> work = () -> rate(guard, ticket, kind);
        double one = medianRate(platform, 1, work);
        System.out.printf(
            "%-10s %4.0f ns; %d threads do %.2f times as many, and virtual ones %.1f%n",
            kind,
            1e9 / one,
            THREADS,
            medianRate(platform, THREADS, work) / one,
            medianRate(virtual, THREADS, work) / one);
      }
      var plain = EffectOptions.receiverEnforced(Duration.ofMillis(500));
      int count = 0;
      for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; count++) {
        guard.run(ticket, plain, ignored -> {});
      }
      System.out.printf("RECEIVER with no clock: %.1f a second%n", count / 3.0);
    } finally {
      platform.shutdown();
      virtual.shutdown();
      Directories.delete(home);
    }
  }

  private static double medianRate(ExecutorService pool, int threads, Callable<Double> work)
      throws Exception {
    double[] rates = new double[PASSES];
    for (int pass = -4; pass < PASSES; pass++) {
      List<Future<Double>> running = new ArrayList<>();
      for (int i = 0; i < threads; i++) {
        running.add(pool.submit(work));
      }
      double sum = 0;
      for (Future<Double> each : running) {
        sum += each.get();
      }
      rates[Math.max(0, pass)] = sum;
    }
    Arrays.sort(rates);
    return rates[PASSES / 2];
  }

  private static double rate(Guard guard, Ticket ticket, Kind kind) throws Exception {
    long start = System.nanoTime();
    long count = 0;
    for (; System.nanoTime() - start < PASS_NANOS; count += BATCH) {
      batch(guard, ticket, kind);
    }
    return count * 1e9 / (System.nanoTime() - start);
  }

  private static void batch(Guard guard, Ticket ticket, Kind kind) throws Exception {
    List<Ticket> tickets = List.of(ticket);
    try (Permit unused =
        kind == Kind.OVERLAPPED ? guard.begin(ticket, EffectOptions.DEFAULT) : null) {
      for (int i = 0; i < BATCH; i++) {
        switch (kind) {
          case DIRECT, OVERLAPPED -> guard.run(ticket, ignored -> {});
          case RECEIVER -> guard.run(ticket, REMOTE, ignored -> {});
          case CHECK -> guard.check(tickets);
          case CLOCK -> Objects.checkIndex(0, System.nanoTime() | 1);
        }
      }
    }
  }
}
