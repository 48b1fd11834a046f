package io.fenceline.drill.part;

import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.Strike;
import io.fenceline.drill.workload.Strike.LogVictims;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Applies a part's share of the plan's strikes at their times, and records that. */
public final class Strikes implements AutoCloseable {
  /**
   * Every part asks who leads this long before a strike, and none acts sooner after learning it. So
   * all have their answer before the strike itself changes the leader.
   */
  private static final double LOOK_AHEAD_S = 0.3;

  private static final double SETTLE_S = 0.2;

  /** Applies one strike. */
  @FunctionalInterface
  public interface Striker {
    void strike(Strike strike, List<Integer> logNodes);
  }

  private final Stage stage;
  private final List<Strike> concerning;
  private final Leaders leaders;
  private final Map<Double, CompletableFuture<Integer>> leaderAt = new HashMap<>();

  public Strikes(Stage stage, Predicate<Strike> concerns) throws IOException {
    this.stage = stage;
    this.concerning = stage.plan().strikes().stream().filter(concerns).toList();
    this.leaders = new Leaders(stage, concerning);
  }

  /** Those that are still to come: a part that is started again leaves out what it has missed. */
  public List<Strike> upcoming() {
    return concerning.stream().filter(strike -> strike.atS() >= stage.madeS()).toList();
  }

  public void schedule(Striker striker) {
    for (Strike strike : upcoming()) {
      LogVictims victims = strike.logVictims();
      if (victims.dependOnLeader()) {
        var unused =
            leaderAt
                .computeIfAbsent(victims.atS(), this::findLeader)
                .thenAccept(leader ->
                    stage.at(
                        Math.max(strike.atS(), stage.nowS() + SETTLE_S),
                        () -> striker.strike(strike, victims.under(leader))));
      } else {
        stage.at(strike.atS(), () -> striker.strike(strike, victims.order()));
      }
    }
  }

  /** Records a strike as in force, and has it lifted in time. */
  public void applied(Strike strike, long beganAt, String victims, IdSet numbers, Runnable lift) {
    Recorder recorder = stage.recorder();
    recorder.write(
        new Line.FaultApplied(Recorder.now(), beganAt, strike.number(), victims, numbers));
    stage.after(
        strike.fault().forS(),
        () -> {
          recorder.write(new Line.FaultLifted(Recorder.now(), strike.number()));
          lift.run();
        });
  }

  public static String describe(List<Integer> logNodes) {
    return String.join(",", logNodes.stream().map(Names::logNode).toList());
  }

  @Override
  public void close() {
    leaders.close();
  }

  private CompletableFuture<Integer> findLeader(double atS) {
    CompletableFuture<Integer> leader = new CompletableFuture<>();
    stage.at(atS - LOOK_AHEAD_S, () -> leaders.askUntil(leader));
    return leader;
  }
}
