package io.fenceline.guard.internal.shm;

import io.fenceline.guard.internal.linux.Linux;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.linux.NativeBuffer;

/** The futex in a mapped slot, on which that guard's background thread sleeps. */
public final class WakeFutex {
  private static final int FUTEX_WAKE = 1;
  private static final int FUTEX_WAIT_BITSET = 9;
  private static final int ANY_BIT = -1;

  private final Memory slot;
  private final long address;
  private final NativeBuffer deadline = new NativeBuffer(16);

  public WakeFutex(Memory slot) {
    this.slot = slot;
    address = slot.address() + SlotLayout.WAKE_COUNT;
  }

  /** Read this before looking at the table, and pass it to {@link #await}. */
  public long wakeCount() {
    return CheckedWords.get(slot, SlotLayout.WAKE_COUNT);
  }

  /** Has the guard look at everything: its lease, its open effects and the table. */
  public void wake() {
    slot.incrementLong(SlotLayout.WAKE_COUNT);
    Linux.FUTEX.call(address, FUTEX_WAKE, 1, 0);
  }

  /**
   * Sleeps until the next wake-up, or less. Only the thread that will unmap the slot may call it.
   *
   * @param nanoTime the latest return, on the scale of {@link System#nanoTime}
   * @param listening whether the agent should wake it for any revoke, and not only for an abort
   */
  public void await(long seenWakeCount, long nanoTime, boolean listening) {
    CheckedWords.put(slot, SlotLayout.LISTENING, listening ? 1 : 0);
    deadline.putTimespec(0, nanoTime);
    long expected = seenWakeCount & 0xffffffffL;
    Linux.FUTEX.call(address, FUTEX_WAIT_BITSET, expected, deadline.address(), 0, ANY_BIT);
  }
}
