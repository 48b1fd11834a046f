package io.fenceline.guard.internal.linux;

import java.io.IOException;

/**
 * A timerfd on CLOCK_BOOTTIME, which one process sets and another reads. The reader is told the
 * time that is left, so the two may be in different time namespaces. One thread at a time.
 */
public final class TimerFd implements AutoCloseable {
  private static final int CLOCK_BOOTTIME = 7;
  private static final int TFD_TIMER_ABSTIME = 1;
  private static final int VALUE = 16;
  private static final long SECOND = 1_000_000_000;

  private final Descriptor descriptor;
  private final NativeBuffer setting = new NativeBuffer(32);

  public TimerFd(Descriptor descriptor) {
    this.descriptor = descriptor;
  }

  public static TimerFd create() throws IOException {
    long result = Linux.TIMERFD_CREATE.call(CLOCK_BOOTTIME, Descriptor.O_CLOEXEC, 0, 0);
    return new TimerFd(Descriptor.from(result, "make a timer"));
  }

  public Descriptor descriptor() {
    return descriptor;
  }

  public void setTo(long bootNanos) {
    setting.putTimespec(VALUE, bootNanos);
    Linux.TIMERFD_SETTIME.call(descriptor.number(), TFD_TIMER_ABSTIME, setting.address(), 0);
  }

  /** Zero if it has run out, was never set, or is no timer. */
  public long leftNanos() {
    return Linux.TIMERFD_GETTIME.call(descriptor.number(), setting.address(), 0, 0) != 0
        ? 0
        : setting.bytes.getLong(VALUE) * SECOND + setting.bytes.getLong(VALUE + 8);
  }

  @Override
  public void close() {
    descriptor.close();
  }
}
