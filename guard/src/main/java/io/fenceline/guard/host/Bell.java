package io.fenceline.guard.host;

import java.lang.foreign.MemorySegment;

/**
 * The futex in a mapped table's header, on which every guard of the host sleeps. Its low half
 * counts every wake-up, and its high half those that want more than an acknowledgement.
 */
public final class Bell {
  private final MemorySegment table;

  public Bell(MemorySegment table) {
    this.table = table;
  }

  /** Read this before looking at the table, and pass it to {@link Doze#until}. */
  public long rings() {
    return Words.get(table, TableLayout.BELL);
  }

  /** Has every guard look at everything: its lease, its open effects and the table's state. */
  public void ring(Wakers wakers) {
    wake(1, wakers);
  }

  /** Has every guard acknowledge the table's position. */
  public void nudge(Wakers wakers) {
    wake(0, wakers);
  }

  static int fullRings(long rings) {
    return (int) (rings >>> 32);
  }

  private void wake(int full, Wakers wakers) {
    long rings = rings();
    long next = (long) (fullRings(rings) + full) << 32 | Integer.toUnsignedLong((int) rings + 1);
    Words.LONG.setVolatile(table, TableLayout.BELL, next);
    wakers.wakeAll();
  }
}
