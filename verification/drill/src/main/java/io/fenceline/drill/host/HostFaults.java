package io.fenceline.drill.host;

import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.fault.Network;
import io.fenceline.drill.host.Components.Place;
import io.fenceline.drill.part.Disk;
import io.fenceline.drill.part.FaultInjector;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Supervised;
import io.fenceline.drill.workload.Fault.Action;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.ScheduledFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Applies a host's share of each strike. */
record HostFaults(
    PartContext stage,
    int host,
    FaultInjector strikes,
    Network network,
    ComponentServer hub,
    Components components,
    Supervised agent,
    Disk disk)
    implements FaultInjector.Striker {

  @Override
  public void strike(ScheduledFault strike, List<Integer> logNodes) {
    List<Place> reached = new ArrayList<>(components.among(strike.members()));
    if (strike.fault().action() == Action.PAUSE_IN_EFFECT) {
      reached.forEach(place -> freezeInEffect(strike, place));
      return;
    }
    if (strike.hosts().contains(host) || logNodes.size() == stage.workload().logNodes()) {
      reached.add(components.probe());
    }
    long beganAt = Recorder.now();
    // An agent that stops in order may have taken the components' leases back until it has gone.
    boolean stopsAgent =
        strike.hosts().contains(host)
            && Set.of(Action.RESTART, Action.UPGRADE).contains(strike.fault().action());
    CompletableFuture<?> gone =
        stopsAgent ? agent.onExit() : CompletableFuture.completedFuture(true);
    Runnable lift = apply(strike, logNodes, reached);
    IdSet numbers = IdSet.of(reached.stream().mapToInt(Place::number).filter(n -> n >= 0));
    String victims = logNodes.isEmpty() ? stage.name() : FaultInjector.describe(logNodes);
    strikes.applied(strike, beganAt, victims, numbers, gone, lift);
  }

  /** Returns what lifts it. */
  private Runnable apply(ScheduledFault strike, List<Integer> logNodes, List<Place> reached) {
    Target target = strike.fault().target();
    if (strike.fault().action().hitsNetwork() || target == Target.SINK) {
      return network.impose(strike, logNodes);
    }
    List<Place> hit = target.hasComponents() ? reached : List.of();
    List<Supervised> processes = new ArrayList<>(hit.stream().map(p -> p.process).toList());
    if (strike.hosts().contains(host)) {
      processes.addFirst(agent);
    }
    Runnable release = () -> processes.forEach(Supervised::release);
    return switch (strike.fault().action()) {
      case KILL, EMPTY_DISK, OLD_DISK -> {
        processes.forEach(process -> process.kill(Ending.KILLED));
        if (strike.fault().action() != Action.KILL && processes.contains(agent)) {
          processes.forEach(Supervised::awaitEnd);
          disk.spoil(strike);
        }
        yield release;
      }
      case RESTART, RETIRE -> {
        processes.forEach(Supervised::stop);
        yield release;
      }
      case UPGRADE -> {
        agent.startSuccessor();
        yield () -> {};
      }
      case JOIN -> {
        release.run();
        yield () -> processes.forEach(Supervised::stop);
      }
      case PAUSE -> pause(hit, processes.contains(agent));
      // Clock faults are in the skew file from the start, and nothing on a host syncs a disk.
      case CLOCK_STEP, CLOCK_RATE, SLOW_DISK -> () -> {};
      case SPLIT, DELAY, PAUSE_IN_EFFECT -> throw new IllegalStateException("handled above");
    };
  }

  /** A stopped host starts nothing, so what the kernel ends on it stays down until it resumes. */
  private Runnable pause(List<Place> places, boolean withAgent) {
    List<Runnable> lifts = new ArrayList<>();
    if (withAgent) {
      agent.hold();
      lifts.add(agent.pause());
      lifts.add(agent::release);
    }
    for (Place place : places) {
      lifts.add(freeze(place));
      if (withAgent) {
        place.process.hold();
        lifts.add(place.process::release);
      }
    }
    return () -> lifts.forEach(Runnable::run);
  }

  /** A victim that begins no effect before the run ends is frozen wherever it is. */
  private void freezeInEffect(ScheduledFault strike, Place place) {
    AtomicBoolean frozen = new AtomicBoolean();
    awaitEffect(
        place,
        () -> {
          frozen.set(true);
          freezeFor(strike, place, stage.name());
        });
    stage.at(
        stage.lastCallS(strike.atS()),
        () -> {
          if (!frozen.get()) {
            stage.say(
                "fault " + strike.number() + " found no effect, and pauses its victim outside one");
            freezeFor(strike, place, stage.name() + " outside an effect");
          }
        });
  }

  private void awaitEffect(Place place, Runnable inEffect) {
    hub.freezeNextEffect(
        place.index,
        number ->
            stage.run(() -> {
              if (place.number() == number) {
                inEffect.run();
              } else {
                awaitEffect(place, inEffect);
              }
            }));
  }

  private void freezeFor(ScheduledFault strike, Place place, String victims) {
    long beganAt = Recorder.now();
    IdSet numbers = place.number() < 0 ? IdSet.EMPTY : IdSet.of(place.number());
    strikes.applied(strike, beganAt, victims, numbers, freeze(place));
  }

  private Runnable freeze(Place place) {
    int number = place.number();
    Runnable resume = place.process.pause();
    hub.setFrozen(number, true);
    return () -> {
      resume.run();
      hub.setFrozen(number, false);
    };
  }
}
