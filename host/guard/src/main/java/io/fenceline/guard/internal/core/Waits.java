package io.fenceline.guard.internal.core;

import java.util.Set;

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

  private Waits() {}

  /** Whether the thread is in a sleep or a wait that an interrupt would end, and closes nothing. */
  static boolean endsOnInterrupt(Thread thread) {
    if (!isWaiting(thread)) {
      return false;
    }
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
