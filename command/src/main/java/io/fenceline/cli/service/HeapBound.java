package io.fenceline.cli.service;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps an agent's heap near its live data.
 *
 * <p>The serial collector grows the old generation to the heap's limit before it collects there,
 * and has no option against that. The limit must be high, for a crowd of open tickets. So whatever
 * outlived two young collections would stay, and a busy agent would slowly take all of it.
 */
final class HeapBound {
  private static final long LEAST_GARBAGE_BYTES = 16 << 20;

  private final LongSupplier usedBytes;
  private final Runnable collect;
  private long liveBytes;

  HeapBound(LongSupplier usedBytes, Runnable collect) {
    this.usedBytes = usedBytes;
    this.collect = collect;
    liveBytes = usedBytes.getAsLong();
  }

  /** Never returns. A process that embeds an agent decides about its heap for itself. */
  static void keep() throws InterruptedException {
    Runtime runtime = Runtime.getRuntime();
    var bound = new HeapBound(() -> runtime.totalMemory() - runtime.freeMemory(), System::gc);
    while (true) {
      Thread.sleep(Duration.ofSeconds(1));
      bound.look();
    }
  }

  /** Each collection is paid for by at least as much garbage as there is live data to mark. */
  void look() {
    long used = usedBytes.getAsLong();
    if (used - liveBytes > Math.max(liveBytes, LEAST_GARBAGE_BYTES)) {
      collect.run();
      liveBytes = usedBytes.getAsLong();
    }
  }
}
