package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.api.ServerConfig;
import io.fenceline.cli.local.LocalCluster;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Profile;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts a cluster on this machine, and gives it a nation's grants. */
@Command(
    name = "size",
    description =
        "Takes a large ledger through the peak and through faults, and reads it all back.")
public final class SizeCommand implements Callable<Integer> {
  private static final String HOST = "host";

  static final class Steps implements ITypeConverter<Step> {
    @Override
    public Step convert(String text) {
      return Step.parse(text);
    }
  }

  @Parameters(
      paramLabel = "STEP",
      arity = "1..*",
      converter = Steps.class,
      description =
          "load=GRANTS, peak=SECONDS, uncached=SECONDS, sizes, new-hosts=COUNT, cold-start,"
              + " away=SECONDS, emptied, mass=GRANTS, midnight, affected=GRANTS,"
              + " readers=SECONDS or proofs=SECONDS.")
  List<Step> steps = List.of();

  @Option(names = "--generated", description = "Grants to write straight into the ledger first.")
  double generated;

  @Option(
      names = "--tables",
      description = "Keeps their files here for later runs. Use the file system of --scratch.")
  @Nullable Path tables;

  @Option(names = "--nodes", description = "Log nodes to start.")
  int nodes = 3;

  @Option(names = "--revokes", description = "The peak's revokes a second.")
  int revokes = 10_000;

  @Option(names = "--grants", description = "The peak's new grants a second.")
  int grants = 3_300;

  @Option(names = "--readers", description = "How many follow the stream in the step 'readers'.")
  int readers = 1_000;

  @Option(names = "--most-seconds", description = "The peak stops after so long.")
  int mostSeconds = 1_200;

  @Option(names = "--scratch", description = "Where log nodes keep their data. Use a real disk.")
  Path scratch = Path.of("/var/tmp");

  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory(scratch, "fenceline-bench-");
    LocalCluster cluster = LocalCluster.create(directory, nodes, 0);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::discard));
    Profile profile = cluster.files().profile().withPatience(Duration.ofMinutes(3));
    Nation nation =
        generated == 0 ? new Nation(0, Instant.now().getEpochSecond()) : generate(cluster, profile);
    cluster.addHost(HOST);
    cluster.start();
    Peak.Rates rates = new Peak.Rates(revokes, grants, readers, mostSeconds);
    try (FencelineClient client = FencelineClient.open(profile);
        SizeRun run = new SizeRun(cluster, client, nation, rates, cluster.sharedDirectory(HOST))) {
      for (Step step : steps) {
        run.take(step);
      }
      return run.finish() ? 0 : 1;
    }
  }

  /** The revoke puts the log past a new host's position, so that the host fetches a whole table. */
  private Nation generate(LocalCluster cluster, Profile profile)
      throws IOException, InterruptedException, ExecutionException {
    GeneratedTables made =
        new GeneratedTables(
            Objects.requireNonNullElse(tables, cluster.files().directory().resolve("tables")),
            (int) generated);
    cluster.start();
    try (FencelineClient client = FencelineClient.open(profile)) {
      List<Grant> first =
          IntStream.range(0, Nation.APPS)
              .mapToObj(
                  app -> new Grant(new Target("first-" + app, Nation.appName(app), "labs"), 0))
              .toList();
      await(client.grantBatch(first, false));
      client.revoke(first.getFirst().target()).await();
      for (String node : profile.nodes()) {
        // Each answers only once it has applied that much.
        try (FencelineClient own = FencelineClient.open(profile.withNodes(List.of(node)))) {
          await(own.completeReceipt(1));
          await(own.compact(node));
        }
      }
    }
    cluster.stop();
    List<ServerConfig> configs = cluster.files().configs();
    ClosedLoop.forCalls(
        nodes, nodes, (_, node) -> GeneratedLedger.install(made, configs.get((int) node).raft()));
    return made.contents.nation();
  }
}
