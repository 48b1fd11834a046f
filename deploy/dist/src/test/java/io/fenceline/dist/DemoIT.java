package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  void fencesAPausedWorkerAndACutOffHostAndLeavesNothing(@TempDir Path directory) throws Exception {
    Shell shell = Shell.in(directory);
    Path scratch = Files.createDirectory(shell.file("scratch"));
    String options = "FENCELINE_JAVA_OPTS=-Djava.io.tmpdir=" + scratch;

    JsonNode result =
        shell
            .run(List.of("env", options, "" + shell.launcher(), "demo", "--json"))
            .expect(0)
            .json();

    assertThat(result.at("/paused_worker/counts/blocked").asInt()).isEqualTo(6);
    assertThat(result.at("/roll_call/silent").valueStream())
        .anyMatch(fenced ->
            fenced.get("name").asText().equals("exporter-1")
                && fenced.get("cause").asText().equals("barred"));
    assertThat(result.at("/cut_off_host/expired_hosts").findValuesAsText("host"))
        .containsExactly("host-b");
    assertThat(scratch).isDirectoryNotContaining("glob:**/fenceline-demo-*");
    assertThat(ProcessHandle.allProcesses().flatMap(p -> p.info().commandLine().stream()))
        .noneMatch(command -> command.contains(scratch.toString()));
  }
}
