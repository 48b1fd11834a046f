package io.fenceline.fhir;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;

/** What a FHIR dateTime covers: a moment, or a whole day, month or year. */
record Span(Instant first, Instant last) {
  /** For a time that is not given. */
  static final Span ALWAYS = new Span(Instant.EPOCH, Instant.MAX);

  /**
   * Reads a dateTime.
   *
   * @param zone where a value without a time, and so without a zone, begins and ends
   */
  static Span parse(String text, ZoneId zone) {
    return switch (text.length()) {
      case 4 -> of(Year.parse(text).atDay(1), Period.ofYears(1), zone);
      case 7 -> of(YearMonth.parse(text).atDay(1), Period.ofMonths(1), zone);
      case 10 -> of(LocalDate.parse(text), Period.ofDays(1), zone);
      default -> {
        Instant moment = OffsetDateTime.parse(text).toInstant();
        yield new Span(moment, moment);
      }
    };
  }

  Span overlap(Span other) {
    return new Span(
        first.isAfter(other.first) ? first : other.first,
        last.isBefore(other.last) ? last : other.last);
  }

  /** The shortest span that holds both. */
  Span hull(Span other) {
    return new Span(
        first.isBefore(other.first) ? first : other.first,
        last.isAfter(other.last) ? last : other.last);
  }

  Span noLaterThan(Instant limit) {
    return new Span(first.isAfter(limit) ? limit : first, last.isAfter(limit) ? limit : last);
  }

  private static Span of(LocalDate day, Period length, ZoneId zone) {
    return new Span(
        day.atStartOfDay(zone).toInstant(), day.plus(length).atStartOfDay(zone).toInstant());
  }
}
