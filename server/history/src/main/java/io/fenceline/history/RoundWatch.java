package io.fenceline.history;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a round of archiving is stuck, as on a mount that has stopped answering. A sound round
 * may take many minutes, so what counts is that its thread uses under a hundredth of a processor.
 */
final class RoundWatch {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private @Nullable Thread running;
  private long cpuNanos;
  private long movedNanos;

  /** Runs a round on the caller's thread. */
  void run(Runnable round) {
    watch(Thread.currentThread());
    try {
      round.run();
    } finally {
      watch(null);
    }
  }

  /** It can tell only if it is asked more than once. */
  synchronized Optional<String> trouble() {
    if (running == null) {
      return Optional.empty();
    }
    long used = threads.getThreadCpuTime(running.threadId()) - cpuNanos;
    if (used > Math.max(System.nanoTime() - movedNanos, PATIENCE.toNanos()) / 100) {
      cpuNanos += used;
      movedNanos = System.nanoTime();
    }
    return System.nanoTime() - movedNanos < PATIENCE.toNanos()
        ? Optional.empty()
        : Optional.of("archiving is stuck; has the mount of a directory stopped answering?");
  }

  private synchronized void watch(@Nullable Thread thread) {
    running = thread;
    cpuNanos = threads.getCurrentThreadCpuTime();
    movedNanos = System.nanoTime();
  }
}
