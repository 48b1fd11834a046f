package io.fenceline.bench;

import com.google.common.io.MoreFiles;
import io.fenceline.harness.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A peer's server, running in a scratch directory of its own that goes when it does. */
final class Program implements AutoCloseable {
  private final Child child;
  private final Path directory;

  Program(List<String> command, Map<String, String> environment, Path scratch) throws IOException {
    directory = Files.createTempDirectory(scratch, "fenceline-bench-");
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().putAll(environment);
    builder.redirectOutput(ProcessBuilder.Redirect.DISCARD);
    child = Child.start(builder.redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  long cpuNanos() {
    return Report.cpuNanos(child.process().toHandle());
  }

  @Override
  public void close() throws IOException {
    child.close();
    MoreFiles.deleteRecursively(directory);
  }
}
