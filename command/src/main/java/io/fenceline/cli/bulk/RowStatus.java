package io.fenceline.cli.bulk;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fenceline.receipt.Printable;
import java.util.Locale;

/** What became of a row, or would. */
public enum RowStatus {
  GRANTED("granted", false),
  WOULD_GRANT("would be granted", false),
  WOULD_SHORTEN("live, and would end EARLIER than they do now", true),
  ENDS_EARLIER("live, but keeping an EARLIER END than the row gives", true),
  END_MOVED("granted by an earlier run, with an END that has MOVED since", true),
  OTHER_EPOCH("in another epoch, so not granted", true),
  HELD("under a hold or a bar, so not granted", true),
  NO_ROOM("NOT GRANTED, since the log has no room for them", true),
  END_PASSED("past their end, so not granted", true),
  CONFIRMED("confirmed", false),
  WOULD_CONFIRM("would be confirmed", false),
  CONFIRMED_EARLIER("confirmed by an earlier run or row", false),
  END_IN_DOUBT("confirmed before an upgrade, and keeping a LATER END than the row gives", true),
  NOT_RECOVERED("not among the recovered grants, so not confirmed", true),
  TOO_RECENT("not shown to have stood since before the gap, so still held", true),
  OVER("past their end, so still held", true),
  REVOKED("revoked", false),
  GRANTED_AGAIN("revoked by an earlier run, and GRANTED AGAIN since", true),
  WOULD_REVOKE("granted now, and would be revoked", false),
  NOT_GRANTED_NOW("ending nothing, as an earlier revoke or row has covered them", true),
  UNKNOWN("ending nothing, as they match no known grant", true),
  /** Not a row itself, but more about one whose grant is live. */
  TICKET_HELD("of them under a hold, so that their tickets do not work", true),
  /** Not a row itself: see {@link OtherSpelling}. */
  OTHER_SPELLING("with live grants under another spelling of the patient", true),
  /** Not a row itself: see {@link OverlappingScopes}. */
  OVERLAPPING_SCOPE("live grants whose scopes overlap those of the rows", true);

  final String words;
  final boolean needsAttention;

  RowStatus(String words, boolean needsAttention) {
    this.words = words;
    this.needsAttention = needsAttention;
  }

  /** What a person should do about such a row. */
  String explain(Row row, Object detail) {
    return switch (this) {
      case OTHER_EPOCH ->
          "not granted, as it is in epoch " + detail + "; name that only if consent was given anew";
      case HELD -> "not granted while " + Printable.of("" + detail) + " is open";
      case NO_ROOM ->
          "not granted; run the file again once there is room. Of its batch the log said: "
              + detail;
      case TICKET_HELD ->
          "its ticket does not work while " + Printable.of("" + detail) + " is open";
      case END_PASSED -> "not granted, as its end has passed; it does not end a live grant";
      case WOULD_SHORTEN -> "the live grant would end earlier than it does now, at " + detail;
      case END_MOVED ->
          "its end has moved since an earlier run of these rows, to "
              + detail
              + "; to set the row's again, give --again";
      case ENDS_EARLIER ->
          "the live grant keeps its earlier end, "
              + detail
              + "; if this row is newer, give --extend";
      case NOT_RECOVERED ->
          "it was given in the gap, or has been revoked; if it stands, grant it and import its data again";
      case TOO_RECENT -> "it may have been withdrawn and given again in the gap, so it stays held";
      case UNKNOWN -> "matches no known grant; check the spelling, and any leading zeros";
      case NOT_GRANTED_NOW -> "ends no live grant, as an earlier revoke or row has covered it";
      case GRANTED_AGAIN ->
          "granted again since receipt " + detail + ", and still LIVE; to end that, give --again";
      case OTHER_SPELLING -> OtherSpelling.warning(row.target(), ((Number) detail).longValue());
      case OVERLAPPING_SCOPE -> OverlappingScopes.warning(row.target());
      default -> words;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
