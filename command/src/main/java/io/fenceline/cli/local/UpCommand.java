package io.fenceline.cli.local;

import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Starts log nodes and an agent on this machine, in the background.",
      "The first run makes the cluster's keys and files. A later one starts what is not running."
    })
public final class UpCommand extends BaseCommand {
  private static final String HOST = "local";

  private record Started(
      String cluster, String leader, List<String> api, String profile, String guardDirectory) {}

  @Option(names = "--nodes", paramLabel = "N", description = "3 or 5. Default: ${DEFAULT-VALUE}.")
  int nodes = 3;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first port on loopback, or 0 for any. Default: ${DEFAULT-VALUE}.")
  int firstPort = Ports.USUAL;

  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException, InterruptedException {
    LocalCluster cluster = Files.exists(directory.layout().profileFile()) ? reopen() : create();
    if (!Files.exists(cluster.files().hostDirectory(HOST))) {
      cluster.addHost(HOST);
    }
    Status status = cluster.start();
    cluster.linkKeyRing(HOST);
    Started started =
        new Started(
            status.cluster(),
            Objects.toString(status.leader()),
            cluster.files().profile().nodes(),
            cluster.files().profileFile().toString(),
            cluster.sharedDirectory(HOST).toString());
    print(
        started,
        () ->
            """
            Cluster %s is up, led by %s. Stop it with 'fenceline down'.
              API and console   https://%s
              Client profile    %s
              Guard directory   %s
            """
                .formatted(
                    started.cluster(),
                    started.leader(),
                    started.api().getFirst(),
                    started.profile(),
                    started.guardDirectory()));
    return Exit.DONE;
  }

  private LocalCluster create() throws IOException {
    if (nodes != 3 && nodes != 5) {
      throw new IllegalArgumentException("--nodes must be 3 or 5");
    }
    return LocalCluster.create(directory.path, nodes, firstPort);
  }

  private LocalCluster reopen() throws IOException {
    var given = spec.commandLine().getParseResult();
    if (given.hasMatchedOption("--nodes") || given.hasMatchedOption("--port")) {
      note(directory.path + " holds a cluster already, which keeps its nodes and ports.");
    }
    return LocalCluster.open(directory.path);
  }
}
