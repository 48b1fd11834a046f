package io.fenceline.history;

import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.receipt.Revoke;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The holds and bars over some of a patient's grants, and the lifts and revokes that closed them. A
 * recovery's hold names no grant, and is not among them.
 *
 * @param grants for each grant that was asked about, its steps in order of id
 * @param omittedThrough if present, the steps up to this id were left out, since there are too many
 */
public record HoldSteps(List<List<Revoke>> grants, @Nullable Long omittedThrough) {
  /** Takes a view for each era, so that few segments are open at once. */
  static HoldSteps find(
      Supplier<HistoryView> views,
      Head head,
      String patient,
      List<ListedGrant> grants,
      @Nullable Instant from,
      long through) {
    Coverage<List<Revoke>> coverage = new Coverage<>(patient);
    List<List<Revoke>> steps = new ArrayList<>();
    for (ListedGrant grant : grants) {
      steps.add(new ArrayList<>());
      coverage.add(grant, steps.getLast());
    }
    Query query =
        new Query(coverage.wholePatient(), from, null, 0, Query.MAX_LIMIT)
            .includingHolds()
            .withAppsOf(grants);
    Newest newest = new Newest(coverage);
    for (Era era : grants.isEmpty() ? List.<Era>of() : head.eras()) {
      try (HistoryView view = views.get()) {
        Query ofEra = query.page(era.revokes().first() - 1, query.limit());
        new PageSearch(view, ofEra, (_, step) -> newest.add(step))
            .runToEnd(Math.min(through, era.revokes().last()));
      }
    }
    newest.kept.forEach(step -> coverage.of(step.target()).forEach(own -> own.add(step)));
    return new HoldSteps(steps, newest.omittedThrough);
  }

  /** As many of the latest steps as one answer can hold. */
  private static final class Newest {
    private final Coverage<?> coverage;
    private final Deque<Revoke> kept = new ArrayDeque<>();
    private int covered;
    private @Nullable Long omittedThrough;

    Newest(Coverage<?> coverage) {
      this.coverage = coverage;
    }

    void add(Revoke step) {
      int grants = step.hold() == null ? 0 : coverage.of(step.target()).size();
      if (grants == 0) {
        return;
      }
      kept.add(step);
      covered += grants;
      while (kept.size() > Coverage.MOST_RECEIPTS || covered > Coverage.MOST_GRANTS_COVERED) {
        Revoke oldest = kept.remove();
        covered -= coverage.of(oldest.target()).size();
        omittedThrough = oldest.id();
      }
    }
  }
}
