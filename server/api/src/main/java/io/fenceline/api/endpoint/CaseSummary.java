package io.fenceline.api.endpoint;

import io.fenceline.history.History;
import io.fenceline.history.Page;
import io.fenceline.history.Query;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Time;
import io.fenceline.receipt.WeakGuards;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one stretch of a case's receipts comes to. The work for a stretch is bounded, and the caller
 * adds stretches up.
 *
 * @param ended how many live grants they ended
 * @param lastStale the latest moment at which stale work could have run for any of them
 * @param mostAbsent the most declared components that one of them shows as not registered
 * @param fullyGuarded whether all of their components were, or null if that is not known
 * @param through the last id that was examined
 * @param more whether there are later ids to examine
 */
record CaseSummary(
    int revokes,
    int pending,
    long ended,
    List<Miss> endedNothing,
    @Time @Nullable Instant lastStale,
    int mostAbsent,
    @Nullable Boolean fullyGuarded,
    long through,
    boolean more) {
  private static final int MOST_PAGES = 10;
  private static final int MOST_VERSIONS = 200;

  /** A revoke that ended no live grant. It is not known if nothing of it had been granted. */
  record Miss(long id, Target target, boolean known) {}

  /** Blocks. */
  static CaseSummary of(History history, Query filter) {
    long end = history.position();
    List<Receipt> found = new ArrayList<>();
    Long after = filter.after();
    for (int i = 0; i < MOST_PAGES && after != null; i++) {
      Page page = history.search(filter.page(after, Query.MAX_LIMIT), end);
      found.addAll(page.receipts());
      after = page.next();
    }
    return new CaseSummary(
        found.size(),
        (int) found.stream().filter(receipt -> !receipt.isComplete()).count(),
        found.stream().mapToLong(receipt -> Objects.requireNonNullElse(receipt.ended(), 0)).sum(),
        found.stream()
            .filter(Receipt::endedNothing)
            .map(receipt -> new Miss(receipt.id(), receipt.target(), receipt.known()))
            .toList(),
        found.stream().map(Receipt::lastStale).max(Comparator.naturalOrder()).orElse(null),
        found.stream()
            .mapToInt(r -> r.absent() == null ? 0 : r.absent().components())
            .max()
            .orElse(0),
        fullyGuarded(history, found),
        after == null ? end : after,
        after != null);
  }

  private static @Nullable Boolean fullyGuarded(History history, List<Receipt> receipts) {
    List<Long> versions = receipts.stream().map(Receipt::registryVersion).distinct().toList();
    boolean full =
        versions.stream()
            .limit(MOST_VERSIONS)
            .map(version -> history.roster(version).orElseThrow())
            .allMatch(roster -> WeakGuards.among(roster.members().stream()).isEmpty());
    return (full && versions.size() > MOST_VERSIONS) ? null : full;
  }
}
