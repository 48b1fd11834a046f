package io.fenceline.drill.part;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.checker.Line;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JumpGaugeTest {
  private final List<Line> history = new ArrayList<>();
  private long micros;
  private long stepMicros;
  private long stallMicros;
  private final JumpGauge gauge =
      new JumpGauge(() -> now() + stepMicros, () -> 1_000 * now(), history::add);

  @Test
  void aStepEitherWayIsRecordedOnce() {
    stepMicros = 2_000_000;
    gauge.run();
    gauge.run();
    stepMicros = 1_500_000;
    gauge.run();
    assertThat(history)
        .containsExactly(
            new Line.ClockJumped(2_000_000, 2_000_000), new Line.ClockJumped(1_500_000, -500_000));
  }

  @Test
  void aThreadThatStallsBetweenItsReadingsSeesNoJump() {
    stallMicros = 700_000;
    gauge.run();
    stallMicros = 0;
    gauge.run();
    assertThat(history).isEmpty();
  }

  private long now() {
    micros += stallMicros;
    return micros;
  }
}
