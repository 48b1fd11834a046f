package io.fenceline.cli.security;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.KeyStores;
import io.fenceline.base.Ticket;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for the keys of encrypted values. */
@Command(
    name = "keyring",
    description = "Manages the keys with which components encrypt values.",
    subcommands = {
      KeyRingCommands.Create.class,
      KeyRingCommands.Add.class,
      KeyRingCommands.Store.class,
      KeyRingCommands.Retire.class,
      KeyRingCommands.Destroy.class
    })
public final class KeyRingCommands {
  private KeyRingCommands() {}

  private static Target grantOf(String keyId) {
    return Targets.grant("key-" + keyId, "fenceline-keyring", "write");
  }

  abstract static class OnRing extends ClientCommand {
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

  abstract static class WithNewKey extends OnRing {
    @Option(
        names = "--permanent",
        description = "Gives the key no grant. It needs no cluster, and can never be destroyed.")
    boolean isPermanent;

    KeyRingFile.Grants grants() {
      return isPermanent ? KeyRingFile.Grants.NONE : this::grant;
    }

    /** After a restore, even a grant that was never made is past epoch 0. */
    private Ticket grant(String keyId) throws IOException {
      Target target = grantOf(keyId);
      int epoch = FencelineClient.await(client().lookUp(target)).epoch();
      return Ticket.parse(FencelineClient.await(client().grant(new Grant(target, epoch))));
    }
  }

  @Command(name = "create", description = "Makes a key ring. It never replaces a file.")
  static final class Create extends WithNewKey {
    @Override
    protected Exit run() throws IOException {
      KeyRingFile.create(file, grants());
      return report(
          "Back it up, since no value opens without it. Then give it to your components.");
    }
  }

  @Command(name = "add", description = "Adds a key for new values. Older values still open.")
  static final class Add extends WithNewKey {
    @Override
    protected Exit run() throws IOException {
      KeyRingFile.addKey(file, grants());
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
      name = "retire",
      description = "Stops all writes under the older keys, for good. Their values still open.")
  static final class Retire extends OnRing {
    @Override
    protected Exit run() throws IOException {
      List<KeyRingFile.Key> keys = KeyRingFile.parse(KeyRingFile.read(file));
      List<String> retired = new ArrayList<>();
      boolean strangers = false;
      for (KeyRingFile.Key key : keys.subList(0, keys.size() - 1)) {
        if (key.ticket() != null) {
          if (!client().revoke(grantOf(key.toString())).await().known()) {
            note(
                "This cluster never granted the key %s, so it is NOT retired here. Name the cluster that made it. A key that a restore has dropped needs no retiring."
                    .formatted(key));
            strangers = true;
            continue;
          }
          retired.add(key.toString());
        }
      }
      if (retired.isEmpty() && strangers) {
        return Exit.LOOK_AGAIN;
      }
      if (retired.isEmpty()) {
        throw new IllegalArgumentException(file + " has no older key that is not permanent");
      }
      print(
          Map.of("retired", retired),
          () ->
              "Nothing more is written under %s. Now rewrite and count each store."
                  .formatted(String.join(", ", retired)));
      return strangers ? Exit.LOOK_AGAIN : Exit.DONE;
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
