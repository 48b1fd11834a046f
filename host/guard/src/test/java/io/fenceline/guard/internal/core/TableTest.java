package io.fenceline.guard.internal.core;

import static io.fenceline.guard.internal.core.MemoryHost.ANY_SIZE;
import static io.fenceline.guard.internal.core.MemoryHost.GRANTS;
import static io.fenceline.guard.internal.core.MemoryHost.ticket;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.CellValues;
import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.Table.Verdict;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableTest {
  private final MemoryHost host;
  private final Memory memory;
  private final SplittableRandom random = new SplittableRandom(1);

  TableTest() throws IOException {
    host = new MemoryHost();
    memory = host.tableMemory;
    random.ints(GRANTS, 0, GRANTS).forEach(host::revoke);
  }

  private int stored(int cell) {
    return memory.getInt(TableLayout.offset(cell));
  }

  private void store(int cell, int value) {
    memory.setInt(TableLayout.offset(cell), value);
  }

  private void assertEveryCellShows(IntUnaryOperator damagedValueOf) {
    for (int grant = 0; grant < GRANTS; grant++) {
      int valid = stored(grant);
      store(grant, damagedValueOf.applyAsInt(grant));
      assertThat(host.table.verdict(grant, 0, 0)).isEqualTo(Verdict.DAMAGED);
      assertThat(host.table.findRevoked(List.of(ticket(grant, 0))).isEmpty()).isTrue();
      store(grant, valid);
    }
  }

  @Test
  void everyFlippedBitShowsEvenWithEpochsInTheMillions() throws IOException {
    host.writer.raise(0, 1 << 23);
    for (int bit = 0; bit < 32; bit++) {
      int mask = 1 << bit;
      assertEveryCellShows(grant -> stored(grant) ^ mask);
    }
  }

  @Test
  void everyFlippedBitShowsAmongCellsThatAreOrWereHeld() throws IOException {
    for (int grant = 0; grant < GRANTS; grant += 2) {
      int held = CellValues.held(host.table.epoch(grant));
      host.writer.raise(grant, grant % 4 == 0 ? held : CellValues.freed(held));
    }
    for (int bit = 0; bit < 32; bit++) {
      int mask = 1 << bit;
      assertEveryCellShows(grant -> stored(grant) ^ mask);
    }
  }

  @Test
  void batchesRaiseCellsAndKeepTheirSumWhereverTheScrubStands() throws IOException {
    int[] expected = IntStream.range(0, GRANTS).map(host.table::epoch).toArray();
    for (int round = 0; round < 200; round++) {
      int[] cells = random.ints(TableWriter.BATCH, 0, GRANTS).distinct().toArray();
      int count = random.nextInt(cells.length + 1);
      int epoch = random.nextInt(2 + round);
      host.writer.raise(cells, count, epoch);
      Arrays.stream(cells, 0, count)
          .forEach(cell -> expected[cell] = Math.max(expected[cell], epoch));
      host.writer.scrub(GRANTS / 7);
    }
    assertThat(IntStream.range(0, GRANTS).map(host.table::epoch).toArray()).isEqualTo(expected);
  }

  @Test
  void aBatchDoesNotWriteOverDamage() {
    int aboveTheHighest = host.table.highestEpoch() + 1;
    store(
        9,
        CheckedWords.encodeCell(aboveTheHighest, TableLayout.offset(9), host.table.generation()));
    assertThatThrownBy(() -> host.writer.raise(new int[] {3, 9}, 2, aboveTheHighest + 1))
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContaining("cell 9");
  }

  @Test
  void zeroedFilledAndMisplacedCellsShow() {
    assertEveryCellShows(unused -> 0);
    assertEveryCellShows(unused -> -1);
    for (int shift : new int[] {1, 2, 128, 1024}) {
      assertEveryCellShows(grant -> stored((grant + shift) % GRANTS));
    }
  }

  @Test
  void everyFlippedBitOfAWordShows() {
    for (int i = 0; i < 1_000; i++) {
      long value = random.nextLong(CheckedWords.MAX_VALUE);
      long salt = random.nextLong();
      long stored = CheckedWords.encode(value, 8, salt);
      assertThat(CheckedWords.decode(stored, 8, salt, CheckedWords.MAX_VALUE)).isEqualTo(value);
      assertThat(CheckedWords.decode(0, 8, salt, CheckedWords.MAX_VALUE))
          .isEqualTo(CheckedWords.DAMAGED);
      for (int bit = 0; bit < 64; bit++) {
        assertThat(CheckedWords.decode(stored ^ (1L << bit), 8, salt, CheckedWords.MAX_VALUE))
            .isEqualTo(CheckedWords.DAMAGED);
      }
    }
  }

  @Test
  void screeningAgreesWithTheSingleCheck() {
    host.revoke(TableLayout.appCell(1));
    List<Ticket> tickets = new ArrayList<>();
    BitSet expected = new BitSet();
    for (int i = 0; i < 10_001; i++) {
      long cluster = MemoryHost.CLUSTER + random.nextInt(10) / 9;
      Ticket ticket =
          new Ticket(cluster, random.nextInt(GRANTS + 99), random.nextInt(3), random.nextInt(3));
      tickets.add(ticket);
      expected.set(
          i,
          cluster == MemoryHost.CLUSTER
              && host.table.verdict(ticket.grant(), ticket.app(), ticket.stamp())
                  == Verdict.REVOKED);
    }
    assertThat(expected.cardinality()).isBetween(1_000, 9_000);
    assertThat(host.table.findRevoked(tickets)).isEqualTo(expected);
  }

  @Test
  void scrubFindsOneCellPutBackFromAnOlderCopyWhileRevokesGoOn() throws IOException {
    for (int step = 0; step < 500; step++) {
      host.writer.scrub(100);
      host.writer.grow(GRANTS + step, 2 + step / 50);
      host.revoke(random.nextInt(-2 - step / 50, GRANTS + step));
    }
    int old = stored(5);
    host.revoke(5);
    store(5, old);
    assertThatThrownBy(
            () -> {
              host.writer.scrub(2 * GRANTS);
              host.writer.scrub(2 * GRANTS);
            })
        .hasMessageContaining("sum");
  }

  @Test
  void nextAgentFindsACellPutBackWhileNoneRan() throws IOException {
    int old = stored(5);
    host.revoke(5);
    store(5, old);
    TableWriter next = TableWriter.adopt(memory, ANY_SIZE);
    assertThatThrownBy(() -> next.scrub(2 * GRANTS)).hasMessageContaining("sum");
  }

  @Test
  void nextAgentAcceptsACellRaisedJustBeforeACrash() throws IOException {
    host.writer.raise(5, 1_000);
    TableWriter next = TableWriter.adopt(memory, ANY_SIZE);
    next.scrub(2 * GRANTS);
    next.scrub(2 * GRANTS);
    assertThat(next.table().epoch(5)).isEqualTo(1_000);
  }

  @Test
  void adoptionKeepsThePositionsOwnDigestAfterACrashMidway() throws IOException {
    long position = host.writer.position();
    long digest = host.writer.digest();
    long published = memory.getLongVolatile(TableLayout.POSITION);
    host.revoke(1);
    memory.setLongRelease(TableLayout.POSITION, published);

    TableWriter next = TableWriter.adopt(memory, ANY_SIZE);
    assertThat(List.of(next.position(), next.digest())).containsExactly(position, digest);
    assertThat(next.incarnation()).isEqualTo(2);
  }

  @Test
  void tableWithAnyHeaderFieldDamagedIsNotAdopted() {
    for (long offset = 0; offset <= TableLayout.SUM_OF_CELLS; offset += 8) {
      long valid = memory.getLongVolatile(offset);
      if (valid != 0) {
        memory.setLongRelease(offset, valid ^ 4);
        assertThatThrownBy(() -> TableWriter.adopt(memory, ANY_SIZE))
            .as("at %d", offset)
            .isInstanceOf(DamagedFileException.class);
        memory.setLongRelease(offset, valid);
      }
    }
  }
}
