package io.fenceline.agent.shm;

import static io.fenceline.guard.internal.shm.PackedWords.CELLS;
import static io.fenceline.guard.internal.shm.PackedWords.wordOf;
import static io.fenceline.guard.internal.shm.PackedWords.wordsFor;
import static io.fenceline.guard.internal.shm.TableLayout.offset;

import io.fenceline.base.CellValues;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.PackedWords;
import io.fenceline.guard.internal.shm.Storage;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Keeps cells wide or in {@link PackedWords}, and packs a wide table under its readers. Each write
 * leaves a table that a guard can read and the next agent can adopt. The caller judges the values
 * that it reads.
 */
final class CellWriter {
  /** A weight that makes the sum of any word negative. */
  static final long UNSOUND = Long.MIN_VALUE / (CELLS + 1);

  private static final long PAGE_BYTES = 4_096;

  private final Memory memory;
  private final Storage storage;
  private final long salt;
  private final long firstWord;
  private final CodeBook codes;
  private final int[] values = new int[CELLS];
  private final long[] weights = new long[PackedWords.CODES];
  private final long[] copied = new long[2_048];
  private final int[] loaded = new int[TableWriter.BATCH];

  /** As {@link TableLayout#PACKED_GRANTS}. */
  private int packed;

  /** At most the number of packed words. */
  private int spills;

  /** The records have memory up to here, and the wide cells beyond that none up to the second. */
  private long backedUntil;

  private long releasedUntil;

  CellWriter(Memory memory, Storage storage, long salt) {
    this.memory = memory;
    this.storage = storage;
    this.salt = salt;
    firstWord = TableLayout.firstWord(memory.byteSize());
    codes = new CodeBook(memory, salt);
    packed = count(TableLayout.PACKED_GRANTS);
    spills = count(TableLayout.SPILLS);
  }

  int packedGrants() {
    return packed;
  }

  boolean hasSoundCounts() {
    return (packed | spills) >= 0
        && count(TableLayout.PACKED_GRANTS) == packed
        && count(TableLayout.SPILLS) == spills;
  }

  boolean hasSoundCodes() {
    return codes.isSound();
  }

  /** Brings wide cells into use, with the value 0. */
  void addWide(int firstCell, int count) throws IOException {
    storage.allocate(offset(firstCell), 4L * count);
    for (int i = 0; i < count; i++) {
      setWide(offset(firstCell + i), firstCell + i, 0);
    }
  }

  /** The same in a table that is all packed, for the grants below that number. */
  void addPacked(int grants) throws IOException {
    int end = wordsFor(grants);
    allocateWords(end);
    for (int index = wordsFor(packed); index < end; index++) {
      setWord(index, 0);
    }
    showPacked(grants);
  }

  /** Packs the wide cells below that number, which must end a word or be the last in use. */
  void packBelow(int end, int grants) throws IOException {
    allocateWords(wordsFor(end));
    for (int index = packed / CELLS; index < wordsFor(end); index++) {
      int first = index * CELLS;
      for (int place = 0; place < CELLS; place++) {
        values[place] = place < end - first ? get(first + place) : 0;
      }
      long word = coded(grants);
      if (word == CodeBook.NONE) {
        // The record may take the place of any earlier word's wide cells.
        giveUpWide(first);
        // An agent that died just here has left one record too many.
        word = spill(Math.min(spills, index), first);
      }
      setWord(index, word);
    }
    giveUpWide(end);
    releaseWide();
  }

  private long coded(int grants) {
    long word = 0;
    for (int place = 0; place < CELLS; place++) {
      int code = codes.codeFor(values[place], grants);
      if (code == CodeBook.NONE) {
        return CodeBook.NONE;
      }
      word = PackedWords.withCode(word, place, code);
    }
    return word;
  }

  /** A wide cell that is no longer raised must not stay readable. */
  private void giveUpWide(int end) {
    long from = Math.max(offset(packed), PackedWords.offsetInRecord(spills, 0));
    showPacked(end);
    // A reader that finds its wide cell overwritten must also find that it has been packed.
    VarHandle.releaseFence();
    for (long at = from; at < offset(end); at += 4) {
      memory.setInt(at, 0);
    }
  }

  private void releaseWide() {
    long from = Math.max(releasedUntil, pageEnd(PackedWords.offsetInRecord(spills, 0)));
    releasedUntil = offset(packed) / PAGE_BYTES * PAGE_BYTES;
    if (from < releasedUntil) {
      storage.release(from, releasedUntil - from);
    }
  }

  private void allocateWords(int end) throws IOException {
    codes.begin();
    long from = offsetOfWord(wordsFor(packed));
    if (from < offsetOfWord(end)) {
      storage.allocate(from, offsetOfWord(end) - from);
    }
  }

  private void showPacked(int grants) {
    packed = grants;
    CheckedWords.write(memory, TableLayout.PACKED_GRANTS, salt, packed);
  }

  /** In a loop of its own, so that the cache misses overlap. */
  void prefetch(int[] cells, int count) {
    for (int i = 0; i < count; i++) {
      int cell = cells[i];
      loaded[i] = memory.getInt(isPacked(cell) ? offsetOfWord(wordOf(cell)) : offset(cell));
    }
  }

  int get(int cell) {
    return isPacked(cell)
        ? valueIn(word(wordOf(cell)), cell % CELLS, cell)
        : wide(offset(cell), cell);
  }

  /**
   * Adds up the weights of the cells in a range. It weighs each code once, and not each cell.
   *
   * @param weigh gives {@link #UNSOUND} for a value that is not sound
   */
  long sum(int from, int end, IntToLongFunction weigh) throws DamagedFileException {
    Arrays.setAll(weights, code -> weigh.applyAsLong(codes.valueOf(code)));
    int first = wordsFor(Math.max(from, 0));
    int beyond = Math.min(end, packed) / CELLS;
    if (first >= beyond) {
      return sumEach(from, end, weigh);
    }
    long sum = sumEach(from, first * CELLS, weigh) + sumEach(beyond * CELLS, end, weigh);
    for (int index = first, count; index < beyond; index += count) {
      count = memory.getLongs(offsetOfWord(index), copied, Math.min(copied.length, beyond - index));
      sum += sumCopied(index, count, weigh);
    }
    return sum;
  }

  private long sumCopied(int first, int count, IntToLongFunction weigh)
      throws DamagedFileException {
    long sum = 0;
    for (int index = first; index < first + count; index++) {
      long word = PackedWords.decode(copied[index - first], offsetOfWord(index), salt);
      long ofWord = 0;
      for (int place = 0; place < CELLS; place++) {
        ofWord += weights[PackedWords.code(word, place)];
      }
      sum +=
          ofWord >= 0 && PackedWords.hasCodes(word)
              ? ofWord
              : sumEach(index * CELLS, (index + 1) * CELLS, weigh);
    }
    return sum;
  }

  private long sumEach(int from, int end, IntToLongFunction weigh) throws DamagedFileException {
    long sum = 0;
    for (int cell = from; cell < end; cell++) {
      long weight = weigh.applyAsLong(get(cell));
      if (weight < 0) {
        throw TableWriter.damage("cell " + cell);
      }
      sum += weight;
    }
    return sum;
  }

  private int valueIn(long word, int place, int grant) {
    if (PackedWords.hasCodes(word)) {
      return codes.valueOf(PackedWords.code(word, place));
    }
    long record = PackedWords.record(word);
    return exists(record) ? wide(PackedWords.offsetInRecord(record, place), grant) : -1;
  }

  /** The value's code for {@link #raiseFromZero}. */
  int codeOf(int value) {
    return codes.codeOf(value);
  }

  /** The short way for nearly all cells of a new table. False if it has done nothing. */
  boolean raiseFromZero(int cell, int code) {
    if (code == CodeBook.NONE || !isPacked(cell)) {
      return false;
    }
    int index = wordOf(cell);
    int place = cell - index * CELLS;
    long word = word(index);
    if (!PackedWords.hasCodes(word) || PackedWords.code(word, place) != 0) {
      return false;
    }
    setWord(index, PackedWords.withCode(word, place, code));
    return true;
  }

  /** Raises a cell, and returns what it held. It leaves a cell alone if that is not sound. */
  int raise(int cell, int least, IntPredicate isSound, int grants) throws IOException {
    if (!isPacked(cell)) {
      return raiseWide(offset(cell), cell, least, isSound);
    }
    int index = wordOf(cell);
    int place = cell - index * CELLS;
    long word = word(index);
    if (!PackedWords.hasCodes(word)) {
      long record = PackedWords.record(word);
      return exists(record)
          ? raiseWide(PackedWords.offsetInRecord(record, place), cell, least, isSound)
          : -1;
    }
    int old = codes.valueOf(PackedWords.code(word, place));
    if (isSound.test(old)) {
      int value = CellValues.later(old, least);
      int code = codes.codeFor(value, grants);
      setWord(
          index,
          code == CodeBook.NONE
              ? spillWith(word, cell, value)
              : PackedWords.withCode(word, place, code));
    }
    return old;
  }

  private int raiseWide(long at, int cell, int least, IntPredicate isSound) {
    int old = wide(at, cell);
    if (isSound.test(old)) {
      setWide(at, cell, CellValues.later(old, least));
    }
    return old;
  }

  private long spillWith(long word, int grant, int value) throws IOException {
    Arrays.setAll(values, place -> codes.valueOf(PackedWords.code(word, place)));
    values[grant % CELLS] = value;
    return spill(spills, grant - grant % CELLS);
  }

  private boolean exists(long record) {
    return record >= 0 && record < spills;
  }

  /** Writes {@link #values} to a new record, and returns the word that names it. */
  private long spill(int record, int firstGrant) throws IOException {
    long start = PackedWords.offsetInRecord(record, 0);
    long end = pageEnd(PackedWords.offsetInRecord(record, CELLS));
    if (end > backedUntil) {
      storage.allocate(start, end - start);
      backedUntil = end;
    }
    for (int place = 0; place < CELLS; place++) {
      setWide(PackedWords.offsetInRecord(record, place), firstGrant + place, values[place]);
    }
    spills = record + 1;
    CheckedWords.write(memory, TableLayout.SPILLS, salt, spills);
    return PackedWords.spilledTo(record);
  }

  private boolean isPacked(int cell) {
    return cell >= 0 && cell < packed;
  }

  private long offsetOfWord(int index) {
    return firstWord + (long) Long.BYTES * index;
  }

  private long word(int index) {
    long offset = offsetOfWord(index);
    return PackedWords.decode(memory.getLongVolatile(offset), offset, salt);
  }

  private void setWord(int index, long word) {
    CheckedWords.write(memory, offsetOfWord(index), salt, word);
  }

  private int wide(long at, int cell) {
    return CheckedWords.decodeCell(memory.getInt(at), offset(cell), salt);
  }

  private void setWide(long at, int cell, int value) {
    memory.setInt(at, CheckedWords.encodeCell(value, offset(cell), salt));
  }

  private int count(long offset) {
    return CheckedWords.get(memory, offset) == 0
        ? 0
        : (int) CheckedWords.read(memory, offset, salt, Integer.MAX_VALUE);
  }

  private static long pageEnd(long offset) {
    return (offset + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES;
  }
}
