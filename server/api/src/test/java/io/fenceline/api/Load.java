package io.fenceline.api;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/**
 * The latencies, in order of size, of calls that were made on a schedule whatever their answers.
 */
record Load(List<Long> nanos) {
  static Load run(int perSecond, Duration length, IntFunction<CompletableFuture<?>> call) {
    List<CompletableFuture<Long>> calls = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int i = 0; i < perSecond * length.toSeconds(); i++) {
      long dueNanos = startNanos + SECONDS.toNanos(i) / perSecond;
      while (System.nanoTime() - dueNanos < 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      calls.add(call.apply(i).thenApply(_ -> System.nanoTime() - dueNanos));
    }
    return new Load(calls.stream().map(CompletableFuture::join).sorted().toList());
  }

  double millisAt(double share) {
    return nanos.get((int) Math.ceil(share * nanos.size()) - 1) / 1e6;
  }

  @Override
  public String toString() {
    return "p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f ms (%d calls)"
        .formatted(millisAt(0.5), millisAt(0.99), millisAt(0.999), millisAt(1), nanos.size());
  }
}
