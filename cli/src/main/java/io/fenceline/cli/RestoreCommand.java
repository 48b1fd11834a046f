package io.fenceline.cli;

import io.fenceline.api.Restore;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Founds the cluster again from a backup, in the cluster's directory.",
      "Receipts are kept. Every grant, ticket, token and credential ends, since the backup cannot"
          + " know which were revoked or withdrawn later."
    })
final class RestoreCommand extends Action {
  @Parameters(paramLabel = "BACKUP", description = "A directory from 'fenceline backup'.")
  Path backup = Path.of("");

  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  Exit run() throws IOException {
    Restore restore = Restore.run(directory.open(), backup);
    print(
        restore,
        () ->
            """
            Restored %s, with new keys. The former keys and hosts are in %s.
            1. Copy each %s/nodes/NAME whole to its machine, and start them all.
            2. Issue a new credential for each host, and a new token for each caller.
            3. On each host, stop the agent, remove its table and start it.
            4. Grant again from your record of consent.
            """
                .formatted(String.join(", ", restore.nodes()), restore.replaced(), directory.path));
    return Exit.DONE;
  }
}
