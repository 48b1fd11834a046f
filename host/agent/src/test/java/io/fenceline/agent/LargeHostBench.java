package io.fenceline.agent;

import io.fenceline.base.Addresses;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Child;
import io.fenceline.harness.Directories;
import io.fenceline.harness.JavaCommand;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.PackedCells;
import io.fenceline.protocol.pb.TablePart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One host with a large table, under a fake log: its start, its memory, what it costs a worker, and
 * the replacement of its agent. The agents and the worker are processes. It takes the number of
 * grants, of which a quarter have been revoked. The property "brief" leaves out the cost of a
 * storm.
 *
 * <p>With the variable EVIDENCE, the agents keep their table on disk.
 */
public final class LargeHostBench {
  private static final int PAGE_CELLS = 1 << 16;
  private static final int[] PAGE =
      new SplittableRandom(1).ints(PAGE_CELLS, -8, 4).map(n -> Math.max(0, n)).toArray();
  private static final int FEEDS_A_SECOND = 667;

  private final LiveHost host;
  private final Path home;
  private final List<Child> children = new ArrayList<>();
  private final AtomicLong mostUnreported = new AtomicLong();
  private volatile int revokesAFeed;

  private LargeHostBench(LiveHost host, Path home) {
    this.host = host;
    this.home = home;
  }

  public static void main(String[] args) throws Exception {
    Path home = Files.createTempDirectory("host");
    try (LiveHost host = new LiveHost(home.resolve("run"), 1, Pace.DEFAULT)) {
      host.agent().halt();
      var bench = new LargeHostBench(host, home);
      try {
        bench.run(Integer.parseInt(args[0]));
      } finally {
        bench.children.forEach(Child::kill);
      }
    } finally {
      Directories.delete(home);
    }
  }

  private void run(int grants) throws Exception {
    host.log.allowPacking();
    host.log.sendTicketKey();
    host.log.startFrom(tableOf(grants));
    host.options().credential().save(Files.createDirectory(home.resolve("credential")));
    long startNanos = System.nanoTime();
    Child agent = agent();
    await(agent, "serving");
    IO.println("A new host serves after %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));
    IO.println(memoryOf(agent));

    Child worker =
        start(JavaCommand.COMPONENT.forMain(Work.class.getName(), host.directory, grants));
    await(worker, "leased");
    Thread.ofPlatform().daemon().start(() -> revoke(grants));
    for (int revokes : Boolean.getBoolean("brief") ? new int[] {0} : new int[] {1, 1, 1, 0}) {
      revokesAFeed = revokes;
      double agentBefore = seconds(agent);
      double workerBefore = seconds(worker);
      String result = worker.ask("10");
      double ofAgent = seconds(agent) - agentBefore;
      double ofWorker = seconds(worker) - workerBefore;
      IO.println(
          "%d revokes a second: the agent %.1f%% of a core; work is %.1f%% of both's CPU; %s"
              .formatted(
                  revokes * FEEDS_A_SECOND,
                  10 * ofAgent,
                  Integer.parseInt(result.split(" ", 2)[0]) / 10.0 / (ofAgent + ofWorker),
                  result));
    }
    IO.println(memoryOf(agent));

    revokesAFeed = 15;
    for (String signal : List.of("TERM", "TERM", "KILL")) {
      Child standby = agent();
      await(standby, "ready");
      worker.tell("4");
      mostUnreported.set(0);
      agent.signal(signal);
      IO.println("A standby takes over after " + signal + ": " + worker.reply());
      IO.println(
          "  the slowest report took %d ms"
              .formatted(1_000 * mostUnreported.get() / revokesAFeed / FEEDS_A_SECOND));
      agent = standby;
    }
    IO.println(memoryOf(agent));
    worker.tell("8");
    agent.kill();
    var unused = agent();
    IO.println("A restart without a standby: " + worker.reply());
  }

  private static List<TablePart> tableOf(int grants) {
    CellPacker packer = new CellPacker();
    for (int cell = 0; cell < PAGE_CELLS; cell++) {
      packer.add(cell, PAGE[cell]);
    }
    PackedCells page = packer.pack();
    var part = TablePart.newBuilder().setGrantCount(grants).setAppCount(FakeLog.APPS);
    List<TablePart> parts = new ArrayList<>();
    for (int first = 0; first <= grants - PAGE_CELLS; first += PAGE_CELLS) {
      PackedCells.Builder moved = page.toBuilder();
      for (var run : moved.getRunsBuilderList()) {
        run.setStart(run.getStart() + first);
      }
      parts.add(part.setPacked(moved).build());
    }
    parts.add(part.clearPacked().setLast(true).setPosition(1).setDigest(1).build());
    return parts;
  }

  /** It revokes odd grants, and the worker has even ones. */
  private void revoke(int grants) {
    var random = new SplittableRandom(2);
    for (long due = System.nanoTime(); ; due += 1_000_000_000 / FEEDS_A_SECOND) {
      LockSupport.parkNanos(due - System.nanoTime());
      int[] cells = random.ints(revokesAFeed, 0, grants - 1).map(cell -> cell | 1).toArray();
      if (cells.length > 0) {
        mostUnreported.accumulateAndGet(
            host.log.revoke(cells) - host.log.report().getThrough(), Math::max);
      }
    }
  }

  private Child agent() throws IOException {
    return start(
        JavaCommand.COMPONENT
            .with(
                "@" + System.getProperty("fenceline.home") + "/bin/agent.options",
                "--sun-misc-unsafe-memory-access=allow")
            .forMain(
                Serve.class.getName(), home, Addresses.format(host.options().logs().getFirst())));
  }

  private Child start(List<String> command) throws IOException {
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    children.add(Child.start(builder));
    return children.getLast();
  }

  private static void await(Child child, String wanted) throws IOException {
    String line = child.reply();
    if (!wanted.equals(line)) {
      throw new AssertionError("not " + wanted + ", but " + line);
    }
  }

  private static double seconds(Child child) {
    return child.process().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private static String memoryOf(Child agent) throws IOException {
    String status = Files.readString(Path.of("/proc/" + agent.process().pid() + "/status"));
    long table = mebibytes(status, "RssShmem");
    return "The agent has %d MiB beside a table of %d, and had at most %d"
        .formatted(mebibytes(status, "VmRSS") - table, table, mebibytes(status, "VmHWM") - table);
  }

  private static long mebibytes(String status, String field) {
    return Long.parseLong(status.replaceAll("(?s).*" + field + ":\\s*(\\d+).*", "$1")) >> 10;
  }

  /** An agent's process. */
  public static final class Serve {
    private Serve() {}

    public static void main(String[] args) throws Exception {
      Path home = Path.of(args[0]);
      var options =
          AgentOptions.of(
                  home.resolve("run"),
                  List.of(Addresses.parse(args[1])),
                  Credential.load(home.resolve("credential")))
              .withEvidence(System.getenv("EVIDENCE") == null ? null : home);
      Agent agent = Agent.takeOver(options, () -> IO.println("ready"));
      Runtime.getRuntime().addShutdownHook(new Thread(agent::close));
      IO.println(agent.awaitServing(Duration.ofMinutes(2)) ? "serving" : agent.status());
      new CountDownLatch(1).await();
    }
  }

  /** A worker's process. It runs effects of 1 ms for as many seconds as each line says. */
  public static final class Work {
    private Work() {}

    public static void main(String[] args) throws Exception {
      int pages = Integer.parseInt(args[1]) / PAGE_CELLS;
      Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), "worker", "bench", "bench"));
      IO.println(guard.awaitLease(LiveHost.PATIENCE) ? "leased" : "no lease");
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        work(guard, pages, System.nanoTime() + Long.parseLong(line) * 1_000_000_000);
      }
    }

    private static void work(Guard guard, int pages, long endNanos) throws InterruptedException {
      var random = new SplittableRandom();
      int done = 0;
      int refused = 0;
      long longestNanos = 0;
      for (long last = System.nanoTime(); System.nanoTime() < endNanos; ) {
        int grant = random.nextInt(pages * PAGE_CELLS) & ~1;
        try {
          guard.run(new Ticket(FakeLog.CLUSTER, grant, 0, PAGE[grant % PAGE_CELLS]), _ -> spin());
          done++;
          longestNanos = Math.max(longestNanos, System.nanoTime() - last);
          last = System.nanoTime();
        } catch (Refused why) {
          if (why.ticket() != null) {
            throw new AssertionError("a current ticket was called revoked", why);
          }
          refused++;
          var unused = guard.awaitLease(LiveHost.PATIENCE);
        }
      }
      IO.println(
          "%d jobs, %d refused, the longest took %d ms"
              .formatted(done, refused, longestNanos / 1_000_000));
    }

    private static void spin() {
      for (long end = System.nanoTime() + 1_000_000; System.nanoTime() < end; ) {
        Thread.onSpinWait();
      }
    }
  }
}
