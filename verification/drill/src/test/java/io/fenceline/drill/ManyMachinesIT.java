package io.fenceline.drill;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.fenceline.client.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts started one by one, each with directories of its own, as on separate machines. */
@ResourceLock("drill")
class ManyMachinesIT {
  private static final String WORKLOAD =
      """
      {"name": "parts", "seed": 13, "duration_s": 14, "log_nodes": 3,
       "fleet": {"hosts": 2, "importer": 2, "cache": 2, "view_builder": 2, "exporter": 2},
       "grants": {"count": 20000, "patients": 6000, "apps": 20, "new_per_s": 10},
       "jobs": {"backlog": 5000, "per_s": 200, "effect_ms": {"p50": 10, "p99": 50}},
       "revokes": [{"from_s": 0, "to_s": 14, "per_s": 100, "pick": "queued"}]}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Address> addresses = OneMachine.freeAddresses(5);
  private final List<Drill> started = new ArrayList<>();
  private boolean dispatched;

  @AfterEach
  void stopParts() {
    started.forEach(Drill::close);
  }

  @ParameterizedTest(name = "and a dispatcher: {0}")
  @ValueSource(booleans = {false, true})
  void everyLogPartAndAHostPartAreKilledAndStartedAgain(boolean dispatcher) throws Exception {
    dispatched = dispatcher;
    Files.writeString(workload(), WORKLOAD);
    start("secrets", "secrets", workload(), "--out", directory.resolve("secrets")).expectExit(0);
    List<Drill> victims = startVictims();
    Drill survivor = part("host", 1);
    Drill driver = part("driver", 0);

    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> Files.exists(directory.resolve("log0/out/logs/n1-metrics-last.txt")));
    victims.forEach(victim -> victim.process().destroyForcibly().onExit().join());
    List<Drill> restarted = startVictims();

    driver.expectExit(0);
    survivor.expectExit(0);
    for (Drill part : restarted) {
      part.expectExit(0);
    }
    JsonNode summary = Drill.summary(directory.resolve("driver0/out"));
    assertThat(summary.at("/revokes/complete").asInt()).isEqualTo(1_400);
    assertThat(summary.at("/component_starts").asInt()).isEqualTo(12);
    assertThat(summary.at("/clocks/machines").asInt()).isEqualTo(dispatched ? 7 : 6);
    assertThat(summary.at("/jobs/ran").asInt()).isGreaterThan(1_000);
    assertThat(summary.at("/clocks/worst_error_ms").asDouble()).isPositive();
  }

  private List<Drill> startVictims() throws IOException {
    List<Drill> victims =
        Lists.newArrayList(part("log", 0), part("log", 1), part("log", 2), part("host", 0));
    if (dispatched) {
      victims.add(part("dispatcher", 0));
    }
    return victims;
  }

  private Drill part(String role, int index) throws IOException {
    Path home = directory.resolve(role + index);
    List<Object> arguments =
        Lists.newArrayList(
            "part",
            workload(),
            "--role=" + role,
            "--index=" + index,
            "--driver=" + addresses.getFirst(),
            "--logs="
                + addresses.subList(1, 4).stream().map(Address::toString).collect(joining(",")),
            "--secrets=" + directory.resolve("secrets"),
            "--data=" + home.resolve("data"),
            "--out=" + home.resolve("out"),
            "--warm-up-s=1");
    if (dispatched) {
      arguments.add("--dispatcher=" + addresses.getLast());
    }
    return start(role + index, arguments.toArray());
  }

  private Drill start(String name, Object... arguments) throws IOException {
    started.add(Drill.start(directory.resolve(name + ".log"), arguments));
    return started.getLast();
  }

  private Path workload() {
    return directory.resolve("workload.json");
  }
}
