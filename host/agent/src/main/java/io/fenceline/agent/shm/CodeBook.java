package io.fenceline.agent.shm;

import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.PackedWords;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives the codes of {@link PackedWords} to the values that prove common. A fixed list would not
 * do, since recoveries, mass holds and reused numbers all change which those are.
 */
final class CodeBook {
  static final int NONE = -1;

  /** These go to the first values that come, so that a young table spills nothing. */
  private static final int FREE_CODES = 4;

  /** A value earns a code by spilling one word for so many grants: 0.002 bytes for each grant. */
  private static final int GRANTS_A_SPILL = 16_384;

  private static final int LEAST_SPILLS = 64;
  private static final int MOST_CANDIDATES = 4_096;

  private final Memory memory;
  private final long salt;
  private final int[] values = new int[PackedWords.CODES];
  private final Map<Integer, Integer> spillsByValue = new HashMap<>();
  private int count;

  CodeBook(Memory memory, long salt) {
    this.memory = memory;
    this.salt = salt;
    Arrays.setAll(values, this::stored);
    while (count < values.length
        && CheckedWords.get(memory, PackedWords.offsetOfCode(count)) != 0) {
      count++;
    }
  }

  /** Makes code 0 stand for the value 0, as new words assume. */
  void begin() {
    if (count == 0) {
      add(0);
    }
  }

  /** Negative if the code has none. */
  int valueOf(int code) {
    return values[code];
  }

  /** The code that the value has already, or {@link #NONE}. */
  int codeOf(int value) {
    for (int code = 0; code < count; code++) {
      if (values[code] == value) {
        return code;
      }
    }
    return NONE;
  }

  /** The value's code, or {@link #NONE}, in which case the caller is to spill a word for it. */
  int codeFor(int value, int grants) {
    int code = codeOf(value);
    if (code != NONE) {
      return code;
    }
    return count < FREE_CODES || (count < values.length && hasEarnedOne(value, grants))
        ? add(value)
        : NONE;
  }

  private boolean hasEarnedOne(int value, int grants) {
    if (spillsByValue.size() == MOST_CANDIDATES) {
      spillsByValue.clear();
    }
    return spillsByValue.merge(value, 1, Integer::sum)
        > Math.max(LEAST_SPILLS, grants / GRANTS_A_SPILL);
  }

  private int add(int value) {
    values[count] = value;
    CheckedWords.write(memory, PackedWords.offsetOfCode(count), salt, value);
    return count++;
  }

  /** Whether the header lists the values that this does. */
  boolean isSound() {
    return IntStream.range(0, count)
        .allMatch(code -> values[code] >= 0 && stored(code) == values[code]);
  }

  private int stored(int code) {
    return (int) CheckedWords.read(memory, PackedWords.offsetOfCode(code), salt, Integer.MAX_VALUE);
  }
}
