package io.fenceline.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;

/** The kernel's clocks. {@code System.nanoTime} will not do for leases: it misses suspend. */
enum SystemClock implements Clock {
  INSTANCE;

  private static final int CLOCK_BOOTTIME = 7;

  /** Room for readings, each on cache lines of its own: a timespec, and a word that claims it. */
  private static final int PLACES = 64;

  private static final int PLACE_BYTES = 128;
  private static final int CLAIM = 16;
  private static final ByteBuffer READINGS = ByteBuffer.allocateDirect(PLACES * PLACE_BYTES);
  private static final long ADDRESS = Libc.addressOf(READINGS);
  private static final VarHandle LONG =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  @Override
  public long bootNanos() {
    int at = claimPlace();
    try {
      if (!Libc.readClock(CLOCK_BOOTTIME, ADDRESS + at)) {
        throw new IllegalStateException("no CLOCK_BOOTTIME here; Fenceline needs 64-bit Linux");
      }
      return (long) LONG.get(READINGS, at) * 1_000_000_000L + (long) LONG.get(READINGS, at + 8);
    } finally {
      LONG.setRelease(READINGS, at + CLAIM, 0L);
    }
  }

  private static int claimPlace() {
    for (int place = (int) Thread.currentThread().getId(); ; place++) {
      int at = (place & (PLACES - 1)) * PLACE_BYTES;
      if (LONG.compareAndSet(READINGS, at + CLAIM, 0L, 1L)) {
        return at;
      }
    }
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
