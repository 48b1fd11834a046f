package io.fenceline.cli.local;

import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "3 or 5. Default: 3, or 5 with --sites.")
  @Nullable Integer nodes;

  @Option(
      names = "--sites",
      description = "Spread it over the sites east, central and west, with a host in each.")
  boolean sites;

  @Option(
      names = "--round-trips",
      split = ",",
      paramLabel = "MS",
      defaultValue = "25,45,70",
      description = {
        "With --sites: east to central, central to west, and west to east.",
        "Default: ${DEFAULT-VALUE}."
      })
  List<Integer> roundTripMillis = List.of();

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
    if (LocalCluster.mayWithholdLeases(status)) {
      note("The time is in doubt, so work may be refused until you run 'fenceline time confirm'.");
    }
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
    int count = Objects.requireNonNullElse(nodes, sites ? 5 : 3);
    if (count != 3 && count != 5) {
      throw new IllegalArgumentException("--nodes must be 3 or 5");
    }
    if (isGiven("--round-trips") && !sites) {
      throw new IllegalArgumentException("--round-trips needs --sites");
    }
    LocalSites layout = new LocalSites(roundTripMillis);
    LocalCluster cluster = LocalCluster.create(directory.path, count, firstPort);
    if (sites) {
      layout.spread(cluster, HOST);
    }
    return cluster;
  }

  private boolean isGiven(String option) {
    return spec.commandLine().getParseResult().hasMatchedOption(option);
  }

  private LocalCluster reopen() throws IOException {
    if (Stream.of("--sites", "--round-trips").anyMatch(this::isGiven)) {
      note(directory.path + " holds a cluster already, whose sites do not change.");
    }
    if (isGiven("--nodes") || isGiven("--port")) {
      note(directory.path + " holds a cluster already, which keeps its nodes and ports.");
    }
    return LocalCluster.open(directory.path);
  }
}
