package io.fenceline.guard.internal.shm;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.linux.Memory;
import java.util.Arrays;
import java.util.List;

/**
 * A slot, format 2: what one incarnation of a component and its agent tell each other. Guards and
 * agents of the format's revisions work together, since each says which one it has.
 */
public final class SlotLayout {
  public static final int MAX_OPEN_TICKETS = 16_384;

  /**
   * In an entry, this stands for every grant. Its stamp is the low bits of the table's position.
   */
  public static final int EVERY_GRANT = Integer.MAX_VALUE;

  /** The part that is always backed by storage. It has room for 128 open tickets. */
  public static final int FIRST_BYTES = 4096;

  /** One more for each later page's count. Revision 0 has only one for each ticket. */
  public static final int MAX_ENTRIES = MAX_OPEN_TICKETS + 96;

  public static final long MAPPED_BYTES = entry(MAX_ENTRIES);

  /** The length of a slot's file in which no effect has been counted. */
  public static final long LEAST_LENGTH = entry(MAX_OPEN_TICKETS);

  /** Where a guard's count starts, so that its file is long enough for every entry. */
  public static final long FIRST_SHOWN = (MAPPED_BYTES - LEAST_LENGTH) / 2;

  public static final Format FORMAT = new Format("slot", 0x4c534c46, 2);

  /**
   * Revision 1 has the pages' counts, the entries that they take, and the guard's times. A guard of
   * revision 2 knows holds, and one of revision 3 may have side lanes.
   */
  public static final int LATEST_REVISION = 3;

  /**
   * A side lane: a file of its own with more entries of one slot, so that threads need not share a
   * lock. Of a slot's words, it has those of the entries, their count and the kill timer.
   */
  public static final Format LANE_FORMAT = new Format("lane", 0x4e4c4c46, 1);

  public static final int FIRST_REVISION_WITH_LANES = 3;
  public static final int MAX_SIDE_LANES = 16;

  /** What fits into a side lane's one page. */
  public static final int LANE_ENTRIES = 128;

  /** A number that only a slot's guard and agent can read, so that no other adds a lane to it. */
  public static final long LANE_KEY = 32;

  // A side lane names its slot's id, and its own place among that slot's side lanes.
  public static final long LANE_OF = 16;
  public static final long LANE_NUMBER = 24;

  /** Ties the slot to its id, its table's generation and its texts. */
  public static final long BINDING = 8;

  // The guard writes this cache line.
  public static final long ACKNOWLEDGED = 64;
  public static final long ASKED = 72;
  public static final long ENTRIES_USED = 80;

  /**
   * Twice the slot's {@link #lanesWord}, and one more once the guard has been released. An agent
   * that knows no lanes reads this before each report, and takes more than 1 for damage.
   */
  public static final long RELEASED = 88;

  public static final long SUSPECT = 96;

  /** How many effects the guard has shown. The length of the file holds a copy. */
  public static final long SHOWN = 104;

  /** A plain flag: some thread of the component waits for the table's position to move. */
  public static final long LISTENING = 112;

  /** When the guard's kill timer will fire, as in {@link #ASKED_AT}, or 0 if it is not armed. */
  public static final long KILL_AT = 120;

  // The agent writes this one.
  public static final long ANSWER_POSITION = 128;
  public static final long ANSWER_MICROS = 136;

  /** A plain count, which either side may raise. */
  static final long WAKE_COUNT = 144;

  /** The table's position at the last scan. A guard that was not woken knows it only from here. */
  public static final long SCANNED = 152;

  /** The latest revision that the agent reads. Zeroes mean revision 0. */
  public static final long AGENT_REVISION = 160;

  /** The incarnation of the last agent that served the slot, or 0 once one has given it up. */
  static final long SERVED_BY = 184;

  // The guard writes these, after the texts: 32 words of copies, and whether it keeps them.
  static final long PAGE_COUNTS = 712;
  static final long PAGES_COUNTED = 968;

  /** The guard's clock at its last request, in milliseconds from an origin of its own. */
  public static final long ASKED_AT = 976;

  /** That origin is a multiple of this on the guard's clock. */
  public static final long ORIGIN_STEP_NANOS = 3_600_000_000_000L;

  /** Zeroes mean revision 0, which guards of release 0.4.0 have. */
  public static final long REVISION = 984;

  public static final long NO_SUSPECT = 1L << 32;

  /** Name, kind, owner and enforcement, each after one byte of length. */
  private static final long TEXTS = 192;

  private static final int TEXT_COUNT = 4;
  private static final int TEXT_BYTES = 129;

  private SlotLayout() {}

  /** Grants the lease that was asked for under that serial. */
  public static void writeAnswer(
      Memory memory, long id, long serial, long tablePosition, long leftNanos) {
    CheckedWords.write(memory, ANSWER_POSITION, id, tablePosition);
    CheckedWords.write(memory, ANSWER_MICROS, CheckedWords.hash(id, serial), leftNanos / 1_000);
  }

  /** An entry is three words: the grant plus one, or 0 if it is free; the app; the stamp. */
  public static long entry(int index) {
    return 1024 + 24L * index;
  }

  public static void writeEntry(Memory memory, long id, int index, Ticket ticket) {
    long entry = entry(index);
    CheckedWords.write(memory, entry + 8, id, ticket.app());
    CheckedWords.write(memory, entry + 16, id, ticket.stamp());
    CheckedWords.write(memory, entry, id, ticket.grant() + 1L);
  }

  public static void clearEntry(Memory memory, long id, int index) {
    CheckedWords.write(memory, entry(index), id, 0);
  }

  /** No count can show a copy that was both made and put back while entries were written. */
  public static boolean allShow(Memory memory, long id, int[] entries) {
    boolean all = true;
    for (int index : entries) {
      all &= CheckedWords.read(memory, entry(index), id, CheckedWords.MAX_VALUE) > 0;
    }
    return all;
  }

  public static void writeTexts(Memory memory, List<String> texts) {
    byte[] all = new byte[TEXT_COUNT * TEXT_BYTES];
    for (int i = 0; i < TEXT_COUNT; i++) {
      byte[] text = texts.get(i).getBytes(UTF_8);
      all[i * TEXT_BYTES] = (byte) text.length;
      System.arraycopy(text, 0, all, i * TEXT_BYTES + 1, text.length);
    }
    memory.setBytes(TEXTS, all);
  }

  public static byte[] rawTexts(Memory memory) {
    return memory.getBytes(TEXTS, TEXT_COUNT * TEXT_BYTES);
  }

  public static String text(byte[] raw, int index) {
    int length = Math.min(Byte.toUnsignedInt(raw[index * TEXT_BYTES]), TEXT_BYTES - 1);
    return new String(raw, index * TEXT_BYTES + 1, length, UTF_8);
  }

  public static long binding(long id, long generation, byte[] rawTexts) {
    return CheckedWords.hash(CheckedWords.hash(id, generation), Arrays.hashCode(rawTexts));
  }

  public static boolean agentKnowsLanes(Memory memory, long id) {
    return CheckedWords.read(memory, AGENT_REVISION, id, Integer.MAX_VALUE)
        >= FIRST_REVISION_WITH_LANES;
  }

  public static long laneBinding(Memory slot, long laneId, long number) {
    return CheckedWords.hash(CheckedWords.hash(laneId, CheckedWords.get(slot, LANE_KEY)), number);
  }

  /** Names a slot's side lanes by their count and a digest, given the word for all but the last. */
  public static long lanesWord(long before, long laneId) {
    return (CheckedWords.hash(before, laneId) >>> 25) << Byte.SIZE | (lanesIn(before) + 1);
  }

  public static int lanesIn(long lanesWord) {
    return (int) lanesWord & 0xff;
  }

  /** The length of a slot's file that records that count of shown effects. */
  public static long fileLength(long shown) {
    return LEAST_LENGTH + 2 * shown + 1;
  }

  /** The least that a slot's own count must be, given its file's length. */
  public static long leastShown(long length) {
    return (length - LEAST_LENGTH) / 2;
  }

  /**
   * Whether that length covers every effect that has passed its check. The format lets a guard say
   * that it does not, as a busy one of release 0.2.0 does.
   */
  public static boolean isExact(long length) {
    return (length - LEAST_LENGTH) % 2 == 1;
  }
}
