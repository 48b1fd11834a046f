package io.fenceline.agent;

import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.protocol.pb.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Times one host's part of a receipt, from the feed leaving the log to the report arriving, with
 * real guard processes. Arguments: a directory, the number of guards, and then for each run the
 * tickets that each guard keeps open and the revokes in a feed, such as {@code 500/1}.
 */
public final class RoundsBench {
  private static final int GRANTS = 1_000_000;
  private static final int FEEDS_PER_SECOND = 667;
  private static final int SECONDS = 10;

  private final LiveHost host;
  private final List<Worker> workers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int revokesInAFeed = 1;

  private RoundsBench(LiveHost host) {
    this.host = host;
  }

  public static void main(String[] args) throws Exception {
    try (LiveHost host = new LiveHost(Path.of(args[0]), GRANTS, Pace.DEFAULT)) {
      RoundsBench bench = new RoundsBench(host);
      bench.start(Integer.parseInt(args[1]));
      for (String run : Arrays.copyOfRange(args, 2, args.length)) {
        bench.measure(run);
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

  private void measure(String run) throws Exception {
    int[] counts = Arrays.stream(run.split("/", -1)).mapToInt(Integer::parseInt).toArray();
    for (Worker worker : workers) {
      worker.ask("hold " + counts[0]);
    }
    revokesInAFeed = counts[1];
    Thread.sleep(1_000);
    long before = guardCpuNanos();
    long agentBefore = cpuNanos(ProcessHandle.current().pid(), "fenceline-agent");
    Storm storm = storm(SECONDS);
    long agentNanos = cpuNanos(ProcessHandle.current().pid(), "fenceline-agent") - agentBefore;
    System.out.printf(
        "%-6s %s, guard %.2f%% of a core, agent %.1f%%, load %s%n",
        run,
        storm,
        percentPerGuard(before, SECONDS),
        agentNanos / 1e7 / SECONDS,
        Files.readString(Path.of("/proc/loadavg")).split(" ", -1)[0]);
  }

  /** Open loop, with Poisson arrivals. */
  private Storm storm(int seconds) throws InterruptedException {
    Storm storm =
        new Storm(host.log.state().getPosition(), seconds * FEEDS_PER_SECOND, workers.size());
    host.log.onReport(storm::reported);
    long due = System.nanoTime();
    for (int i = 0; i < storm.nanos.length; i++) {
      due += (long) (random.nextExponential() * 1e9 / FEEDS_PER_SECOND);
      LockSupport.parkNanos(due - System.nanoTime());
      storm.nanos[i] = -System.nanoTime();
      storm.rollCallNanos[i] = storm.nanos[i];
      host.log.revoke(random.ints(revokesInAFeed, SlotLayout.MAX_OPEN_TICKETS, GRANTS).toArray());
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

  private final class Storm {
    final long after;
    final long[] nanos;
    final int guards;
    volatile int complete;
    final long[] rollCallNanos;
    int called;
    long silent;

    Storm(long after, int revokes, int guards) {
      this.after = after;
      this.nanos = new long[revokes];
      this.rollCallNanos = new long[revokes];
      this.guards = guards;
    }

    void reported(Report report) {
      int next = complete;
      for (;
          next < nanos.length && after + next * (long) revokesInAFeed < report.getThrough();
          next++) {
        nanos[next] += System.nanoTime();
      }
      complete = next;
      for (;
          called < complete
              && after + called * (long) revokesInAFeed < report.getAcknowledgedThrough();
          called++) {
        silent += report.getSilentCount();
        rollCallNanos[called] += System.nanoTime();
      }
    }

    @Override
    public String toString() {
      long[] sorted = Arrays.stream(nanos).sorted().toArray();
      return "p50 %.1f, p99 %.1f, max %.1f ms, all answers p99 %.0f ms, silent %.4f%%"
          .formatted(
              sorted[sorted.length / 2] / 1e6,
              sorted[sorted.length * 99 / 100] / 1e6,
              sorted[sorted.length - 1] / 1e6,
              Arrays.stream(rollCallNanos, 0, called).sorted().toArray()[called * 99 / 100] / 1e6,
              100.0 * silent / sorted.length / guards);
    }
  }
}
