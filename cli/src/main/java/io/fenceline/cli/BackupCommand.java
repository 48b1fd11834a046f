package io.fenceline.cli;

import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Has a running log node write a backup on its own disk.")
final class BackupCommand extends ClientAction {
  @Parameters(paramLabel = "NODE", description = "The node's name.")
  String node = "";

  BackupCommand() {
    timeoutSeconds = 600;
  }

  @Override
  Exit run() throws IOException {
    try (FencelineClient client = connect()) {
      String backup = FencelineClient.await(client.backUp(node));
      print(
          Map.of("node", node, "directory", backup),
          () -> "The backup is in " + backup + " on " + node + ". Copy it somewhere else.");
      return Exit.DONE;
    }
  }
}
