package io.fenceline.cli;

import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.cli.local.AgentConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "agent", description = "Runs a host's agent in the foreground, until SIGTERM.")
final class AgentCommand extends Action {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The host's agent.json, from 'fenceline credential issue'.")
  Path file = Path.of("");

  @Option(names = "--check", description = "Check the file and the credential, and start nothing.")
  boolean check;

  @Option(
      names = "--standby",
      description = "If an agent is running, get ready, and take over as soon as it stops.")
  boolean standby;

  @Override
  Exit run() throws IOException, InterruptedException {
    AgentOptions options = AgentConfig.read(file).options();
    if (check) {
      print(Map.of("valid", true), () -> file + " is valid.");
      return Exit.DONE;
    }
    Agent agent =
        standby
            ? Agent.takeOver(options, () -> note("Ready to take over: stop the running agent."))
            : Agent.start(options);
    Foreground.stopAtExit(agent::close);
    String host = options.credential().name();
    print(
        Map.of("host", host, "directory", options.directory().toString()),
        () -> "The agent of " + host + " serves the guards in " + options.directory());
    new CountDownLatch(1).await();
    return Exit.DONE;
  }
}
