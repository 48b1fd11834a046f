package io.fenceline.cli.bulk;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What became of a row, or would. */
public enum Fate {
  GRANTED("granted"),
  WOULD_GRANT("would be granted"),
  OTHER_EPOCH("in another epoch, so not granted"),
  REVOKED("revoked"),
  GRANTED_AGAIN("revoked before the run was interrupted, and GRANTED AGAIN since"),
  REVOKED_EARLIER("revoked before the run was interrupted, and not checked since"),
  WOULD_REVOKE("granted now, and would be revoked"),
  WOULD_REVOKE_WHOLE("a whole patient or app, and would be revoked"),
  NOT_GRANTED_NOW("covered by an earlier revoke, and not granted since"),
  UNKNOWN("matching no known grant");

  final String words;

  Fate(String words) {
    this.words = words;
  }

  boolean needsAttention() {
    return this == OTHER_EPOCH
        || this == UNKNOWN
        || this == GRANTED_AGAIN
        || this == REVOKED_EARLIER;
  }

  /** What a person should do about such a row. */
  String explain(Object detail) {
    return switch (this) {
      case OTHER_EPOCH ->
          "not granted, as it is in epoch " + detail + "; name that only if consent was given anew";
      case UNKNOWN -> "matches no known grant; check the spelling, and any leading zeros";
      case GRANTED_AGAIN ->
          "granted again since receipt " + detail + "; run the file again to end that";
      case REVOKED_EARLIER ->
          "may have been granted again since receipt " + detail + "; run the file again to be sure";
      default -> words;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
