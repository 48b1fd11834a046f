package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.HistoryGap;
import io.fenceline.receipt.Moment;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The revokes that a restore has dropped. Across that gap, no receipt does not mean no revoke. So a
 * permit from before the restore gives nothing until an administrator accepts the gap.
 */
public final class RestoreGap {
  static final String NOT_ACCEPTED =
      "it is not dated after the cluster's restore, which may have dropped a revoke of its grant;"
          + " give 'revoke --evidence' the receipts that you have, then run 'consent --accept-gap'";

  /** The record's format. A later restore marks it as restored, and it then counts no more. */
  private static final String ACCEPTED = "1:accepted";

  private final FencelineClient client;
  private @Nullable List<HistoryGap> open;

  RestoreGap(FencelineClient client) {
    this.client = client;
  }

  /** It needs the role admin too. Returns the gap, or nothing if there has been no restore. */
  public static Optional<HistoryGap> accept(FencelineClient client) {
    Optional<HistoryGap> gap = last(await(client.restores()));
    if (gap.isPresent()) {
      for (ConsentRecord stored = read(client); !isAccepted(stored); stored = read(client)) {
        var next = new ConsentRecord(stored.key(), stored.revision(), ACCEPTED, false);
        await(client.writeConsentRecords(List.of(next)));
      }
    }
    return gap;
  }

  /** The case under which a dropped revoke is to be sent again. */
  public static @Nullable String caseOfReplay(
      String requester, @Nullable String caseReference, Moment requested) {
    return Replayed.ofFirst(requester, caseReference, requested)
        .map(Replayed::caseReference)
        .orElse(caseReference);
  }

  /**
   * Whether a permit of that date gives nothing. A restore by an earlier release has an unknown
   * start, and such permits have granted since, so those grants stay.
   */
  synchronized boolean bars(Instant decided, boolean isLive) {
    if (open == null) {
      List<HistoryGap> gaps = await(client.restores());
      open = gaps.isEmpty() || isAccepted(read(client)) ? List.of() : gaps;
    }
    return last(open)
        .filter(gap -> !decided.isAfter(gap.until()) && (!isLive || gap.from() != null))
        .isPresent();
  }

  private static ConsentRecord read(FencelineClient client) {
    return await(client.readConsentRecords(List.of(ConsentRecord.ACCEPTED_GAP))).get(0);
  }

  private static boolean isAccepted(ConsentRecord stored) {
    return !stored.value().isEmpty() && !stored.restored();
  }

  private static Optional<HistoryGap> last(List<HistoryGap> gaps) {
    return gaps.stream().reduce((earlier, later) -> later);
  }
}
