package io.fenceline.testkit;

import io.fenceline.base.Clock;

/** The clock of a virtual machine whose hypervisor leaves its pauses out. */
public final class PausableClock implements Clock {
  private final Clock real = Clock.system();
  private long missedNanos;
  private long pausedAtNanos;
  private boolean paused;

  public synchronized void pause() {
    pausedAtNanos = real.bootNanos();
    paused = true;
  }

  public synchronized void resume() {
    missedNanos = missedNanos();
    paused = false;
  }

  @Override
  public synchronized long bootNanos() {
    return (paused ? pausedAtNanos : real.bootNanos()) - missedNanos;
  }

  @Override
  public synchronized long wallMicros() {
    return real.wallMicros() - missedNanos() / 1_000;
  }

  @Override
  public synchronized long kernelNanosAt(long bootNanos) {
    return bootNanos + missedNanos();
  }

  private long missedNanos() {
    return missedNanos + (paused ? real.bootNanos() - pausedAtNanos : 0);
  }
}
