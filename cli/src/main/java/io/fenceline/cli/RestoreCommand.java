package io.fenceline.cli;

import io.fenceline.api.ServerConfig;
import io.fenceline.log.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Gives a log node that has no data a backup to start from.",
      "Do it on every node, with the same backup, before any starts. Receipts are kept. Every grant"
          + " and ticket ends, since the backup cannot know which were revoked later."
    })
final class RestoreCommand extends Action {
  @Parameters(paramLabel = "BACKUP", description = "A directory from 'fenceline backup'.")
  Path backup = Path.of("");

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its node.json.")
  Path file = Path.of("");

  @Override
  Exit run() throws IOException {
    ServerConfig config = ServerConfig.read(file);
    if (Files.exists(config.data())) {
      throw new IllegalArgumentException(
          config.data() + " exists. Stop the node and move that directory away first");
    }
    Backups.restore(backup, config.state());
    print(
        Map.of("restored", config.name()),
        () ->
            """
            Restored %s. Once every node is restored and running:
            1. Withdraw again each token and credential that was withdrawn after the backup.
            2. On each host, stop the agent, remove its table and start it.
            3. Grant again from your record of consent.
            """
                .formatted(config.name()));
    return Exit.DONE;
  }
}
