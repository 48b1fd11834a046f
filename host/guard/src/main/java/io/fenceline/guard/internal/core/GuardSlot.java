package io.fenceline.guard.internal.core;

import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The guard's side of its slot. Apart from {@link #acknowledge}, one thread at a time. */
public final class GuardSlot implements Entries {
  private final Memory memory;
  private final Storage storage;
  private final long id;
  private final ShownCount shown;
  private final BitSet used = new BitSet();
  private final List<EntryRange> ranges = new CopyOnWriteArrayList<>();
  private int usedCount;
  private long backedBytes = SlotLayout.FIRST_BYTES;

  /**
   * Fills in zeroed memory.
   *
   * @param lengthen makes the slot's file at least so long, and allocates nothing
   */
  public GuardSlot(
      Memory memory,
      Storage storage,
      LongConsumer lengthen,
      long id,
      long generation,
      GuardOptions who)
      throws IOException {
    this.memory = memory;
    this.storage = storage;
    this.id = id;
    storage.allocate(0, backedBytes);
    SlotLayout.writeTexts(memory, List.of(who.name(), who.kind(), who.owner(), who.claim()));
    CheckedWords.put(
        memory,
        SlotLayout.BINDING,
        SlotLayout.binding(id, generation, SlotLayout.rawTexts(memory)));
    write(SlotLayout.ACKNOWLEDGED, 0);
    write(SlotLayout.ASKED, 0);
    write(SlotLayout.ENTRIES_USED, 0);
    write(SlotLayout.RELEASED, 0);
    shown = new ShownCount(memory, id, lengthen);
    write(SlotLayout.SUSPECT, SlotLayout.NO_SUSPECT);
    SlotLayout.FORMAT.write(memory);
  }

  /** The last position recorded, or -1 if the slot is damaged. */
  long acknowledged() {
    return CheckedWords.read(memory, SlotLayout.ACKNOWLEDGED, id, CheckedWords.MAX_VALUE);
  }

  /** Records that this guard has seen the position. It leaves a damaged record as it is. */
  void acknowledge(long position) {
    if (!shown.isIntact()) {
      return;
    }
    long offset = SlotLayout.ACKNOWLEDGED;
    while (true) {
      long stored = CheckedWords.get(memory, offset);
      long recorded = CheckedWords.decode(stored, offset, id, CheckedWords.MAX_VALUE);
      if (recorded < 0
          || recorded >= position
          || !rangesAreIntact()
          || !shown.beforeAcknowledging()) {
        return;
      }
      if (memory.compareAndSetLong(offset, stored, CheckedWords.encode(position, offset, id))) {
        return;
      }
    }
  }

  private boolean rangesAreIntact() {
    for (EntryRange range : ranges) {
      if (!range.isIntact()) {
        shown.invalidate();
        return false;
      }
    }
    return true;
  }

  /** Whether ranges may show effects from now until {@link #disableRanges}. */
  boolean enableRanges() {
    return shown.enableRanges();
  }

  /** Has the slot's own count stand for all that the ranges have shown. */
  void disableRanges() {
    // In this order: a copy that is put back after the check lacks the raised count.
    shown.disableRanges();
    boolean unused = rangesAreIntact();
  }

  /** Sets entries aside, unless so many are in use that the limit is near. */
  @Nullable EntryRange reserve() {
    int first = used.length();
    if (first > SlotLayout.MAX_OPEN_TICKETS / 2) {
      return null;
    }
    makeRoom(first + EntryRange.LENGTH);
    shown.beforeEntries();
    EntryRange range = new EntryRange(memory, id, first, shown::invalidate);
    ranges.add(range);
    used.set(first, first + EntryRange.LENGTH);
    usedCount += EntryRange.LENGTH;
    write(SlotLayout.ENTRIES_USED, used.length());
    shown.afterEntries();
    if (!countsAllUsed()) {
      shown.invalidate();
    }
    return range;
  }

  /** The range must be empty. */
  void unreserve(EntryRange range) {
    range.release();
    ranges.remove(range);
    used.clear(range.first, range.first + EntryRange.LENGTH);
    usedCount -= EntryRange.LENGTH;
    write(SlotLayout.ENTRIES_USED, used.length());
  }

  boolean hasRoomFor(int tickets) {
    return usedCount + tickets <= SlotLayout.MAX_OPEN_TICKETS;
  }

  /** Makes the count in the length of the file exact again, so that a scan alone suffices. */
  void makeExact() {
    shown.makeExact();
  }

  /** Asks for a lease. Each serial may be used once, after reading the clock. */
  void ask(long serial) {
    write(SlotLayout.ASKED, serial);
  }

  /** The lease that the agent gave for that very request, or a negative number. */
  long answerNanos(long serial) {
    long salt = CheckedWords.hash(id, serial);
    return 1_000
        * CheckedWords.read(
            memory, SlotLayout.ANSWER_MICROS, salt, LeaseTerms.MAX_LEASE_MILLIS * 1_000L);
  }

  /** The position that the table had reached when the agent last scanned, or -1. */
  long scannedPosition() {
    return CheckedWords.read(memory, SlotLayout.SCANNED, id, CheckedWords.MAX_VALUE);
  }

  /** The position that the table had reached when the agent last answered, or -1. */
  long answerPosition() {
    return CheckedWords.read(memory, SlotLayout.ANSWER_POSITION, id, CheckedWords.MAX_VALUE);
  }

  @Override
  public int[] show(List<Ticket> tickets) {
    makeRoom(usedCount + tickets.size());
    shown.beforeEntries();
    int[] entries = new int[tickets.size()];
    for (int i = 0, free = 0; i < entries.length; i++) {
      free = used.nextClearBit(free);
      used.set(free);
      entries[i] = free;
      SlotLayout.writeEntry(memory, id, free, tickets.get(i));
    }
    usedCount += entries.length;
    write(SlotLayout.ENTRIES_USED, used.length());
    try {
      shown.afterEntries();
    } catch (UncheckedIOException e) {
      hide(entries);
      throw e;
    }
    if (!countsAllUsed() || !SlotLayout.allShow(memory, id, entries)) {
      shown.invalidate();
    }
    // Pairs with the fence in TableWriter.advance: one side always sees the other's write.
    VarHandle.fullFence();
    return entries;
  }

  private boolean countsAllUsed() {
    return CheckedWords.read(memory, SlotLayout.ENTRIES_USED, id, CheckedWords.MAX_VALUE)
        == used.length();
  }

  private void makeRoom(int count) {
    if (count > SlotLayout.MAX_OPEN_TICKETS) {
      throw new IllegalStateException(
          "a guard may have "
              + SlotLayout.MAX_OPEN_TICKETS
              + " tickets open at once, not "
              + count);
    }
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

  @Override
  public void hide(int[] entries) {
    for (int entry : entries) {
      used.clear(entry);
      SlotLayout.clearEntry(memory, id, entry);
    }
    usedCount -= entries.length;
    write(SlotLayout.ENTRIES_USED, used.length());
  }

  /** Asks the agent to check a cell that looks damaged. */
  void suspect(int cell) {
    write(SlotLayout.SUSPECT, Integer.toUnsignedLong(cell));
  }

  /** Promises that no effect starts after those that are showing. */
  void release() {
    write(SlotLayout.RELEASED, 1);
  }

  private void write(long offset, long value) {
    CheckedWords.write(memory, offset, id, value);
  }
}
