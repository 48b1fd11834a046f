package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** True time lay between these two instants. */
@Json
public record Moment(@Time Instant earliest, @Time Instant latest) {
  public Moment {
    requireNonNull(earliest, "earliest is missing");
    requireNonNull(latest, "latest is missing");
  }

  public static Moment ofMicros(long earliestMicros, long latestMicros) {
    return new Moment(instant(earliestMicros), instant(latestMicros));
  }

  public Duration uncertainty() {
    return Duration.between(earliest, latest);
  }

  /** Microseconds since 1970. */
  public static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  public static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
