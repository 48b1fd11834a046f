package io.fenceline.drill.feeder;

import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.part.CpuGauge;
import io.fenceline.drill.part.DriverLink;
import io.fenceline.drill.part.FaultInjector;
import io.fenceline.drill.part.Jvm;
import io.fenceline.drill.part.Part;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Routes;
import io.fenceline.drill.part.Site;
import io.fenceline.drill.part.Supervised;
import io.fenceline.drill.workload.Fault.Action;
import io.fenceline.drill.workload.ScheduledFault;
import java.util.List;

/** One feeder, its faults, and those on its links to the log. */
public final class FeederPart implements Part {
  /** As {@code fenceline feeder} has them. */
  private static final List<String> FEEDER_JVM = List.of("-XX:+UseZGC", "-Xmx512m");

  private final PartContext stage;
  private final DriverLink link;
  private final Routes routes;
  private final FaultInjector strikes;
  private final Supervised feeder;

  public FeederPart(PartContext stage, DriverLink link, int index) {
    this.stage = stage;
    this.link = link;
    Site site = stage.site();
    routes = new Routes(stage);
    strikes =
        new FaultInjector(
            stage,
            strike ->
                strike.feeders().contains(index)
                    || (strike.fault().target().hasLogNodes()
                        && strike.fault().action().hitsNetwork()));
    ProcessBuilder command =
        Jvm.of(FEEDER_JVM, FeederMain.class, stage.output("feeder.log"))
            .with(site.tuning().agentJvm())
            .command(
                site.listening(site.feeders().get(index)),
                routes.toLogs(Place.feeder(index)),
                site.secrets().feederKeys(index),
                stage.workload().sites().nameOf(index));
    feeder = new Supervised(stage, "the feeder", () -> command, ending -> {});
  }

  @Override
  public void setUp() {
    link.open(message -> {});
    feeder.release();
    link.sayReady();
  }

  @Override
  public void begin() {
    strikes.schedule(this::strike);
    stage.gauge(CpuGauge.of(stage, "feeder", List.of(feeder)));
  }

  @Override
  public void tearDown() {
    feeder.kill(Ending.STOPPED);
    feeder.awaitEnd();
    routes.close();
  }

  private void strike(ScheduledFault strike, List<Integer> logNodes) {
    long beganAt = Recorder.now();
    Action action = strike.fault().action();
    Runnable lift =
        action.hitsNetwork() ? routes.network().impose(strike, logNodes) : feeder.suffer(action);
    String victims = logNodes.isEmpty() ? stage.name() : FaultInjector.describe(logNodes);
    strikes.applied(strike, beganAt, victims, IdSet.EMPTY, lift);
  }
}
