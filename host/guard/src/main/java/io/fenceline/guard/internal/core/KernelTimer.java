package io.fenceline.guard.internal.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.base.Clock;
import io.fenceline.guard.internal.linux.Linux;
import io.fenceline.guard.internal.linux.NativeBuffer;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicBoolean;

/** A POSIX timer on CLOCK_BOOTTIME that sends SIGKILL. It is created when first armed. */
public final class KernelTimer implements KillTimer, AutoCloseable {
  private static final int CLOCK_BOOTTIME = 7;
  private static final int TIMER_ABSTIME = 1;
  private static final int SIGKILL = 9;
  private static final int SIGEVENT_BYTES = 64;
  private static final int SIGEVENT_SIGNAL = 8;
  private static final int ITIMERSPEC_VALUE = 16;
  private static final int NONE = -1;
  private static final int SETTING_BYTES = 32;

  /** Twice what freeing a GiB of small pages was measured to take. */
  private static final double EXIT_NANOS_PER_BYTE = 100e6 / (1 << 30);

  private static final long MEASURE_EVERY_NANOS = 100_000_000;

  /** Until this age, a measurement serves while another thread makes the next. */
  private static final long STALE_NANOS = 3 * MEASURE_EVERY_NANOS;

  private final Clock clock;
  private final NativeBuffer setting = new NativeBuffer(SETTING_BYTES);
  private int id = NONE;
  private final AtomicBoolean measuring = new AtomicBoolean();
  private volatile long exitNanos;
  private volatile long measuredNanos = System.nanoTime() - STALE_NANOS;

  public KernelTimer(Clock clock) {
    this.clock = clock;
  }

  /** One that cannot fail later for want of a timer. */
  public static KernelTimer createNow(Clock clock) {
    KernelTimer timer = new KernelTimer(clock);
    timer.id = create();
    return timer;
  }

  /** Throws unless such a timer would end this process. */
  public static void checkUsable() {
    if (ProcessHandle.current().pid() == 1) {
      throw new IllegalStateException(
          "this process is PID 1, which the kernel's timer cannot end. Start it under an init"
              + " (docker run --init, or tini), or open the guard with Enforcement.RECEIVER");
    }
    Linux.TIMER_DELETE.call(create(), 0, 0, 0);
  }

  private static int create() {
    try (NativeBuffer event = new NativeBuffer(SIGEVENT_BYTES);
        NativeBuffer result = new NativeBuffer(4)) {
      event.bytes.putInt(SIGEVENT_SIGNAL, SIGKILL);
      if (Linux.TIMER_CREATE.call(CLOCK_BOOTTIME, event.address(), result.address(), 0) != 0) {
        throw new IllegalStateException(
            "the kernel gives no CLOCK_BOOTTIME timer; check ulimit -i and the seccomp profile,"
                + " or open the guard with Enforcement.RECEIVER");
      }
      return result.bytes.getInt(0);
    }
  }

  @Override
  public void arm(long deadlineNanos) {
    if (id == NONE) {
      id = create();
    }
    // Zero would disarm it.
    set(Math.max(1, clock.kernelNanosAt(deadlineNanos)));
  }

  @Override
  public void disarm() {
    set(0);
  }

  @Override
  public long exitNanos() {
    long ageNanos = System.nanoTime() - measuredNanos;
    if (ageNanos >= MEASURE_EVERY_NANOS
        && (!measuring.getAndSet(true) || ageNanos >= STALE_NANOS)) {
      try {
        exitNanos = (long) (residentBytes() * EXIT_NANOS_PER_BYTE);
        measuredNanos = System.nanoTime();
      } finally {
        measuring.set(false);
      }
    }
    return exitNanos;
  }

  private static long residentBytes() {
    try (InputStream in = new FileInputStream("/proc/self/status")) {
      String status = new String(in.readAllBytes(), US_ASCII);
      int start = status.indexOf("VmRSS:") + "VmRSS:".length();
      return 1024 * Long.parseLong(status.substring(start, status.indexOf("kB", start)).strip());
    } catch (IOException outOfDescriptors) {
      return Runtime.getRuntime().totalMemory();
    }
  }

  private void set(long kernelNanos) {
    setting.putTimespec(ITIMERSPEC_VALUE, kernelNanos);
    if (Linux.TIMER_SETTIME.call(id, TIMER_ABSTIME, setting.address(), 0) != 0) {
      throw new IllegalStateException("the kernel refused to set the kill timer");
    }
  }

  @Override
  public void close() {
    if (id != NONE) {
      Linux.TIMER_DELETE.call(id, 0, 0, 0);
      id = NONE;
    }
  }
}
