package io.fenceline.cli.service;

import com.google.common.io.MoreFiles;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.EmbeddedLog;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/**
 * The training run for the JVM's ahead-of-time cache, which the launcher records. A throwaway log
 * on loopback goes through a start, a change of leader and a restart.
 */
@Command(
    name = "prepare",
    description = {
      "Makes a cache of classes, with which log nodes on this machine start sooner.",
      "A node that lacks it makes it after its first minute."
    })
public final class PrepareCommand extends BaseCommand {
  private static final int REVOKES = 200;

  @Override
  protected Exit run() throws IOException {
    Path directory = Files.createTempDirectory("fenceline-prepare");
    try (var log = new EmbeddedLog(directory, 3, FreePorts::one)) {
      train(log);
      return Exit.DONE;
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static void train(EmbeddedLog log) throws IOException {
    ClusterFiles files = log.files();
    log.startAll();
    try (var client = FencelineClient.open(files.profile().withPatience(Duration.ofMinutes(1)))) {
      work(client);
      String leader =
          Objects.requireNonNullElse(FencelineClient.await(client.status()).leader(), "n1");
      FencelineClient.await(client.compact(leader));
      log.stop(leader);
      work(client);
      log.start(files.config(leader));
      work(client);
    }
  }

  private static void work(FencelineClient client) {
    FencelineClient.await(client.grant(Grant.of(UUID.randomUUID().toString(), "app", "scope")));
    FencelineClient.await(
        CompletableFuture.allOf(
            IntStream.range(0, REVOKES)
                .mapToObj(i -> client.revoke(Targets.patient("patient" + i)).complete())
                .toArray(CompletableFuture<?>[]::new)));
  }
}
