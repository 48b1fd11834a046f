package io.fenceline.log.ledger;

import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.TablePart;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The grants' cells of the epoch table, from which a whole table is sent to an agent. A page costs
 * nothing until one of its grants is revoked.
 *
 * <p>Cells only rise, and only by committed revokes. So another thread may copy them while they
 * change: the copy holds every revoke from before it began, and replaying later ones does no harm.
 */
public final class Cells {
  public static final int PAGE_CELLS = 1 << 16;

  private final AtomicReferenceArray<int[]> pages =
      new AtomicReferenceArray<>(Math.ceilDiv(Limits.GRANTS + Limits.BATCH_ITEMS, PAGE_CELLS));

  /** The pages that a frozen copy has too, and that are therefore copied before they change. */
  private final BitSet shared = new BitSet();

  /** The cells as of now, whatever is raised later. Only the thread that raises them may call. */
  public Cells freeze() {
    Cells frozen = new Cells();
    for (int page = nextPage(0); page >= 0; page = nextPage(page + 1)) {
      frozen.pages.set(page, pages.get(page));
      shared.set(page);
    }
    return frozen;
  }

  void raise(int grant, int epoch) {
    int[] page = pages.get(grant / PAGE_CELLS);
    if (page == null || shared.get(grant / PAGE_CELLS)) {
      page = page == null ? new int[PAGE_CELLS] : page.clone();
      shared.clear(grant / PAGE_CELLS);
      pages.set(grant / PAGE_CELLS, page);
    }
    page[grant % PAGE_CELLS] = Math.max(page[grant % PAGE_CELLS], epoch);
  }

  /** The first page from {@code page} on that holds a revoke, or -1. */
  public int nextPage(int page) {
    for (int i = page; i < pages.length(); i++) {
      if (pages.get(i) != null) {
        return i;
      }
    }
    return -1;
  }

  /** A page that {@link #nextPage} named, without the cells of grants from {@code limit} on. */
  public TablePart.Builder part(int page, int limit) {
    int[] cells = pages.get(page);
    TablePart.Builder part = TablePart.newBuilder().setFirst(page * PAGE_CELLS);
    int length = Math.min(PAGE_CELLS, limit - part.getFirst());
    for (int i = 0; i < length; i++) {
      part.addEpochs(cells[i]);
    }
    return part;
  }

  public void writeTo(OutputStream out) throws IOException {
    for (int page = nextPage(0); page >= 0; page = nextPage(page + 1)) {
      part(page, Integer.MAX_VALUE).build().writeDelimitedTo(out);
    }
    TablePart.newBuilder().setLast(true).build().writeDelimitedTo(out);
  }

  public static Cells readFrom(InputStream in) throws IOException {
    Cells cells = new Cells();
    for (TablePart part; (part = TablePart.parseDelimitedFrom(in)) != null; ) {
      if (part.getLast()) {
        return cells;
      }
      for (int i = 0; i < part.getEpochsCount(); i++) {
        cells.raise(part.getFirst() + i, part.getEpochs(i));
      }
    }
    throw new IOException("the snapshot's epoch table is cut short");
  }
}
