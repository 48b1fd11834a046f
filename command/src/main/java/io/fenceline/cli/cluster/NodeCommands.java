package io.fenceline.cli.cluster;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.protocol.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Adds, removes, compacts and trusts log nodes.",
    subcommands = {
      NodeCommands.Issue.class,
      NodeCommands.Add.class,
      NodeCommands.Remove.class,
      NodeCommands.Renew.class,
      NodeCommands.Compact.class,
      ClaimCommand.class,
      TrustCommand.class
    })
public final class NodeCommands {
  private NodeCommands() {}

  @Command(name = "issue", description = "Makes the files of a node that is to join.")
  static final class Issue extends BaseCommand {
    @SuppressWarnings("NullAway.Init")
    @Parameters(
        paramLabel = NodeAddressConverter.LABEL,
        converter = NodeAddressConverter.class,
        description = NodeAddressConverter.HELP)
    ClusterFiles.Node node;

    @Option(
        names = "--site",
        paramLabel = "SITE",
        description = "Its site, if the cluster has sites.")
    String site = "";

    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();
      ServerConfig other = files.configs().getFirst();
      if (!site.isEmpty()) {
        Identity.checkName(site);
      } else if (!other.site().isEmpty()) {
        throw new IllegalArgumentException(
            "the cluster has sites, so give this node's with --site");
      }
      Path config = files.configFile(node.name());
      files.issueJoiningNode(node, site);
      print(
          Map.of("node", node, "config", config.toString()),
          () ->
              """
              1. Copy %s to its machine, and there: fenceline log --config %2$s/node.json
              2. Then: fenceline node add %2$s
              3. Add %3$s to "logs" in each agent.json, and %4$s to "nodes" in each client.json.
              4. If this changes the cluster's size for good: fenceline key rotate
              Before step 2, give auditors and witnesses the new %5$s, which lists this node's key.
              """
                  .formatted(
                      config.getParent(),
                      node.name(),
                      node.agent(),
                      node.api(),
                      files.publicKeyFile()));
      return Exit.DONE;
    }
  }

  @Command(name = "renew", description = "Gives each log node's certificate another two years.")
  static final class Renew extends BaseCommand {
    @Mixin final DirectoryOption directory = new DirectoryOption();

    @Override
    protected Exit run() throws IOException {
      ClusterFiles files = directory.open();
      files.renewNodes();
      print(
          Map.of("renewed", files.configs().stream().map(ServerConfig::name).toList()),
          () ->
              "Copy each %s/nodes/NAME/keys/certificate.pem to its machine. No restart is needed."
                  .formatted(directory.path));
      return Exit.DONE;
    }
  }

  private abstract static class OnNode extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The node's name.")
    String name = "";

    private final String done;

    OnNode(String done) {
      this.done = done;
      timeoutSeconds = 120;
    }

    abstract CompletableFuture<Void> request(FencelineClient client) throws IOException;

    @Override
    protected final Exit run() throws IOException {
      FencelineClient.await(request(client()));
      print(Map.of(done, name), () -> name + " has been " + done + ".");
      return Exit.DONE;
    }
  }

  @Command(name = "add", description = "Makes a running node a member, once it has caught up.")
  static final class Add extends OnNode {
    @Option(
        names = "--address",
        paramLabel = "HOST:PORT",
        description = "Its peer address. Default: the one that 'node issue' was given.")
    @Nullable String address;

    Add() {
      super("added");
    }

    @Override
    CompletableFuture<Void> request(FencelineClient client) throws IOException {
      if (address != null) {
        return client.addNode(name, address);
      }
      ServerConfig config = directory.open().config(name);
      return client.addNode(name, Objects.requireNonNull(config.members().get(name)));
    }
  }

  @Command(name = "remove", description = "Takes a node out of the cluster. Stop it afterwards.")
  static final class Remove extends OnNode {
    Remove() {
      super("removed");
    }

    @Override
    CompletableFuture<Void> request(FencelineClient client) throws IOException {
      // The command may have only a profile.
      if (Files.exists(directory.layout().configFile(name))) {
        directory.layout().recordSigningKeys();
      }
      return client.removeNode(name);
    }
  }

  @Command(name = "compact", description = "Has a node take a snapshot and shorten its log now.")
  static final class Compact extends OnNode {
    Compact() {
      super("compacted");
    }

    @Override
    CompletableFuture<Void> request(FencelineClient client) {
      return client.compact(name);
    }
  }
}
