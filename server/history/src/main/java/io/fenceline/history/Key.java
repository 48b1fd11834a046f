package io.fenceline.history;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where a record is stored. Keys sort by era first, so that an era can move to the archive whole.
 *
 * @param group a tile's level or a bucket of the index; otherwise 0
 */
record Key(int era, Kind kind, int group, long number) {
  /** Each format only adds to what a record can say, so the same code reads them all. */
  static final int FORMAT = 9;

  static final int BYTES = 17;

  /** The one record outside the eras, which count from 1. */
  static final Key SAVED_STATE = of(0, Kind.HEADER, 0);

  enum Kind {
    /** Identifies a closed era. */
    HEADER('H'),
    /** A {@link Chunk}, under its last position. */
    REVOKES('R'),
    /** Of a request whose late edge is ahead: see {@link DecidedTimes}. Under its last position. */
    DECIDED('D'),
    /** A {@link StoredSeal}, under its last position. */
    SEAL('S'),
    /** A chunk once more with its apps, if they are so many that its own record leaves them out. */
    WIDE('W'),
    /** A {@link StoredRollCall}, under its last position. */
    ROLL_CALL('C'),
    /** A bundle's manifest and the index of its leaf, under its event's number. */
    MANIFEST('M'),
    /** A report of erasure and the index of its leaf, under its event's number. */
    ERASURES('E'),
    /** A link of an {@link ExceptionSet} chain, under the leaf of the first seal to use it. */
    EXCEPTIONS('X'),
    /** A link of a {@link RegistryVersion} chain, under its version. */
    REGISTRY('V'),
    /** A full tile of the {@link Tree}. */
    TILE('T'),
    /** A {@link PositionSpan} of about a thousand revokes, under its last position. */
    ZONE('Z'),
    /** One bucket of {@link Postings}, under the last position that they reach. */
    INDEX('I'),
    /** The terms of an archived era's cases, under their bucket. Only a {@link Remnant} has it. */
    CASES('K'),
    /** A filter of such an era's terms, under their bucket. Only a {@link Remnant} has it. */
    TERMS('F');

    private final byte tag;

    Kind(char tag) {
      this.tag = (byte) tag;
    }
  }

  private static final int PREFIX_BYTES = 9;

  static Key of(int era, Kind kind, long number) {
    return new Key(era, kind, 0, number);
  }

  /** Sorts before every key of the era, and after every key of those before it. */
  static byte[] startOf(int era) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(era).array();
  }

  static int eraOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }

  static long numberOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(PREFIX_BYTES);
  }

  /** Whether the two differ in their numbers at most. */
  static boolean inSameRun(byte[] one, byte[] other) {
    return Arrays.equals(one, 0, PREFIX_BYTES, other, 0, PREFIX_BYTES);
  }

  static int requireFormat(long format, String what) {
    if (format < 1 || format > FORMAT) {
      throw new HistoryException(
          what
              + " has history format "
              + format
              + ", and only formats 1 to "
              + FORMAT
              + " are known");
    }
    return (int) format;
  }

  Key at(long otherNumber) {
    return new Key(era, kind, group, otherNumber);
  }

  byte[] bytes() {
    return ByteBuffer.allocate(BYTES)
        .putInt(era)
        .put(kind.tag)
        .putInt(group)
        .putLong(number)
        .array();
  }
}
