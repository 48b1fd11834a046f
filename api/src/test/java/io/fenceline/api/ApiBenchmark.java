package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the figures in docs/api.md, from three node processes, one agent and one guard. It runs
 * only when it is named with {@code -Dtest}.
 */
class ApiBenchmark {
  private static final int STORM_PER_SECOND = 667;
  private static final int BATCH = 10_000;
  private static final Duration RUN = Duration.ofSeconds(Integer.getInteger("seconds", 10));
  private static final AtomicInteger BATCHES = new AtomicInteger();

  private static Cluster cluster;
  private static FencelineClient client;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new Cluster(directory, 3);
    for (ServerConfig config : cluster.files.configs()) {
      cluster.closing(NodeProcess.start(cluster.files.configFile(config.name())));
    }
    cluster.startAgent("h1");
    cluster.openGuards("h1", "cache", "team", List.of("cache-1"));
    client = cluster.client(cluster.files.profile());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  /** The node answers this from memory, so the time is the client's, TLS's and the dispatcher's. */
  @Test
  void overhead() throws Exception {
    String leader =
        Awaitility.await().until(() -> await(client.status()).leader(), Objects::nonNull);
    Http jdk = Http.to(cluster.files, leader, HttpClient.Version.HTTP_2);
    IntFunction<CompletableFuture<?>> ours = _ -> client.publicKey();
    IntFunction<CompletableFuture<?>> theirs =
        _ ->
            jdk.client()
                .sendAsync(
                    jdk.request("/v1/public-key").build(), HttpResponse.BodyHandlers.ofString());
    theirs.apply(0).join();
    Load.run(1_500, RUN, ours);

    Load.run(1_500, RUN, theirs);
    for (int round = 0; round < 3; round++) {
      report("overhead, FencelineClient", ours);
      report("overhead, JDK HttpClient", theirs);
    }
  }

  /** The processor time is that of this process's Java threads, so it leaves compiling out. */
  private static void report(String what, IntFunction<CompletableFuture<?>> call) {
    long before = threadNanos();
    Load load = Load.run(STORM_PER_SECOND, RUN, call);
    long micros = (threadNanos() - before) / 1_000 / load.nanos().size();
    System.out.println(what + ": " + load + ", " + micros + " us of processor a call");
  }

  private static long threadNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  @Test
  void singleRevokes() throws Exception {
    IntFunction<CompletableFuture<?>> revoke =
        i -> client.revoke(Targets.grant("q" + i, "app", "labs")).complete();
    Load.run(1_500, RUN, revoke);
    report("request to complete", revoke);
    AtomicBoolean loading = new AtomicBoolean(true);
    var bulk = CompletableFuture.supplyAsync(() -> pump(loading::get, _ -> grantNew()));
    Load beside = Load.run(STORM_PER_SECOND, RUN, revoke);
    loading.set(false);
    System.out.printf("beside a bulk load of %.0f a second: %s%n", bulk.get(), beside);
  }

  @Test
  void batches() {
    int first = BATCHES.get();
    System.out.printf("bulk grants: %.0f a second%n", pump(forOneRun(), _ -> grantNew()));
    int loaded = BATCHES.get() - first;
    IntFunction<CompletableFuture<?>> revoke =
        i ->
            client
                .revokeBatch(grants(first + i % loaded).stream().map(Grant::target).toList())
                .complete();
    System.out.printf("batch revokes, complete: %.0f a second%n", pump(forOneRun(), revoke));
  }

  private static BooleanSupplier forOneRun() {
    long endNanos = System.nanoTime() + RUN.toNanos();
    return () -> System.nanoTime() - endNanos < 0;
  }

  /** Keeps six batches open, and returns the items done per second. */
  private static double pump(BooleanSupplier goOn, IntFunction<CompletableFuture<?>> batch) {
    AtomicInteger done = new AtomicInteger();
    AtomicInteger next = new AtomicInteger();
    long startNanos = System.nanoTime();
    try (var senders = Executors.newCachedThreadPool()) {
      for (int i = 0; i < 6; i++) {
        senders.execute(() -> {
          while (goOn.getAsBoolean()) {
            batch.apply(next.getAndIncrement()).join();
            done.addAndGet(BATCH);
          }
        });
      }
    }
    return done.get() * 1e9 / (System.nanoTime() - startNanos);
  }

  private static CompletableFuture<?> grantNew() {
    return client.grantBatch(grants(BATCHES.getAndIncrement()), false);
  }

  private static List<Grant> grants(int batch) {
    return IntStream.range(batch * BATCH, (batch + 1) * BATCH)
        .mapToObj(i -> Grant.of("patient-" + i / 3, "app-" + i % 1_000, "labs"))
        .toList();
  }
}
