package io.fenceline.history;

import com.google.common.collect.Range;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.receipt.Moment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Committed seals that the writer has yet to store, so that a waiting caller gets its compact
 * receipt without waiting for that thread. The log has made them final, and storing them only adds
 * their proofs. To every other question this node is one that lags a little.
 *
 * <p>Only the usual seal is taken: one with no exceptions, of stored revokes of this cluster. For
 * those, the compact receipt depends on nothing that the writer has yet to work out.
 *
 * <p>Invariant: a seal stays here until a published head holds it. So take {@link #now} first, and
 * the head after it.
 */
final class EarlySeals {
  /** A writer that is further behind than this is the slow part anyway. */
  private static final int MOST = 16;

  record Early(long event, Seal seal, io.fenceline.protocol.pb.Moment at) {
    boolean meets(long first, long last) {
      return seal.getFirst() <= last && first <= seal.getLast();
    }

    /** It has no leaf yet. The negative number only tells it from other seals. */
    StoredSeal withoutProof() {
      Moment moment = Events.moment(at);
      return new StoredSeal(
          seal.getFirst(),
          seal.getLast(),
          -seal.getFirst(),
          moment,
          0,
          ExceptionSet.EMPTY,
          List.of(),
          seal.getBlockedAtHost(),
          List.of());
    }
  }

  private volatile List<Early> seals = List.of();

  /** The event that began the latest cluster, if that was in this run. */
  private long foundedEvent;

  static @Nullable StoredSeal find(List<Early> among, long position) {
    for (Early early : among) {
      if (early.meets(position, position)) {
        return early.withoutProof();
      }
    }
    return null;
  }

  List<Early> now() {
    return seals;
  }

  /** Takes each event as it is queued, from one thread. Returns whether any seal of it was kept. */
  boolean add(Event event, Head head) {
    foundedEvent = event.hasFounded() ? event.getNumber() : foundedEvent;
    if (!event.hasSealed() || head.event() < foundedEvent || event.getNumber() <= head.event()) {
      return false;
    }
    List<Early> kept = new ArrayList<>(seals);
    kept.removeIf(early -> early.event() <= head.event());
    int before = kept.size();
    for (Seal seal : event.getSealed().getSealsList()) {
      if (kept.size() < MOST && isUsual(seal, head)) {
        kept.add(new Early(event.getNumber(), seal, event.getSealed().getAt()));
      }
    }
    seals = List.copyOf(kept);
    return kept.size() > before;
  }

  /** Another state replaces the history. */
  void clear() {
    seals = List.of();
  }

  private static boolean isUsual(Seal seal, Head head) {
    return seal.getFencedCount() + seal.getExpiredTablesCount() + seal.getOpenWorkCount() == 0
        && seal.getFirst() <= seal.getLast()
        && head.open().encloses(Range.closedOpen(seal.getFirst(), seal.getLast() + 1))
        && head.eraOfPosition(seal.getFirst()).founding().equals(head.eras().getLast().founding());
  }
}
