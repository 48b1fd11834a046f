package io.fenceline.bench;

import io.fenceline.api.ClusterFiles;
import io.fenceline.cli.local.LocalCluster;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A Fenceline cluster with its defaults (fsync and TLS on), started here or running elsewhere. */
final class Testbed implements AutoCloseable {
  static final class Settings {
    @Option(
        names = "--dir",
        description = "A running scratch cluster's directory. Without it, one is started here.")
    @Nullable Path directory;

    @Option(names = "--shared", description = "With --dir: open guards in this host directory.")
    @Nullable Path shared;

    @Option(names = "--nodes", description = "Log nodes to start.")
    int nodes = 3;

    @Option(names = "--hosts", description = "Agents to start.")
    int hosts = 4;

    @Option(names = "--guards", description = "Guards on each host.")
    int guards = 25;

    @Option(names = "--scratch", description = "Where log nodes keep their data. Use a real disk.")
    Path scratch = Path.of("/var/tmp");
  }

  final Guards guards = new Guards();
  final Profile profile;
  final FencelineClient client;

  private final @Nullable LocalCluster local;
  private final Verifier verifier;

  Testbed(Settings settings) throws IOException, InterruptedException {
    ClusterFiles files;
    if (settings.directory == null) {
      local = startHere(settings);
      files = local.files();
    } else {
      local = null;
      files = ClusterFiles.open(settings.directory);
      if (settings.shared != null) {
        guards.add(settings.shared, settings.guards);
      }
    }
    guards.awaitLeases();
    verifier = Verifier.parse(Files.readString(files.publicKeyFile()));
    profile = files.profile().withPatience(Duration.ofMinutes(2));
    client = FencelineClient.open(profile);
  }

  private LocalCluster startHere(Settings settings) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(settings.scratch, "fenceline-bench-");
    LocalCluster cluster = LocalCluster.create(directory, settings.nodes, 0);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::discard));
    for (int host = 0; host < settings.hosts; host++) {
      cluster.addHost("h" + host);
    }
    cluster.start();
    for (int host = 0; host < settings.hosts; host++) {
      guards.add(cluster.sharedDirectory("h" + host), settings.guards);
    }
    return cluster;
  }

  Receipt verified(long id) throws VerificationException {
    return verifier.verify(FencelineClient.await(client.receiptFile(id)));
  }

  @Override
  public void close() {
    client.close();
    guards.close();
    if (local != null) {
      local.discard();
    }
  }
}
