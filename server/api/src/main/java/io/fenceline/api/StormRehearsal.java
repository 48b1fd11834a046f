package io.fenceline.api;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.fenceline.base.Addresses;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.protocol.Authority;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a throwaway log in this JVM through a small storm, with feeders and hosts.
 *
 * <p>A quiet node has compiled only what renews leases. A storm would find leading, applying,
 * feeding and a host's handshake uncompiled, and would undo much of the rest by taking branches
 * that it never had. journal/a-storm-meets-a-quiet-fleet.md has the figures.
 */
public final class StormRehearsal {
  /** Starts hosts that take the feed of these nodes and answer it. */
  public interface Fleets {
    Closeable start(List<InetSocketAddress> logs, Authority authority) throws IOException;
  }

  /** Asked before each step. It may take its time, and so give way to the node's own work. */
  interface Leave {
    boolean mayGoOn() throws InterruptedException;
  }

  /** Code that runs once in a round is optimised after 500 of them. */
  private static final int ROUNDS = 800;

  /** Without it, a rehearsal takes three cores. */
  private static final Duration REST = Duration.ofMillis(10);

  private static final int REVOKES_PER_ROUND = 16;
  private static final int GRANTS_PER_ROUND = 5;

  /** Every so many rounds, one is as large as those of a real storm. */
  private static final int ROUNDS_PER_BURST = 50;

  private static final int REVOKES_PER_BURST = 400;
  private static final int BATCH = 1_000;
  private static final int LOADED = 12 * BATCH;
  private static final int APPS = 10;
  private static final Duration LIFE_OF_A_GRANT = Duration.ofSeconds(3);

  private final FencelineClient client;
  private final RandomGenerator random = new SplittableRandom(1);
  private int granted = LOADED;

  private StormRehearsal(FencelineClient client) {
    this.client = client;
  }

  /**
   * Its nodes listen on loopback, and have keys of their own.
   *
   * @return how many components its last receipt listed
   */
  static long run(IntSupplier freePorts, Fleets fleets, Leave leave)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("fenceline-rehearsal");
    try (var log = new EmbeddedLog(directory, "rehearsal-", 2, freePorts);
        Closer started = Closer.create()) {
      log.startAll();
      List<InetSocketAddress> nodes =
          log.files().configs().stream()
              .map(node -> Addresses.resolve(node.agentListen()))
              .toList();
      Authority authority = Authority.load(directory.resolve("secrets"));
      var client = FencelineClient.open(log.files().profile().withPatience(Duration.ofMinutes(1)));
      started.register(client::close);
      StormRehearsal storm = new StormRehearsal(client);
      storm.load(leave);
      long components = 0;
      for (int round = 0; round < ROUNDS && leave.mayGoOn(); round++) {
        // The second fleet has to catch up, as hosts do after a fault.
        if (round == 0 || round == ROUNDS / 2) {
          started.register(fleets.start(nodes, authority));
        }
        components = storm.play(round);
        Thread.sleep(REST);
      }
      return components;
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private void load(Leave leave) throws InterruptedException {
    for (int first = 0; first < LOADED && leave.mayGoOn(); first += BATCH) {
      List<Grant> batch =
          IntStream.range(first, first + BATCH).mapToObj(n -> new Grant(target(n), 0)).toList();
      FencelineClient.await(client.grantBatch(batch, false));
    }
  }

  /** Returns once the round's receipts are complete, with how many components they list. */
  private long play(int round) {
    for (int i = 0; i < GRANTS_PER_ROUND; i++) {
      Grant grant = new Grant(target(granted++), 0);
      // Nothing depends on its outcome.
      var _ = client.grant(i == 0 ? grant : grant.until(Instant.now().plus(LIFE_OF_A_GRANT)));
    }
    int count = (round + 1) % ROUNDS_PER_BURST == 0 ? REVOKES_PER_BURST : REVOKES_PER_ROUND;
    List<CompletableFuture<Receipt>> receipts =
        Stream.generate(() -> client.revoke(target(random.nextInt(LOADED))).complete())
            .limit(count)
            .toList();
    receipts.forEach(FencelineClient::await);
    return FencelineClient.await(receipts.getLast()).counts().total();
  }

  private static Target target(int number) {
    return Targets.grant("patient" + number / 3, "app" + number % APPS, "scope");
  }
}
