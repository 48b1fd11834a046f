package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Hold;
import io.fenceline.client.Search;
import io.fenceline.fhir.PatientRecord.Claim;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Asks the receipts whether a grant has been revoked since some time, and by whose decision. */
record RevokeHistory(FencelineClient client) {
  /** The case under which Consents' revokes are filed, which tells them from all others. */
  static final String CASE = "(FHIR Consent)";

  static final String END_DATE = "(end date)";

  static boolean isOfAConsent(@Nullable String caseReference) {
    return CASE.equals(caseReference) || Hold.WITHDRAWN.equals(caseReference);
  }

  /**
   * Counts only a revoke that surely came later, to the second in which FHIR often gives its times.
   * A search also finds one whose time a wrong clock has widened past {@code from}. That counts if
   * it has not also been widened past the grant that followed, which is then surely the newer.
   */
  boolean wasRevokedSince(Target grant, Instant from, Instant granted) {
    return any(
        grant,
        from,
        (receipt, latest) ->
            receipt.accepted().earliest().isAfter(from.minusSeconds(1))
                || receipt.accepted().latest().minusSeconds(1).isBefore(granted));
  }

  /**
   * Leaves out the revokes that Consents asked for, and the ends that they set. A Consent's revoke
   * that a restore dropped does count, since the record of what led to it is gone.
   */
  boolean wasRevokedByOthersSince(Claim claim, Instant from) {
    return any(
        claim.target(),
        from,
        (receipt, latest) -> !latest.isBefore(from) && isOfOthers(claim, receipt));
  }

  /** Leaves out the Consents' revokes and the ends that were sent again after a restore, too. */
  boolean wasEverRevokedByOthers(Claim claim) {
    return any(
        claim.target(),
        Instant.EPOCH,
        (receipt, latest) -> isOfOthers(claim, receipt) && Replayed.of(receipt).isEmpty());
  }

  private static boolean isOfOthers(Claim claim, Receipt receipt) {
    return !isOfAConsent(receipt.caseReference()) && !isEndOf(claim, receipt);
  }

  static boolean covers(Target wide, Target narrow) {
    return (wide.patient().isEmpty() || wide.patient().equals(narrow.patient()))
        && (wide.app().isEmpty() || wide.app().equals(narrow.app()))
        && (wide.scope().isEmpty() || wide.scope().equals(narrow.scope()));
  }

  private static boolean isEndOf(Claim claim, Receipt receipt) {
    Replayed first =
        Replayed.of(receipt)
            .orElse(new Replayed(receipt.requester().equals(END_DATE), receipt.requested()));
    Moment due = first.requested();
    return first.isEnd()
        && claim.ends().stream()
            .anyMatch(end -> !end.isBefore(due.earliest()) && !end.isAfter(due.latest()));
  }

  private static boolean cameFirstBefore(Receipt receipt, Instant time) {
    return Replayed.of(receipt).filter(one -> one.requested().latest().isBefore(time)).isPresent();
  }

  /** The test gets each receipt with the latest time at which it can have been accepted. */
  private boolean any(Target grant, Instant from, BiPredicate<Receipt, Instant> counts) {
    Instant since = from.isAfter(Instant.EPOCH) ? from : null;
    for (Long after = 0L; after != null; ) {
      Search.Page page = await(client.search(new Search(grant, since, null, after, 100)));
      if (page.receipts().stream()
          .filter(one -> covers(one.target(), grant) && !cameFirstBefore(one, from))
          .anyMatch(one -> counts.test(one, page.latestOf(one)))) {
        return true;
      }
      after = page.next();
    }
    return false;
  }
}
