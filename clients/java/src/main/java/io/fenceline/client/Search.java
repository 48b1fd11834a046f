package io.fenceline.client;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search for receipts. An empty part of the target matches anything. A search that names a
 * patient and an app also finds the revokes of that whole patient and of that whole app.
 *
 * @param from the earliest acceptance time to match
 * @param until the first acceptance time not to match
 * @param after only ids above this: 0, or the last page's {@link Page#next}
 * @param limit the most receipts on a page, up to 1,000
 * @param caseReference only the revokes of this case
 */
public record Search(
    Target target,
    @Nullable Instant from,
    @Nullable Instant until,
    long after,
    int limit,
    @Nullable String caseReference) {
  public static final Search ALL = of(new Target("", "", ""));

  /**
   * Compact receipts in order of id. A page may be short, or even empty, and not be the last.
   *
   * @param next what to search after for the next page; null on the last
   */
  public record Page(List<Receipt> receipts, @Nullable Long next) {}

  /** In any case, or none. */
  public Search(
      Target target, @Nullable Instant from, @Nullable Instant until, long after, int limit) {
    this(target, from, until, after, limit, null);
  }

  public static Search of(Target target) {
    return new Search(target, null, null, 0, 100);
  }

  public Search withAfter(long after) {
    return new Search(target, from, until, after, limit, caseReference);
  }

  public Search withCase(@Nullable String caseReference) {
    return new Search(target, from, until, after, limit, caseReference);
  }

  public Search withLimit(int limit) {
    return new Search(target, from, until, after, limit, caseReference);
  }
}
