package io.fenceline.cli;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "key",
    description = "Rotates the keys that sign receipts.",
    subcommands = KeyCommands.Rotate.class)
final class KeyCommands {
  private KeyCommands() {}

  @Command(
      name = "rotate",
      description = "Makes a new signing key for each log node. Old receipts still verify.")
  static final class Rotate extends Action {
    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    Exit run() throws IOException {
      ClusterFiles files = directory.open();
      files.rotateSigners();
      List<String> nodes = files.configs().stream().map(ServerConfig::name).toList();
      print(
          Map.of("rotated", nodes),
          () ->
              """
              Made new signing keys for %s. The public key stays the same.
              Copy each %s/nodes/NAME/keys to its machine, and restart the nodes one at a time.
              """
                  .formatted(String.join(", ", nodes), directory.path));
      return Exit.DONE;
    }
  }
}
