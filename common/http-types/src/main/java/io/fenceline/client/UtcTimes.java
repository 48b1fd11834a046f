package io.fenceline.client;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the usual form of a time. The JDK's parser took half of a bulk file's processor time. */
public final class UtcTimes {
  private static final Pattern PLAIN =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,9})?Z");
  private static final int FRACTION = "2027-01-31T09:00:00.".length();

  private UtcTimes() {}

  /** Null unless it is a valid time like {@code 2027-01-31T09:00:00.5Z}. Then ask the JDK. */
  public static @Nullable OffsetDateTime parse(String text) {
    if (!PLAIN.matcher(text).matches()) {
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

  private static int pair(String text, int at) {
    return Integer.parseInt(text, at, at + 2, 10);
  }
}
