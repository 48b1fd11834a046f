package io.fenceline.base;

import java.time.Instant;

/** The kernel's clocks. {@code System.nanoTime} will not do for leases: it misses suspend. */
enum SystemClock implements Clock {
  INSTANCE;

  private static final int CLOCK_BOOTTIME = 7;

  @Override
  public long bootNanos() {
    long nanos = Libc.clockNanos(CLOCK_BOOTTIME);
    if (nanos < 0) {
      throw new IllegalStateException("no CLOCK_BOOTTIME here; Fenceline needs 64-bit Linux");
    }
    return nanos;
  }

  @Override
  public long wallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000L + now.getNano() / 1_000;
  }

  @Override
  public long kernelNanosAt(long bootNanos) {
    return bootNanos;
  }
}
