package io.fenceline.cli.security;

import io.fenceline.base.KeyRingFile;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands for the keys of encrypted values. None of them contacts the cluster. */
@Command(
    name = "keyring",
    description = "Makes the keys with which components encrypt values.",
    subcommands = {KeyRingCommands.Create.class, KeyRingCommands.Add.class})
public final class KeyRingCommands {
  private KeyRingCommands() {}

  abstract static class OnRing extends BaseCommand {
    @SuppressWarnings("NullAway.Init")
    @Parameters(paramLabel = "FILE", description = "The key ring.")
    Path file;

    Exit report(String advice) throws IOException {
      List<String> ids =
          KeyRingFile.parse(KeyRingFile.read(file)).stream().map(String::valueOf).toList();
      print(
          Map.of("keys", ids),
          () -> "%s now encrypts with the key %s.%n%s".formatted(file, ids.getLast(), advice));
      return Exit.DONE;
    }
  }

  @Command(name = "create", description = "Makes a key ring. It never replaces a file.")
  static final class Create extends OnRing {
    @Override
    protected Exit run() throws IOException {
      KeyRingFile.create(file);
      return report(
          "Back it up, since no value opens without it. Then give it to your components.");
    }
  }

  @Command(name = "add", description = "Adds a key for new values. Older values still open.")
  static final class Add extends OnRing {
    @Override
    protected Exit run() throws IOException {
      KeyRingFile.addKey(file);
      return report(
          "Back it up. Then give it to the components that read, and last to those that write.");
    }
  }
}
