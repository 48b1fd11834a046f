package io.fenceline.cli.bulk;

import io.fenceline.client.UtcTimes;
import io.fenceline.receipt.Printable;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A grant's end, as RFC 3339 and databases write it. Null stands for never. */
final class EndDate {
  private static final DateTimeFormatter WITH_ZONE =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][' ']")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[' '][XXX][X][O]")
          .optionalStart()
          .appendOffset("+HH:MM", "UTC")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** Records write "for ever" as the year 9999, in whatever zone. */
  private static final Instant NEVER = Instant.parse("9998-12-31T00:00:00Z");

  private EndDate() {}

  static @Nullable Instant parse(String text) {
    return parse("end", text);
  }

  /** Reads another time, which errors call by that name, in the same forms. */
  static @Nullable Instant parse(String name, String text) {
    if (text.isEmpty() || text.equals("infinity")) {
      return null;
    }
    try {
      Instant end =
          Objects.requireNonNullElseGet(
                  UtcTimes.parse(text), () -> OffsetDateTime.parse(text, WITH_ZONE))
              .toInstant();
      return end.isBefore(NEVER) ? end.truncatedTo(ChronoUnit.MICROS) : null;
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "the %s must be a date, a time and a zone, such as 2027-01-31T09:00:00Z, not '%s'"
              .formatted(name, Printable.of(text)),
          e);
    }
  }

  static boolean isBefore(@Nullable Instant end, @Nullable Instant other) {
    return end != null && end.isBefore(other == null ? NEVER : other);
  }
}
