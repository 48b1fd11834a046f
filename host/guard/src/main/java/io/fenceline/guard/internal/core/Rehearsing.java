package io.fenceline.guard.internal.core;

/** The thread on which a guard rehearses. What it is refused counts in no metric. */
public final class Rehearsing extends Thread {
  public Rehearsing(Runnable rehearsal) {
    super(null, rehearsal, "fenceline-rehearsal", 0, false);
    setDaemon(true);
  }

  public static boolean isHere() {
    return Thread.currentThread() instanceof Rehearsing;
  }
}
