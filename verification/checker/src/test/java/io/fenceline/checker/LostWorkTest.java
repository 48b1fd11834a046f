package io.fenceline.checker;

import static io.fenceline.checker.Story.at;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.checker.Line.LeaseHeld;
import io.fenceline.checker.Line.LeaseLost;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostWorkTest {
  @TempDir Path out;

  @Test
  void aFaultIsChargedWithTheOutagesOfThoseThatItDidNotHit() throws IOException {
    JsonNode lost =
        new Story(out)
            .fault("split", "host", 20_000, 30_000, 0)
            .add(new LeaseLost(at(23_000), 0), new LeaseHeld(at(33_000), 0))
            .add(new LeaseLost(at(23_000), 1), new LeaseHeld(at(23_600), 1))
            .summary()
            .get("lost_work");
    assertThat(lost.at("/by_fault/0/ms").asDouble()).isEqualTo(300);
    assertThat(lost.get("total_ms").asDouble()).isEqualTo(200);
    assertThat(lost.get("longest_ms").asDouble()).isEqualTo(600);
  }

  @Test
  void anOutageCountsUntilAFaultHitsItsComponentOrTheRunEnds() throws IOException {
    JsonNode lost =
        new Story(out)
            .fault("pause", "component", 21_000, 30_000, 0)
            .add(new LeaseLost(at(20_000), 0), new LeaseHeld(at(31_000), 0))
            .add(new LeaseLost(at(58_000), 2))
            .summary()
            .get("lost_work");
    assertThat(lost.get("total_ms").asDouble()).isEqualTo(1_000);
  }

  @Test
  void aJumpOfTheClockVoidsTheTimingsAndNoViolation() throws IOException {
    JsonNode summary =
        new Story(out)
            .add(new Line.ClockJumped(at(5_000), 900_000), Story.effect(10_019, 0))
            .summary();
    assertThat(summary.get("timings_void").asBoolean()).isTrue();
    assertThat(summary.get("verdict").asText()).isEqualTo("broken");
  }
}
