package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.PageCounts;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The guard's side of one lane's entries, in a slot or in a side lane's file. One thread at a time.
 *
 * <p>An older copy of the file must not pass for the closing of an effect. So a count rises by one
 * before an effect's entries are written and by one after, and is then copied to the length of the
 * file, which the kernel lets nobody shorten. That takes a system call for each effect, and lets
 * the agent tell without asking that the memory has gone back. {@link PageCounts} does the same for
 * its later pages.
 */
final class GuardEntries {
  private final Memory memory;
  private final Storage storage;
  private final long id;
  private final LongConsumer lengthen;
  private final int capacity;
  private final PageCounts pages;
  private final BitSet used = new BitSet();
  private long shown = SlotLayout.FIRST_SHOWN;
  private int usedCount;
  private long backedBytes = SlotLayout.FIRST_BYTES;

  /** Fills in zeroed memory. */
  GuardEntries(Memory memory, Storage storage, LongConsumer lengthen, long id, int capacity)
      throws IOException {
    this.memory = memory;
    this.storage = storage;
    this.lengthen = lengthen;
    this.id = id;
    this.capacity = capacity;
    storage.allocate(0, backedBytes);
    write(SlotLayout.ENTRIES_USED, 0);
    write(SlotLayout.SHOWN, shown);
    lengthen.accept(SlotLayout.fileLength(SlotLayout.FIRST_SHOWN));
    write(SlotLayout.KILL_AT, 0);
    pages = new PageCounts(memory, id);
  }

  boolean hasRoomFor(int tickets) {
    return usedCount + tickets <= capacity;
  }

  /** Another thread gets an estimate. */
  int usedCount() {
    return usedCount;
  }

  void showKillAt(long shownTime) {
    write(SlotLayout.KILL_AT, shownTime);
  }

  /** Writes a word of the first page as it would an entry, so that its loss is noticed too. */
  void showWord(long offset, long value) {
    raiseShown();
    write(offset, value);
    raiseShown();
    tellKernel();
    if (CheckedWords.read(memory, offset, id, CheckedWords.MAX_VALUE) != value) {
      invalidate();
    }
  }

  private void tellKernel() {
    lengthen.accept(SlotLayout.fileLength(shown));
  }

  /** Shows tickets as open, and returns their entries. The caller reads the table afterwards. */
  int[] show(List<Ticket> tickets) {
    assert hasRoomFor(tickets.size()) : "the slot is full";
    makeRoom(pages.prepareFor(usedCount + tickets.size()));
    raiseShown();
    int[] entries = new int[tickets.size()];
    for (int i = 0, free = 0; i < entries.length; i++) {
      free = used.nextClearBit(free);
      while (pages.keeps(free)) {
        free = used.nextClearBit(free + 1);
      }
      used.set(free);
      entries[i] = free;
      SlotLayout.writeEntry(memory, id, free, tickets.get(i));
    }
    usedCount += entries.length;
    boolean pagesSound = pages.raise(entries);
    write(SlotLayout.ENTRIES_USED, used.length());
    raiseShown();
    try {
      tellKernel();
    } catch (UncheckedIOException e) {
      hide(entries);
      throw e;
    }
    if (!pagesSound || !countsAllUsed() || !SlotLayout.allShow(memory, id, entries)) {
      invalidate();
    }
    // Pairs with the fence in TableWriter.advance: one side always sees the other's write.
    VarHandle.fullFence();
    return entries;
  }

  /** Later effects must not make up for one that the slot has lost. */
  private void raiseShown() {
    if (!CheckedWords.replace(memory, SlotLayout.SHOWN, id, shown, shown + 1)) {
      invalidate();
    }
    shown++;
  }

  /** Has the agent take the slot for damaged. */
  private void invalidate() {
    CheckedWords.put(memory, SlotLayout.SHOWN, 0);
  }

  private boolean countsAllUsed() {
    return CheckedWords.read(memory, SlotLayout.ENTRIES_USED, id, CheckedWords.MAX_VALUE)
        == used.length();
  }

  private void makeRoom(int count) {
    if (SlotLayout.entry(count) > backedBytes) {
      long bytes = Math.min(2 * SlotLayout.entry(count), SlotLayout.MAPPED_BYTES);
      try {
        storage.allocate(0, bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      backedBytes = bytes;
    }
  }

  void hide(int[] entries) {
    for (int entry : entries) {
      used.clear(entry);
      SlotLayout.clearEntry(memory, id, entry);
    }
    usedCount -= entries.length;
    write(SlotLayout.ENTRIES_USED, used.length());
  }

  private void write(long offset, long value) {
    CheckedWords.write(memory, offset, id, value);
  }
}
