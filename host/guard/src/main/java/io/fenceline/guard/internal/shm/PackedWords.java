package io.fenceline.guard.internal.shm;

/**
 * Seven grants' cells in one {@linkplain CheckedWords checked word}, which is 1.14 bytes for each.
 *
 * <p>Nearly all cells share a few values, so a word holds a code of five bits for each cell, and
 * the table's header says what the codes stand for. The other 29 bits show damage. A word with a
 * value that has no code <em>spills</em>, for good: it then holds the number of a record of seven
 * wide cells.
 *
 * <p>Record n lies where the wide cells of word n were. There are never more records than packed
 * words, so none lies on a wide cell that is still in use. Its cells are encoded for their own
 * grants, so they read as damage for any other.
 */
public final class PackedWords {
  public static final int CELLS = 7;
  public static final int CODE_BITS = 5;
  public static final int CODES = 1 << CODE_BITS;

  private static final long SPILLED = 1L << (CELLS * CODE_BITS);
  private static final long MOST = SPILLED + Integer.MAX_VALUE / CELLS;

  private PackedWords() {}

  /** Divides by seven, in fewer steps than a signed division takes. */
  public static int wordOf(int grant) {
    return (int) ((grant * 0x92492493L) >>> 34);
  }

  public static int wordsFor(int grants) {
    return (int) (((long) grants + CELLS - 1) / CELLS);
  }

  /** Negative if it is damaged. */
  public static long decode(long stored, long offset, long salt) {
    return CheckedWords.decode(stored, offset, salt, MOST);
  }

  /** False if it has spilled, or is damaged. */
  public static boolean hasCodes(long word) {
    return (word & -SPILLED) == 0;
  }

  public static int code(long word, int place) {
    return (int) (word >>> (CODE_BITS * place)) & (CODES - 1);
  }

  public static long withCode(long word, int place, int code) {
    return word ^ ((long) (code ^ code(word, place)) << (CODE_BITS * place));
  }

  public static long spilledTo(int record) {
    return SPILLED + record;
  }

  /** Of a word without codes. Negative if it is damaged. */
  public static long record(long word) {
    return word - SPILLED;
  }

  public static long offsetInRecord(long record, int place) {
    return TableLayout.offset(place) + record * CELLS * Integer.BYTES;
  }

  public static long offsetOfCode(int code) {
    return TableLayout.CODES + (long) Long.BYTES * code;
  }
}
