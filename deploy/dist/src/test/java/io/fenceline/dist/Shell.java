package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.guard.Gate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs programs as a user would, in a directory of their own. */
record Shell(Path directory, Path launcher) {
  static final Path HOME = Path.of(System.getProperty("fenceline.home"));

  record Result(int status, String out, String err) {
    Result expect(int expected) {
      assertThat(status).as("exit status, after:%n%s%s", out, err).isEqualTo(expected);
      return this;
    }

    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(out);
    }
  }

  Shell {
    // A test that opens a guard goes on playing the operator.
    Gate.declare("code:io.fenceline.dist.", "file:" + directory);
  }

  static Shell in(Path directory) {
    return new Shell(directory, HOME.resolve("bin/fenceline"));
  }

  /** Runs the command with these words, which are split at spaces. */
  Result fenceline(String words) throws IOException, InterruptedException {
    return run(command(words));
  }

  /** Like {@link #fenceline}, but it must succeed. */
  Result ok(String words) throws IOException, InterruptedException {
    return fenceline(words).expect(0);
  }

  /** Starts the command, with its output in {@code background.log}. */
  Process start(String words) throws IOException {
    return builder(command(words))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(file("background.log").toFile()))
        .start();
  }

  Result run(List<String> command) throws IOException, InterruptedException {
    Path out = Files.createTempFile(directory, "out", ".txt");
    Path err = Files.createTempFile(directory, "err", ".txt");
    Process process =
        builder(command).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    if (!process.waitFor(5, TimeUnit.MINUTES)) {
      process.destroy();
      throw new AssertionError(command + " hangs: " + Files.readString(err));
    }
    return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
  }

  Path file(String name) {
    return directory.resolve(name);
  }

  private List<String> command(String words) {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(words.split(" ")));
    return command;
  }

  private ProcessBuilder builder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().remove("FENCELINE_DIR");
    return builder;
  }
}
