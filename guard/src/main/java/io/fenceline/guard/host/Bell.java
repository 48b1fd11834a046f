package io.fenceline.guard.host;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The futex in a mapped slot, on which that guard's background thread sleeps. */
public final class Bell {
  private static final int FUTEX_WAKE = 1;
  private static final int FUTEX_WAIT_BITSET = 9;
  private static final int ANY_BIT = -1;

  private final MemorySegment slot;
  private final MemorySegment deadline = Arena.ofAuto().allocate(16, 8);

  public Bell(MemorySegment slot) {
    this.slot = slot;
  }

  /** Read this before looking at the table, and pass it to {@link #await}. */
  public long rings() {
    return Words.get(slot, SlotLayout.BELL);
  }

  /** Has the guard look at everything: its lease, its open effects and the table. */
  public void ring() {
    long unused = (long) Words.LONG.getAndAdd(slot, SlotLayout.BELL, 1L);
    Linux.FUTEX.call(slot.address() + SlotLayout.BELL, FUTEX_WAKE, 1, 0);
  }

  /**
   * Sleeps until the next ring, or less. Only the thread that will unmap the slot may call it.
   *
   * @param nanoTime the latest return, on the scale of {@link System#nanoTime}
   * @param listening whether the agent should ring for any revoke, and not only for an abort
   */
  public void await(long seenRings, long nanoTime, boolean listening) {
    Words.put(slot, SlotLayout.LISTENING, listening ? 1 : 0);
    Words.putTimespec(deadline, 0, nanoTime);
    long bell = slot.address() + SlotLayout.BELL;
    long expected = seenRings & 0xffffffffL;
    Linux.FUTEX.call(bell, FUTEX_WAIT_BITSET, expected, deadline.address(), 0, ANY_BIT);
  }
}
