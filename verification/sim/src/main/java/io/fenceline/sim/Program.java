package io.fenceline.sim;

import io.fenceline.base.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * One run of a process. It can be paused between its tasks, and also inside the product's code,
 * wherever that reads the clock.
 */
final class Program implements Clock {
  /** Unwinds the code of a process that was killed while it was held up. */
  private static final class Killed extends Error {
    Killed() {
      super(null, null, false, false);
    }
  }

  /** Follows a task that is held up midway. */
  interface Onlooker {
    void resumed();

    /** The task has ended, or is about to be held up. */
    void yields();
  }

  final Machine machine;
  final List<Onlooker> onlookers = new ArrayList<>();
  private final String name;
  private final Timeline time;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private boolean running;
  private boolean heldUp;
  private long pausedUntilNanos;
  private long diedNanos = Long.MAX_VALUE;
  private int pointsToHoldUp;
  private long holdUpNanos;

  Program(String name, Machine machine, Timeline time) {
    this.name = name;
    this.machine = machine;
    this.time = time;
  }

  /** Runs the task now, or as soon as this process can, or never if it is dead. */
  void run(Runnable task) {
    if (alive()) {
      waiting.add(task);
      work();
    }
  }

  void after(long nanos, Runnable task) {
    time.after(nanos, () -> run(task));
  }

  boolean alive() {
    return diedNanos == Long.MAX_VALUE;
  }

  boolean awake() {
    return alive() && !heldUp && time.now() >= pausedUntilNanos;
  }

  /** Whether it has been awake for all of the time since then. */
  boolean awakeSince(long nanos) {
    return !heldUp && pausedUntilNanos <= Math.max(0, nanos);
  }

  long diedNanos() {
    return diedNanos;
  }

  void kill() {
    if (alive()) {
      time.trace(() -> name + " dies");
      diedNanos = time.now();
      waiting.clear();
    }
  }

  void pause(long nanos) {
    time.trace(() -> name + " pauses for " + Timeline.format(nanos));
    pausedUntilNanos = Math.max(pausedUntilNanos, time.now() + nanos);
    time.after(nanos, this::work);
  }

  /** Pauses at the n-th point from now at which it can be held up. */
  void pauseMidway(int point, long nanos) {
    pointsToHoldUp = point;
    holdUpNanos = nanos;
  }

  /** A point in the middle of a task, at which the rest of the world may go on without it. */
  void mayBeHeldUp() {
    if (running && pointsToHoldUp > 0 && --pointsToHoldUp == 0) {
      onlookers.forEach(Onlooker::yields);
      pause(holdUpNanos);
      heldUp = true;
      while (alive() && time.now() < pausedUntilNanos) {
        time.pass(pausedUntilNanos - time.now());
      }
      heldUp = false;
      pausedUntilNanos = time.now();
      onlookers.forEach(Onlooker::resumed);
    }
    if (running && !alive()) {
      throw new Killed();
    }
  }

  @Override
  public long bootNanos() {
    mayBeHeldUp();
    long reading = machine.bootNanos();
    mayBeHeldUp();
    return reading;
  }

  @Override
  public long wallMicros() {
    return machine.wallMicros();
  }

  @Override
  public long kernelNanosAt(long bootNanos) {
    return bootNanos;
  }

  @Override
  public String toString() {
    return name;
  }

  private void work() {
    if (running) {
      return;
    }
    running = true;
    try {
      while (awake() && !waiting.isEmpty()) {
        waiting.remove().run();
      }
    } catch (Killed _) {
      time.trace(() -> name + " died midway");
    } finally {
      onlookers.forEach(Onlooker::yields);
      running = false;
    }
  }
}
