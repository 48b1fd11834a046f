package io.fenceline.guard.internal.shm;

import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.linux.Memory;

/**
 * The table, format 1: a header page, room for every app's cell, then room for the grants' wide
 * cells of four bytes, and then for their {@link PackedWords}. Only what is in use takes memory.
 * The byte order is the host's, since the file never leaves it.
 */
public final class TableLayout {
  public static final int MAX_APPS = 1 << 20;
  public static final int HEADER_BYTES = 4096;

  /** Everyone maps this much, so that the file can grow without anyone mapping it again. */
  public static final long MAPPED_BYTES = bytesFor(Integer.MAX_VALUE);

  public static final Format FORMAT = new Format("table", 0x42544c46, 1);

  public static final long GENERATION = 8;
  public static final long GENERATION_CHECK = 16;
  public static final long INCARNATION = 32;
  public static final long CLUSTER = 40;
  public static final long CLUSTER_CHECK = 48;

  /** The format of the slots that its agent reads. Zeroes mean format 1. */
  public static final long SLOT_FORMAT = 56;

  // What every check reads shares one cache line.
  public static final long RECALLED = 64;
  public static final long POSITION = 72;
  public static final long LEASE_SERIAL = 80;
  public static final long STATE = 88;

  /** For readers that know only wide cells. It is 0 once the table is being packed. */
  public static final long GRANTS = 96;

  public static final long APPS = 104;
  public static final long HIGHEST_EPOCH = 112;

  /** What the cells added up to at the position. The next agent checks that none has gone back. */
  public static final long SUM_OF_CELLS = 120;

  /** Two pairs of digest and check, used in turn, so that a crash leaves the position's own. */
  public static final long DIGESTS = 128;

  /** The {@link TicketTags}: four words and their check. Zeroes until the log has sent them. */
  public static final long TAGS = 256;

  public static final long TAGS_CHECK = 288;

  /** The keys of {@link EarlierTickets}, in up to 512 bytes. Zeroes until a recovery. */
  public static final long EARLIER_KEYS = 1024;

  /** The length of the cluster's leases. Zeroes until the log has sent it. */
  public static final long LEASE_MILLIS = 296;

  /** The most turns that holds have taken in any cell. Zeroes until the first hold. */
  public static final long HIGHEST_TURNS = 304;

  /** The fraction that {@link #SUM_OF_CELLS} leaves out, in turns. Zeroes mean none. */
  public static final long SUM_FRACTION = 312;

  /** The last serial in {@link #RECALLED} whose recall was final. Zeroes mean none. */
  public static final long FINALLY_RECALLED = 320;

  /** The count of grants once the table is being packed, and zeroes until then. */
  public static final long ALL_GRANTS = 384;

  /** The grants below this are packed. It ends a word, unless it is all of them. */
  public static final long PACKED_GRANTS = 392;

  /** How many words have spilled. */
  public static final long SPILLS = 400;

  /** For each code, the value that it stands for. Zeroes until it has one, which it then keeps. */
  public static final long CODES = 448;

  private static final long FIRST_GRANT = HEADER_BYTES + 4L * MAX_APPS;
  private static final long ROOM_A_WORD = 4L * PackedWords.CELLS + Long.BYTES;

  private TableLayout() {}

  /** Starts a generation with no cluster and no cells, in zeroed memory. */
  public static void writeEmptyHeader(Memory memory, long generation) {
    CheckedWords.put(memory, GENERATION, generation);
    long[] zeroes = {
      GENERATION_CHECK,
      INCARNATION,
      POSITION,
      LEASE_SERIAL,
      RECALLED,
      STATE,
      GRANTS,
      APPS,
      HIGHEST_EPOCH,
      SUM_OF_CELLS,
      DIGESTS + 8
    };
    for (long offset : zeroes) {
      CheckedWords.write(memory, offset, generation, 0);
    }
    CheckedWords.write(memory, SLOT_FORMAT, generation, SlotLayout.FORMAT.version());
    FORMAT.write(memory);
  }

  public static void writeCluster(Memory memory, long generation, long cluster) {
    CheckedWords.put(memory, CLUSTER, cluster);
    CheckedWords.write(memory, CLUSTER_CHECK, generation ^ cluster, 0);
  }

  public static void writeTags(Memory memory, TicketTags tags, long check) {
    CheckedWords.put(memory, TAGS, tags.key0());
    CheckedWords.put(memory, TAGS + 8, tags.key1());
    CheckedWords.put(memory, TAGS + 16, tags.untaggedBelow());
    CheckedWords.put(memory, TAGS + 24, tags.untaggedThrough());
    EarlierTickets.write(memory, tags.earlier());
    CheckedWords.put(memory, TAGS_CHECK, check);
  }

  /** The size of a memory that has room for that many grants. */
  public static long bytesFor(int grants) {
    long pairsOfWords = grants / (2L * PackedWords.CELLS) + 1;
    return FIRST_GRANT + 2 * pairsOfWords * ROOM_A_WORD;
  }

  /** Where the packed words begin in a memory of such a size. */
  public static long firstWord(long memoryBytes) {
    return memoryBytes - (memoryBytes - FIRST_GRANT) / ROOM_A_WORD * Long.BYTES;
  }

  /** The cell of an app. A grant's cell is its own number. */
  public static int appCell(int app) {
    return -1 - app;
  }

  /** Where a cell is while it is wide. */
  public static long offset(int cell) {
    return FIRST_GRANT + 4L * cell;
  }
}
