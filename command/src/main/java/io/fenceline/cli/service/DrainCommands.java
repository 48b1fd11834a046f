package io.fenceline.cli.service;

import io.fenceline.agent.DrainRequest;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.local.AgentConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Takes this machine out of service, and back. */
final class DrainCommands {
  private DrainCommands() {}

  private abstract static class OfHost extends BaseCommand {
    @Option(
        names = "--host-directory",
        paramLabel = "DIR",
        description = "Where the agent serves. Default: ${DEFAULT-VALUE}.")
    Path directory = Path.of(AgentConfig.USUAL_DIRECTORY);
  }

  @Command(
      name = "drain",
      description = "Ends this host's guarded work, and waits until no receipt can wait for it.")
  static final class Drain extends OfHost {
    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to wait. The drain goes on afterwards. Default: ${DEFAULT-VALUE}.")
    int seconds = 20;

    @Override
    protected Exit run() throws IOException, InterruptedException {
      if (seconds < 0) {
        throw new IllegalArgumentException("--timeout cannot be negative");
      }
      DrainRequest request = new DrainRequest(directory);
      request.place();
      boolean drained = request.awaitDrained(Duration.ofSeconds(seconds));
      print(
          Map.of("drained", drained),
          () ->
              drained
                  ? "The host is drained, until 'fenceline agent resume'."
                  : "The host is not drained yet. Is its agent running, and can it reach the log?");
      return drained ? Exit.DONE : Exit.NO_ANSWER;
    }
  }

  @Command(name = "resume", description = "Lets this host serve again after a drain.")
  static final class Resume extends OfHost {
    @Override
    protected Exit run() throws IOException {
      if (!Files.isDirectory(directory)) {
        throw new IllegalArgumentException(directory + " is not a directory");
      }
      boolean resumed = new DrainRequest(directory).withdraw();
      print(
          Map.of("resumed", resumed),
          () -> resumed ? "The host may serve again." : "The host was not drained.");
      return Exit.DONE;
    }
  }
}
