package io.fenceline.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fenceline.receipt.Revoke;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Finds the receipts that cannot be served with their proofs, since records were lost. */
final class LostReceipts {
  private final HistoryView view;
  private final RangeSet<Long> lost = TreeRangeSet.create();
  private final Map<Tree.Tile, Boolean> tiles = new HashMap<>();

  private LostReceipts(HistoryView view) {
    this.view = view;
  }

  /**
   * Reads every era that is not archived. Each range is closed at its start and open at its end.
   */
  static RangeSet<Long> in(HistoryView view) {
    LostReceipts search = new LostReceipts(view);
    if (!view.head.lost().isEmpty()) {
      view.head.eras().stream().filter(era -> !era.archived()).forEach(search::read);
    }
    return search.lost;
  }

  private void read(Era era) {
    long last = era.revokes().last();
    for (long next = era.revokes().first(); next <= last; ) {
      Key key = Key.of(era.number(), Key.Kind.REVOKES, next);
      Optional<Chunk> chunk =
          view.records
              .remaining(key)
              .map(entry -> Chunk.unpack(entry.number, entry.unpacker(), era.founding()));
      long first = Math.min(chunk.map(Chunk::first).orElse(Long.MAX_VALUE), last + 1);
      // A restore skips ids too, and the era's count of leaves bounds how many were revokes.
      if (view.head.lost().meets(KeyRanges.run(key, first - 1))) {
        lost.add(
            Range.closedOpen(
                Math.max(next, first - (view.head.tree().size() - era.firstLeaf())), first));
      }
      chunk.filter(found -> found.last() <= last).ifPresent(this::read);
      next = chunk.map(Chunk::last).orElse(last) + 1;
    }
  }

  private void read(Chunk chunk) {
    StoredSeal seal = null;
    for (Revoke revoke : chunk.revokes()) {
      long id = revoke.id();
      boolean provable;
      try {
        seal = seal != null && id <= seal.last() ? seal : view.seal(id).orElse(null);
        provable =
            hasPath(chunk.leaf(id))
                && hasPath(view.registry(revoke.registryVersion()).leaf())
                && (seal == null || hasPath(seal.leaf()));
      } catch (HistoryException e) {
        provable = e.kind() != HistoryException.Kind.LOST;
      }
      if (!provable) {
        lost.add(Range.closedOpen(id, id + 1));
      }
    }
  }

  private boolean hasPath(long leaf) {
    return view.head.tree().tilesAbove(leaf).stream()
        .allMatch(tile -> tiles.computeIfAbsent(tile, each -> !view.isLost(each)));
  }
}
