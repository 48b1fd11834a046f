package io.fenceline.history;

import io.fenceline.base.Texts;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A search for receipts. An empty part of the target matches anything. A search that names a
 * patient and an app also finds the revokes of that whole patient and of that whole app.
 *
 * @param caseReference only the revokes of this case
 * @param from the earliest acceptance time (its late edge) to match
 * @param until the first acceptance time not to match
 * @param after only ids above this: 0, or the last page's {@link Page#next}
 * @param limit the most receipts on a page, up to {@link #MAX_LIMIT}
 */
public record Query(
    Target target,
    @Nullable String caseReference,
    @Nullable Instant from,
    @Nullable Instant until,
    long after,
    int limit) {
  public static final int MAX_LIMIT = 1_000;

  public Query {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException(
          "a page holds 1 to " + MAX_LIMIT + " receipts, not " + limit);
    }
    caseReference = caseReference == null ? null : Texts.canonical(caseReference);
    if (after < 0) {
      throw new IllegalArgumentException("the id to search after cannot be negative");
    }
    if (!target.scope().isEmpty() && (target.patient().isEmpty() || target.app().isEmpty())) {
      throw new IllegalArgumentException("a search by scope needs a patient and an app too");
    }
  }

  /** In any case, or none. */
  public Query(
      Target target, @Nullable Instant from, @Nullable Instant until, long after, int limit) {
    this(target, null, from, until, after, limit);
  }

  /** Whether any time from {@code earliest} to {@code latest} is in the range. */
  boolean overlaps(Instant earliest, Instant latest) {
    return (from == null || !latest.isBefore(from)) && (until == null || earliest.isBefore(until));
  }

  boolean matches(Revoke revoke) {
    return (caseReference == null || caseReference.equals(revoke.caseReference()))
        && matches(revoke.target())
        && overlaps(revoke.accepted().latest(), revoke.accepted().latest());
  }

  boolean namesGrants() {
    return !target.patient().isEmpty() && !target.app().isEmpty();
  }

  private boolean matches(Target revoked) {
    return matches(target.patient(), revoked.patient(), Texts::canonical)
        && matches(target.app(), revoked.app(), Texts::canonical)
        && matches(target.scope(), revoked.scope(), Texts::canonicalScope);
  }

  private boolean matches(String wanted, String revoked, UnaryOperator<String> canonical) {
    return wanted.isEmpty()
        || canonical.apply(wanted).equals(canonical.apply(revoked))
        || (revoked.isEmpty() && namesGrants());
  }
}
