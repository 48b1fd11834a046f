package io.fenceline.drill.driver;

import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.client.Address;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.part.FaultInjector;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Routes;
import io.fenceline.drill.part.Site.Port;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.Notices;
import io.fenceline.drill.workload.ScheduledFault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The measured run's jobs, grants, revokes and holds, and the faults on the client's links. */
final class Traffic implements AutoCloseable {
  /** How long after the last second a revoke may still complete. */
  static final Duration DRAIN = Duration.ofSeconds(30);

  private static final double TICK_S = 0.01;

  private final PartContext stage;
  private final Parts parts;
  private final JobQueue queue;
  private final Routes routes;
  private final FaultInjector strikes;
  private final Leaders leaders;
  private final FencelineClient client;
  private final Granter granter;
  private final Revoker revoker;
  private final Holder holder;
  private volatile boolean ended;

  Traffic(PartContext stage, Parts parts, Tickets tickets, JobQueue queue) throws IOException {
    this.stage = stage;
    this.parts = parts;
    this.queue = queue;
    routes = new Routes(stage);
    strikes = new FaultInjector(stage, strike -> Routes.touches(strike, Port.API));
    leaders = new Leaders(stage, parts);
    List<Address> nodes =
        IntStream.range(0, stage.workload().logNodes())
            .mapToObj(node -> routes.to(node, Port.API, Place.CLIENT))
            .toList();
    Duration patience = DRAIN.plusSeconds((long) stage.workload().durationS() + 1);
    client = stage.site().secrets().client(nodes, patience);
    granter = new Granter(stage, client, tickets, queue);
    revoker = new Revoker(stage, client, tickets, new Picker(queue), granter);
    holder = new Holder(stage, parts, client, tickets);
  }

  void warmUp(double seconds) {
    new WarmUp(stage, client, queue).run(seconds);
  }

  /** On the stage's thread, once it knows second 0. */
  void begin() {
    leaders.schedule();
    holder.schedule();
    strikes.schedule(this::strike);
    stage.at(-0.1, this::tick);
    stage.gauge(() -> stage.run(this::recordDepth));
  }

  /** Whether the last second is over, and every receipt and roll call has come or been given up. */
  boolean isSettled() {
    return ended && revoker.open() == 0 && revoker.rollCalls().isSettled() && holder.isSettled();
  }

  Holder holder() {
    return holder;
  }

  Revoker revoker() {
    return revoker;
  }

  /** Gives up the revokes that are still open. */
  void giveUp() {
    revoker.close();
    client.close();
  }

  @Override
  public void close() {
    giveUp();
    leaders.close();
    routes.close();
  }

  private void tick() {
    double nowS = Math.min(stage.nowS(), stage.workload().durationS());
    revoker.prepareDue(nowS);
    if (nowS >= 0 && !ended) {
      granter.makeDue(nowS);
      queue.fill(nowS);
      queue.lend();
    }
    Notices notices = revoker.takeNotices();
    if (notices.getSerializedSize() > 0) {
      parts.tellHosts(FromDriver.newBuilder().setNotices(notices).build());
    }
    ended = nowS >= stage.workload().durationS();
    stage.after(TICK_S, this::tick);
  }

  private void recordDepth() {
    stage
        .recorder()
        .buffer(new Line.Gauge(Recorder.now(), Line.Metric.QUEUE_DEPTH, "queue", queue.depth()));
  }

  private void strike(ScheduledFault strike, List<Integer> victims) {
    long beganAt = Recorder.now();
    Runnable lift = routes.network().impose(strike, victims);
    strikes.applied(strike, beganAt, FaultInjector.describe(victims), IdSet.EMPTY, lift);
  }
}
