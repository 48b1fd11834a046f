package io.fenceline.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Instant;

/** The kernel's clocks. {@code System.nanoTime} will not do for leases: it misses suspend. */
enum SystemClock implements Clock {
  INSTANCE;

  private static final int CLOCK_BOOTTIME = 7;
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  @Override
  public long bootNanos() {
    long[] timespec = new long[2];
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read CLOCK_BOOTTIME", e);
    }
    if (status != 0) {
      throw new IllegalStateException("no CLOCK_BOOTTIME here; Fenceline needs 64-bit Linux");
    }
    return timespec[0] * 1_000_000_000L + timespec[1];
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
