package io.fenceline.guard.host;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Wakes all who sleep on a table's bell. That takes the kernel 5 to 10 µs for each, so a crowd is
 * moved to several queues, and helper threads empty those side by side. The caller goes through
 * every queue too, and so never waits for a helper. One thread makes all calls.
 */
public final class Wakers implements AutoCloseable {
  private static final int FUTEX_WAKE = 1;
  private static final int FUTEX_REQUEUE = 3;

  /** Fewer guards are not worth waking a helper for. */
  private static final int LEAST_SHARE = 50;

  private final long table;
  private final int mostShares;
  private final List<Thread> helpers = new ArrayList<>();
  private volatile boolean closed;

  /** About how many sleep on the bell. It falls slowly, as a round may find some still awake. */
  private long sleepers;

  public Wakers(MemorySegment table, int cores) {
    this.table = table.address();
    mostShares = Math.clamp(cores / 2, 1, TableLayout.QUEUE_COUNT);
    // The last agent may have died in the middle of a round.
    wakeQueues(TableLayout.QUEUE_COUNT);
  }

  void wakeAll() {
    int shares = Math.clamp(sleepers / LEAST_SHARE, 1, mostShares);
    long found = shares == 1 ? wake(TableLayout.BELL) : wakeIn(shares);
    sleepers = Math.max(found, sleepers - 1);
  }

  /** Returns how many there were. */
  private long wakeIn(int shares) {
    // Before any guard is moved, since starting a thread can be slow or fail.
    while (helpers.size() < shares - 1) {
      long queue = TableLayout.queue(helpers.size() + 1);
      helpers.add(Thread.ofPlatform().name("fenceline-waker").daemon().start(() -> help(queue)));
    }
    long found = 0;
    for (int share = 0; share < shares; share++) {
      long most = share < shares - 1 ? sleepers / shares : Integer.MAX_VALUE;
      long queue = table + TableLayout.queue(share);
      found += Linux.FUTEX.call(table + TableLayout.BELL, FUTEX_REQUEUE, 0, most, queue, 0);
    }
    helpers.subList(0, shares - 1).forEach(LockSupport::unpark);
    wakeQueues(shares);
    // A sandbox may refuse the move.
    return found < 0 ? wake(TableLayout.BELL) : found;
  }

  private void wakeQueues(int count) {
    for (int share = 0; share < count; share++) {
      wake(TableLayout.queue(share));
    }
  }

  private void help(long queue) {
    for (LockSupport.park(); !closed; LockSupport.park()) {
      wake(queue);
    }
  }

  private long wake(long offset) {
    return Linux.FUTEX.call(table + offset, FUTEX_WAKE, Integer.MAX_VALUE, 0);
  }

  /** The table may be unmapped at once: a helper gives its address only to the kernel. */
  @Override
  public void close() {
    closed = true;
    helpers.forEach(LockSupport::unpark);
  }
}
