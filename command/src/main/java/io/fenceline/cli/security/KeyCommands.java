package io.fenceline.cli.security;

import com.google.common.collect.Maps;
import io.fenceline.api.ClusterFiles;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TextTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "key",
    description = "Lists and rotates the keys that sign receipts.",
    subcommands = {KeyCommands.Listing.class, KeyCommands.Rotate.class})
public final class KeyCommands {
  private KeyCommands() {}

  @Command(
      name = "list",
      description = "Shows each log node's signing key, for an outside witness.")
  static final class Listing extends BaseCommand {
    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      Map<String, String> keys =
          Maps.transformValues(directory.open().signingKeys(), String::valueOf);
      TextTable table = new TextTable("NODE", "KEY");
      keys.forEach(table::add);
      print(keys, table::toString);
      return Exit.DONE;
    }
  }

  @Command(
      name = "rotate",
      description = "Makes a new signing key for each log node. Old receipts still verify.")
  static final class Rotate extends BaseCommand {
    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();

      files.rotateSigners();
      List<String> nodes = List.copyOf(files.signingKeys().keySet());
      List<String> lines =
          files.formerSigningKeys().stream().map(key -> "withdrawn " + key).toList();
      print(
          Map.of("rotated", nodes, "to_withdraw", lines),
          () ->
              """
              Made new signing keys for %s, of which a majority must sign. The public key stays the same.
              Copy each %s/nodes/NAME/keys to its machine, and restart the nodes one at a time.
              Auditors who add these lines to the public key file no longer accept the former keys:
              %s
              """
                  .formatted(String.join(", ", nodes), directory.path, String.join("\n", lines)));
      return Exit.DONE;
    }
  }
}
