package io.fenceline.cli.security;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.KeyStores;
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
    description = "Manages the keys with which components encrypt values.",
    subcommands = {
      KeyRingCommands.Create.class,
      KeyRingCommands.Add.class,
      KeyRingCommands.Store.class,
      KeyRingCommands.Destroy.class
    })
public final class KeyRingCommands {
  private KeyRingCommands() {}

  abstract static class OnRing extends BaseCommand {
    @SuppressWarnings("NullAway.Init")
    @Parameters(index = "0", paramLabel = "FILE", description = "The key ring.")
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

  @Command(
      name = "store",
      description = "Lists a store that must be counted before a key is destroyed.")
  static final class Store extends OnRing {
    @Parameters(index = "1", paramLabel = "NAME", description = "The store, such as a topic.")
    String name = "";

    @Override
    protected Exit run() throws IOException {
      Path census = KeyStores.add(file, name);
      print(
          Map.of("census", census.toString()),
          () -> "Put the census of %s in %s.".formatted(name, census));
      return Exit.DONE;
    }
  }

  @Command(
      name = "destroy",
      description = "Removes a key, if each store's census shows that no value needs it.")
  static final class Destroy extends OnRing {
    @Parameters(index = "1", paramLabel = "KEY", description = "The key's id.")
    String key = "";

    @Override
    protected Exit run() throws IOException {
      KeyRingFile.destroyKey(file, key);
      return report(
          "Once no copy of the ring has the key "
              + key
              + ", its values are erased. So are those in your stores' older backups, even the live ones.");
    }
  }
}
