package io.fenceline.guard.internal.linux;

import io.fenceline.guard.spi.Daemons;

/**
 * Descriptors that close as soon as this process is killed. Its ordinary ones close only when its
 * last thread has ended, which is never while one is stuck in the kernel, and the last thread first
 * frees all its memory. These belong to one thread alone, which does nothing that could get stuck.
 * If that thread happens to be the last, it is the ordinary ones that close at once.
 *
 * <p>The thread has none of the JVM's files, so it must never load a class or run a caller's code.
 * It only makes the system calls that it is given. Before Linux 5.9 it cannot leave the JVM's
 * table.
 */
final class SecondTable {
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final long LAST_DESCRIPTOR = 0xffff_ffffL;

  /** Callers take turns on this, and meet the thread on the other. */
  private static final Object TURN = new Object();

  private static final Object MEETING = new Object();

  private static final long[] ARGUMENTS = new long[4];
  private static Linux wanted = Linux.CLOSE_RANGE;
  private static boolean asked;
  private static long result;
  private static boolean started;
  private static boolean separate;

  private SecondTable() {}

  /** Makes a system call that does not block, on these descriptors. */
  static long call(Linux call, long a, long b, long c, long d) {
    synchronized (TURN) {
      start();
      return ask(call, a, b, c, d);
    }
  }

  static boolean isSeparate() {
    synchronized (TURN) {
      start();
      return separate;
    }
  }

  private static void start() {
    if (!started) {
      Daemons.named("fenceline-pipes").newThread(SecondTable::serve).start();
      started = true;
      separate = ask(Linux.CLOSE_RANGE, 0, LAST_DESCRIPTOR, CLOSE_RANGE_UNSHARE, 0) == 0;
    }
  }

  private static long ask(Linux call, long a, long b, long c, long d) {
    synchronized (MEETING) {
      wanted = call;
      ARGUMENTS[0] = a;
      ARGUMENTS[1] = b;
      ARGUMENTS[2] = c;
      ARGUMENTS[3] = d;
      asked = true;
      MEETING.notifyAll();
      if (awaitAsked(false)) {
        Thread.currentThread().interrupt();
      }
      return result;
    }
  }

  private static void serve() {
    synchronized (MEETING) {
      while (true) {
        awaitAsked(true);
        result = wanted.call(ARGUMENTS[0], ARGUMENTS[1], ARGUMENTS[2], ARGUMENTS[3]);
        asked = false;
        MEETING.notifyAll();
      }
    }
  }

  /** Returns whether an interrupt came meanwhile. */
  private static boolean awaitAsked(boolean state) {
    boolean interrupted = false;
    while (asked != state) {
      try {
        MEETING.wait();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    return interrupted;
  }
}
