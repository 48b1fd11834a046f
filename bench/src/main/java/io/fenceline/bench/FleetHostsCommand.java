package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.agent.AgentThreads;
import io.fenceline.api.ClusterFiles;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import io.fenceline.protocol.Addresses;
import io.fenceline.protocol.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Each agent has its own credential, connections, table and lease; they share only the process. */
@Command(
    name = "fleet-hosts",
    description = "One machine's share of a large fleet. Counts the guards that can work.")
final class FleetHostsCommand implements Callable<Integer> {
  static final int SAMPLE_MILLIS = 100;
  private static final int STARTERS = 8;

  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--cluster", required = true, description = "A copy of what init made.")
  Path cluster = Path.of("");

  @Option(names = "--directory", required = true, description = "For the hosts' tables and slots.")
  Path directory = Path.of("");

  @Option(names = "--index", required = true, description = "Which machine this is, from 0.")
  int index;

  @Option(names = "--agents", description = "Agents on this machine.")
  int agents = 250;

  @Option(names = "--guards", description = "Guards for each agent.")
  int guardsPerAgent = 10;

  @Option(names = "--start", required = true, description = Schedule.START_HELP)
  long startEpochSeconds;

  @Option(names = "--cold", description = "Start the agents then too, instead of at once.")
  boolean cold;

  @Override
  public Integer call() throws Exception {
    ClusterFiles files = ClusterFiles.open(cluster);
    Ticket ticket;
    try (FencelineClient client = FencelineClient.open(files.profile())) {
      Grant kept = Grant.of("never-revoked", "bench", "records");
      ticket = Ticket.parse(FencelineClient.await(client.grant(kept)));
    }
    List<AgentOptions> hosts = hosts(files);
    List<Guard> guards = new ArrayList<>();
    for (AgentOptions host : hosts) {
      for (int i = 0; i < guardsPerAgent; i++) {
        guards.add(Guard.open(GuardOptions.of(host.directory(), "worker-" + i, "cache", "bench")));
      }
    }
    Instant start = Instant.ofEpochSecond(startEpochSeconds);
    if (cold) {
      Schedule.sleepUntil(start);
    }
    // They end with the process, as a host that is switched off would.
    ClosedLoop.forCalls(agents, STARTERS, (_, n) -> Agent.start(hosts.get((int) n)));
    System.out.println(sample(guards, ticket, start));
    return 0;
  }

  private List<AgentOptions> hosts(ClusterFiles files) throws IOException {
    var logs = files.configs().stream().map(c -> Addresses.resolve(c.agentListen())).toList();
    AgentThreads threads = new AgentThreads(Runtime.getRuntime().availableProcessors());
    Authority authority = Authority.load(cluster.resolve("secrets"));
    return IntStream.range(index * agents, (index + 1) * agents)
        .parallel()
        .mapToObj(number -> "host-" + startEpochSeconds + "-" + number)
        .map(name -> AgentOptions.of(directory.resolve(name), logs, authority.issueHost(name)))
        .map(host -> host.withThreads(threads))
        .toList();
  }

  /** Runs one effect under each guard in every sample. A sample that comes too late counts -1. */
  private ObjectNode sample(List<Guard> guards, Ticket ticket, Instant start)
      throws InterruptedException {
    ObjectNode report = Report.of("fleet-hosts").put("agents", agents).put("guards", guards.size());
    ArrayNode working = report.putArray("working");
    Schedule.sleepUntil(start);
    long cpuBefore = Report.cpuNanos(ProcessHandle.current());
    int seconds = schedule.warmupSeconds + schedule.seconds;
    for (long millis = 0; millis < seconds * 1_000L; millis += SAMPLE_MILLIS) {
      Schedule.sleepUntil(start.plusMillis(millis));
      boolean late = Instant.now().isAfter(start.plusMillis(millis + SAMPLE_MILLIS));
      working.add(late ? -1 : guards.stream().filter(guard -> works(guard, ticket)).count());
    }
    long cpuNanos = Report.cpuNanos(ProcessHandle.current()) - cpuBefore;
    schedule.sleepUntilOver(startEpochSeconds);
    return report.put("cores", Report.rounded(cpuNanos / 1e9 / seconds));
  }

  private static boolean works(Guard guard, Ticket ticket) {
    try {
      if (!guard.awaitLease(Duration.ZERO)) {
        return false;
      }
      guard.run(ticket, _ -> {});
      return true;
    } catch (Refused refused) {
      if (refused.reason() == Refused.Reason.REVOKED) {
        throw new IllegalStateException("a ticket that nobody revoked was refused", refused);
      }
      return false;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
