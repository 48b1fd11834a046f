package io.fenceline.guard.host;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The futex in a mapped table's header, by which one system call wakes every guard on the host. */
public final class Bell {
  private static final int FUTEX_WAIT = 0;
  private static final int FUTEX_WAKE = 1;

  /** An experiment: the agent wakes only this many guards, and each of them as many more. */
  private static final int RELAY =
      Integer.parseInt(System.getenv().getOrDefault("FENCELINE_RELAY", "0"));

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
    boolean woken = Linux.FUTEX.call(word(rings), FUTEX_WAIT, rings, timeout.address()) == 0;
    if (RELAY > 0 && woken && rings() != rings) {
      Linux.FUTEX.call(word(rings), FUTEX_WAKE, RELAY, 0);
    }
  }

  public void ring() {
    int rings = rings();
    // Whoever the last relay missed.
    Linux.FUTEX.call(word(rings + 1), FUTEX_WAKE, Integer.MAX_VALUE, 0);
    Words.INT.setVolatile(table, TableLayout.BELL + 4, rings + 1);
    Words.INT.setVolatile(table, TableLayout.BELL, rings + 1);
    Linux.FUTEX.call(word(rings), FUTEX_WAKE, RELAY > 0 ? RELAY : Integer.MAX_VALUE, 0);
  }

  /** Two words in turn, so that a relay wakes only guards that have not heard this ring. */
  private long word(int rings) {
    return table.address() + TableLayout.BELL + 4L * (rings & 1);
  }
}
