package io.fenceline.guard.host;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The futex in a mapped table's header, by which one system call wakes every guard on the host. */
public final class Bell {
  private static final int FUTEX_WAIT = 0;
  private static final int FUTEX_WAKE = 1;

  private final MemorySegment table;
  private final MemorySegment timeout = Arena.ofAuto().allocate(16, 8);

  public Bell(MemorySegment table) {
    this.table = table;
  }

  /** Read this before looking at the table, and pass it to {@link #await}. */
  public int rings() {
    return (int) Words.INT.getVolatile(table, TableLayout.BELL);
  }

  /** Sleeps unless the bell has rung since. It may return early. One thread at a time. */
  public void await(int rings, long timeoutNanos) {
    Words.putTimespec(timeout, 0, timeoutNanos);
    Linux.FUTEX.call(table.address() + TableLayout.BELL, FUTEX_WAIT, rings, timeout.address());
  }

  public void ring() {
    Words.INT.setVolatile(table, TableLayout.BELL, rings() + 1);
    Linux.FUTEX.call(table.address() + TableLayout.BELL, FUTEX_WAKE, Integer.MAX_VALUE, 0);
  }
}
