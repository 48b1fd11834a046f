package io.fenceline.history;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.Set;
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
 * @param wholeApps canonical names of further apps, whose revokes as a whole match too
 * @param withHolds whether holds and lifts match. Whatever counts revokes must leave them out.
 * @param requester only what was asked for under this name. No index helps with that.
 */
public record Query(
    Target target,
    @Nullable String caseReference,
    @Nullable Instant from,
    @Nullable Instant until,
    long after,
    int limit,
    Set<String> wholeApps,
    boolean withHolds,
    @Nullable String requester) {
  public static final int MAX_LIMIT = 1_000;

  /** The target of a recovery's hold, and of the lifts that confirm its grants. */
  static final Target EVERYONE = new Target("", "", "");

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

  public Query(
      Target target,
      @Nullable String caseReference,
      @Nullable Instant from,
      @Nullable Instant until,
      long after,
      int limit) {
    this(target, caseReference, from, until, after, limit, Set.of(), false, null);
  }

  /** In any case, or none. */
  public Query(
      Target target, @Nullable Instant from, @Nullable Instant until, long after, int limit) {
    this(target, null, from, until, after, limit);
  }

  public Query page(long after, int limit) {
    return new Query(
        target, caseReference, from, until, after, limit, wholeApps, withHolds, requester);
  }

  public Query includingHolds() {
    return new Query(target, caseReference, from, until, after, limit, wholeApps, true, requester);
  }

  public Query requestedBy(@Nullable String name) {
    return new Query(target, caseReference, from, until, after, limit, wholeApps, withHolds, name);
  }

  /** The same search, which also finds the revokes of the whole apps that these grants are to. */
  public Query withAppsOf(List<ListedGrant> grants) {
    Set<String> apps =
        grants.stream()
            .filter(grant -> withHolds || grant.getRecord().getAppRevoked())
            .map(ListedGrant::getApp)
            .collect(toUnmodifiableSet());
    return new Query(target, caseReference, from, until, after, limit, apps, withHolds, requester);
  }

  /** Whether any time from {@code earliest} to {@code latest} is in the range. */
  boolean overlaps(Instant earliest, Instant latest) {
    return (from == null || !latest.isBefore(from)) && (until == null || earliest.isBefore(until));
  }

  boolean matches(Revoke revoke) {
    return (withHolds || revoke.action().revokes())
        && (caseReference == null || caseReference.equals(revoke.caseReference()))
        && (requester == null || requester.equals(revoke.requester()))
        && (matchesRecovery(revoke)
            || (!isConfirmationOfOthers(revoke) && matches(revoke.target())))
        && overlaps(revoke.accepted().latest(), revoke.accepted().latest());
  }

  /** A recovery's hold covers every grant. */
  private static boolean matchesRecovery(Revoke revoke) {
    return revoke.target().equals(EVERYONE) && revoke.action() == HoldStep.Action.HOLD;
  }

  /** A confirmation does not say which grants it freed. */
  private boolean isConfirmationOfOthers(Revoke revoke) {
    return revoke.target().equals(EVERYONE) && !target.equals(EVERYONE);
  }

  boolean namesGrants() {
    return !target.patient().isEmpty() && !target.app().isEmpty();
  }

  private boolean matches(Target revoked) {
    if (revoked.patient().isEmpty() && wholeApps.contains(Texts.canonical(revoked.app()))) {
      return true;
    }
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
