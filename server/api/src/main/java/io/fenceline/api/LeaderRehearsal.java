package io.fenceline.api;

import com.google.common.io.MoreFiles;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Takes a throwaway log in this JVM through elections and a leader's work.
 *
 * <p>A follower runs none of that code. Its first term would begin with linking some 500 classes,
 * while every revoke waits. journal/ready-successor.md has the figures.
 */
public final class LeaderRehearsal {
  /** A few hundred revokes link the code. Thousands also compile it, which takes seconds more. */
  private static final boolean CORES_TO_SPARE = Runtime.getRuntime().availableProcessors() >= 16;

  private static final int ROUNDS = CORES_TO_SPARE ? 40 : 8;
  private static final int REVOKES_PER_ROUND = CORES_TO_SPARE ? 128 : 32;

  private LeaderRehearsal() {}

  /** Its nodes listen on loopback, and have keys of their own. */
  public static void run(IntSupplier freePorts, boolean withRestart) throws IOException {
    Path directory = Files.createTempDirectory("fenceline-rehearsal");
    try (var log = new EmbeddedLog(directory, "rehearsal-", 2, freePorts)) {
      log.startAll();
      try (var client =
          FencelineClient.open(log.files().profile().withPatience(Duration.ofMinutes(1)))) {
        work(client, "first");
        if (withRestart) {
          String leader =
              Objects.requireNonNullElse(
                  FencelineClient.await(client.status()).leader(), "rehearsal-1");
          FencelineClient.await(client.compact(leader));
          log.stop(leader);
          log.start(log.files().config(leader));
          work(client, "second");
        }
      }
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static void work(FencelineClient client, String app) {
    long id = 0;
    for (int round = 0; round < ROUNDS; round++) {
      var receipts =
          IntStream.range(round * REVOKES_PER_ROUND, (round + 1) * REVOKES_PER_ROUND)
              .mapToObj(i -> Targets.grant("patient" + i, app, "scope"))
              .map(target ->
                  client
                      .grant(new Grant(target, 0))
                      .thenCompose(_ -> client.revoke(target).complete()))
              .toList();
      receipts.forEach(FencelineClient::await);
      id = FencelineClient.await(receipts.getLast()).id();
      FencelineClient.await(client.completeReceipt(id));
    }
    FencelineClient.await(client.receiptFile(id));
  }
}
