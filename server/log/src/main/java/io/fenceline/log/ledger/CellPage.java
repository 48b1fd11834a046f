package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One page of {@link Cells}. Nearly all of a page's cells have one of a few values, so each holds a
 * code of 1, 2, 4 or 8 bits. A page with more values holds them plainly. It is stored as it is in
 * memory, so that a start copies a billion cells and parses none.
 *
 * <p>Invariants: code 0 stands for the value 0. Any other code that no cell has is free.
 */
final class CellPage {
  /** No page of version 1, which is a message, begins with a zero. */
  private static final byte MARK = 0;

  private static final byte VERSION = 2;
  private static final int HEADER_BYTES = 3;
  private static final int PLAIN = Integer.SIZE;

  interface Visitor {
    void visit(int place, int value);
  }

  /** Of each cell. */
  private int bits;

  private long[] words;

  /** For each code, its value and how many cells have it. Both are empty in a plain page. */
  private int[] values;

  private int[] uses;

  CellPage() {
    this(1);
  }

  private CellPage(int bits) {
    this.bits = bits;
    words = new long[Cells.PAGE_CELLS * bits / Long.SIZE];
    values = new int[bits == PLAIN ? 0 : 1 << bits];
    uses = new int[values.length];
  }

  int get(int place) {
    return valueOf(code(place));
  }

  void set(int place, int value) {
    if (bits != PLAIN && code(place) != 0) {
      uses[code(place)]--;
    }
    int code = bits == PLAIN || value == 0 ? value : take(value);
    put(place, code);
  }

  /** Visits the cells that are not 0, in order. */
  void forEach(Visitor visitor) {
    int shift = Integer.numberOfTrailingZeros(bits);
    for (int word = 0; word < words.length; word++) {
      for (long left = words[word]; left != 0; ) {
        int at = Long.numberOfTrailingZeros(left) & -bits;
        visitor.visit((word * Long.SIZE + at) >> shift, valueOf((int) ((left >>> at) & mask())));
        left &= ~(mask() << at);
      }
    }
  }

  static boolean isStoredIn(byte[] row) {
    return row.length > 0 && row[0] == MARK;
  }

  byte[] stored() {
    ByteBuffer row = ByteBuffer.allocate(storedBytes()).order(LITTLE_ENDIAN);
    row.put(MARK).put(VERSION).put((byte) bits).asIntBuffer().put(values).put(uses);
    row.position(row.limit() - Long.BYTES * words.length).asLongBuffer().put(words);
    return row.array();
  }

  static CellPage of(byte[] stored) {
    Ledger.checkVersion("a page of cells", stored[1], VERSION);
    CellPage page = new CellPage(stored[2]);
    checkState(stored.length == page.storedBytes(), "a row of the ledger is damaged");
    ByteBuffer row = ByteBuffer.wrap(stored).order(LITTLE_ENDIAN);
    row.position(HEADER_BYTES).asIntBuffer().get(page.values).get(page.uses);
    row.position(row.limit() - Long.BYTES * page.words.length).asLongBuffer().get(page.words);
    return page;
  }

  private int storedBytes() {
    return HEADER_BYTES + 2 * Integer.BYTES * values.length + Long.BYTES * words.length;
  }

  /** The code for one more cell with this value. It widens the page if there is none. */
  private int take(int value) {
    int free = 0;
    for (int code = 1; code < values.length; code++) {
      if (values[code] == value) {
        uses[code]++;
        return code;
      }
      free = free == 0 && uses[code] == 0 ? code : free;
    }
    if (free == 0) {
      widen();
      return bits == PLAIN ? value : take(value);
    }
    values[free] = value;
    uses[free] = 1;
    return free;
  }

  private void widen() {
    CellPage wider = new CellPage(bits == Byte.SIZE ? PLAIN : 2 * bits);
    forEach((place, value) -> wider.put(place, wider.bits == PLAIN ? value : code(place)));
    bits = wider.bits;
    words = wider.words;
    values = Arrays.copyOf(values, wider.values.length);
    uses = Arrays.copyOf(uses, values.length);
  }

  private int valueOf(int code) {
    return bits == PLAIN ? code : values[code];
  }

  private int code(int place) {
    int bit = place * bits;
    return (int) ((words[bit / Long.SIZE] >>> bit) & mask());
  }

  private void put(int place, int code) {
    int bit = place * bits;
    words[bit / Long.SIZE] = (words[bit / Long.SIZE] & ~(mask() << bit)) | ((long) code << bit);
  }

  private long mask() {
    return (1L << bits) - 1;
  }
}
