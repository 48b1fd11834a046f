package io.fenceline.bench;

import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Option;

/** How long a run lasts. Parts on separate machines agree on it by being given the same options. */
final class Schedule {
  /** How long after the last revoke its receipt may still complete. */
  static final Duration DRAIN = Duration.ofSeconds(10);

  static final String START_HELP = "When the revokes begin, in seconds since 1970 (date +%%s).";

  @Option(names = "--warmup", description = "Seconds of load that are not measured.")
  int warmupSeconds = 10;

  @Option(names = "--seconds", description = "Seconds of load that are measured.")
  int seconds = 20;

  void sleepUntilOver(long startEpochSeconds) throws InterruptedException {
    sleepUntil(Instant.ofEpochSecond(startEpochSeconds + warmupSeconds + seconds + 2).plus(DRAIN));
  }

  static void sleepUntil(Instant moment) throws InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), moment));
  }
}
