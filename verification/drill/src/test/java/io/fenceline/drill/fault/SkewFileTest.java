package io.fenceline.drill.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.base.Clock;
import io.fenceline.drill.workload.Fault.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkewFileTest {
  private static final long S = 1_000_000_000L;

  @TempDir Path directory;

  @Test
  void aRateBendsBothClocksAndWhatWasLostStaysLost() {
    Timeline time = new Timeline(List.of(new Skew(Action.CLOCK_RATE, 10 * S, 20 * S, 0.9)));

    assertThat(time.bootNanosAt(10 * S)).isEqualTo(10 * S);
    assertThat(time.bootNanosAt(15 * S)).isCloseTo(14_500_000_000L, within(2L));
    assertThat(time.bootNanosAt(30 * S)).isCloseTo(29 * S, within(2L));
    assertThat(time.wallOffsetMicrosAt(30 * S)).isCloseTo(-1_000_000L, within(2L));
  }

  @Test
  void aKillTimerThatSpansChangesOfRateFiresWhenTheSkewedClockGetsThere() {
    Timeline time =
        new Timeline(
            List.of(
                new Skew(Action.CLOCK_RATE, 10 * S, 20 * S, 0.9),
                new Skew(Action.CLOCK_RATE, 12 * S, 13 * S, 1.1)));

    assertThat(time.bootNanosAt(13 * S) - time.bootNanosAt(12 * S))
        .isCloseTo(1_100_000_000L, within(2L));
    for (long kernel = 0; kernel < 30 * S; kernel += S / 7) {
      assertThat(time.kernelNanosAt(time.bootNanosAt(kernel))).isCloseTo(kernel, within(3L));
    }
  }

  @Test
  void aStepMovesOnlyTheWallClockAndJumpsBack() {
    Timeline time = new Timeline(List.of(new Skew(Action.CLOCK_STEP, S, 2 * S, -3600)));

    assertThat(time.wallOffsetMicrosAt(S)).isEqualTo(-3_600_000_000L);
    assertThat(time.bootNanosAt(S + 5)).isEqualTo(S + 5);
    assertThat(time.wallOffsetMicrosAt(2 * S)).isZero();
  }

  @Test
  void aReaderSeesWhatIsAddedAfterItOpenedTheFile() throws IOException {
    Path file = directory.resolve("skews");
    assertThat(SkewFile.clockAt(file)).isSameAs(Clock.system());
    SkewFile writer = SkewFile.open(file);
    SkewFile reader = SkewFile.open(file);

    writer.add(new Skew(Action.CLOCK_STEP, 1, Skew.NEVER_NANOS, 3600));
    writer.add(new Skew(Action.SLOW_DISK, 1, Skew.NEVER_NANOS, 30));
    long beforeMicros = Clock.system().wallMicros();
    reader.beforeSync();

    assertThat(reader.wallMicros() - beforeMicros).isBetween(3_600_030_000L, 3_660_000_000L);
  }
}
