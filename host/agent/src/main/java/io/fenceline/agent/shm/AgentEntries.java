package io.fenceline.agent.shm;

import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.PageCounts;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The agent's side of one lane's entries. {@link AgentSlot} describes the methods. */
final class AgentEntries {
  final long id;

  private final Memory memory;
  private final LongSupplier length;
  private final int most;
  private long shown;

  /** The supplier gives the length of the lane's file. */
  AgentEntries(Memory memory, LongSupplier length, long id, int most) throws DamagedFileException {
    if (length.getAsLong() < SlotLayout.entry(most)) {
      throw new DamagedFileException("the slot is shorter than its entries");
    }
    this.memory = memory;
    this.length = length;
    this.id = id;
    this.most = most;
  }

  long shown() throws DamagedFileException {
    return requireShown(0);
  }

  private long requireShown(long least) throws DamagedFileException {
    long now = read(SlotLayout.SHOWN, CheckedWords.MAX_VALUE);
    if (now < Math.max(least, shown) || PageCounts.anyLost(memory, id, used())) {
      throw new DamagedFileException("the slot has lost an effect that it showed");
    }
    shown = now;
    return now;
  }

  boolean isComplete() throws DamagedFileException {
    long bytes = length.getAsLong();
    requireShown(SlotLayout.leastShown(bytes));
    return SlotLayout.isExact(bytes);
  }

  int used() throws DamagedFileException {
    return (int) read(SlotLayout.ENTRIES_USED, most);
  }

  AgentSlot.@Nullable Entry entry(int index) throws DamagedFileException {
    long offset = SlotLayout.entry(index);
    int grant = grant(index);
    if (grant < 0) {
      return null;
    }
    return new AgentSlot.Entry(
        grant,
        (int) read(offset + 8, Integer.MAX_VALUE),
        (int) read(offset + 16, Integer.MAX_VALUE));
  }

  int grant(int index) throws DamagedFileException {
    return (int) (read(SlotLayout.entry(index), 1L << 31) - 1);
  }

  long read(long offset, long max) throws DamagedFileException {
    long value = CheckedWords.read(memory, offset, id, max);
    if (value < 0) {
      throw new DamagedFileException("the slot is damaged at byte " + offset);
    }
    return value;
  }
}
