package io.fenceline.guard.internal.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.CellValues;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.PackedWords;
import io.fenceline.guard.internal.shm.Storage;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.Table.Verdict;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A packed table holds what a plain array would, in less memory, and shows its damage. */
class PackedTableTest {
  private static final int GRANTS = 7 * 300;

  private final SplittableRandom random = new SplittableRandom(1);
  private final BitSet pages = new BitSet();
  private final Storage storage =
      new Storage() {
        @Override
        public void allocate(long offset, long bytes) {
          pages.set((int) (offset / 4_096), (int) ((offset + bytes + 4_095) / 4_096));
        }

        @Override
        public void release(long offset, long bytes) {
          assertThat(memory.getBytes(offset, (int) bytes)).isEqualTo(new byte[(int) bytes]);
          pages.clear((int) (offset / 4_096), (int) ((offset + bytes) / 4_096));
        }
      };
  private Memory memory;
  private TableWriter writer;
  private Table table;

  private void create(int room, int grants) throws IOException {
    memory = Memory.allocate(TableLayout.bytesFor(room));
    writer = TableWriter.create(memory, storage, random.nextLong());
    table = new Table(memory);
    writer.setCluster(MemoryHost.CLUSTER);
    writer.grow(grants, 1);
  }

  /** Mostly small counts, some held, and a few that no other cell has. */
  private int anyValue() {
    int count = random.nextInt(20) == 0 ? random.nextInt(1_000) : random.nextInt(3);
    return random.nextInt(10) == 0 ? CellValues.held(count) : count;
  }

  private int[] createWithAnyValues(int grants) throws IOException {
    create(grants, grants);
    int[] values = IntStream.generate(this::anyValue).limit(grants).toArray();
    for (int grant = 0; grant < grants; grant++) {
      writer.raise(grant, values[grant]);
    }
    return values;
  }

  private void packAll() throws IOException {
    writer.beginPacking();
    writer.pack(Integer.MAX_VALUE);
  }

  private int[] cells() {
    return IntStream.range(0, table.grants()).map(table::epoch).toArray();
  }

  @Test
  void itAgreesWithAnArrayThroughGrowthPackingAndChangesOfAgent() throws IOException {
    for (int round = 0; round < 20; round++) {
      create(GRANTS, random.nextInt(1, 500));
      int[] expected = new int[GRANTS];
      for (int step = 1; step <= 300; step++) {
        if (step == 1 + 10 * round) {
          writer.beginPacking();
        }
        writer.grow(writer.grants() + random.nextInt(5), 1);
        for (int i = 0; i < 5; i++) {
          int grant = random.nextInt(writer.grants());
          int value = anyValue();
          writer.raise(grant, value);
          expected[grant] = CellValues.later(expected[grant], value);
        }
        writer.pack(random.nextInt(1, 40));
        writer.scrub(random.nextInt(400));
        writer.advance(step, step);
        writer = random.nextInt(50) == 0 ? TableWriter.adopt(memory, storage) : writer;
        assertThat(cells()).isEqualTo(Arrays.copyOf(expected, writer.grants()));
        assertThat(cellsNotSkipped()).isEqualTo(cells());
      }
      assertThat(writer.hasCellsToPack()).isFalse();
    }
  }

  private int[] cellsNotSkipped() {
    int[] cells = new int[table.grants()];
    for (int first = 0, end; first < cells.length; first = end) {
      end = Math.min(cells.length, first + 1 + first % 101);
      for (int at = table.skipZeroes(first, end); at < end; at = table.skipZeroes(at + 1, end)) {
        cells[at] = table.epoch(at);
      }
    }
    return cells;
  }

  @Test
  void aWalkOverAPackedTableSkipsItsZeroesAndNoDamage() throws IOException {
    create(GRANTS, GRANTS);
    packAll();
    writer.raise(1_000, 1);
    memory.setLongRelease(TableLayout.firstWord(memory.byteSize()) + 200 * Long.BYTES, 0);

    assertThat(IntStream.of(-1, 0, 1_000, 1_001, 1_407).map(from -> table.skipZeroes(from, GRANTS)))
        .containsExactly(-1, 1_000, 1_000, 1_400, GRANTS);
  }

  @Test
  void aBatchMayRaiseOneCellSeveralTimes() throws IOException {
    create(GRANTS, GRANTS);
    packAll();

    writer.raise(new int[] {5, 5, 6, 5, -1}, new int[] {1, 2, 2, 1, 3}, 5);

    assertThat(IntStream.of(5, 6, -1).map(table::epoch)).containsExactly(2, 2, 3);
    writer.scrub(Integer.MAX_VALUE);
  }

  @Test
  void everyCellMayHaveAValueOfItsOwn() throws IOException {
    create(GRANTS, GRANTS);
    for (int grant = 0; grant < GRANTS; grant++) {
      if (grant == GRANTS / 2) {
        packAll();
      }
      writer.raise(grant, 10 + grant);
    }
    assertThat(cells()).isEqualTo(IntStream.range(10, 10 + GRANTS).toArray());
  }

  @Test
  void aReaderSeesNoChangeWhileTheTableIsPacked() throws Exception {
    int[] values = createWithAnyValues(200_000);
    AtomicInteger next = new AtomicInteger();
    var reader =
        CompletableFuture.runAsync(() -> {
          for (int first = 0; first < values.length; first = next.get()) {
            if (table.epoch(first) != values[first] || table.grants() != values.length) {
              throw new AssertionError("cell " + first + " changed");
            }
          }
        });
    writer.beginPacking();
    do {
      writer.pack(PackedWords.CELLS);
    } while (next.addAndGet(PackedWords.CELLS) < values.length);
    reader.get();
  }

  @Test
  void aReaderThatKnowsOnlyWideCellsFindsNoGrant() throws IOException {
    create(GRANTS, 10);
    writer.beginPacking();
    writer.grow(20, 1);
    TableWriter.adopt(memory, storage).grow(30, 1);
    assertThat(table.word(TableLayout.GRANTS, Integer.MAX_VALUE)).isZero();
    assertThat(table.grants()).isEqualTo(30);
  }

  @Test
  void aGrantTakesUnderTenBitsEvenOnceAllHaveBeenHeldAndLifted() throws IOException {
    int grants = 2_000_000;
    create(grants, grants);
    for (int grant = 0; grant < grants; grant++) {
      writer.raise(
          grant, random.nextInt(1_000) == 0 ? random.nextInt(9_999) : 100 + random.nextInt(8));
    }
    packAll();
    for (IntUnaryOperator change : List.<IntUnaryOperator>of(CellValues::held, CellValues::freed)) {
      for (int grant = 0; grant < grants; grant++) {
        writer.raise(grant, change.applyAsInt(table.epoch(grant)));
      }
    }
    writer.scrub(Integer.MAX_VALUE);
    assertThat(4_096.0 * pages.cardinality() / grants).isBetween(8 / 7.0, 1.25);
  }

  @Test
  void everyFlippedBitShowsAndSoDoZeroedFilledAndMisplacedWords() throws IOException {
    createWithAnyValues(GRANTS);
    packAll();
    for (int grant = 0; grant < GRANTS; grant++) {
      long valid = memory.getLongVolatile(wordOf(grant));
      long other = memory.getLongVolatile(wordOf((grant + PackedWords.CELLS) % GRANTS));
      LongStream flipped = LongStream.range(0, 64).map(bit -> valid ^ (1L << bit));
      for (long damaged :
          LongStream.concat(flipped, LongStream.of(0, -1, other, random.nextLong())).toArray()) {
        memory.setLongRelease(wordOf(grant), damaged);
        assertThat(table.verdict(grant, 0, 0)).isEqualTo(Verdict.DAMAGED);
        assertThat(table.findRevoked(List.of(MemoryHost.ticket(grant, 0))).isEmpty()).isTrue();
      }
      memory.setLongRelease(wordOf(grant), valid);
    }
  }

  @Test
  void damageToWhatAWordDependsOnChangesNoVerdictIntoAnother() throws IOException {
    createWithAnyValues(GRANTS);
    packAll();
    List<Verdict> sound =
        IntStream.range(0, GRANTS).mapToObj(grant -> table.verdict(grant, 0, 1)).toList();
    long[] places = {
      TableLayout.PACKED_GRANTS,
      TableLayout.SPILLS,
      PackedWords.offsetOfCode(1),
      PackedWords.offsetInRecord(0, 0)
    };
    for (long offset : places) {
      long valid = memory.getLongVolatile(offset);
      for (long damaged : new long[] {0, valid ^ 4}) {
        memory.setLongRelease(offset, damaged);
        for (int grant = 0; grant < GRANTS; grant++) {
          assertThat(table.verdict(grant, 0, 1)).isIn(sound.get(grant), Verdict.DAMAGED);
        }
        assertThatThrownBy(
                () -> {
                  writer.verifyHeader();
                  writer.scrub(Integer.MAX_VALUE);
                })
            .isInstanceOf(DamagedFileException.class);
        assertThatThrownBy(() -> TableWriter.adopt(memory, storage).scrub(Integer.MAX_VALUE))
            .isInstanceOf(DamagedFileException.class);
      }
      memory.setLongRelease(offset, valid);
    }
  }

  @Test
  void theWriterFindsAWordPutBackAndWritesOverNoDamage() throws IOException {
    create(GRANTS, GRANTS);
    packAll();
    long old = memory.getLongVolatile(wordOf(5));
    writer.raise(5, 1);
    memory.setLongRelease(wordOf(5), old);
    assertThatThrownBy(() -> writer.scrub(Integer.MAX_VALUE)).hasMessageContaining("sum");
    memory.setLongRelease(wordOf(5), old ^ 1);
    assertThatThrownBy(() -> writer.raise(6, 1)).hasMessageContaining("cell 6");
  }

  @Test
  void theHighestNumbersFindTheirWords() {
    for (int grant = Integer.MAX_VALUE; grant > Integer.MAX_VALUE - 100; grant--) {
      assertThat(PackedWords.wordOf(grant)).isEqualTo(grant / PackedWords.CELLS);
    }
  }

  private long wordOf(int grant) {
    return TableLayout.firstWord(memory.byteSize()) + 8L * (grant / PackedWords.CELLS);
  }
}
