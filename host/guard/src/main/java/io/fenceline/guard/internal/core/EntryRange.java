package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.lang.invoke.VarHandle;
import java.util.List;

/**
 * A few entries that are set aside for one lane, so that it writes to no cache line of another's.
 * To the agent they are entries like any other. The first always reads as free, and counts the
 * effects shown, as {@link ShownCount} does for the rest of the slot.
 */
final class EntryRange implements Entries {
  static final int TICKETS = 4;

  /** The last three are never used, and span a cache line. */
  static final int LENGTH = 1 + TICKETS + 3;

  final int first;

  private final Memory memory;
  private final long id;
  private final long countOffset;
  private final Runnable invalidate;
  private int usedBits;
  private volatile long count;
  private volatile boolean released;

  EntryRange(Memory memory, long id, int first, Runnable invalidate) {
    this.memory = memory;
    this.id = id;
    this.first = first;
    this.invalidate = invalidate;
    countOffset = SlotLayout.entry(first) + 8;
    for (int i = 0; i < LENGTH; i++) {
      SlotLayout.clearEntry(memory, id, first + i);
    }
    CheckedWords.write(memory, countOffset, id, 0);
  }

  boolean hasRoomFor(int tickets) {
    return Integer.bitCount(usedBits) + tickets <= TICKETS;
  }

  @Override
  public int[] show(List<Ticket> tickets) {
    int[] entries = new int[tickets.size()];
    for (int i = 0; i < entries.length; i++) {
      int free = Integer.numberOfTrailingZeros(~usedBits);
      usedBits |= 1 << free;
      entries[i] = first + 1 + free;
      SlotLayout.writeEntry(memory, id, entries[i], tickets.get(i));
    }
    long before = count;
    boolean counted = CheckedWords.replace(memory, countOffset, id, before, before + 1);
    count = before + 1;
    if (!counted || !SlotLayout.allShow(memory, id, entries)) {
      invalidate.run();
    }
    // Pairs with the fence in TableWriter.advance: one side always sees the other's write.
    VarHandle.fullFence();
    return entries;
  }

  @Override
  public void hide(int[] entries) {
    for (int entry : entries) {
      usedBits &= ~(1 << (entry - first - 1));
      SlotLayout.clearEntry(memory, id, entry);
    }
  }

  /** Any thread may ask. False if an older copy of the slot has been put back. */
  boolean isIntact() {
    long expected = count;
    return CheckedWords.read(memory, countOffset, id, CheckedWords.MAX_VALUE) >= expected
        || released;
  }

  /** Call this before its entries are used for anything else. */
  void release() {
    released = true;
  }
}
