package io.fenceline.client;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Reads the usual form of a time. The JDK's parser took half of a bulk file's processor time. */
public final class UtcTimes {
  /** The longest form but for its Z, with a zero for each digit. */
  private static final String FORM = "0000-00-00T00:00:00.000000000";

  private static final int FRACTION = "2027-01-31T09:00:00.".length();

  private UtcTimes() {}

  /** Null unless it is a valid time like {@code 2027-01-31T09:00:00.5Z}. Then ask the JDK. */
  public static @Nullable OffsetDateTime parse(String text) {
    if (!isPlain(text)) {
      return null;
    }
    int nanos = 0;
    for (int at = FRACTION; at < FRACTION + 9; at++) {
      nanos = 10 * nanos + (at < text.length() - 1 ? text.charAt(at) - '0' : 0);
    }
    try {
      return OffsetDateTime.of(
          100 * pair(text, 0) + pair(text, 2),
          pair(text, 5),
          pair(text, 8),
          pair(text, 11),
          pair(text, 14),
          pair(text, 17),
          nanos,
          ZoneOffset.UTC);
    } catch (DateTimeException noSuchTime) {
      return null;
    }
  }

  private static boolean isPlain(String text) {
    int zone = text.length() - 1;
    boolean plain =
        text.endsWith("Z") && zone >= FRACTION - 1 && zone != FRACTION && zone <= FORM.length();
    for (int at = 0; plain && at < zone; at++) {
      char c = text.charAt(at);
      plain = FORM.charAt(at) == (c >= '0' && c <= '9' ? '0' : c);
    }
    return plain;
  }

  private static int pair(String text, int at) {
    return 10 * (text.charAt(at) - '0') + text.charAt(at + 1) - '0';
  }
}
