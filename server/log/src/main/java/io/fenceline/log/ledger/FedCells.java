package io.fenceline.log.ledger;

import io.fenceline.base.CellValues;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.pb.PackedCells;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The grants' cells as the feed has told hosts of them: the ledger's own, and those of {@linkplain
 * EndDates announced ends}, which are ahead of it. A whole table is made from these.
 *
 * <p>Announced cells are not stored. So a node that has loaded a snapshot from the middle of a mass
 * does not know them, and can make no table until that mass has been revoked.
 */
public final class FedCells {
  private final Cells own;
  private @Nullable Cells announced;
  private boolean knowsAnnounced;

  FedCells(Cells own) {
    this.own = own;
  }

  boolean knowsAnnounced() {
    return knowsAnnounced;
  }

  void announce(int grant, int cell) {
    announced = announced == null ? new Cells() : announced;
    announced.raise(grant, cell);
  }

  /** Call it when every announced end has been revoked. */
  void noneAreAhead() {
    announced = null;
    knowsAnnounced = true;
  }

  /** The first page from this one on that has a cell above 0, or -1. */
  public int nextPage(int page) {
    int next = own.nextPage(page);
    int ahead = announced == null ? -1 : announced.nextPage(page);
    return next < 0 || (0 <= ahead && ahead < next) ? ahead : next;
  }

  /** Copies a page as it is now. Any thread may then pack its cells below the limit. */
  public Supplier<PackedCells> copy(int page, int limit) {
    byte[] copy = own.stored(page);
    byte[] ahead = announced == null ? null : announced.stored(page);
    return () -> pack(CellPage.of(copy), ahead, page * Cells.PAGE_CELLS, limit);
  }

  private static PackedCells pack(CellPage cells, byte @Nullable [] ahead, int first, int limit) {
    if (ahead != null) {
      CellPage.of(ahead)
          .forEach((place, value) -> cells.set(place, CellValues.later(cells.get(place), value)));
    }
    CellPacker packer = new CellPacker();
    cells.forEach((place, value) -> packer.add(first + place, first + place < limit ? value : 0));
    return packer.pack();
  }
}
