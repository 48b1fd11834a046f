package io.fenceline.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.agent.AgentThreads;
import io.fenceline.api.ClusterFiles;
import io.fenceline.base.Addresses;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Threads;
import io.fenceline.protocol.Authority;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Each agent has its own credential, connections, table and lease; they share only the process. */
@Command(
    name = "fleet-hosts",
    description = "One machine's share of a large fleet. Counts the guards that can work.")
final class FleetHostsCommand implements Callable<Integer> {
  static final int SAMPLE_MILLIS = 20;
  private static final int STARTERS = 8;
  private static final int SETTLE_MILLIS = 2_000;
  private static final int FOLLOWED_AGENTS = 16;

  /** A guard that keeps its lease runs its effects in one of this many samples. */
  private static final int SAMPLES_PER_CHECK = 10;

  private static final int CHECKS_ON_RETURN = 4;

  @Mixin final FleetPlan plan = new FleetPlan();

  @Option(names = "--directory", required = true, description = "For the hosts' tables and slots.")
  Path directory = Path.of("");

  @Option(names = "--index", required = true, description = "Which machine this is, from 0.")
  int index;

  @Option(names = "--agents", description = "Agents on this machine.")
  int agents = 250;

  @Option(
      names = "--stall-every-s",
      description = {
        "Each agent stalls this often on average, for 50 ms at the median and 300 ms at p99.",
        "With 0, none does."
      })
  double stallEverySeconds;

  @Option(names = "--cold", description = "Start the agents at the start, instead of at once.")
  boolean cold;

  @Option(names = "--feeders", split = ",", description = "The addresses of the fleet's feeders.")
  List<String> feeders = List.of();

  private final Map<Integer, Agent> running = new ConcurrentHashMap<>();
  private final LongAdder stalls = new LongAdder();
  private final List<Future<?>> departures = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    ClusterFiles files = ClusterFiles.open(plan.cluster);
    List<InetSocketAddress> logs = plan.logs();
    List<AgentOptions> hosts = hosts(logs);
    long beganMillis = plan.nowMillis();
    FleetStages stages = new FleetStages(plan);
    Future<?> started = Threads.submit(() -> start(hosts, stages));
    // A guard polls while its agent is not serving, and thousands of them would starve the agents.
    if (!cold) {
      started.get();
    }
    List<Guard> guards = openGuards(hosts);
    long setUpMillis = plan.nowMillis() - beganMillis;
    Future<List<FleetProbe.Cut>> cuts = Threads.submit(new FleetProbe(plan, logs)::watch);
    Future<Double> busiest = Threads.submit(() -> ThreadLoad.busiest(plan));
    FleetChecks checks = new FleetChecks(tickets(files), plan::nowMillis);

    ObjectNode report = Report.of("fleet-hosts").put("agents", agents).put("guards", guards.size());
    report.put("set_up_ms", setUpMillis);
    plan.start.ready("hosts-" + index);
    // Otherwise the first young collection copies every agent, and stops them all meanwhile.
    plan.sleepUntil(-SETTLE_MILLIS);
    System.gc();
    sample(guards, checks, report);
    started.get();
    checks.putInto(report);
    report.put("busiest_thread", busiest.get()).put("stalls", stalls.sum());
    for (Future<?> departure : departures) {
      departure.get();
    }
    stages.addTo(report.putArray("returns"));
    ArrayNode cutList = report.putArray("cuts");
    if (cold) {
      cutList.addObject().put("began_ms", 0).put("healed_ms", 0);
    }
    for (FleetProbe.Cut cut : cuts.get()) {
      cutList.addObject().put("began_ms", cut.beganMillis()).put("healed_ms", cut.healedMillis());
    }
    System.out.println(report);
    plan.schedule.sleepUntilOver(plan.start.epochSeconds());
    return checks.wrongRefusals() == 0 ? 0 : 1;
  }

  private List<AgentOptions> hosts(List<InetSocketAddress> logs) throws IOException {
    AgentThreads threads = new AgentThreads(Runtime.getRuntime().availableProcessors());
    Authority authority = plan.authority();
    return IntStream.range(index * agents, (index + 1) * agents)
        .parallel()
        .mapToObj(number -> {
          String name = "host-" + plan.start.plannedEpochSeconds + "-" + number;
          return stalling(
              AgentOptions.of(directory.resolve(name), logs, authority.issueHost(name))
                  // Thousands of hosts share this process, which cannot give each a thread and a
                  // file.
                  .withEvidence(null)
                  .withSite(plan.site)
                  .withFeeders(feeders.stream().map(Addresses::parse).toList()),
              number,
              threads);
        })
        .toList();
  }

  /** A host that is to stall keeps a thread of its own, so that no other stalls with it. */
  private AgentOptions stalling(AgentOptions host, int number, AgentThreads shared) {
    if (stallEverySeconds > 0) {
      var own =
          StallingClock.draw(new SplittableRandom(number), stallEverySeconds * 1e3, plan.millis());
      if (!own.isEmpty()) {
        stalls.add(own.size());
        return host.withClock(new StallingClock(own, plan::nowMillis));
      }
    }
    return host.withThreads(shared);
  }

  /** Has the hosts leave whose time has come, and returns how many guards have gone in all. */
  private int leaveIfDue(List<Guard> guards, ArrayNode times) {
    int due = Math.min(agents, plan.hostsGoneBy(plan.nowMillis()) - index * agents);
    for (int host = times.size(); host < due; host++) {
      times.add(plan.nowMillis());
      Agent agent = requireNonNull(running.get(host));
      var own = guards.subList(host * plan.guardsPerAgent, (host + 1) * plan.guardsPerAgent);
      departures.add(
          Threads.submit(() -> {
            own.forEach(Guard::close);
            agent.drainAndClose();
            return true;
          }));
    }
    return times.size() * plan.guardsPerAgent;
  }

  /** The agents end with the process, as a host that is switched off would. */
  private boolean start(List<AgentOptions> hosts, FleetStages stages) throws Exception {
    if (cold) {
      plan.sleepUntil(0);
    }
    int stride = Math.ceilDiv(agents, FOLLOWED_AGENTS) | 1;
    AtomicReference<Agent> last = new AtomicReference<>();
    ClosedLoop.forCalls(
        agents,
        STARTERS,
        (_, n) -> {
          Agent agent = Agent.start(hosts.get((int) n));
          if (n % stride == 0) {
            stages.follow(agent);
          }
          running.put((int) n, agent);
          last.set(agent);
        });
    return requireNonNull(last.get()).awaitServing(Duration.ofMillis(-plan.nowMillis()));
  }

  private List<Guard> openGuards(List<AgentOptions> hosts) throws Exception {
    Guard[] guards = new Guard[agents * plan.guardsPerAgent];
    ClosedLoop.forCalls(
        guards.length,
        STARTERS,
        (_, n) -> {
          Path host = hosts.get((int) n / plan.guardsPerAgent).directory();
          guards[(int) n] =
              Guard.open(
                  GuardOptions.of(host, "worker-" + n % plan.guardsPerAgent, "cache", "bench"));
        });
    return List.of(guards);
  }

  /** Waits for the revoker to load the grants. */
  private List<Ticket> tickets(ClusterFiles files) throws IOException, InterruptedException {
    Population population = plan.population();
    int count = FleetPlan.KEPT + plan.ticks();
    try (FencelineClient client = FencelineClient.open(files.profile())) {
      while (plan.nowMillis() < 0) {
        if (population.areGranted(client, count)) {
          return population.tickets(client, count);
        }
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
    throw new IllegalStateException("the grants were not loaded by the start: give a later one");
  }

  /** A count holds from when its sample ended, so a slow sample can only lengthen a return. */
  private void sample(List<Guard> guards, FleetChecks checks, ObjectNode report)
      throws InterruptedException {
    ArrayNode counts = report.putArray("working");
    ArrayNode stops = report.putArray("stopped");
    ArrayNode left = report.putArray("left_ms");
    BitSet working = new BitSet();
    plan.sleepUntil(0);
    long cpuBefore = Report.cpuNanos(ProcessHandle.current());
    long pausedBefore = collectorMillis();
    int longestGap = 0;
    for (int turn = 0; plan.nowMillis() < plan.millis(); turn++) {
      int before = working.cardinality();
      int stopped = 0;
      int gone = leaveIfDue(guards, left);
      working.clear(0, gone);
      for (int i = gone; i < guards.size(); i++) {
        boolean itsTurn = (i + turn) % SAMPLES_PER_CHECK == 0;
        boolean works = works(guards.get(i), checks, working.get(i), itsTurn);
        stopped += working.get(i) && !works ? 1 : 0;
        working.set(i, works);
      }
      int slot = (int) Math.ceilDiv(plan.nowMillis() + 1, SAMPLE_MILLIS);
      longestGap = Math.max(longestGap, slot + 1 - counts.size());
      while (counts.size() <= slot) {
        stops.add(counts.size() < slot ? 0 : stopped);
        counts.add(counts.size() < slot && turn > 0 ? before : working.cardinality());
      }
      plan.sleepUntil((long) slot * SAMPLE_MILLIS + SAMPLE_MILLIS / 2);
    }
    long cpuNanos = Report.cpuNanos(ProcessHandle.current()) - cpuBefore;
    report.put("longest_sample_ms", longestGap * SAMPLE_MILLIS);
    report.put("cores", Report.rounded(cpuNanos / 1e6 / plan.millis()));
    report.put("collector_ms", collectorMillis() - pausedBefore);
  }

  /** A collection stops all of this process's agents, which separate hosts would not share. */
  private static long collectorMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  private static boolean works(Guard guard, FleetChecks checks, boolean worked, boolean itsTurn)
      throws InterruptedException {
    if (worked && !itsTurn) {
      return true;
    }
    boolean leased = guard.awaitLease(Duration.ZERO);
    // A guard that says it has no lease is tried too, as it must then run nothing stale.
    int tries = leased && !worked ? CHECKS_ON_RETURN : itsTurn ? 1 : 0;
    for (int i = 0; i < tries; i++) {
      checks.tryRevoked(guard);
    }
    return leased && checks.works(guard);
  }
}
