package io.fenceline.cli.service;

import com.google.common.base.Throwables;
import io.fenceline.agent.StandInFleet;
import io.fenceline.api.Rehearsals;
import io.fenceline.api.Server;
import io.fenceline.api.ServerConfig;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.ShutdownHook;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "log", description = "Runs a log node in the foreground, until SIGTERM.")
public final class LogCommand extends BaseCommand {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's node.json, from 'fenceline init'.")
  Path file = Path.of("");

  @Option(names = "--check", description = "Check the file, and start nothing.")
  boolean check;

  @Override
  protected Exit run() throws IOException {
    ServerConfig config = ServerConfig.read(file);
    if (check) {
      print(Map.of("valid", true), () -> file + " is valid.");
      return Exit.DONE;
    }
    Server server = Server.start(config);
    ShutdownHook.stopAtExit(server::close);
    var _ =
        server
            .stopped()
            .exceptionally(_ -> {
              ShutdownHook.exitSoon(Exit.REFUSED);
              return null;
            });
    Rehearsals.scheduleFor(server, FreePorts::one, StandInFleet::new);
    print(
        Map.of("node", config.name(), "api", config.apiListen()),
        () -> "Log node " + config.name() + " serves https://" + config.apiListen());
    try {
      server.stopped().join();
      return Exit.DONE;
    } catch (CompletionException e) {
      throw new IllegalStateException("the node has stopped: " + Throwables.getRootCause(e), e);
    }
  }
}
