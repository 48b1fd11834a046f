package io.fenceline.log.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.ChangedCells;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.TablePart;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellPagesTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final CountingStore store = new CountingStore();
  private final HeadRow.Builder head =
      HeadRow.newBuilder().setVersion(RowsVersion.forEntries(Ledger.FORMAT_VERSION));
  private final Rows rows = new Rows(store, head);

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 16, 256, 257, 5_000})
  void aPageOfSoManyValuesKeepsThemAllThroughItsStoredForm(int values) {
    int[] expected = new int[Cells.PAGE_CELLS];
    CellPage page = new CellPage();
    for (int change = 0; change < 100_000; change++) {
      int place = random.nextInt(change % 2 == 0 ? 3 : expected.length);
      expected[place] = random.nextInt(values) * (Integer.MAX_VALUE / values);
      page.set(place, expected[place]);
      page = Integer.bitCount(change) <= 2 ? CellPage.of(page.stored()) : page;
    }

    int[] visited = new int[expected.length];
    page.forEach((place, value) -> visited[place] += value);
    assertThat(IntStream.range(0, expected.length).map(page::get).toArray())
        .isEqualTo(expected)
        .isEqualTo(visited);
  }

  @Test
  void aGrantThatIsRevokedOftenTakesOneCode() {
    CellPage page = new CellPage();
    page.set(1, 1);
    IntStream.rangeClosed(1, 1_000).forEach(count -> page.set(7, count));
    assertThat(page.stored()).hasSizeLessThan(Cells.PAGE_CELLS / 4 + 100);
  }

  @Test
  void aStartReadsFewChangesEvenOfALargeTableAndLosesNone() {
    int pages = 1_500;
    int[] expected = new int[16 * pages];
    int apart = Cells.PAGE_CELLS / 16;
    head.setGrantCount(pages * Cells.PAGE_CELLS);
    StoredCells cells = open();
    for (int entry = 0; entry < 60_000; entry++) {
      for (int grant : random.ints(100, 0, expected.length).toArray()) {
        cells.raiseTo(grant * apart, ++expected[grant] / 100 + 1);
        cells.store(grant * apart);
      }
      commit(cells);
    }

    assertThat(changes().stream().mapToInt(ChangedCells::getGrantsCount).sum())
        .isLessThan(4_500_000);
    StoredCells loaded = open();
    assertThat(IntStream.range(0, expected.length))
        .allMatch(grant -> loaded.get(grant * apart) == expected[grant] / 100 + 1);
  }

  @Test
  void earlierReleasesRowsAreReadAndGoOnlyOnceEveryPageHoldsThem() {
    head.setGrantCount(2 * Cells.PAGE_CELLS).getSweepBuilder().setNextPage(1).setRows(1);
    rows.put(Rows.key(Rows.PAGE, 0), TablePart.newBuilder().addEpochs(0).addEpochs(3).build());
    byte[] old = Rows.key(Rows.CHANGED_CELLS, 0);
    rows.put(old, ChangedCells.newBuilder().addGrants(2).addCells(5).build());
    rows.commit();

    for (int entry = 0; entry < 8; entry++) {
      StoredCells cells = open();
      assertThat(List.of(cells.get(1), cells.get(2), cells.get(Cells.PAGE_CELLS)))
          .containsExactly(3, 5, 8_192 * entry);
      IntStream.range(0, 8_192).forEach(_ -> cells.raise(Cells.PAGE_CELLS));
      commit(cells);
    }
    assertThat(store.get(old)).isNull();
  }

  @Test
  void pagesKeepTheirOldFormWhileANodeOfTheLastReleaseMayBeSentThem() {
    head.setGrantCount(1).setVersion(RowsVersion.forEntries(4));
    open().raiseAll(1, (_, _) -> 9, rows::commit);
    assertThat(Rows.parse(TablePart.parser(), store.get(Rows.key(Rows.PAGE, 0))).getEpochs(0))
        .isEqualTo(9);
  }

  private StoredCells open() {
    return new StoredCells(rows, head, new TicketMaker(head));
  }

  private void commit(StoredCells cells) {
    cells.write();
    rows.commit();
  }

  private List<ChangedCells> changes() {
    List<ChangedCells> all = new ArrayList<>();
    rows.scan(Rows.CHANGED_CELLS, ChangedCells.parser(), all::add);
    return all;
  }
}
