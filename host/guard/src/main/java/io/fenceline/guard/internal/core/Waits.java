package io.fenceline.guard.internal.core;

import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Tells the waits that an interrupt ends with an exception from those that carry it onwards. */
final class Waits {
  /** The JDK's entry points that wait on, and return with the interrupt still set. */
  private static final Set<String> UNINTERRUPTIBLE =
      Set.of(
          "lock",
          "readLock",
          "writeLock",
          "awaitUninterruptibly",
          "acquireUninterruptibly",
          "arriveAndAwaitAdvance",
          "awaitAdvance",
          "join",
          "quietlyJoin",
          "invoke",
          "close");

  /** Reading stacks may take one part in this many of the time, after a burst. */
  private static final int SHARE = 8;

  private static final long BURST_NANOS = 50_000_000;

  private static final AtomicBoolean READING = new AtomicBoolean();
  private static volatile long nextReadingNanos = System.nanoTime() - SHARE * BURST_NANOS;

  private Waits() {}

  /**
   * Whether the thread is in a sleep or a wait that an interrupt would end, and closes nothing. It
   * is false if that cannot be told cheaply now.
   */
  static boolean endsOnInterrupt(Thread thread) {
    if (!isWaiting(thread)) {
      return false;
    }
    if (thread.getClass().getName().equals("java.lang.VirtualThread")) {
      return isStackInterruptible(thread);
    }
    // To read a platform thread's stack, the JVM stops every thread. A crowd cannot afford that.
    long startNanos = System.nanoTime();
    if (startNanos - nextReadingNanos < 0 || !READING.compareAndSet(false, true)) {
      return false;
    }
    try {
      return isStackInterruptible(thread);
    } finally {
      long creditNanos = Math.min(startNanos - nextReadingNanos, SHARE * BURST_NANOS);
      nextReadingNanos = startNanos - creditNanos + SHARE * (System.nanoTime() - startNanos);
      READING.set(false);
    }
  }

  private static boolean isStackInterruptible(Thread thread) {
    StackTraceElement entry = null;
    for (StackTraceElement frame : thread.getStackTrace()) {
      if (!"java.base".equals(frame.getModuleName())) {
        break;
      }
      String type = frame.getClassName();
      if (!type.startsWith("java.lang.") && !type.startsWith("java.util.") && !isPlumbing(type)) {
        // A virtual thread waits inside its I/O, which an interrupt would close.
        return false;
      }
      if (type.startsWith("java.util.concurrent.")
          && UNINTERRUPTIBLE.contains(frame.getMethodName())) {
        return false;
      }
      entry = frame;
    }
    return entry != null && isWaiting(thread);
  }

  private static boolean isPlumbing(String type) {
    return type.startsWith("jdk.internal.misc.") || type.startsWith("jdk.internal.vm.");
  }

  private static boolean isWaiting(Thread thread) {
    Thread.State state = thread.getState();
    return state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
  }
}
