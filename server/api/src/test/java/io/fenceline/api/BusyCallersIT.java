package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.http.RequestKind;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Five tokens each keep a kind of request at its limit, and a sixth sends one request at a time and
 * never retries. It prints that one's times, which mean something only on a quiet machine. Set
 * {@code ROUNDS} for more of them.
 */
class BusyCallersIT {
  private static final int ROUNDS = Integer.parseInt(System.getenv().getOrDefault("ROUNDS", "10"));
  private static final int BATCH = 1_000;

  private final AtomicLong patients = new AtomicLong();
  private volatile boolean busy = true;

  @Test
  void aModestCallerIsNeverRefusedForTheirLoad(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      cluster.closing(NodeProcess.start(cluster.files.configFile("n1")));
      FencelineClient admin = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      admin.revokeBatch(targets()).await();
      Token token = cluster.files.issueToken("modest", Set.of(Role.GRANT, Role.REVOKE, Role.AUDIT));
      Http modest = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2).as(token.text());
      time(modest, "cold");
      time(modest, "alone");

      try {
        flood(cluster, RequestKind.REVOKE, each -> each.revoke(target()).accepted());
        flood(cluster, RequestKind.REVOKE_BATCH, each -> each.revokeBatch(targets()).accepted());
        flood(cluster, RequestKind.GRANT, each -> each.grant(new Grant(target(), 0)));
        flood(cluster, RequestKind.GRANT_BATCH, each -> each.lookUpBatch(targets()));
        flood(cluster, RequestKind.QUERY, each -> each.summary(1, BATCH));

        // A starved node may say that it lags, but that is no refusal for overload.
        assertThat(time(modest, "beside"))
            .allSatisfy(
                (_, statuses) -> assertThat(statuses).doesNotContain(429).containsAnyOf(200, 202));
      } finally {
        busy = false;
      }
      assertThat(await(admin.status()).position()).isGreaterThan(3L * BATCH);
    }
  }

  private void flood(
      Cluster cluster, RequestKind kind, Function<FencelineClient, CompletableFuture<?>> call)
      throws IOException {
    FencelineClient client =
        cluster.client(cluster.profile(kind.label(), Role.GRANT, Role.REVOKE, Role.AUDIT));
    for (int i = 0; i < kind.maxOpen; i++) {
      repeat(client, call);
    }
  }

  private void repeat(
      FencelineClient client, Function<FencelineClient, CompletableFuture<?>> call) {
    if (busy) {
      var _ = call.apply(client).whenCompleteAsync((_, _) -> repeat(client, call));
    }
  }

  /** The statuses that each kind of request got. */
  private Map<String, List<Integer>> time(Http http, String label) {
    Map<String, List<Integer>> statuses = new TreeMap<>();
    Map<String, List<Long>> micros = new TreeMap<>();
    for (int round = 0; round < ROUNDS; round++) {
      String grant = "{'patient':'%s','app':'diary','scope':'labs'}".formatted(target().patient());
      for (String path :
          List.of("grants", "lookups", "revokes?wait=5s", "receipts/1?format=full")) {
        long beganNanos = System.nanoTime();
        Http.Response reply =
            path.startsWith("receipts") ? http.get("/v1/" + path) : http.post("/v1/" + path, grant);
        micros
            .computeIfAbsent(path, _ -> new ArrayList<>())
            .add((System.nanoTime() - beganNanos) / 1_000);
        statuses.computeIfAbsent(path, _ -> new ArrayList<>()).add(reply.status());
      }
    }
    micros.forEach((path, each) -> {
      each.sort(null);
      System.out.printf(
          "%s %s: p50 %.1f ms, p99 %.1f ms%n",
          label, path, each.get(ROUNDS / 2) / 1e3, each.get(ROUNDS * 99 / 100) / 1e3);
    });
    return statuses;
  }

  private Target target() {
    return Targets.grant("p" + patients.incrementAndGet(), "diary", "labs");
  }

  private List<Target> targets() {
    return Stream.generate(this::target).limit(BATCH).toList();
  }
}
