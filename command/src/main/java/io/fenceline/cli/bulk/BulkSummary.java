package io.fenceline.cli.bulk;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one summary of a bulk run.
 *
 * @param ended for a revoke, how many live grants it ended, or would
 */
public record BulkSummary(
    boolean dryRun,
    long rows,
    Map<RowStatus, Long> results,
    @Nullable Long ended,
    @Nullable Receipts receipts) {
  /** The receipts with ids from {@code first} to {@code last}. */
  public record Ids(long first, long last) {
    @Override
    public String toString() {
      return first == last ? "" + first : first + " to " + last;
    }
  }

  /**
   * What a run's receipts, all complete, come to.
   *
   * @param fromEarlierRun rows that had been accepted before, and were not revoked again
   */
  public record Receipts(
      List<Ids> ids,
      long fromEarlierRun,
      String lastStale,
      int mostComponents,
      int mostFenced,
      int mostAbsent) {
    private static final int RANGES_SHOWN = 5;

    String describe() {
      String ranges =
          ids.stream().limit(RANGES_SHOWN).map(Ids::toString).collect(Collectors.joining(", "));
      String text =
          """
          Every receipt is complete: %s%s.
          Stale guarded work could not have run after %s.
          Each accounts for up to %,d component%s, all stopped; at most %,d had gone or lost their lease.
          A full receipt, or the case's bundle, names any that was observing or had no gate.
          """
              .formatted(
                  ranges,
                  ids.size() > RANGES_SHOWN ? " and more (see --report)" : "",
                  lastStale,
                  mostComponents,
                  mostComponents == 1 ? "" : "s",
                  mostFenced);
      if (mostAbsent > 0) {
        text +=
            "Declared components that were ABSENT, and that the receipts cannot speak for: as many as %,d.\n"
                .formatted(mostAbsent);
      }
      return fromEarlierRun == 0
          ? text
          : text
              + "%,d rows had been accepted in an earlier run or try, and keep those receipts.\n"
                  .formatted(fromEarlierRun);
    }
  }

  public boolean needsAttention() {
    return results.keySet().stream().anyMatch(status -> status.needsAttention)
        || (receipts != null && receipts.mostAbsent() > 0);
  }

  public String describe() {
    StringBuilder text = new StringBuilder(dryRun ? "Dry run: nothing was changed.\n" : "");
    text.append("%,12d row%s\n".formatted(rows, rows == 1 ? "" : "s"));
    results.forEach((status, count) -> text.append("%,12d %s\n".formatted(count, status.words)));
    if (ended != null) {
      text.append(dryRun ? "This would end " : "This ended ").append(liveGrants(ended) + ".\n");
    }
    return receipts == null ? text.toString() : text + receipts.describe();
  }

  public static String liveGrants(long count) {
    return "%,d live grant%s".formatted(count, count == 1 ? "" : "s");
  }
}
