package io.fenceline.drill.host;

import io.fenceline.checker.Line.Ending;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.fault.Skew;
import io.fenceline.drill.fault.SkewFile;
import io.fenceline.drill.part.CpuGauge;
import io.fenceline.drill.part.Disk;
import io.fenceline.drill.part.DriverLink;
import io.fenceline.drill.part.FaultInjector;
import io.fenceline.drill.part.Jvm;
import io.fenceline.drill.part.Part;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Routes;
import io.fenceline.drill.part.Site.Port;
import io.fenceline.drill.part.Supervised;
import io.fenceline.drill.part.Tuning;
import io.fenceline.drill.workload.Fault;
import io.fenceline.drill.workload.ScheduledFault;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One host of the fleet: its agent and components, their queue and sinks, and their faults. */
public final class HostPart implements Part {
  private static final int STARTING_AT_ONCE = 4;
  private static final double START_POLL_S = 0.02;

  private final PartContext stage;
  private final DriverLink link;
  private final int host;
  private final HostFiles files;
  private final @Nullable SkewFile skews;
  private final Routes routes;
  private final ComponentServer hub;
  private final Components components;
  private final Supervised agent;
  private final FaultInjector strikes;
  private int started;

  public HostPart(PartContext stage, DriverLink link, int host) throws IOException {
    this.stage = stage;
    this.link = link;
    this.host = host;
    files = HostFiles.create(stage.site().data(), stage.name());
    routes = new Routes(stage);
    hub = new ComponentServer(stage, link, routes.network());
    components = new Components(stage, files, host);
    strikes = new FaultInjector(stage, this::concerns);
    boolean skewed = stage.plan().strikes().stream().anyMatch(this::skewsThisHost);
    skews = skewed ? SkewFile.open(files.skews()) : null;
    Tuning tuning = stage.site().tuning();
    ProcessBuilder command =
        Jvm.of(Jvm.optionsIn("agent.options"), AgentMain.class, stage.output("agent.log"))
            .with(tuning.agentJvm())
            .command(
                files.agent(),
                files.skews(),
                stage.site().secrets().hostKeys(host),
                routes.toLogs(Place.agent(host)),
                tuning.pace().roundSpacing(),
                routes.toFeeders(Place.agent(host)),
                stage.workload().sites().nameOf(host));
    command.environment().put("MALLOC_ARENA_MAX", "2");
    agent = new Supervised(stage, "the agent", () -> command, ending -> {});
  }

  @Override
  public void setUp() throws IOException {
    hub.open(files.socket());
    agent.release();
    components.archiveClasses();
    startFounders();
  }

  @Override
  public void begin() {
    Disk disk = new Disk(files.agent(), agent);
    for (ScheduledFault strike : strikes.upcoming()) {
      if (skews != null && skewsThisHost(strike)) {
        skews.add(Skew.of(strike.fault(), stage.skewStartNanos(strike.atS())));
      } else if (strike.hosts().contains(host)) {
        disk.prepare(stage, strike);
      }
    }
    strikes.schedule(
        new HostFaults(stage, host, strikes, routes.network(), hub, components, agent, disk));
    stage.every(stage.workload().compactEveryS(), hub::compact);
    stage.gauge(CpuGauge.of(stage, "agent", List.of(agent)));
    stage.gauge(CpuGauge.of(stage, "components", processes().toList()));
  }

  @Override
  public void tearDown() {
    hub.close();
    List<Supervised> all = Stream.concat(processes(), Stream.of(agent)).toList();
    all.forEach(process -> process.kill(Ending.STOPPED));
    all.forEach(Supervised::awaitEnd);
    routes.close();
  }

  private Stream<Supervised> processes() {
    return components.all().stream().map(place -> place.process);
  }

  private boolean concerns(ScheduledFault strike) {
    return strike.hosts().contains(host)
        || !components.among(strike.members()).isEmpty()
        || (strike.fault().target() == Fault.Target.SINK && host == 0)
        || (isUpstream(strike.fault().target()) && Routes.touches(strike, Port.AGENT));
  }

  private static boolean isUpstream(Fault.Target target) {
    return target.hasLogNodes() || target == Fault.Target.FEEDER;
  }

  private boolean skewsThisHost(ScheduledFault strike) {
    return strike.fault().action().hitsClock() && strike.hosts().contains(host);
  }

  /** Starts a few at a time, and says that the host is ready once each holds a lease. */
  private void startFounders() {
    List<Components.Place> founders = components.founders();
    while (started < Math.min(founders.size(), hub.hellos() + STARTING_AT_ONCE)) {
      founders.get(started++).process.release();
    }
    if (hub.firstLeases() >= founders.size()) {
      link.sayReady();
    } else {
      stage.after(START_POLL_S, this::startFounders);
    }
  }
}
