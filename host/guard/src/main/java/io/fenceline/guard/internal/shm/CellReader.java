package io.fenceline.guard.internal.shm;

import io.fenceline.guard.internal.linux.Memory;
import java.util.Arrays;

/**
 * Reads cells in whichever form they have, without a lock, while the agent changes that form. A
 * damaged cell reads as a value that the table cannot hold. Any thread may call it.
 */
final class CellReader {
  private static final int DAMAGED = -1;

  private final Memory memory;
  private final long salt;
  private final long firstWord;

  /** An earlier reading of a count that only rises. Threads may race to set it. */
  private volatile int packedSeen;

  /** The same for the values of codes, which never change once they are given. */
  private final int[] codesSeen = new int[PackedWords.CODES];

  CellReader(Memory memory, long salt) {
    this.memory = memory;
    this.salt = salt;
    firstWord = TableLayout.firstWord(memory.byteSize());
    forgetCodes();
  }

  /** With this damaged, a packed grant is looked for among the wide cells, and reads as damage. */
  private boolean isPacked(int grant) {
    if (grant < packedSeen) {
      return true;
    }
    if (CheckedWords.get(memory, TableLayout.PACKED_GRANTS) == 0) {
      return false;
    }
    int packed = number(TableLayout.PACKED_GRANTS);
    if (grant < packed) {
      packedSeen = packed;
    }
    return grant < packed;
  }

  /** Any cell that is in use. */
  int value(int cell) {
    return cell < 0 ? wide(cell) : isPacked(cell) ? packed(cell) : wideUnlessPacked(cell);
  }

  /** The first cell from here on that may be other than 0, or the end if there is none. */
  int skipZeroes(int from, int end) {
    int beyond = from >= 0 && isPacked(from) ? Math.max(from, Math.min(packedSeen, end)) : from;
    long grant = from;
    while (grant < beyond) {
      long offset = offsetOfWord((int) grant);
      long word = PackedWords.decode(memory.getLongVolatile(offset), offset, salt);
      if (!PackedWords.hasCodes(word)) {
        break;
      }
      int place = (int) grant - PackedWords.CELLS * PackedWords.wordOf((int) grant);
      long rest = word >>> (PackedWords.CODE_BITS * place);
      if (rest != 0) {
        grant += Long.numberOfTrailingZeros(rest) / PackedWords.CODE_BITS;
        break;
      }
      grant += PackedWords.CELLS - place;
    }
    return (int) Math.min(grant, beyond);
  }

  /** The agent packs a cell before it reuses its place, so this looks in the opposite order. */
  private int wideUnlessPacked(int grant) {
    int wide = wide(grant);
    return isPacked(grant) ? packed(grant) : wide;
  }

  int wide(int cell) {
    return wideAt(TableLayout.offset(cell), cell);
  }

  private int packed(int grant) {
    return unpack(grant, memory.getLongVolatile(offsetOfWord(grant)));
  }

  private int unpack(int grant, long stored) {
    int place = grant - PackedWords.CELLS * PackedWords.wordOf(grant);
    long word = PackedWords.decode(stored, offsetOfWord(grant), salt);
    return PackedWords.hasCodes(word)
        ? valueOf(PackedWords.code(word, place))
        : spilled(PackedWords.record(word), place, grant);
  }

  private int valueOf(int code) {
    int value = codesSeen[code];
    if (value == DAMAGED) {
      value = number(PackedWords.offsetOfCode(code));
      codesSeen[code] = value;
    }
    return value;
  }

  void forgetCodes() {
    Arrays.fill(codesSeen, DAMAGED);
  }

  private int spilled(long record, int place, int grant) {
    boolean exists = record >= 0 && record < number(TableLayout.SPILLS);
    return exists ? wideAt(PackedWords.offsetInRecord(record, place), grant) : DAMAGED;
  }

  /**
   * Replaces each grant's number by its stored word, or by 0 if it is wide or negative. The cells
   * are loaded in a loop of their own, so that their cache misses overlap.
   */
  void load(long[] grants, int count) {
    for (int i = 0; i < count; i++) {
      int grant = (int) grants[i];
      grants[i] =
          grant < 0
              ? 0
              : isPacked(grant) ? offsetOfWord(grant) : TableLayout.offset(grant) & -Long.BYTES;
    }
    for (int i = 0; i < count; i++) {
      long stored = memory.getLongVolatile(grants[i]);
      grants[i] = grants[i] < firstWord ? 0 : stored;
    }
  }

  /** The grant's cell as of its {@link #load}, or later. */
  int valueLoaded(int grant, long loaded) {
    return loaded == 0 ? wideUnlessPacked(grant) : unpack(grant, loaded);
  }

  private long offsetOfWord(int grant) {
    return firstWord + (long) Long.BYTES * PackedWords.wordOf(grant);
  }

  private int wideAt(long offset, int cell) {
    return CheckedWords.decodeCell(memory.getIntVolatile(offset), TableLayout.offset(cell), salt);
  }

  private int number(long offset) {
    return (int) CheckedWords.read(memory, offset, salt, Integer.MAX_VALUE);
  }
}
