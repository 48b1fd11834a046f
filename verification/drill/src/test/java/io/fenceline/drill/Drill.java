package io.fenceline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fenceline.drill.part.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One {@code fenceline drill} process, for a test. */
record Drill(Process process, Path output) implements AutoCloseable {
  static Path workload(String name) {
    return Path.of("../../workloads", name + ".json").toAbsolutePath().normalize();
  }

  static Drill start(Path output, Object... arguments) throws IOException {
    Jvm jvm = Jvm.of(List.of("-XX:+UseZGC", "-Xmx2g"), DrillCommand.class, output);
    return new Drill(jvm.command(arguments).start(), output);
  }

  /** Runs a workload on this machine, expects every promise to hold, and returns the summary. */
  static JsonNode run(String name, Path out) throws IOException, InterruptedException {
    try (Drill drill = start(out.resolveSibling("drill.log"), workload(name), "--out", out)) {
      drill.expectExit(0);
    }
    JsonNode summary = summary(out);
    assertThat(summary.at("/components_crashed").asInt()).isZero();
    return summary;
  }

  /** The same, and every receipt must complete with no component killed. */
  static JsonNode runUnharmed(String name, Path out) throws IOException, InterruptedException {
    JsonNode summary = run(name, out);
    assertThat(summary.at("/revokes/complete")).isEqualTo(summary.at("/revokes/sent"));
    assertThat(summary.at("/killed_at_deadline").asInt()).isZero();
    return summary;
  }

  static JsonNode summary(Path out) throws IOException {
    return new JsonMapper().readTree(out.resolve("summary.json").toFile());
  }

  String printed() throws IOException {
    return Files.readString(output);
  }

  void expectExit(int status) throws IOException, InterruptedException {
    assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("ended in time: %s", printed()).isTrue();
    assertThat(process.exitValue()).as("%s", printed()).isEqualTo(status);
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
