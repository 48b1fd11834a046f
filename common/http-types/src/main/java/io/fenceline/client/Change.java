package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Time;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One event of the stream of changes. Only {@link Kind#REVOKE} and {@link Kind#END} say that grants
 * are over for good.
 *
 * @param receipt its position. The events that one receipt gives for several apps share it.
 * @param patient null if it covers a whole app
 * @param app null if it covers all apps
 * @param scope null unless it is of one grant
 * @param epoch the new epoch, if it revoked one grant
 * @param grants how many live grants it ended, or else covered. Null if that spans other apps.
 * @param wholePatient it names one of the reader's apps, though the request named only the patient
 * @param closes the hold that it closed. A gap closes that of the recovery before it.
 * @param bar it also barred the app from new grants, until its receipt's id is lifted
 * @param at the latest moment at which it can have been accepted. For a gap, that of the last
 *     receipt that was kept, if there is one.
 * @param recovery for a gap that a recovery left. After any other gap, every grant has ended.
 * @param neverGranted it names a patient, and the log knows of no grant of hers that it covers
 */
public record Change(
    Kind kind,
    @Nullable Long receipt,
    @Nullable String patient,
    @Nullable String app,
    @Nullable String scope,
    @Nullable Integer epoch,
    @Nullable Integer grants,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wholePatient,
    @Nullable Long closes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean bar,
    @JsonProperty("case") @Nullable String caseReference,
    @Time @Nullable Instant at,
    @Nullable Recovery recovery,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean neverGranted) {
  /** In place of a cursor: get the cursor of the present, and no events. */
  public static final String NOW = "now";

  /** The most receipts on one page. */
  public static final int MAX_PAGE = 10_000;

  /** What happened. */
  public enum Kind {
    @JsonProperty("revoke")
    REVOKE,
    /** The log revoked a grant, since its end date had come. */
    @JsonProperty("end")
    END,
    /** Access is stopped and may return, so nothing is to be deleted. */
    @JsonProperty("hold")
    HOLD,
    @JsonProperty("lift")
    LIFT,
    /** Some of a recovery's held grants are confirmed, or none is left. It does not say which. */
    @JsonProperty("confirm")
    CONFIRM,
    /** A restore or a recovery has dropped what came after the events so far. */
    @JsonProperty("gap")
    GAP,
    /**
     * A receipt that may concern the reader's app: a whole patient's from an earlier release, which
     * did not record her apps, or one whose grant may have been lost in a gap.
     */
    @JsonProperty("unattributed")
    UNATTRIBUTED
  }

  /**
   * Events in order, and the place after them.
   *
   * @param cursor save it once the events have been dealt with, and send it as {@code after}
   * @param completeThrough every receipt up to this id is complete
   * @param more the node has more at once
   */
  public record Page(List<Change> events, String cursor, long completeThrough, boolean more) {}

  /** An event that names nobody. */
  public static Change nameless(
      Kind kind, @Nullable Long receipt, @Nullable Instant at, @Nullable Recovery recovery) {
    return new Change(
        kind, receipt, null, null, null, null, null, false, null, false, null, at, recovery, false);
  }

  /** The event between two clusters' histories. */
  public static Change gap(
      @Nullable Long closes, @Nullable Instant at, @Nullable Recovery recovery) {
    return new Change(
        Kind.GAP, null, null, null, null, null, null, false, closes, false, null, at, recovery,
        false);
  }

  /**
   * What the app's own party may be told of this, which is never the name of a patient who granted
   * it nothing. After a gap the log may have lost her grant, so the party is told to ask.
   */
  public Optional<Change> forParty() {
    if (!neverGranted) {
      return Optional.of(this);
    }
    return Optional.ofNullable(receipt)
        .filter(id -> id >= Receipt.IDS_SKIPPED_BY_RESTORE)
        .map(id -> nameless(Kind.UNATTRIBUTED, id, at, null));
  }
}
