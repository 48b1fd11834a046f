package io.fenceline.guard.internal.core;

import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Storage;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** The guard's side of its slot. Apart from {@link #acknowledge}, one thread at a time. */
public final class GuardSlot {
  static final long NO_TIME = Long.MAX_VALUE;

  private final Memory memory;
  private final long id;
  private volatile long originNanos = NO_TIME;
  private volatile long lanesWord;

  /** Those of the first lane. */
  final GuardEntries entries;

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
    this.id = id;
    entries = new GuardEntries(memory, storage, lengthen, id, SlotLayout.MAX_OPEN_TICKETS);
    SlotLayout.writeTexts(memory, List.of(who.name(), who.kind(), who.owner(), who.claim()));
    CheckedWords.put(
        memory,
        SlotLayout.BINDING,
        SlotLayout.binding(id, generation, SlotLayout.rawTexts(memory)));
    write(SlotLayout.ACKNOWLEDGED, 0);
    write(SlotLayout.ASKED, 0);
    write(SlotLayout.RELEASED, 0);
    write(SlotLayout.SUSPECT, SlotLayout.NO_SUSPECT);
    write(SlotLayout.ASKED_AT, 0);
    write(SlotLayout.REVISION, SlotLayout.LATEST_REVISION);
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

  /** That time, which may be {@link #NO_TIME}, as the slot and its lanes show it. */
  long shownTime(long nanos) {
    return nanos == NO_TIME ? 0 : 1 + Math.max(0, nanos - originNanos) / 1_000_000;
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

  /** Makes that file this slot's next side lane. */
  void bind(Memory lane, long laneId) {
    int number = SlotLayout.lanesIn(lanesWord);
    CheckedWords.put(lane, SlotLayout.LANE_OF, id);
    CheckedWords.write(lane, SlotLayout.LANE_NUMBER, laneId, number);
    CheckedWords.put(lane, SlotLayout.BINDING, SlotLayout.laneBinding(memory, laneId, number));
    SlotLayout.LANE_FORMAT.write(lane);
  }

  boolean agentKnowsLanes() {
    return SlotLayout.agentKnowsLanes(memory, id);
  }

  /** From now on, no agent reports on this slot unless it reads that lane too. */
  void addLane(long laneId) {
    long word = SlotLayout.lanesWord(lanesWord, laneId);
    lanesWord = word;
    entries.showWord(SlotLayout.RELEASED, 2 * lanesWord);
  }

  /** Asks the agent to check a cell that looks damaged. */
  void suspect(int cell) {
    write(SlotLayout.SUSPECT, Integer.toUnsignedLong(cell));
  }

  /** Promises that no effect starts after those that are showing. */
  void release() {
    write(SlotLayout.RELEASED, 2 * lanesWord + 1);
  }

  private void write(long offset, long value) {
    CheckedWords.write(memory, offset, id, value);
  }
}
