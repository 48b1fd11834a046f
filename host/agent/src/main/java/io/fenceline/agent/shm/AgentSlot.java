package io.fenceline.agent.shm;

import io.fenceline.base.Texts;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.PageCounts;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The agent's side of a guard's slot. It can answer, and has no way to acknowledge. */
public final class AgentSlot {
  /** A ticket that the guard shows as open. */
  public record Entry(int grant, int app, int stamp) {}

  /** Over thirty years. */
  private static final long MAX_MILLIS = 1L << 40;

  private final Memory memory;
  private final LongSupplier length;
  private final long id;
  private final List<String> texts;
  private final boolean isRevised;
  private final boolean knowsHolds;
  private long shown;

  /** The supplier gives the length of the slot's file. */
  public AgentSlot(Memory memory, LongSupplier length, long id, long generation)
      throws IOException {
    SlotLayout.FORMAT.check(memory);
    long revision = CheckedWords.read(memory, SlotLayout.REVISION, id, Integer.MAX_VALUE);
    isRevised = revision >= 1;
    knowsHolds = revision >= 2;
    if (length.getAsLong() < SlotLayout.entry(maxEntries())) {
      throw new DamagedFileException("the slot is shorter than its entries");
    }
    this.length = length;
    this.memory = memory;
    this.id = id;
    byte[] raw = SlotLayout.rawTexts(memory);
    texts = IntStream.range(0, 4).mapToObj(i -> SlotLayout.text(raw, i)).toList();
    if (CheckedWords.get(memory, SlotLayout.BINDING) != SlotLayout.binding(id, generation, raw)) {
      throw new DamagedFileException("the slot is damaged, or for another generation");
    }
    try {
      texts.forEach(text -> Texts.check("a text in the slot", text));
    } catch (IllegalArgumentException e) {
      // The log would refuse the whole host for it.
      throw new DamagedFileException(String.valueOf(e.getMessage()));
    }
    CheckedWords.write(memory, SlotLayout.AGENT_REVISION, id, SlotLayout.LATEST_REVISION);
  }

  private int maxEntries() {
    return isRevised ? SlotLayout.MAX_ENTRIES : SlotLayout.MAX_OPEN_TICKETS;
  }

  /** Whether the guard has written its part, which ends with the first word. */
  public static boolean isFilledIn(Memory memory) {
    return CheckedWords.get(memory, 0) != 0;
  }

  public String name() {
    return texts.get(0);
  }

  public String kind() {
    return texts.get(1);
  }

  public String owner() {
    return texts.get(2);
  }

  public String enforcement() {
    return texts.get(3);
  }

  /** The last position that the guard has recorded, which cannot be beyond the table's. */
  public long acknowledged(long tablePosition) throws DamagedFileException {
    return read(SlotLayout.ACKNOWLEDGED, tablePosition);
  }

  /** The guard's latest request for a lease, which cannot be beyond the table's serial. */
  public long asked(long tableSerial) throws DamagedFileException {
    return read(SlotLayout.ASKED, tableSerial);
  }

  /** One of 0.4.0 does not, and takes a cell that has ever been held for damage. */
  public boolean knowsHolds() {
    return knowsHolds;
  }

  /** One of 0.4.0 does not, and goes on starting effects inside those that are open. */
  public boolean heedsFinalRecalls() {
    return knowsHolds;
  }

  /** Whether it has {@link #askedAtMillis} and {@link #killAtMillis}. One of 0.3.0 has not. */
  public boolean showsTimes() {
    return isRevised;
  }

  /** The guard's clock at its latest request, from an origin of its own, or 0 if it made none. */
  public long askedAtMillis() throws DamagedFileException {
    return read(SlotLayout.ASKED_AT, MAX_MILLIS);
  }

  /** When its kill timer fires, on that clock, or 0 if it is not armed. */
  public long killAtMillis() throws DamagedFileException {
    return read(SlotLayout.KILL_AT, MAX_MILLIS);
  }

  /**
   * Rises with each effect that the guard shows, and is odd while it writes the entries.
   *
   * @throws DamagedFileException if it has fallen since the last call, or a later page has gone
   *     back
   */
  public long shown() throws DamagedFileException {
    return requireShown(0);
  }

  private long requireShown(long least) throws DamagedFileException {
    long now = read(SlotLayout.SHOWN, CheckedWords.MAX_VALUE);
    if (now < Math.max(least, shown) || PageCounts.anyLost(memory, id, entriesUsed())) {
      throw new DamagedFileException("the slot has lost an effect that it showed");
    }
    shown = now;
    return now;
  }

  /**
   * Checks that the slot has lost no effect, so that a scan before this call missed none.
   *
   * @return false if that holds only as far as the guard had acknowledged before this call
   */
  public boolean isComplete() throws DamagedFileException {
    long bytes = length.getAsLong();
    requireShown(SlotLayout.leastShown(bytes));
    return SlotLayout.isExact(bytes);
  }

  /** Whether the component waits to hear of any revoke. */
  public boolean isListening() {
    return CheckedWords.get(memory, SlotLayout.LISTENING) != 0;
  }

  public boolean released() throws DamagedFileException {
    return read(SlotLayout.RELEASED, 1) == 1;
  }

  /** The table cell that the guard last found damaged. */
  public OptionalInt suspect() throws DamagedFileException {
    long cell = read(SlotLayout.SUSPECT, SlotLayout.NO_SUSPECT);
    return cell == SlotLayout.NO_SUSPECT ? OptionalInt.empty() : OptionalInt.of((int) cell);
  }

  /** Every entry from this index on is free. */
  public int entriesUsed() throws DamagedFileException {
    return (int) read(SlotLayout.ENTRIES_USED, maxEntries());
  }

  /**
   * The ticket in an entry that has been used, or null if it is free. A mix of two tickets is
   * possible only if the first has closed and the second will be checked after this call began.
   */
  public @Nullable Entry entry(int index) throws DamagedFileException {
    long offset = SlotLayout.entry(index);
    int grant = grant(index);
    if (grant < 0) {
      return null;
    }
    return new Entry(
        grant,
        (int) read(offset + 8, Integer.MAX_VALUE),
        (int) read(offset + 16, Integer.MAX_VALUE));
  }

  /** An entry's grant alone, or -1 if it is free. */
  public int grant(int index) throws DamagedFileException {
    return (int) (read(SlotLayout.entry(index), 1L << 31) - 1);
  }

  /** From the next fence on, the guard starts nothing on a table that is older than this. */
  public void announceScan(long tablePosition) {
    CheckedWords.write(memory, SlotLayout.SCANNED, id, tablePosition);
  }

  /** Grants a lease. The caller measured {@code leftNanos} after it read that request. */
  public void answer(long serial, long tablePosition, long leftNanos) {
    CheckedWords.write(memory, SlotLayout.ANSWER_POSITION, id, tablePosition);
    CheckedWords.write(
        memory, SlotLayout.ANSWER_MICROS, CheckedWords.hash(id, serial), leftNanos / 1_000);
  }

  private long read(long offset, long max) throws DamagedFileException {
    long value = CheckedWords.read(memory, offset, id, max);
    if (value < 0) {
      throw new DamagedFileException("the slot is damaged at byte " + offset);
    }
    return value;
  }
}
