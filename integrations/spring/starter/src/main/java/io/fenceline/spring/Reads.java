package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.List;

/** Adds what is read to the thread's work, and refuses a read whose tickets would be lost. */
final class Reads {
  /** Whether the thread has read guarded data that no work remembers. */
  private final ThreadLocal<Boolean> unrecorded = ThreadLocal.withInitial(() -> false);

  /** It runs initializers, runners and tests, and no other work waits for its results. */
  private final Thread startingThread = Thread.currentThread();

  private final Guard guard;

  Reads(Guard guard) {
    this.guard = guard;
  }

  /** For a row that was checked as it was fetched. */
  void fetched(List<Ticket> tickets) throws Refused {
    Work work = Work.orNull();
    if (work != null) {
      work.read(tickets);
    } else if (!isStartingThread() && !Work.isInEffect()) {
      throw Work.unknownThread();
    }
    if (work == null || work.isStandaloneTransaction()) {
      unrecorded.set(true);
    }
  }

  /** For a cache's hit. */
  void found(List<Ticket> tickets) throws Refused {
    guard.check(tickets);
    fetched(tickets);
  }

  /** For filling a cache. */
  void check(List<Ticket> tickets) throws Refused {
    guard.check(tickets);
  }

  /** Whether the thread may hold guarded data whose tickets are not known. */
  boolean hasLostTrack() {
    Work work = Work.orNull();
    return (work == null || work.isStandaloneTransaction()) && unrecorded.get();
  }

  boolean isStartingThread() {
    return Thread.currentThread().equals(startingThread);
  }
}
