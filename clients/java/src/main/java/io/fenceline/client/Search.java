package io.fenceline.client;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A search for receipts. An empty part of the target matches anything. A search for a patient also
 * finds the revokes of whole apps that ended a grant of that patient. One that names a patient and
 * an app finds every revoke of that whole patient and of that whole app.
 *
 * @param from the earliest acceptance time to match
 * @param until the first acceptance time not to match
 * @param after only ids above this: 0, or the last page's {@link Page#next}
 * @param limit the most receipts on a page, up to 1,000
 * @param caseReference only the revokes of this case
 * @param withHolds whether it finds holds and lifts as well as revokes
 * @param requester only what was asked for under this name
 */
public record Search(
    Target target,
    @Nullable Instant from,
    @Nullable Instant until,
    long after,
    int limit,
    @Nullable String caseReference,
    boolean withHolds,
    @Nullable String requester) {
  public static final Search ALL = of(new Target("", "", ""));

  /**
   * Compact receipts in order of id. A page may be short, or even empty, and not be the last.
   *
   * @param next what to search after for the next page; null on the last
   * @param grants if a patient was named, that patient's grants as they are now, to every app or to
   *     the one named. It is empty for someone who never granted any.
   * @param unaffectedBy if a patient and an app were named, the receipts on this page that name no
   *     patient, and neither ended nor held such a grant of this patient
   * @param perhapsUnaffectedBy if a patient was named, those of which the log cannot tell that
   * @param closed the holds and bars on this page that have been closed since, if there are any
   * @param acceptedBy if a patient was named, the receipts whose times a clock has put ahead
   */
  public record Page(
      List<Receipt> receipts,
      @Nullable Long next,
      @Nullable List<ListedGrant> grants,
      @Nullable List<Long> unaffectedBy,
      @Nullable List<Long> perhapsUnaffectedBy,
      @Nullable List<Hold.Closed> closed,
      @Nullable List<AcceptedBy> acceptedBy) {
    public Page(
        List<Receipt> receipts,
        @Nullable Long next,
        @Nullable List<ListedGrant> grants,
        @Nullable List<Long> unaffectedBy,
        @Nullable List<Long> perhapsUnaffectedBy,
        @Nullable List<Hold.Closed> closed) {
      this(receipts, next, grants, unaffectedBy, perhapsUnaffectedBy, closed, null);
    }

    /** The latest time at which one of its receipts can have been accepted. */
    public Instant latestOf(Receipt receipt) {
      return Objects.requireNonNullElse(acceptedBy, List.<AcceptedBy>of()).stream()
          .filter(each -> each.receipt() == receipt.id())
          .map(AcceptedBy::time)
          .findAny()
          .orElse(receipt.accepted().latest());
    }

    public Page(
        List<Receipt> receipts,
        @Nullable Long next,
        @Nullable List<ListedGrant> grants,
        @Nullable List<Long> unaffectedBy) {
      this(receipts, next, grants, unaffectedBy, null, null);
    }
  }

  /** By any requester. */
  public Search(
      Target target,
      @Nullable Instant from,
      @Nullable Instant until,
      long after,
      int limit,
      @Nullable String caseReference,
      boolean withHolds) {
    this(target, from, until, after, limit, caseReference, withHolds, null);
  }

  /** For revokes only. */
  public Search(
      Target target,
      @Nullable Instant from,
      @Nullable Instant until,
      long after,
      int limit,
      @Nullable String caseReference) {
    this(target, from, until, after, limit, caseReference, false);
  }

  /** In any case, or none. */
  public Search(
      Target target, @Nullable Instant from, @Nullable Instant until, long after, int limit) {
    this(target, from, until, after, limit, null);
  }

  public static Search of(Target target) {
    return new Search(target, null, null, 0, 100);
  }

  public Search withAfter(long after) {
    return new Search(target, from, until, after, limit, caseReference, withHolds, requester);
  }

  public Search withCase(@Nullable String caseReference) {
    return new Search(target, from, until, after, limit, caseReference, withHolds, requester);
  }

  public Search withLimit(int limit) {
    return new Search(target, from, until, after, limit, caseReference, withHolds, requester);
  }

  public Search withRequester(@Nullable String requester) {
    return new Search(target, from, until, after, limit, caseReference, withHolds, requester);
  }

  public Search includingHolds() {
    return new Search(target, from, until, after, limit, caseReference, true, requester);
  }
}
