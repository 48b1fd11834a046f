package io.fenceline.cli.cluster;

import io.fenceline.api.DataOwner;
import io.fenceline.api.ServerConfig;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "claim",
    description = {
      "States that a node's data belongs to this cluster, if the node cannot tell.",
      "Another cluster's data would give wrong answers, and could undo revokes."
    })
final class ClaimCommand extends BaseCommand {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The stopped node's node.json.")
  Path file = Path.of("");

  @Override
  protected Exit run() throws IOException {
    ServerConfig config = ServerConfig.read(file);
    Credential credential = Credential.load(config.keys());
    if (DataOwner.check(config, credential)) {
      DataOwner.claim(config, credential);
    }
    print(
        Map.of("claimed", config.name()),
        () -> config.data() + " now counts as this cluster's. Start " + config.name() + ".");
    return Exit.DONE;
  }
}
