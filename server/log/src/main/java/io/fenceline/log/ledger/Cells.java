package io.fenceline.log.ledger;

import io.fenceline.base.CellValues;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.TablePart;

/**
 * The grants' cells of the epoch table. A cell counts the revokes of its grant and of its patient
 * since the grant got its number, and says whether it is {@linkplain CellValues held}. A page costs
 * nothing until one of its grants is revoked or held.
 */
public final class Cells {
  public static final int PAGE_CELLS = 1 << 16;

  private final CellPage[] pages =
      new CellPage[Math.ceilDiv(Limits.GRANTS + Limits.BATCH_ITEMS, PAGE_CELLS)];

  Cells() {}

  public int get(int grant) {
    CellPage page = pages[grant / PAGE_CELLS];
    return page == null ? 0 : page.get(grant % PAGE_CELLS);
  }

  /** Cells only rise, so what was stored about them may be read back in any order. */
  void raise(int grant, int cell) {
    if (cell > 0 && CellValues.later(get(grant), cell) != get(grant)) {
      if (pages[grant / PAGE_CELLS] == null) {
        pages[grant / PAGE_CELLS] = new CellPage();
      }
      pages[grant / PAGE_CELLS].set(grant % PAGE_CELLS, cell);
    }
  }

  /** May lower a cell that is not 0. Nothing that was stored about it before may be read back. */
  void replace(int grant, int cell) {
    if (cell != get(grant)) {
      pages[grant / PAGE_CELLS].set(grant % PAGE_CELLS, cell);
    }
  }

  /** The first page from {@code page} on that holds a revoke, or -1. */
  public int nextPage(int page) {
    for (int i = page; i < pages.length; i++) {
      if (pages[i] != null) {
        return i;
      }
    }
    return -1;
  }

  /** A page that {@link #nextPage} named, without the cells of grants from {@code limit} on. */
  public TablePart.Builder part(int page, int limit) {
    CellPage cells = pages[page];
    TablePart.Builder part = TablePart.newBuilder().setFirst(page * PAGE_CELLS);
    int length = Math.min(PAGE_CELLS, limit - part.getFirst());
    for (int i = 0; i < length; i++) {
      part.addEpochs(cells.get(i));
    }
    return part;
  }

  /** A copy of any page, for {@link CellPage#of}. */
  byte[] stored(int page) {
    return (pages[page] == null ? new CellPage() : pages[page]).stored();
  }

  /** Only before any of its cells is raised. Pages share nothing, so any thread may load one. */
  void load(int page, byte[] stored) {
    pages[page] = CellPage.of(stored);
  }
}
