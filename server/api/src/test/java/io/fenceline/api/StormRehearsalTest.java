package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.StandInFleet;
import io.fenceline.harness.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A rehearsal that fails is only logged, so nothing else would show stand-ins that are refused. */
@Timeout(180)
class StormRehearsalTest {
  @Test
  void everyStandInIsFedAndAnswers() throws Exception {
    assertThat(StormRehearsal.run(FreePorts::one, StandInFleet::new, () -> true)).isEqualTo(16);
  }

  @Test
  void aRealStormEndsItBeforeAnyHostIsStarted() throws Exception {
    assertThat(StormRehearsal.run(FreePorts::one, StandInFleet::new, () -> false)).isZero();
  }
}
