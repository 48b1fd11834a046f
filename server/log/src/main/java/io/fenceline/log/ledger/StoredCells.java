package io.fenceline.log.ledger;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.fenceline.base.CarriedCells;
import io.fenceline.protocol.pb.ChangedCells;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.PatientRow;
import io.fenceline.protocol.pb.RecoveryState;
import io.fenceline.protocol.pb.Sweep;
import io.fenceline.protocol.pb.TablePart;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Keeps the cells in the store at the cost of one row for each log entry, however many it revokes.
 *
 * <p>That row lists the entry's changes. As changes gather, whole pages are written out in turn.
 * The row is keyed by the page whose turn is next. When the sweep comes round to that page again,
 * the pages hold all that such rows did, and it reuses their keys. A row that is left over holds
 * only lower cells, and does no harm.
 */
final class StoredCells {
  /** A start reads about so many changes. To keep to that, a larger table's pages come sooner. */
  private static final int CHANGES_PER_SWEEP = 4 << 20;

  private static final int MOST_CHANGES_PER_PAGE = 8_192;

  /** The keys of earlier releases' rows of changes are all below this one. */
  private static final int FIRST_SLOT = Integer.MIN_VALUE;

  /** What reading a row back costs, in changes. */
  private static final int ROW_WEIGHT = 16;

  private static final int JOINED_BYTES = 1 << 20;

  /** Each change misses the processor's caches, so threads share the pages among them. */
  private static final int SHARES = 4;

  private final Rows rows;
  private final HeadRow.Builder head;
  private final TicketMaker stamps;
  private final Sweep.Builder sweep;
  private final Cells cells = new Cells();
  private final ChangedCells.Builder changed = ChangedCells.newBuilder();

  StoredCells(Rows rows, HeadRow.Builder head, TicketMaker stamps) {
    this.stamps = stamps;
    this.rows = rows;
    this.head = head;
    this.sweep = head.getSweepBuilder();
    IntStream.range(0, pages()).parallel().forEach(this::readPage);
    // Messages that are joined end to end parse as one, with no objects made for each.
    ByteArrayOutputStream changes = new ByteArrayOutputStream();
    rows.scan(
        Rows.CHANGED_CELLS,
        row -> {
          changes.writeBytes(row);
          if (changes.size() >= JOINED_BYTES) {
            readChanges(changes);
          }
        });
    readChanges(changes);
  }

  Cells cells() {
    return cells;
  }

  int get(int grant) {
    return cells.get(grant);
  }

  /** Counts a revoke, and returns the grant's new cell. */
  int raise(int grant) {
    int cell = raiseInMemory(grant);
    store(grant);
    return cell;
  }

  /** As {@link #raise}, for a caller that will {@link #store} the cell before the entry ends. */
  int raiseInMemory(int grant) {
    int cell = stamps.raised(cells.get(grant));
    countIfUnconfirmed(grant);
    cells.raise(grant, cell);
    return cell;
  }

  /** Records a hold or a lift. */
  void raiseTo(int grant, int cell) {
    if (cell != get(grant)) {
      if (!CarriedCells.isUnconfirmed(cell, head.getEarlierKeysCount())) {
        countIfUnconfirmed(grant);
      }
      cells.raise(grant, cell);
      store(grant);
    }
  }

  /** Call it before a change that ends a recovery's hold, if the cell has one. */
  private void countIfUnconfirmed(int grant) {
    if (CarriedCells.isUnconfirmed(get(grant), head.getEarlierKeysCount())) {
      RecoveryState.Builder recovery = head.getRecoveryBuilder();
      recovery.setUnconfirmed(recovery.getUnconfirmed() - 1);
    }
  }

  /** Raises each cell by its number and value, and commits page by page. Only outside any entry. */
  void raiseAll(int grants, IntBinaryOperator raised, Runnable commit) {
    for (int first = 0; first < grants; first += Cells.PAGE_CELLS) {
      for (int grant = first; grant < Math.min(grants, first + Cells.PAGE_CELLS); grant++) {
        cells.raise(grant, raised.applyAsInt(grant, get(grant)));
      }
      int page = first / Cells.PAGE_CELLS;
      if (cells.nextPage(page) == page) {
        writePage(page);
        commit.run();
      }
    }
  }

  /**
   * As {@link #raiseAll}, but may lower cells that are not 0. The rows of changes would raise those
   * again, so they are dropped once the pages hold all that they did.
   */
  void lowerAll(int grants, IntUnaryOperator lowered, Runnable commit) {
    for (int grant = 0; grant < grants; grant++) {
      cells.replace(grant, lowered.applyAsInt(get(grant)));
    }
    raiseAll(grants, (_, cell) -> cell, commit);
    rows.deleteRange(new byte[] {Rows.CHANGED_CELLS}, new byte[] {Rows.CHANGED_CELLS + 1});
    commit.run();
  }

  void store(int grant) {
    changed.addGrants(grant).addCells(cells.get(grant));
  }

  /** Adds the changes since the last call to the entry's rows. */
  void write() {
    if (changed.getGrantsCount() == 0) {
      return;
    }
    int slot = FIRST_SLOT | sweep.getNextPage() << Short.SIZE | sweep.getRowsAtPage();
    rows.put(Rows.key(Rows.CHANGED_CELLS, slot), changed.build());
    sweep.setRowsAtPage(sweep.getRowsAtPage() + 1);
    sweep.setOwed(sweep.getOwed() + ROW_WEIGHT + changed.getGrantsCount());
    changed.clear();
    while (sweep.getOwed() >= changesPerPage()) {
      sweepOn();
    }
  }

  /** Takes the cells from the patients' rows, where version 1 kept them. */
  void upgradeFromVersion1() {
    rows.scan(Rows.PATIENT, PatientRow.parser(), this::read);
    for (int page = cells.nextPage(0); page >= 0; page = cells.nextPage(page + 1)) {
      writePage(page);
    }
  }

  private int pages() {
    return Math.ceilDiv(head.getGrantCount(), Cells.PAGE_CELLS);
  }

  private int changesPerPage() {
    return Math.min(MOST_CHANGES_PER_PAGE, CHANGES_PER_SWEEP / pages());
  }

  private void sweepOn() {
    int page = cells.nextPage(sweep.getNextPage());
    sweep.setNextPage(page + 1).setRowsAtPage(0);
    if (page < 0) {
      sweep.setOwed(0);
      dropEarlierReleasesRows();
    } else {
      writePage(page);
      sweep.setOwed(sweep.getOwed() - changesPerPage());
    }
  }

  private void dropEarlierReleasesRows() {
    if (sweep.getBeganAfterThem()) {
      rows.deleteRange(Rows.key(Rows.CHANGED_CELLS, 0), Rows.key(Rows.CHANGED_CELLS, FIRST_SLOT));
      sweep.clearOdd().clearRows().clearBeganAfterThem();
    } else {
      sweep.setBeganAfterThem(rows.arePacked() && (sweep.getOdd() || sweep.getRows() > 0));
    }
  }

  private void writePage(int page) {
    byte[] row =
        rows.arePacked()
            ? cells.stored(page)
            : cells.part(page, Integer.MAX_VALUE).build().toByteArray();
    rows.add(new Store.Put(Rows.key(Rows.PAGE, page), row));
  }

  private void readPage(int page) {
    byte[] row = rows.get(Rows.key(Rows.PAGE, page));
    if (row != null && CellPage.isStoredIn(row)) {
      cells.load(page, row);
    } else if (row != null) {
      readPageOfVersion1(row);
    }
  }

  /** Reads a {@link TablePart} as a stream. Its parser would make a list of mostly zeroes first. */
  private void readPageOfVersion1(byte[] row) {
    CodedInputStream in = CodedInputStream.newInstance(row);
    try {
      int grant = 0;
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case TablePart.FIRST_FIELD_NUMBER -> grant = in.readUInt32();
          case TablePart.EPOCHS_FIELD_NUMBER -> {
            for (in.pushLimit(in.readUInt32()); !in.isAtEnd(); grant++) {
              cells.raise(grant, in.readUInt32());
            }
          }
          default -> throw new IOException("a page has the tag " + tag);
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("a row of the ledger is damaged", e);
    }
  }

  private void readChanges(ByteArrayOutputStream joined) {
    ChangedCells changes = Rows.parse(ChangedCells.parser(), joined.toByteArray());
    joined.reset();
    IntStream shares = IntStream.range(0, SHARES);
    (pages() > SHARES ? shares.parallel() : shares).forEach(share -> read(changes, share));
  }

  private void read(ChangedCells changes, int share) {
    for (int i = 0; i < changes.getGrantsCount(); i++) {
      if (changes.getGrants(i) / Cells.PAGE_CELLS % SHARES == share) {
        cells.raise(changes.getGrants(i), changes.getCells(i));
      }
    }
  }

  private void read(PatientRow patient) {
    for (GrantRow grant : patient.getGrantsList()) {
      cells.raise(grant.getNumber(), grant.getVersion1Cell());
    }
  }
}
