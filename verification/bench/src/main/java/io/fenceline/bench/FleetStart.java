package io.fenceline.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * When a fleet run's load begins. Parts that share a directory may put that off until all are set
 * up.
 */
final class FleetStart {
  /** Whoever settles the start must give the parts this much notice. */
  private static final int NOTICE_SECONDS = 4;

  /** It also names the run. */
  @Option(names = "--start", required = true, description = Schedule.START_HELP)
  long plannedEpochSeconds;

  @Option(
      names = "--meet-in",
      paramLabel = "DIR",
      description = "Write NAME.ready there once set up, and start at the time in its file 'go'.")
  @Nullable Path meeting;

  private volatile long settledEpochSeconds;

  void ready(String part) throws IOException {
    if (meeting != null) {
      Files.writeString(meeting.resolve(part + ".ready"), "");
    }
  }

  /** Until it is settled, the earliest that it can be. */
  long epochSeconds() {
    return isSettled()
        ? settledEpochSeconds
        : Math.max(plannedEpochSeconds, System.currentTimeMillis() / 1_000 + NOTICE_SECONDS);
  }

  long awaitEpochSeconds() throws InterruptedException {
    while (!isSettled()) {
      Thread.sleep(Duration.ofMillis(200));
    }
    return settledEpochSeconds;
  }

  private boolean isSettled() {
    if (settledEpochSeconds == 0 && meeting == null) {
      settledEpochSeconds = plannedEpochSeconds;
    } else if (settledEpochSeconds == 0 && meeting != null && Files.exists(meeting.resolve("go"))) {
      try {
        settledEpochSeconds = Long.parseLong(Files.readString(meeting.resolve("go")).strip());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return settledEpochSeconds != 0;
  }
}
