package io.fenceline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

final class Bench {
  private Bench() {}

  /** Runs a command of bin/fenceline, which must succeed, and returns its last line. */
  static JsonNode run(String command, Path directory) throws Exception {
    List<String> words = new ArrayList<>(List.of(command.split(" ")));
    words.addFirst(System.getProperty("fenceline.home") + "/bin/fenceline");
    words.add("--scratch=" + directory);
    Path output = directory.resolve("report.json");
    Process bench =
        new ProcessBuilder(words)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(bench.waitFor(Duration.ofMinutes(3))).as("it ends").isTrue();
    } finally {
      bench.destroy();
    }
    System.out.println(Files.readString(output));
    assertThat(bench.exitValue()).isZero();
    return new JsonMapper().readTree(Files.readAllLines(output).getLast());
  }
}
