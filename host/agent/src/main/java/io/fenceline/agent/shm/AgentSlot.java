package io.fenceline.agent.shm;

import io.fenceline.base.Texts;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The agent's side of a guard's slot, with its side lanes. It can answer, and has no way to
 * acknowledge. The side lanes' entries are numbered after all those that the slot itself can have.
 */
public final class AgentSlot {
  /** A ticket that the guard shows as open. */
  public record Entry(int grant, int app, int stamp) {}

  /** Over thirty years. */
  private static final long MAX_MILLIS = 1L << 40;

  private final Memory memory;
  private final AgentEntries first;
  private final long id;
  private final List<String> texts;
  private final boolean isRevised;
  private final boolean knowsHolds;
  private AgentEntries[] sides = {};

  /** For each count of those, the word by which the guard would name them. */
  private final long[] lanesWords = new long[SlotLayout.MAX_SIDE_LANES + 1];

  /** The supplier gives the length of the slot's file. */
  public AgentSlot(Memory memory, LongSupplier length, long id, long generation)
      throws IOException {
    SlotLayout.FORMAT.check(memory);
    long revision = CheckedWords.read(memory, SlotLayout.REVISION, id, Integer.MAX_VALUE);
    isRevised = revision >= 1;
    knowsHolds = revision >= 2;
    first =
        new AgentEntries(
            memory, length, id, isRevised ? SlotLayout.MAX_ENTRIES : SlotLayout.MAX_OPEN_TICKETS);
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

  /** Whether a guard has filled this in as a side lane, and not as a slot. */
  public static boolean isLane(Memory memory) {
    return SlotLayout.LANE_FORMAT.matches(memory);
  }

  /** The id of the slot that a side lane says it belongs to. */
  public static long slotOf(Memory lane) {
    return CheckedWords.get(lane, SlotLayout.LANE_OF);
  }

  /** A side lane's place among its slot's, or -1 if that is damaged. */
  public static int numberOf(Memory lane, long laneId) {
    return (int)
        CheckedWords.read(lane, SlotLayout.LANE_NUMBER, laneId, SlotLayout.MAX_SIDE_LANES - 1);
  }

  /**
   * Reads that side lane too from now on. Give them in the order of their numbers. It may take the
   * place of the last one, if the guard has given that up unused.
   */
  public void addLane(Memory lane, LongSupplier length, long laneId) throws DamagedFileException {
    int number = numberOf(lane, laneId);
    boolean replaces = number == sides.length - 1 && number >= SlotLayout.lanesIn(lanesWord());
    if ((number != sides.length && !replaces)
        || CheckedWords.get(lane, SlotLayout.BINDING)
            != SlotLayout.laneBinding(memory, laneId, number)) {
      throw new DamagedFileException("the lane is damaged, or is not its slot's next");
    }
    AgentEntries entries = new AgentEntries(lane, length, laneId, SlotLayout.LANE_ENTRIES);
    sides = Arrays.copyOf(sides, number + 1);
    sides[number] = entries;
    lanesWords[number + 1] = SlotLayout.lanesWord(lanesWords[number], laneId);
    CheckedWords.write(lane, SlotLayout.AGENT_REVISION, laneId, SlotLayout.LATEST_REVISION);
  }

  private long lanesWord() throws DamagedFileException {
    return read(SlotLayout.RELEASED, CheckedWords.MAX_VALUE) / 2;
  }

  private void requireLanes(long word) throws DamagedFileException {
    int count = SlotLayout.lanesIn(word);
    if (count > sides.length || word != lanesWords[count]) {
      throw new DamagedFileException("one of the slot's lanes is missing");
    }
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

  /** Whether it has {@link #askedAtMillis} and {@link #killAtMillis}. One of 0.4.0 has not. */
  public boolean showsTimes() {
    return isRevised;
  }

  /** The guard's clock at its latest request, from an origin of its own, or 0 if it made none. */
  public long askedAtMillis() throws DamagedFileException {
    return read(SlotLayout.ASKED_AT, MAX_MILLIS);
  }

  /** When its first kill timer fires, on that clock, or 0 if none is armed. */
  public long killAtMillis() throws DamagedFileException {
    long earliest = read(SlotLayout.KILL_AT, MAX_MILLIS);
    for (AgentEntries side : sides) {
      long millis = side.read(SlotLayout.KILL_AT, MAX_MILLIS);
      earliest = millis > 0 && (earliest == 0 || millis < earliest) ? millis : earliest;
    }
    return earliest;
  }

  /**
   * Rises with each effect that the guard shows, and is odd while it writes the entries.
   *
   * @throws DamagedFileException if it has fallen since the last call, or a later page has gone
   *     back
   */
  public long shown() throws DamagedFileException {
    long count = first.shown();
    for (AgentEntries side : sides) {
      long own = side.shown();
      count = (count + (own & ~1)) | (own & 1);
    }
    return count;
  }

  /**
   * Checks that the slot has lost no effect, so that a scan before this call missed none.
   *
   * @return false if that holds only as far as the guard had acknowledged before this call
   */
  public boolean isComplete() throws DamagedFileException {
    // Before the slot's own count, which shows whether this word has gone back.
    requireLanes(lanesWord());
    boolean complete = first.isComplete();
    for (AgentEntries side : sides) {
      complete &= side.isComplete();
    }
    return complete;
  }

  /** Whether the component waits to hear of any revoke. */
  public boolean isListening() {
    return CheckedWords.get(memory, SlotLayout.LISTENING) != 0;
  }

  public boolean released() throws DamagedFileException {
    long word = read(SlotLayout.RELEASED, CheckedWords.MAX_VALUE);
    requireLanes(word / 2);
    return word % 2 == 1;
  }

  /** The table cell that the guard last found damaged. */
  public OptionalInt suspect() throws DamagedFileException {
    long cell = read(SlotLayout.SUSPECT, SlotLayout.NO_SUSPECT);
    return cell == SlotLayout.NO_SUSPECT ? OptionalInt.empty() : OptionalInt.of((int) cell);
  }

  /** How many entries a walk from {@link #lastUsed} comes to. Some of them may be free. */
  public int entriesUsed() throws DamagedFileException {
    int used = first.used();
    for (AgentEntries side : sides) {
      used += side.used();
    }
    return used;
  }

  /**
   * False only if nothing was open at one moment. The lanes are read in turn, and meanwhile an
   * effect in one may start another, in a lane that has been read, and end.
   */
  public boolean isAnyOpen() throws DamagedFileException {
    if (sides.length == 0) {
      return first.used() > 0;
    }
    long before = shown();
    return entriesUsed() > 0 || shown() != before;
  }

  /** The last entry that may be in use, or -1. */
  public int lastUsed() throws DamagedFileException {
    return usedBefore(Integer.MAX_VALUE);
  }

  /** The last entry before that one which may be in use, or -1. */
  public int usedBefore(int index) throws DamagedFileException {
    for (int number = sides.length - 1; number >= 0; number--) {
      int start = SlotLayout.MAX_ENTRIES + number * SlotLayout.LANE_ENTRIES;
      int used = index > start ? sides[number].used() : 0;
      if (used > 0) {
        return Math.min(index, start + used) - 1;
      }
    }
    return Math.min(index, first.used()) - 1;
  }

  /** The next step of a walk from {@link #lastUsed}. It reads the slot only between two lanes. */
  public int previous(int index) throws DamagedFileException {
    return within(index) > 0 || index == 0 ? index - 1 : usedBefore(index);
  }

  private AgentEntries laneOf(int index) {
    return index < SlotLayout.MAX_ENTRIES
        ? first
        : sides[(index - SlotLayout.MAX_ENTRIES) / SlotLayout.LANE_ENTRIES];
  }

  private static int within(int index) {
    return index < SlotLayout.MAX_ENTRIES
        ? index
        : (index - SlotLayout.MAX_ENTRIES) % SlotLayout.LANE_ENTRIES;
  }

  /**
   * The ticket in an entry that has been used, or null if it is free. A mix of two tickets is
   * possible only if the first has closed and the second will be checked after this call began.
   */
  public @Nullable Entry entry(int index) throws DamagedFileException {
    return laneOf(index).entry(within(index));
  }

  /** An entry's grant alone, or -1 if it is free. */
  public int grant(int index) throws DamagedFileException {
    return laneOf(index).grant(within(index));
  }

  /** From the next fence on, the guard starts nothing on a table that is older than this. */
  public void announceScan(long tablePosition) {
    CheckedWords.write(memory, SlotLayout.SCANNED, id, tablePosition);
  }

  /** Grants a lease. The caller measured {@code leftNanos} after it read that request. */
  public void answer(long serial, long tablePosition, long leftNanos) {
    SlotLayout.writeAnswer(memory, id, serial, tablePosition, leftNanos);
  }

  private long read(long offset, long max) throws DamagedFileException {
    return first.read(offset, max);
  }
}
