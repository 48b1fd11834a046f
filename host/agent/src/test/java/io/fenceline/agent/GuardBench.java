package io.fenceline.agent;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * The cost of an effect, of screening and of taking in revokes, on a table of 100 million grants.
 * Its argument is a directory.
 */
public final class GuardBench {
  private static final int GRANTS = 100_000_000;
  private static final int JOBS = 2_000_000;
  private static final int BATCH = 1_000;
  private static final int RUNS = 5;

  private GuardBench() {}

  public static void main(String[] args) throws Exception {
    try (LiveHost host = new LiveHost(Path.of(args[0]), GRANTS, Pace.DEFAULT)) {
      long start = System.nanoTime();
      Guard guard = host.guard("bench");
      System.out.printf("empty table built and serving: %.2f s%n", secondsSince(start));
      SplittableRandom random = new SplittableRandom(1);
      List<Ticket> jobs = random.ints(JOBS, 0, GRANTS).mapToObj(host.log::ticket).toList();
      for (int run = 0; run < RUNS; run++) {
        System.out.printf(
            "screening %.3f s; direct effect %.2f us; receiver-enforced %.2f us%n",
            screen(guard, jobs),
            effectMicros(guard, jobs, EffectOptions.DEFAULT),
            effectMicros(
                guard,
                jobs,
                EffectOptions.receiverEnforced(Duration.ofMillis(500)).withReceiverClock()));
      }
      intake(host.log, random);
      System.out.printf("jobs that they made stale: %d%n", guard.findRevoked(jobs).cardinality());
      wholeTable(host.log, random);
    }
  }

  private static void intake(FakeLog log, SplittableRandom random) {
    long start = System.nanoTime();
    long last = 0;
    for (int i = 0; i < JOBS / BATCH; i++) {
      last = log.revoke(random.ints(BATCH, 0, GRANTS).toArray());
    }
    awaitReport(log, last);
    System.out.printf("revokes reported: %.0f a second%n", last / secondsSince(start));
  }

  private static void wholeTable(FakeLog log, SplittableRandom random) {
    List<Integer> page = random.ints(100_000, 0, 6).map(die -> die / 5).boxed().toList();
    long start = System.nanoTime();
    awaitReport(log, log.sendWholeTable(page));
    System.out.printf(
        "whole table, a sixth of it revoked, taken in: %.2f s%n", secondsSince(start));
  }

  private static void awaitReport(FakeLog log, long position) {
    while (log.report().getThrough() < position) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private static double screen(Guard guard, List<Ticket> jobs) {
    long start = System.nanoTime();
    if (!guard.findRevoked(jobs).isEmpty()) {
      throw new AssertionError("a valid job was screened out");
    }
    return secondsSince(start);
  }

  private static double effectMicros(Guard guard, List<Ticket> jobs, EffectOptions options)
      throws Refused {
    long start = System.nanoTime();
    for (Ticket job : jobs) {
      guard.run(job, options, _ -> {});
    }
    return secondsSince(start) * 1e6 / jobs.size();
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
