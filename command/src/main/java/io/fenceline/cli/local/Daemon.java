package io.fenceline.cli.local;

import com.google.common.primitives.Longs;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A process in the background, whose id and output lie beside its config file.
 *
 * @param command {@code log}, {@code agent} or {@code delays}
 * @param config a real path, since it identifies the process
 */
record Daemon(String name, String command, Path config) {
  Path output() {
    return config.resolveSibling("output.log");
  }

  private Path pidFile() {
    return config.resolveSibling("pid");
  }

  /** Starts it in a session of its own, so that it outlives the terminal. */
  Process start() throws IOException {
    String home =
        Objects.requireNonNull(System.getProperty("fenceline.home"), "run this by bin/fenceline");
    ProcessBuilder builder =
        new ProcessBuilder("setsid", home + "/bin/fenceline", command, "--config", "" + config)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(output().toFile()))
            .redirectErrorStream(true);
    builder.environment().put("FENCELINE_NO_BUILD", "1");
    Process process = builder.start();
    Files.writeString(pidFile(), process.pid() + "\n");
    return process;
  }

  /** Process ids are reused, so the process must also have been given this config file. */
  Optional<ProcessHandle> process() throws IOException {
    if (!Files.exists(pidFile())) {
      return Optional.empty();
    }
    return Optional.ofNullable(Longs.tryParse(Files.readString(pidFile()).strip()))
        .flatMap(ProcessHandle::of)
        .filter(this::isRunning);
  }

  /** False too for a process that has ended and that nothing has reaped, as in a container. */
  boolean isRunning(ProcessHandle process) {
    return process.info().arguments().map(List::of).orElse(List.of()).contains("" + config);
  }

  String lastLine() throws IOException {
    List<String> lines = Files.readAllLines(output());
    return lines.isEmpty() ? "" : lines.getLast();
  }
}
