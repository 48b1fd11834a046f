package io.fenceline.agent;

import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Times one host's part of a receipt, from the feed leaving the log to the report arriving, with
 * real guard processes. Arguments: a directory, the number of guards, then pairs of round spacing
 * and grace in milliseconds, such as {@code 4/30}.
 */
public final class RoundsBench {
  private static final int GRANTS = 1_000_000;
  private static final int REVOKES_PER_SECOND = 667;
  private static final int SECONDS = 10;

  private final LiveHost host;
  private final List<Worker> workers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  private RoundsBench(LiveHost host) {
    this.host = host;
  }

  public static void main(String[] args) throws Exception {
    try (LiveHost host = new LiveHost(Path.of(args[0]), GRANTS, Pace.DEFAULT)) {
      RoundsBench bench = new RoundsBench(host);
      bench.start(Integer.parseInt(args[1]));
      for (String pace : Arrays.copyOfRange(args, 2, args.length)) {
        bench.measure(pace);
      }
    }
  }

  private void start(int guards) throws Exception {
    while (workers.size() < guards) {
      int first = workers.size();
      for (int i = first; i < Math.min(guards, first + 16); i++) {
        workers.add(host.worker("w" + i));
      }
      for (Worker worker : workers.subList(first, workers.size())) {
        worker.leased();
      }
    }
    storm(SECONDS);
    long before = guardCpuNanos();
    Thread.sleep(5_000);
    System.out.printf("no revokes: %.3f%% of a core a guard%n", percentPerGuard(before, 5));
    for (Worker worker : workers) {
      worker.ask("work " + host.log.ticket(0));
    }
    storm(SECONDS);
  }

  private void measure(String pace) throws Exception {
    long[] millis = Arrays.stream(pace.split("/", -1)).mapToLong(Long::parseLong).toArray();
    host.restartAgent(new Pace(Duration.ofMillis(millis[0]), Duration.ofMillis(millis[1])));
    Thread.sleep(1_000);
    long before = guardCpuNanos();
    long agentBefore = cpuNanos(ProcessHandle.current().pid(), "fenceline-agent");
    Storm storm = storm(SECONDS);
    long agentNanos = cpuNanos(ProcessHandle.current().pid(), "fenceline-agent") - agentBefore;
    System.out.printf(
        "%-6s %s, guard %.2f%% of a core, agent %.1f%%, load %s%n",
        pace,
        storm,
        percentPerGuard(before, SECONDS),
        agentNanos / 1e7 / SECONDS,
        Files.readString(Path.of("/proc/loadavg")).split(" ", -1)[0]);
  }

  /** Open loop, with Poisson arrivals. */
  private Storm storm(int seconds) throws InterruptedException {
    Storm storm =
        new Storm(host.log.state().getPosition(), seconds * REVOKES_PER_SECOND, workers.size());
    host.log.onReport(storm::reported);
    long due = System.nanoTime();
    for (int i = 0; i < storm.nanos.length; i++) {
      due += (long) (random.nextExponential() * 1e9 / REVOKES_PER_SECOND);
      LockSupport.parkNanos(due - System.nanoTime());
      storm.nanos[i] = -System.nanoTime();
      host.log.revoke(random.nextInt(1, GRANTS));
    }
    while (storm.complete < storm.nanos.length) {
      Thread.sleep(10);
    }
    return storm;
  }

  private double percentPerGuard(long beforeNanos, int seconds) throws IOException {
    return (guardCpuNanos() - beforeNanos) / 1e7 / seconds / workers.size();
  }

  private long guardCpuNanos() throws IOException {
    long sum = 0;
    for (Worker worker : workers) {
      sum += cpuNanos(worker.process.pid(), "fenceline-guard");
    }
    return sum;
  }

  private static long cpuNanos(long pid, String thread) throws IOException {
    try (var tasks = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
      for (Path task : tasks) {
        if (Files.readString(task.resolve("comm")).startsWith(thread)) {
          return Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", -1)[0]);
        }
      }
    }
    throw new IOException("process " + pid + " has no thread " + thread);
  }

  private static final class Storm {
    final long after;
    final long[] nanos;
    final int guards;
    volatile int complete;
    long barred;

    Storm(long after, int revokes, int guards) {
      this.after = after;
      this.nanos = new long[revokes];
      this.guards = guards;
    }

    void reported(Report report) {
      int next = complete;
      for (; next < nanos.length && after + next < report.getThrough(); next++) {
        long revoke = after + next + 1;
        List<Laggard> behind =
            report.getLaggardsList().stream()
                .filter(each -> each.getAcknowledgedThrough() < revoke)
                .toList();
        if (behind.stream().anyMatch(each -> each.getCause() == Cause.CAUSE_UNSPECIFIED)) {
          break;
        }
        barred += behind.size();
        nanos[next] += System.nanoTime();
      }
      complete = next;
    }

    @Override
    public String toString() {
      long[] sorted = Arrays.stream(nanos).sorted().toArray();
      return "p50 %.1f, p99 %.1f, max %.1f ms, barred %.4f%%"
          .formatted(
              sorted[sorted.length / 2] / 1e6,
              sorted[sorted.length * 99 / 100] / 1e6,
              sorted[sorted.length - 1] / 1e6,
              100.0 * barred / sorted.length / guards);
    }
  }
}
