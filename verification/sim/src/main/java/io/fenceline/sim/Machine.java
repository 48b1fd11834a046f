package io.fenceline.sim;

import io.fenceline.base.LeaseTerms;
import java.util.function.BooleanSupplier;

/** A machine's place in the network, and its clocks. */
final class Machine {
  final String name;
  long wallStepMicros;

  private final Timeline time;
  private double rate = 1;
  private long rateSetAtNanos;
  private long bootNanosThen;

  Machine(String name, Timeline time) {
    this.name = name;
    this.time = time;
    bootNanosThen = time.span(Timeline.SECONDS, 10_000_000 * Timeline.SECONDS);
  }

  long bootNanos() {
    return bootNanosThen + (long) ((time.now() - rateSetAtNanos) * rate);
  }

  long wallMicros() {
    return time.now() / Timeline.MICROS + wallStepMicros;
  }

  void setRate(double next) {
    bootNanosThen = bootNanos();
    rateSetAtNanos = time.now();
    rate = next;
    time.trace(() -> name + "'s clock runs at " + next);
  }

  /** Runs the action once this machine's clock has reached the time, however its rate changes. */
  void at(long bootNanos, BooleanSupplier stillWanted, Runnable action) {
    if (!stillWanted.getAsBoolean()) {
      return;
    }
    long leftNanos = bootNanos - bootNanos();
    if (leftNanos <= 0) {
      action.run();
    } else {
      long waitNanos = (long) (leftNanos / Math.max(rate, LeaseTerms.FASTEST_RATE));
      time.after(
          Math.max(waitNanos, 100 * Timeline.MICROS), () -> at(bootNanos, stillWanted, action));
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
