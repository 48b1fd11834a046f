package io.fenceline.drill;

import static java.util.stream.Collectors.joining;

import io.fenceline.base.LeaseTerms;
import io.fenceline.client.Address;
import io.fenceline.drill.driver.Driver;
import io.fenceline.drill.part.Disk;
import io.fenceline.drill.part.Jvm;
import io.fenceline.drill.part.Secrets;
import io.fenceline.drill.part.Site;
import io.fenceline.drill.workload.Workload;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Runs a drill here: this process is the driver, and starts each of the other parts. */
record OneMachine(Path file, Path out, LeaseTerms lease, TuningOptions tuning) {
  private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

  /** Left alone, each node's heap grows as if it had the machine to itself. */
  private static final List<String> LOG_JVM = List.of("-Xmx4g");

  /** With fewer, the nodes' optimising compilers starve the nodes for longer than a run lasts. */
  private static final int CORES_TO_OPTIMISE_A_NODE = 2;

  private static final int PORTS_PER_PART = Site.Port.values().length;
  private static final int EXIT_SECONDS = 10;

  /** Hosts start a few at a time, as hundreds of starting JVMs would starve the log nodes. */
  private static final int MIN_STARTING_HOSTS = 8;

  void run() throws IOException, InterruptedException {
    Workload workload = Workload.read(file);
    DrillCommand.requireNoHistory(out);
    Footprint.requireRoom(Footprint.ofAll(workload));
    Path data = Files.createTempDirectory(Files.createDirectories(out), "data-");
    int firstFeeder = 1 + workload.logNodes();
    List<Address> addresses = freeAddresses(firstFeeder + workload.fleet().feeders());
    List<Process> parts = new CopyOnWriteArrayList<>();
    Thread onInterrupt = new Thread(() -> cleanUp(parts, data));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      Site site =
          new Site(
              workload,
              DrillCommand.sha256(file),
              addresses.subList(1, firstFeeder),
              addresses.subList(firstFeeder, addresses.size()),
              addresses.getFirst(),
              null,
              "",
              Secrets.create(data.resolve("secrets"), workload, lease),
              tuning.of(workload),
              data,
              out,
              true);
      try (Driver driver = new Driver(site)) {
        for (int node = 0; node < workload.logNodes(); node++) {
          parts.add(start(site, driver, "log", node));
        }
        for (int feeder = 0; feeder < workload.fleet().feeders(); feeder++) {
          parts.add(start(site, driver, "feeder", feeder));
        }
        List<Process> hosts = new ArrayList<>();
        driver.run(() -> {
          int atOnce = Math.max(MIN_STARTING_HOSTS, Runtime.getRuntime().availableProcessors() / 2);
          while (hosts.size() < Math.min(workload.fleet().hosts(), driver.readyHosts() + atOnce)) {
            hosts.add(start(site, driver, "host", hosts.size()));
            parts.add(hosts.getLast());
          }
        });
      }
    } finally {
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
      cleanUp(parts, data);
    }
  }

  private static void cleanUp(List<Process> parts, Path data) {
    parts.forEach(Process::destroy);
    for (Process part : parts) {
      part.onExit().completeOnTimeout(part, EXIT_SECONDS, TimeUnit.SECONDS).join();
      part.destroyForcibly();
    }
    Disk.deleteOrSay(data);
  }

  /** Loopback addresses with free ports behind each. */
  static List<Address> freeAddresses(int count) {
    int first = FreePorts.inARow(count * PORTS_PER_PART);
    return IntStream.range(0, count)
        .mapToObj(i -> new Address("127.0.0.1", first + i * PORTS_PER_PART))
        .toList();
  }

  private Process start(Site site, Driver driver, String role, int index) throws IOException {
    Path output = out.resolve("logs").resolve("part-" + role + "-" + index + ".log");
    List<Object> arguments = new ArrayList<>(List.of("part", file, "--beside-driver"));
    arguments.addAll(List.of("--role", role, "--index", index, "--driver", site.driver()));
    arguments.add("--logs=" + site.logs().stream().map(Address::toString).collect(joining(",")));
    site.feeders().forEach(feeder -> arguments.add("--feeders=" + feeder));
    arguments.addAll(List.of("--secrets", site.secrets().files().directory()));
    arguments.addAll(List.of("--data", site.data(), "--out", out));
    LOG_JVM.forEach(option -> arguments.add("--log-jvm=" + option));
    int cores = Runtime.getRuntime().availableProcessors();
    if (cores < CORES_TO_OPTIMISE_A_NODE * site.workload().logNodes()) {
      arguments.addAll(List.of("--log-jvm=" + QUICK_COMPILER, "--agent-jvm=" + QUICK_COMPILER));
    }
    arguments.addAll(tuning.asArguments());
    Process part =
        Jvm.of(Jvm.optionsIn("drill-part.options"), DrillCommand.class, output)
            .command(arguments.toArray())
            .start();
    var unused =
        part.onExit()
            .thenRun(() -> {
              if (part.exitValue() != 0) {
                driver.fail("a part has ended with status " + part.exitValue() + "; see " + output);
              }
            });
    return part;
  }
}
