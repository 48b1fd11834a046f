package io.fenceline.bench;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Many registered components in one process, each a real guard with a slot and a thread. */
final class Guards implements AutoCloseable {
  private final List<Guard> guards = new ArrayList<>();

  void add(Path sharedDirectory, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      String name = "bench-" + guards.size();
      guards.add(Guard.open(GuardOptions.of(sharedDirectory, name, "cache", "bench")));
    }
  }

  void awaitLeases() throws InterruptedException {
    for (Guard guard : guards) {
      if (!guard.awaitLease(Duration.ofMinutes(1))) {
        throw new IllegalStateException("a guard got no lease");
      }
    }
  }

  long countWithoutLease() throws InterruptedException {
    long count = 0;
    for (Guard guard : guards) {
      count += guard.awaitLease(Duration.ZERO) ? 0 : 1;
    }
    return count;
  }

  /** Watches them for so long, and returns the mean time for which one had no lease. */
  double millisWithoutLease(Duration period) throws InterruptedException {
    double lostNanos = 0;
    long startNanos = System.nanoTime();
    for (long last = startNanos; last - startNanos < period.toNanos(); ) {
      Thread.sleep(FleetHostsCommand.SAMPLE_MILLIS);
      long now = System.nanoTime();
      lostNanos += (double) countWithoutLease() * (now - last);
      last = now;
    }
    return lostNanos / 1e6 / Math.max(1, guards.size());
  }

  Guard any() {
    if (guards.isEmpty()) {
      throw new IllegalArgumentException("this needs a guard here: give --shared");
    }
    return guards.getFirst();
  }

  /** Has every guard try every ticket, and returns how many tries there were. */
  long requireRefusals(List<Ticket> revoked) {
    for (Guard guard : guards) {
      for (Ticket ticket : revoked) {
        if (!isRefusedAsRevoked(guard, ticket)) {
          throw new IllegalStateException("a revoked ticket was not refused as revoked");
        }
      }
    }
    return (long) guards.size() * revoked.size();
  }

  private static boolean isRefusedAsRevoked(Guard guard, Ticket ticket) {
    try {
      guard.run(ticket, _ -> {});
      return false;
    } catch (Refused refused) {
      return refused.reason() == Refused.Reason.REVOKED;
    }
  }

  @Override
  public void close() {
    guards.parallelStream().forEach(Guard::close);
  }
}
