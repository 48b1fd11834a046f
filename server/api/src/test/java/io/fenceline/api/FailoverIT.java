package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.client.Status;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against three real processes, of which the leader dies or freezes in a storm. */
@Timeout(120)
@Isolated("four JVMs that are still compiling keep eight cores busy")
class FailoverIT {
  /** The target: the longest time in which no revoke is accepted. */
  private static final Duration MOST_STALL = Duration.ofSeconds(1);

  /**
   * A revoke also waits its turn in the backlog, on code that is still being compiled. The client's
   * hang-up and the node's own time limit both come at 2 s, so less shows that the probes moved it.
   */
  private static final double SLOWEST_ACCEPT_MILLIS = 2_000;

  private final Queue<Long> acceptedNanos = new ConcurrentLinkedQueue<>();

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void everyRevokeActsExactlyOnceAndSoon(String signal, @TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 3);
        var later = Executors.newSingleThreadScheduledExecutor()) {
      Map<String, NodeProcess> nodes = new HashMap<>();
      for (String name : List.of("n1", "n2", "n3")) {
        nodes.put(name, cluster.closing(NodeProcess.start(cluster.files.configFile(name))));
      }
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      Load.run(200, Duration.ofSeconds(2), _ -> client.revoke(Targets.app("warm-up")).complete());
      Awaitility.await()
          .until(() ->
              await(client.status()).nodes().stream().allMatch(node -> node.trouble() == null));
      Status before = await(client.status());
      String leader = before.leader();

      var fault = later.schedule(() -> nodes.get(leader).signal(signal), 1, TimeUnit.SECONDS);
      List<Revocation<Receipt>> revocations = new ArrayList<>();
      Load load = Load.run(500, Duration.ofSeconds(3), i -> revoke(client, i, revocations));

      fault.get();
      long elections = await(client.status()).term() - before.term();
      System.out.printf(
          "SIG%s, %d elections, stall %d ms; request to accepted: %s%n",
          signal, elections, longestStall().toMillis(), load);
      for (int i = 0; i < revocations.size(); i++) {
        assertThat(revocations.get(i).await().target()).isEqualTo(Targets.patient("p" + i));
      }
      assertThat(await(client.status()).position() - before.position())
          .isEqualTo(revocations.size());
      assertThat(await(client.status()).leader()).isNotEqualTo(leader);
      assertThat(load.millisAt(1)).isLessThan(SLOWEST_ACCEPT_MILLIS);
      assertThat(longestStall()).isLessThanOrEqualTo(MOST_STALL);
    }
  }

  private CompletableFuture<?> revoke(
      FencelineClient client, int i, List<Revocation<Receipt>> all) {
    all.add(client.revoke(Targets.patient("p" + i)));
    return all.getLast().accepted().thenRun(() -> acceptedNanos.add(System.nanoTime()));
  }

  private Duration longestStall() {
    List<Long> nanos = acceptedNanos.stream().sorted().toList();
    return Duration.ofNanos(
        IntStream.range(1, nanos.size())
            .mapToLong(i -> nanos.get(i) - nanos.get(i - 1))
            .max()
            .orElseThrow());
  }
}
