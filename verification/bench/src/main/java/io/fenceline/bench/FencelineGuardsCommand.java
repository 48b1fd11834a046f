package io.fenceline.bench;

import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "fenceline-guards",
    description = "One machine's share of the components, beside a running 'fenceline agent'.")
final class FencelineGuardsCommand implements Callable<Integer> {
  @Option(names = "--shared", required = true, description = "The agent's host directory.")
  Path shared = Path.of("");

  @Option(names = "--count", required = true, description = "Guards to open.")
  int count;

  @Option(names = "--until", required = true, description = "When to end, in seconds since 1970.")
  long untilEpochSeconds;

  @Override
  public Integer call() throws Exception {
    try (Guards guards = new Guards()) {
      guards.add(shared, count);
      guards.awaitLeases();
      Schedule.sleepUntil(Instant.ofEpochSecond(untilEpochSeconds));
      return 0;
    }
  }
}
