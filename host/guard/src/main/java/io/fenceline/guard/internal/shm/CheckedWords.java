package io.fenceline.guard.internal.shm;

import io.fenceline.guard.internal.linux.Memory;

/**
 * Numbers in shared memory that show their own damage.
 *
 * <p>A number is stored as {@code (value ^ mask) * odd}, where the mask is a hash of its file and
 * place, with the top bit set. That is one-to-one, so no bit is spent on a check, and yet zeroes
 * decode to a negative number, one flipped bit to a huge one, and foreign data to a random one. The
 * reader rejects whatever is above the largest value that the field can have.
 */
public final class CheckedWords {
  public static final long DAMAGED = -1;
  public static final long MAX_VALUE = (1L << 48) - 1;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long INVERSE = 0xf1de83e19937733dL;

  private CheckedWords() {}

  /** Returns {@link #DAMAGED} unless the word holds a value from 0 to {@code max}. */
  public static long read(Memory memory, long offset, long salt, long max) {
    return decode(memory.getLongVolatile(offset), offset, salt, max);
  }

  /** Everything written before is visible to whoever reads this. */
  public static void write(Memory memory, long offset, long salt, long value) {
    memory.setLongRelease(offset, encode(value, offset, salt));
  }

  /** Writes the new value only if the word holds the old one. */
  public static boolean replace(Memory memory, long offset, long salt, long before, long after) {
    return memory.compareAndSetLong(
        offset, encode(before, offset, salt), encode(after, offset, salt));
  }

  public static long encode(long value, long offset, long salt) {
    return (value ^ mask(offset, salt)) * INVERSE;
  }

  public static long decode(long stored, long offset, long salt, long max) {
    long value = (stored * MULTIPLIER) ^ mask(offset, salt);
    return value >= 0 && value <= max ? value : DAMAGED;
  }

  public static int encodeCell(int epoch, long offset, long salt) {
    return (epoch ^ cellMask(offset, salt)) * (int) INVERSE;
  }

  /** The caller rejects a result that is negative or above the table's highest epoch. */
  public static int decodeCell(int stored, long offset, long salt) {
    return (stored * (int) MULTIPLIER) ^ cellMask(offset, salt);
  }

  private static int cellMask(long offset, long salt) {
    return (int) (mask(offset, salt) >>> 32);
  }

  private static long mask(long offset, long salt) {
    return hash(salt, offset) | Long.MIN_VALUE;
  }

  /** Detects accidents, not forgery. */
  public static long hash(long a, long b) {
    long mixed = (a ^ b) * MULTIPLIER;
    return (mixed ^ (mixed >>> 32) ^ a) * INVERSE;
  }

  public static long get(Memory memory, long offset) {
    return memory.getLongVolatile(offset);
  }

  public static void put(Memory memory, long offset, long value) {
    memory.setLongRelease(offset, value);
  }
}
