package io.fenceline.guard.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import java.util.Arrays;
import java.util.List;

/** A slot, format 2: what one incarnation of a component and its agent tell each other. */
public final class SlotLayout {
  public static final int MAX_OPEN_TICKETS = 16_384;

  /**
   * In an entry, this stands for every grant. Its stamp is the low bits of the table's position.
   */
  public static final int EVERY_GRANT = Integer.MAX_VALUE;

  /** The part that is always backed by storage. It has room for 128 open tickets. */
  public static final int FIRST_BYTES = 4096;

  public static final long MAPPED_BYTES = entry(MAX_OPEN_TICKETS);

  static final Format FORMAT = new Format("slot", 0x4c534c46, 2);

  /** Ties the slot to its id, its table's generation and its texts. */
  static final long BINDING = 8;

  // The guard writes this cache line.
  static final long ACKNOWLEDGED = 64;
  static final long ASKED = 72;
  static final long ENTRIES_USED = 80;
  static final long RELEASED = 88;
  static final long SUSPECT = 96;

  /** See {@link ShownCount}. */
  static final long SHOWN = 104;

  /** A plain flag: some thread of the component waits for the table's position to move. */
  static final long LISTENING = 112;

  // The agent writes this one.
  static final long ANSWER_POSITION = 128;
  static final long ANSWER_MICROS = 136;

  /** A plain count, which either side may raise. */
  static final long BELL = 144;

  /** The incarnation of the last agent that served the slot, or 0 once one has given it up. */
  static final long SERVED_BY = 184;

  static final long NO_SUSPECT = 1L << 32;

  /** Name, kind, owner and enforcement, each after one byte of length. */
  private static final long TEXTS = 192;

  private static final int TEXT_COUNT = 4;
  private static final int TEXT_BYTES = 129;

  private SlotLayout() {}

  /** An entry is three words: the grant plus one, or 0 if it is free; the app; the stamp. */
  static long entry(int index) {
    return 1024 + 24L * index;
  }

  static void writeEntry(Memory memory, long id, int index, Ticket ticket) {
    long entry = entry(index);
    Words.write(memory, entry + 8, id, ticket.app());
    Words.write(memory, entry + 16, id, ticket.stamp());
    Words.write(memory, entry, id, ticket.grant() + 1L);
  }

  static void clearEntry(Memory memory, long id, int index) {
    Words.write(memory, entry(index), id, 0);
  }

  /** No count can show a copy that was both made and put back while entries were written. */
  static boolean allShow(Memory memory, long id, int[] entries) {
    boolean all = true;
    for (int index : entries) {
      all &= Words.read(memory, entry(index), id, Words.MAX_VALUE) > 0;
    }
    return all;
  }

  static void writeTexts(Memory memory, List<String> texts) {
    byte[] all = new byte[TEXT_COUNT * TEXT_BYTES];
    for (int i = 0; i < TEXT_COUNT; i++) {
      byte[] text = texts.get(i).getBytes(UTF_8);
      all[i * TEXT_BYTES] = (byte) text.length;
      System.arraycopy(text, 0, all, i * TEXT_BYTES + 1, text.length);
    }
    memory.setBytes(TEXTS, all);
  }

  static byte[] rawTexts(Memory memory) {
    return memory.getBytes(TEXTS, TEXT_COUNT * TEXT_BYTES);
  }

  static String text(byte[] raw, int index) {
    int length = Math.min(Byte.toUnsignedInt(raw[index * TEXT_BYTES]), TEXT_BYTES - 1);
    return new String(raw, index * TEXT_BYTES + 1, length, UTF_8);
  }

  static long binding(long id, long generation, byte[] rawTexts) {
    return Words.hash(Words.hash(id, generation), Arrays.hashCode(rawTexts));
  }
}
