package io.fenceline.agent.core;

/**
 * A Bloom filter of table cells, with one hash. It is wrong about one absent cell in 16 at most.
 */
final class CellFilter {
  private static final int BITS_PER_CELL = 16;
  private static final int LEAST_BITS = 1_024;
  private static final int SPREAD = 0x9e3779b9;

  private final long[] words;
  private final int shift;

  CellFilter(int mostCells) {
    int bits = Integer.highestOneBit(Math.max(LEAST_BITS, 2 * BITS_PER_CELL * mostCells - 1));
    words = new long[bits / Long.SIZE];
    shift = Integer.numberOfLeadingZeros(bits) + 1;
  }

  void add(int cell) {
    int bit = (cell * SPREAD) >>> shift;
    words[bit >>> 6] |= 1L << bit;
  }

  boolean mayHold(int cell) {
    int bit = (cell * SPREAD) >>> shift;
    return (words[bit >>> 6] & (1L << bit)) != 0;
  }
}
