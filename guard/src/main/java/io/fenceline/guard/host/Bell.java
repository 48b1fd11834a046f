package io.fenceline.guard.host;

import java.lang.foreign.MemorySegment;

/**
 * The futex in a mapped table's header, by which one system call wakes every guard on the host. Its
 * low half counts every wake-up, and its high half those that want more than an acknowledgement.
 */
public final class Bell {
  private static final int FUTEX_WAKE = 1;

  private final MemorySegment table;

  public Bell(MemorySegment table) {
    this.table = table;
  }

  /** Read this before looking at the table, and pass it to {@link Doze#until}. */
  public long rings() {
    return Words.get(table, TableLayout.BELL);
  }

  /** Has every guard look at everything: its lease, its open effects and the table's state. */
  public void ring() {
    wake(1);
  }

  /** Has every guard acknowledge the table's position. */
  public void nudge() {
    wake(0);
  }

  static int fullRings(long rings) {
    return (int) (rings >>> 32);
  }

  private void wake(int full) {
    long rings = rings();
    long next = (long) (fullRings(rings) + full) << 32 | Integer.toUnsignedLong((int) rings + 1);
    Words.LONG.setVolatile(table, TableLayout.BELL, next);
    Linux.FUTEX.call(table.address() + TableLayout.BELL, FUTEX_WAKE, Integer.MAX_VALUE, 0);
  }
}
