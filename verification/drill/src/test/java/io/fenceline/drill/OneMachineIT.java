package io.fenceline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The small workloads, whole. They assert no latency, since tests share their machine. */
@ResourceLock("drill")
class OneMachineIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aStormRefusesStaleJobsOnlyAndItsRecordsCanConvict() throws Exception {
    JsonNode summary = run("small-storm");

    assertThat(summary.at("/component_processes").asInt()).isEqualTo(40);
    assertThat(summary.at("/revokes/complete").asInt()).isEqualTo(15 * 667);
    assertThat(summary.at("/revokes/sampled_in_full").asInt()).isGreaterThanOrEqualTo(100);
    assertThat(summary.at("/jobs/queued").asInt()).isEqualTo(60_000 + 20 * 2_000);
    assertThat(summary.at("/jobs/ran").asInt()).isPositive();
    assertThat(summary.at("/jobs/refused_revoked").asInt()).isPositive();
    assertThat(summary.at("/jobs/valid_refused").asInt()).isZero();
    assertThat(summary.at("/probe/of_revoked").asInt()).isPositive();
    assertThat(summary.at("/log_requests_per_s").asDouble()).isPositive();

    forgetEffectsOfOneHost();
    try (Drill check = Drill.start(directory.resolve("check.log"), "check", out())) {
      check.expectExit(1);
    }
    assertThat(Drill.summary(out()).at("/violations/lost_jobs").asInt()).isPositive();
  }

  @Test
  void frozenEffectsAreKilledAndACutOffHostComesBack() throws Exception {
    JsonNode summary = run("small-faults");

    assertThat(summary.at("/faults/applied").asInt()).isEqualTo(4);
    assertThat(summary.at("/revokes/complete").asInt())
        .isEqualTo(summary.at("/revokes/sent").asInt());
    assertThat(summary.at("/killed_at_deadline").asInt()).isEqualTo(4);
    assertThat(summary.at("/recovery_ms")).hasSize(1);
    assertThat(summary.at("/recovery_ms/0").asDouble()).isPositive().isLessThan(5_000);
  }

  @Test
  void aLostLeaderCostsNoValidJob() throws Exception {
    JsonNode summary = run("small-leader-loss");

    assertThat(summary.at("/new_terms").asInt()).isGreaterThanOrEqualTo(3);
    assertThat(summary.at("/revokes/complete").asInt()).isEqualTo(19 * 150);
    assertThat(summary.at("/jobs/valid_refused").asInt()).isZero();
  }

  @Test
  void aCutOffWithHungSinksStopsTheFleetAndKillsNobody() throws Exception {
    JsonNode summary = run("small-cut-off");

    assertThat(summary.at("/jobs/refused_lease_expired").asInt()).isPositive();
    assertThat(summary.at("/jobs/aborted").asInt()).isPositive();
    assertThat(summary.at("/killed_at_deadline").asInt()).isZero();
    assertThat(summary.at("/recovery_of_all_ms/0").asDouble()).isPositive().isLessThan(5_000);
  }

  @Test
  void aWrongWorkloadStartsNothing() throws Exception {
    Path file = directory.resolve("wrong.json");
    Files.writeString(
        file, Files.readString(Drill.workload("small-storm")).replace("hosts", "hots"));

    try (Drill drill = Drill.start(directory.resolve("drill.log"), file, "--out", out())) {
      drill.expectExit(2);
      assertThat(drill.printed()).contains("unknown field fleet.hots");
    }
    assertThat(out()).doesNotExist();
  }

  private JsonNode run(String name) throws Exception {
    return Drill.run(name, out());
  }

  private void forgetEffectsOfOneHost() throws Exception {
    try (Stream<Path> files = Files.walk(out().resolve("history"))) {
      Path file =
          files
              .filter(f -> f.getFileName().toString().startsWith("host-0-"))
              .findAny()
              .orElseThrow();
      List<String> kept =
          Files.readAllLines(file).stream().filter(line -> !line.startsWith("Effect\t")).toList();
      Files.write(file, kept);
    }
  }

  private Path out() {
    return directory.resolve("out");
  }
}
