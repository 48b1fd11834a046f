package io.fenceline.base;

/**
 * A machine's clocks. No setting selects anything but {@link #system()}: a test that wants a wrong
 * clock has to pass one in from its own code.
 */
public interface Clock {
  /** CLOCK_BOOTTIME: never steps, counts suspend, and means nothing to any other process. */
  long bootNanos();

  /** Microseconds since 1970. It may step either way, so safety never depends on it. */
  long wallMicros();

  /** What the kernel's CLOCK_BOOTTIME will read when this clock reads {@code bootNanos}. */
  long kernelNanosAt(long bootNanos);

  /** The real clocks of this Linux machine. */
  static Clock system() {
    return SystemClock.INSTANCE;
  }
}
