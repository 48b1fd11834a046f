package io.fenceline.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds out whether a part of the benchmark was itself the limit. Many hosts share a thread here,
 * and once that is always busy, the run shows how the log meets slow hosts and not its capacity.
 */
final class ThreadLoad {
  static final double SATURATED = 0.8;
  private static final Pattern OF_THE_JVM = Pattern.compile("C[12] Compiler|GC Thread|ZWorker");

  private ThreadLoad() {}

  /** The largest share of the measured time in which one thread ran or waited for a core. */
  static double busiest(FleetPlan plan) throws IOException, InterruptedException {
    plan.sleepUntil(plan.warmupMillis());
    long startNanos = System.nanoTime();
    Map<Path, Long> before = runnableNanos();
    plan.sleepUntil(plan.millis());
    long most =
        runnableNanos().entrySet().stream()
            .mapToLong(thread -> thread.getValue() - before.getOrDefault(thread.getKey(), 0L))
            .max()
            .orElse(0);
    return Report.rounded((double) most / (System.nanoTime() - startNanos));
  }

  private static Map<Path, Long> runnableNanos() throws IOException {
    Map<Path, Long> nanos = new HashMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (!OF_THE_JVM.matcher(Files.readString(thread.resolve("comm"))).lookingAt()) {
            String[] times = Files.readString(thread.resolve("schedstat")).split(" ", 3);
            nanos.put(thread, Long.parseLong(times[0]) + Long.parseLong(times[1]));
          }
        } catch (IOException e) {
          if (Files.exists(thread)) {
            throw e;
          }
        }
      }
    }
    return nanos;
  }
}
