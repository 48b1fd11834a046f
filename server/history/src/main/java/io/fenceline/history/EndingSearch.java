package io.fenceline.history;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.EpochRecord;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out which revokes ended a patient's grants. A revoke of a whole app touches one cell and
 * records no patient, so no single record says that.
 *
 * <p>Every revoke that covers a grant adds one to its epoch, and the ledger knows the epochs in
 * which it was granted. So this walks back through the revokes that cover the patient's grants,
 * from the epochs that they are in now, and takes one off for each. A revoke ended a grant exactly
 * if it was granted in the epoch that this gives. The walk stops once every grant is back at its
 * first such epoch, so it reads only as much of the archive as the answer needs.
 */
final class EndingSearch {
  /** One grant, as the walk goes back. */
  private static final class Walk {
    final EpochRecord known;
    final List<Long> certain = new ArrayList<>();
    final List<Long> perhaps = new ArrayList<>();
    final List<Long> restoredAt = new ArrayList<>();
    long epoch;

    Walk(EpochRecord known) {
      this.known = known;
      this.epoch = known.getCurrent();
    }

    /** Whether it cannot have been granted in any earlier epoch. */
    boolean isDone() {
      return known.getUnrecordedFrom() < known.getUnrecordedUntil()
          ? epoch <= known.getUnrecordedFrom()
          : epoch <= known.getGranted(0);
    }

    boolean wasGranted() {
      for (int i = 0; i < known.getGrantedCount(); i += 2) {
        if (known.getGranted(i) <= epoch && epoch <= known.getGranted(i + 1)) {
          return true;
        }
      }
      return false;
    }

    boolean isUnrecorded() {
      return known.getUnrecordedFrom() <= epoch && epoch < known.getUnrecordedUntil();
    }
  }

  /** A revoke, or the last of several that cover the same grants with no ending between them. */
  private static final class Step {
    Revoke revoke;
    int times = 1;

    Step(Revoke revoke) {
      this.revoke = revoke;
    }
  }

  private final Supplier<HistoryView> views;
  private final Answer listing;
  private final List<Walk> walks = new ArrayList<>();
  private final Coverage<Walk> coverage;
  private final List<Receipt> receipts = new ArrayList<>();
  private int revokesLeft = Coverage.MOST_RECEIPTS;
  private int coveredLeft = Coverage.MOST_GRANTS_COVERED;
  private @Nullable Long omittedThrough;

  /** Takes a view for each era, so that few segments are open at once. */
  EndingSearch(Supplier<HistoryView> views, String patient, Answer listing) {
    this.views = views;
    this.coverage = new Coverage<>(patient);
    this.listing = listing;
    for (ListedGrant grant : listing.getListedList()) {
      Walk walk = new Walk(grant.getRecord());
      walks.add(walk);
      coverage.add(grant, walk);
    }
  }

  Endings run(Head head, int epochsPerRestore) {
    ClusterIdentity later = null;
    for (Era era : head.eras().reversed()) {
      if (omittedThrough != null || isDone()) {
        break;
      }
      if (later != null
          && later.recovery() == null
          && !later.cluster().equals(era.founding().cluster())) {
        undoRestore(era.revokes().last() + 1, epochsPerRestore);
      }
      later = era.founding();
      try (HistoryView view = views.get()) {
        walkBack(view, era);
      }
    }
    List<Endings.OfGrant> grants =
        walks.stream()
            .map(w ->
                new Endings.OfGrant(
                    w.certain.reversed(), w.perhaps.reversed(), w.restoredAt.size()))
            .toList();
    return new Endings(
        grants,
        walks.stream().map(w -> w.restoredAt.reversed()).toList(),
        receipts.reversed(),
        omittedThrough);
  }

  private boolean isDone() {
    return walks.stream().allMatch(Walk::isDone);
  }

  private void undoRestore(long position, int epochsPerRestore) {
    for (Walk walk : walks) {
      walk.epoch -= epochsPerRestore;
      if (walk.wasGranted()) {
        walk.restoredAt.add(position);
      }
    }
  }

  private void walkBack(HistoryView view, Era era) {
    ReceiptBuilder builder = new ReceiptBuilder(view);
    for (Step step : newestIn(view, era).reversed()) {
      Revoke revoke = step.revoke;
      if (revokesLeft-- == 0 || coveredLeft <= 0) {
        omittedThrough = isDone() ? null : Long.valueOf(revoke.id());
        return;
      }
      if (undo(revoke, step.times)) {
        receipts.add(builder.compact(revoke));
      }
    }
  }

  /** The era's revokes that cover a grant: at most one more than can still be examined. */
  private Deque<Step> newestIn(HistoryView view, Era era) {
    Deque<Step> found = new ArrayDeque<>();
    IdentityHashMap<List<Walk>, Step> idle = new IdentityHashMap<>();
    long end = Math.min(listing.getPosition(), era.revokes().last());
    Query query =
        new Query(coverage.wholePatient(), null, null, era.revokes().first() - 1, Query.MAX_LIMIT);
    new PageSearch(
            view,
            query.withAppsOf(listing.getListedList()),
            (_, revoke) -> {
              if (!coverage.of(revoke.target()).isEmpty()) {
                add(revoke, found, idle);
              }
              if (found.size() > revokesLeft + 1) {
                found.remove();
              }
            })
        .runToEnd(end);
    return found;
  }

  /**
   * A revoke that ended nothing only raises epochs, so it is counted and not kept.
   *
   * @param idle those since the last other revoke, by the grants that they cover
   */
  private void add(Revoke revoke, Deque<Step> found, IdentityHashMap<List<Walk>, Step> idle) {
    if (!Objects.equals(revoke.ended(), 0) || revoke.target().patient().isEmpty()) {
      if (!idle.isEmpty()) {
        idle.clear();
      }
      found.add(new Step(revoke));
      return;
    }
    Step same = idle.get(coverage.of(revoke.target()));
    if (same == null) {
      found.add(new Step(revoke));
      idle.put(coverage.of(revoke.target()), found.getLast());
    } else {
      same.revoke = revoke;
      same.times++;
    }
  }

  /** Takes the grants back to before a step, and tells whether it may have ended any. */
  private boolean undo(Revoke revoke, int times) {
    Integer ended = revoke.ended();
    List<Walk> certain = new ArrayList<>();
    List<Walk> open = new ArrayList<>();
    for (Walk walk : coverage.of(revoke.target())) {
      coveredLeft--;
      if (walk.isDone()) {
        continue;
      }
      // A revoke of format 1 covered only its own spelling.
      boolean counts = ended != null || !walk.known.getRespelled();
      walk.epoch -= counts ? times : 0;
      if (counts && walk.wasGranted()) {
        certain.add(walk);
      } else if (!counts || walk.isUnrecorded()) {
        open.add(walk);
      }
    }
    // The receipt's own count often settles what the ledger did not record.
    if (!revoke.known() || (ended != null && ended == certain.size())) {
      open.clear();
    } else if (ended != null
        && ended == certain.size() + open.size()
        && !revoke.target().patient().isEmpty()) {
      certain.addAll(open);
      open.clear();
    }
    certain.forEach(walk -> walk.certain.add(revoke.id()));
    open.forEach(walk -> walk.perhaps.add(revoke.id()));
    return !certain.isEmpty() || !open.isEmpty();
  }
}
