package io.fenceline.drill.part;

import io.fenceline.checker.Line.Ending;
import io.fenceline.drill.fault.Signals;
import io.fenceline.drill.workload.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A process that is kept running, except while faults hold it down. Faults may overlap. Only the
 * stage's thread may call.
 */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
public final class Supervised {
  /** Gives a successor the id of the process that it is to stop once it is ready. */
  public static final String PREDECESSOR = "DRILL_PREDECESSOR";

  private static final int SIGKILL_STATUS = 137;
  private static final double RESTART_AFTER_S = 1;
  private static final double STOP_PATIENCE_S = 15;

  private final PartContext stage;
  private final String name;
  private final Supplier<ProcessBuilder> command;
  private final Consumer<Ending> onEnd;

  /** Nothing runs until the first {@link #release}. */
  private int holds = 1;

  private int pauses;
  private volatile @Nullable Process process;
  private @Nullable Ending asked;

  /** Until it has gone, it gets every signal that its successor does. */
  private @Nullable Process predecessor;

  public Supervised(
      PartContext stage, String name, Supplier<ProcessBuilder> command, Consumer<Ending> onEnd) {
    this.stage = stage;
    this.name = name;
    this.command = command;
    this.onEnd = onEnd;
  }

  /** Any thread may ask. */
  public @Nullable Process process() {
    return process;
  }

  /** Leaves it running, but does not start it again if it ends. */
  public void hold() {
    holds++;
  }

  /** Sends SIGKILL, and holds it down. */
  public void kill(Ending ending) {
    holds++;
    if (process != null) {
      asked = ending;
      living().forEach(Process::destroyForcibly);
    }
  }

  /** Sends SIGTERM, and holds it down. */
  public void stop() {
    holds++;
    if (process instanceof Process running && asked == null) {
      asked = Ending.STOPPED;
      living().forEach(Process::destroy);
      stage.after(STOP_PATIENCE_S, () -> killIfAlive(running));
    }
  }

  /** Waits for a killed process to be gone. */
  public void awaitEnd() {
    if (process instanceof Process running) {
      onExit().join();
      ended(running);
    }
  }

  /** Undoes one {@link #hold}, {@link #kill} or {@link #stop}. */
  public void release() {
    holds--;
    startIfDue();
  }

  /** Sends SIGSTOP, and returns what resumes that same process. */
  public Runnable pause() {
    if (!(process instanceof Process running)) {
      return () -> {};
    }
    pauses++;
    living().forEach(Signals::stop);
    return () -> {
      if (running.equals(process) && --pauses == 0) {
        living().forEach(Signals::resume);
      }
    };
  }

  /** Applies a pause, a kill or a restart, and returns what lifts it. */
  public Runnable suffer(Fault.Action action) {
    if (action == Fault.Action.PAUSE) {
      return pause();
    }
    switch (action) {
      case KILL -> kill(Ending.KILLED);
      case RESTART -> stop();
      default -> throw new IllegalStateException(action + " cannot hit " + name);
    }
    return this::release;
  }

  /** Starts another process beside the one that runs, unless a fault is at work on that. */
  public void startSuccessor() {
    if (process instanceof Process running && holds == 0 && pauses == 0 && living().size() == 1) {
      ProcessBuilder builder = command.get();
      builder.environment().put(PREDECESSOR, String.valueOf(running.pid()));
      predecessor = running;
      start(builder);
    }
  }

  /** Completes when what runs now has ended. */
  public CompletableFuture<?> onExit() {
    return CompletableFuture.allOf(
        living().stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new));
  }

  private List<Process> living() {
    return Stream.of(predecessor, process)
        .filter(Objects::nonNull)
        .filter(Process::isAlive)
        .toList();
  }

  private void startIfDue() {
    if (holds <= 0 && process == null) {
      start(command.get());
    }
  }

  private void start(ProcessBuilder builder) {
    try {
      Process started = builder.start();
      process = started;
      var unused = started.onExit().thenRun(() -> stage.run(() -> ended(started)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + name + ": " + e.getMessage(), e);
    }
  }

  private void ended(Process gone) {
    if (!gone.equals(process)) {
      return;
    }
    Ending unasked =
        gone.exitValue() == SIGKILL_STATUS ? Ending.KILLED_AT_DEADLINE : Ending.CRASHED;
    Ending ending = asked != null ? asked : unasked;
    double restartAfterS = asked != null ? 0 : RESTART_AFTER_S;
    living().forEach(Process::destroyForcibly);
    process = null;
    asked = null;
    pauses = 0;
    onEnd.accept(ending);
    if (ending == Ending.CRASHED) {
      String news = name + " ended by itself with status " + gone.exitValue();
      if (!stage.hasBegun()) {
        throw new IllegalStateException(news + " during set-up; its output is under logs/");
      }
      stage.say(news);
    }
    stage.after(restartAfterS, this::startIfDue);
  }

  private void killIfAlive(Process running) {
    if (running.isAlive()) {
      stage.say(name + " has not stopped " + STOP_PATIENCE_S + " s after SIGTERM, and is killed");
      running.destroyForcibly();
    }
  }
}
