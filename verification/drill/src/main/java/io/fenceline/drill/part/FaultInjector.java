package io.fenceline.drill.part;

import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.drill.workload.ScheduledFault.LogVictims;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Applies a part's share of the plan's strikes at their times, and records that. */
public final class FaultInjector {
  /** Applies one strike. */
  @FunctionalInterface
  public interface Striker {
    void strike(ScheduledFault strike, List<Integer> logNodes);
  }

  private final PartContext stage;
  private final List<ScheduledFault> concerning;

  public FaultInjector(PartContext stage, Predicate<ScheduledFault> concerns) {
    this.stage = stage;
    this.concerning = stage.plan().strikes().stream().filter(concerns).toList();
  }

  /** Those that are still to come: a part that is started again leaves out what it has missed. */
  public List<ScheduledFault> upcoming() {
    return concerning.stream().filter(strike -> strike.atS() >= stage.madeS()).toList();
  }

  public void schedule(Striker striker) {
    for (ScheduledFault strike : upcoming()) {
      LogVictims victims = strike.logVictims();
      if (victims.dependOnLeader()) {
        var unused =
            stage
                .leaderAt(victims.atS())
                .thenAccept(leader ->
                    stage.at(strike.atS(), () -> striker.strike(strike, victims.under(leader))));
      } else {
        stage.at(strike.atS(), () -> striker.strike(strike, victims.order()));
      }
    }
  }

  /** Records a strike as in force, and has it lifted in time. */
  public void applied(
      ScheduledFault strike, long beganAt, String victims, IdSet numbers, Runnable lift) {
    applied(strike, beganAt, victims, numbers, CompletableFuture.completedFuture(true), lift);
  }

  /** The same for a strike that is not lifted before something has ended. */
  public void applied(
      ScheduledFault strike,
      long beganAt,
      String victims,
      IdSet numbers,
      CompletableFuture<?> ended,
      Runnable lift) {
    Recorder recorder = stage.recorder();
    recorder.write(
        new Line.FaultApplied(Recorder.now(), beganAt, strike.number(), victims, numbers));
    PartContext.Task lifted =
        () -> {
          recorder.write(new Line.FaultLifted(Recorder.now(), strike.number()));
          lift.run();
        };
    stage.after(
        strike.fault().forS(),
        () -> {
          if (ended.isDone()) {
            lifted.run();
          } else {
            var unused = ended.thenRun(() -> stage.run(lifted));
          }
        });
  }

  public static String describe(List<Integer> logNodes) {
    return String.join(",", logNodes.stream().map(Names::logNode).toList());
  }
}
