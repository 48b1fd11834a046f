package io.fenceline.guard.internal.core;

import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.GuardOptions;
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
 * The guard's side of its slot. Apart from {@link #acknowledge}, one thread at a time.
 *
 * <p>An older copy of the slot must not pass for the closing of an effect. So a count rises by one
 * before an effect's entries are written and by one after, and is then copied to the length of the
 * slot's file, which the kernel lets nobody shorten. That takes a system call for each effect, and
 * lets the agent tell without asking that the slot has gone back. {@link PageCounts} does the same
 * for its later pages.
 */
public final class GuardSlot {
  static final long NO_TIME = Long.MAX_VALUE;

  private final Memory memory;
  private final Storage storage;
  private final long id;
  private final LongConsumer lengthen;
  private final PageCounts pages;
  private final BitSet used = new BitSet();
  private long shown = SlotLayout.FIRST_SHOWN;
  private volatile long originNanos = NO_TIME;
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
    this.lengthen = lengthen;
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
    write(SlotLayout.SHOWN, shown);
    lengthen.accept(SlotLayout.fileLength(SlotLayout.FIRST_SHOWN));
    write(SlotLayout.SUSPECT, SlotLayout.NO_SUSPECT);
    write(SlotLayout.ASKED_AT, 0);
    write(SlotLayout.KILL_AT, 0);
    write(SlotLayout.REVISION, SlotLayout.LATEST_REVISION);
    pages = new PageCounts(memory, id);
    SlotLayout.FORMAT.write(memory);
  }

  /** The last position recorded, or -1 if the slot is damaged. */
  long acknowledged() {
    return CheckedWords.read(memory, SlotLayout.ACKNOWLEDGED, id, CheckedWords.MAX_VALUE);
  }

  /** Records that this guard has seen the position. It leaves a damaged record as it is. */
  void acknowledge(long position) {
    long offset = SlotLayout.ACKNOWLEDGED;
    while (true) {
      long stored = CheckedWords.get(memory, offset);
      long recorded = CheckedWords.decode(stored, offset, id, CheckedWords.MAX_VALUE);
      if (recorded < 0 || recorded >= position) {
        return;
      }
      if (memory.compareAndSetLong(offset, stored, CheckedWords.encode(position, offset, id))) {
        return;
      }
    }
  }

  /** Asks for a lease. Each serial may be used once, after reading the clock. */
  void ask(long serial, long nowNanos) {
    if (originNanos == NO_TIME) {
      originNanos = nowNanos - Math.floorMod(nowNanos, SlotLayout.ORIGIN_STEP_NANOS);
    }
    write(SlotLayout.ASKED_AT, shownTime(nowNanos));
    write(SlotLayout.ASKED, serial);
  }

  /** Shows when the kill timer will fire, which may be {@link #NO_TIME}. */
  void showKillAt(long nanos) {
    write(SlotLayout.KILL_AT, nanos == NO_TIME ? 0 : shownTime(nanos));
  }

  private long shownTime(long nanos) {
    return 1 + Math.max(0, nanos - originNanos) / 1_000_000;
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

  boolean hasRoomFor(int tickets) {
    return usedCount + tickets <= SlotLayout.MAX_OPEN_TICKETS;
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
      lengthen.accept(SlotLayout.fileLength(shown));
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
