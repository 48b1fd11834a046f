package io.fenceline.cli.bulk;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What became of a row, or would. */
public enum Fate {
  GRANTED("granted"),
  WOULD_GRANT("would be granted"),
  OTHER_EPOCH("in another epoch, so not granted"),
  REVOKED("revoked"),
  WOULD_REVOKE("granted now, and would be revoked"),
  WOULD_REVOKE_WHOLE("a whole patient or app, and would be revoked"),
  NOT_GRANTED_NOW("covered by an earlier revoke, and not granted since"),
  UNKNOWN("matching no known grant");

  final String words;

  Fate(String words) {
    this.words = words;
  }

  boolean needsAttention() {
    return this == OTHER_EPOCH || this == UNKNOWN;
  }

  String explain(Object detail) {
    return this == OTHER_EPOCH
        ? "not granted, as it is in epoch " + detail + "; name that only if consent was given anew"
        : "matches no known grant; check the spelling, and any leading zeros";
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
