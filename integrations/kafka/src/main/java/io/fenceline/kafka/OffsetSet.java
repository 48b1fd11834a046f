package io.fenceline.kafka;

import java.util.TreeMap;

/** Offsets of one partition, with a bit for each. They may lie far apart. */
final class OffsetSet {
  /** What {@link #next} gives if there is none. */
  static final long NONE = Long.MAX_VALUE;

  private final TreeMap<Long, Long> words = new TreeMap<>();

  void add(long offset) {
    words.merge(offset / Long.SIZE, 1L << offset, (some, more) -> some | more);
  }

  void addAll(OffsetSet others) {
    others.words.forEach((number, bits) -> words.merge(number, bits, (some, more) -> some | more));
  }

  void remove(long offset) {
    long others = ~(1L << offset);
    words.computeIfPresent(
        offset / Long.SIZE, (number, bits) -> (bits & others) == 0 ? null : bits & others);
  }

  boolean contains(long offset) {
    return next(offset) == offset;
  }

  boolean isEmpty() {
    return words.isEmpty();
  }

  /** The first from this one on. */
  long next(long from) {
    for (var word : words.tailMap(from / Long.SIZE).entrySet()) {
      long next = nextIn(word.getKey(), word.getValue(), from);
      if (next != NONE) {
        return next;
      }
    }
    return NONE;
  }

  /** As {@link #next}, among the 64 offsets of the word with that number. */
  static long nextIn(long number, long word, long from) {
    long start = number * Long.SIZE;
    long bits = start < from ? word & (-1L << from) : word;
    return bits == 0 ? NONE : start + Long.numberOfTrailingZeros(bits);
  }

  /** The offset behind the last, or 0. */
  long end() {
    var last = words.lastEntry();
    return last == null
        ? 0
        : (last.getKey() + 1) * Long.SIZE - Long.numberOfLeadingZeros(last.getValue());
  }
}
