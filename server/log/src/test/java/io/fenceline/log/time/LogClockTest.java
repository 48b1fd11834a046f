package io.fenceline.log.time;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.LogTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node reads its clocks for the first time since an outage or an absence. */
class LogClockTest {
  private static final LogTime START = LogTime.getDefaultInstance();

  private final LogClock clock = new LogClock(new LogClock.Measured(0, START));

  @ParameterizedTest
  @ValueSource(doubles = {0.9, 0.95, 0.9999, 1, 1.0001, 1.05, 1.1})
  void noStepPassesForTheBootClocksDrift(double rate) {
    for (long minutes : new long[] {1, 5, 8, 9, 10, 11, 20, 1_200, 20_000}) {
      long trueMicros = MINUTES.toMicros(minutes);
      long bootMicros = (long) (trueMicros * rate);
      for (long offMicros = -59_000_000; offMicros < 60_000_000; offMicros += 1_000_000) {
        LogTime time =
            new LogClock(new LogClock.Measured(0, START))
                .read(bootMicros * 1_000, bootMicros + offMicros, true, START, true);

        assertThat(time.getLeastMicros()).isLessThan(trueMicros + LogClock.TOLERANCE_MICROS);
        assertThat(time.getMostMicros()).isGreaterThan(trueMicros - LogClock.TOLERANCE_MICROS);
      }
    }
  }

  @Test
  void anOutageOfEightMinutesRaisesNoDoubt() {
    LogTime time = clock.read(MINUTES.toNanos(8), MINUTES.toMicros(8), true, START, true);

    assertThat(LogClock.isInDoubt(time)).isFalse();
  }

  @Test
  void aMemberThatWasLongAwayAndHasCaughtUpLeadsWithNoDoubt() {
    long micros = HOURS.toMicros(20);
    LogTime present =
        START.toBuilder()
            .setWallMicros(micros)
            .setLeastMicros(micros)
            .setMostMicros(micros)
            .build();
    var _ = clock.read(micros * 1_000, micros, true, START, false);
    var _ = clock.read(micros * 1_000, micros, true, present, false);

    assertThat(clock.read(micros * 1_000, micros, true, present, true)).isEqualTo(present);
  }
}
