package io.fenceline.guard.host;

/** The futex in a mapped slot, on which that guard's background thread sleeps. */
public final class Bell {
  private static final int FUTEX_WAKE = 1;
  private static final int FUTEX_WAIT_BITSET = 9;
  private static final int ANY_BIT = -1;

  private final Memory slot;
  private final long address;
  private final Scratch deadline = new Scratch(16);

  public Bell(Memory slot) {
    this.slot = slot;
    address = slot.address() + SlotLayout.BELL;
  }

  /** Read this before looking at the table, and pass it to {@link #await}. */
  public long rings() {
    return Words.get(slot, SlotLayout.BELL);
  }

  /** Has the guard look at everything: its lease, its open effects and the table. */
  public void ring() {
    slot.incrementLong(SlotLayout.BELL);
    Linux.FUTEX.call(address, FUTEX_WAKE, 1, 0);
  }

  /**
   * Sleeps until the next ring, or less. Only the thread that will unmap the slot may call it.
   *
   * @param nanoTime the latest return, on the scale of {@link System#nanoTime}
   * @param listening whether the agent should ring for any revoke, and not only for an abort
   */
  public void await(long seenRings, long nanoTime, boolean listening) {
    Words.put(slot, SlotLayout.LISTENING, listening ? 1 : 0);
    deadline.putTimespec(0, nanoTime);
    long expected = seenRings & 0xffffffffL;
    Linux.FUTEX.call(address, FUTEX_WAIT_BITSET, expected, deadline.address(), 0, ANY_BIT);
  }
}
