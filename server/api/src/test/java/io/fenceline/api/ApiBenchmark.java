package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Directories;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;

/**
 * Measures the API on three node processes, one agent and one guard. Its arguments name the cases,
 * such as {@code timings overload}.
 */
class ApiBenchmark {
  private static final int STORM_PER_SECOND = 667;
  private static final int BATCH = 10_000;
  private static final Duration RUN = Duration.ofSeconds(Integer.getInteger("seconds", 10));
  private static final AtomicInteger BATCHES = new AtomicInteger();

  private static Cluster cluster;
  private static FencelineClient client;
  private static Guard guard;

  void main(String[] cases) throws Exception {
    Path directory = Files.createTempDirectory("fenceline-bench");
    cluster = new Cluster(directory, 3);
    try {
      start();
      for (String name : cases) {
        switch (name) {
          case "overhead" -> overhead();
          case "singleRevokes" -> singleRevokes();
          case "batches" -> batches();
          case "timings" -> timings();
          case "overload" -> overload();
          default -> throw new IllegalArgumentException("no case is named " + name);
        }
      }
    } finally {
      cluster.close();
      Directories.delete(directory);
    }
  }

  private static void start() throws Exception {
    for (ServerConfig config : cluster.files.configs()) {
      cluster.closing(NodeProcess.start(cluster.files.configFile(config.name())));
    }
    cluster.startAgent("h1");
    guard = cluster.openGuards("h1", "cache", "team", List.of("cache-1")).getFirst();
    client = cluster.client(cluster.files.profile());
  }

  /** The node answers this from memory, so the time is the client's, TLS's and the dispatcher's. */
  void overhead() throws Exception {
    Http jdk = toLeader();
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

  /** One call at a time, each after as many again to warm up. */
  void timings() throws Exception {
    Http plain = toLeader();
    Load.run(1_500, RUN, i -> client.revoke(Targets.grant("w" + i, "app", "labs")).complete());
    time("grant", 1_000, i -> client.grant(Grant.of("t" + i, "app", "labs")));
    time("lookUp", 1_000, i -> client.lookUp(Targets.grant("t" + i, "app", "labs")));
    time("revoke, accepted", 1_000, i -> client.revoke(Targets.patient("t" + i)).accepted());
    time("revoke, complete", 1_000, i -> client.revoke(Targets.patient("t" + i)).complete());
    time(
        "revoke, complete, JDK HttpClient",
        500,
        i -> post(plain, "/v1/revokes?wait=5s", "{\"patient\":\"t" + i + "\"}"));
    time("receipt", 1_000, i -> client.receipt(1 + i));
    time("fullReceipt", 200, i -> client.fullReceipt(1 + i));
    time("search, a page of 100", 100, i -> client.search(Search.ALL.withAfter(i).withLimit(100)));
    for (int size : new int[] {10, BATCH}) {
      int calls = size == BATCH ? 20 : 500;
      int first = BATCHES.getAndAdd(2 * calls);
      var grants = IntStream.range(0, 2 * calls).mapToObj(i -> grants(first + i, size)).toList();
      var targets = grants.stream().map(each -> each.stream().map(Grant::target).toList()).toList();
      time("grantBatch of " + size, calls, i -> client.grantBatch(grants.get(i), true));
      time("lookUpBatch of " + size, calls, i -> client.lookUpBatch(targets.get(i)));
      time("revokeBatch of " + size, calls, i -> client.revokeBatch(targets.get(i)).complete());
      time("summary of " + size, calls, _ -> client.summary(1, size));
    }
  }

  private static void time(String what, int calls, IntFunction<CompletableFuture<?>> call) {
    List<Long> nanos = new ArrayList<>();
    for (int i = 0; i < 2 * calls; i++) {
      long startNanos = System.nanoTime();
      call.apply(i).join();
      nanos.add(System.nanoTime() - startNanos);
    }
    System.out.println(what + ": " + new Load(nanos.stream().skip(calls).sorted().toList()));
  }

  /**
   * Offers five times the storm's single revokes, and then five times the peak of 150,000 a second
   * in batches as well. Grants go beside both, and only the single revokes are ever sent again.
   */
  void overload() throws Exception {
    Http plain = toLeader();
    int batch = BATCHES.getAndIncrement();
    client.grantBatch(grants(batch), false).join();
    String body =
        new String(
            ApiProtocol.encode(
                Map.of("targets", grants(batch).stream().map(Grant::target).toList())),
            UTF_8);
    IntFunction<CompletableFuture<?>> revoke =
        i -> client.revoke(Targets.patient("o" + i)).complete();
    Load.run(1_500, RUN, revoke);
    try (var threads = Executors.newCachedThreadPool()) {
      for (int batchesPerSecond : new int[] {0, 75}) {
        var batches =
            threads.submit(
                () -> offer(batchesPerSecond, plain, "/v1/revokes/batch?wait=30s", body));
        var grants =
            threads.submit(() ->
                offer(
                    200,
                    toLeader(),
                    "/v1/grants",
                    "{\"patient\":\"g\",\"app\":\"a\",\"scope\":\"s\"}"));
        var singles = threads.submit(() -> Load.run(5 * STORM_PER_SECOND, RUN, revoke));
        int withoutLease = 0;
        for (; !singles.isDone(); Thread.sleep(10)) {
          withoutLease += guard.awaitLease(Duration.ZERO) ? 0 : 1;
        }
        System.out.printf(
            "%d batches a second%n  singles: %s%n  batches: %s%n  grants: %s%n  looks without a lease: %d%n",
            batchesPerSecond, singles.get(), batches.get(), grants.get(), withoutLease);
      }
    }
  }

  /** The latencies by status. */
  private static Map<Integer, Load> offer(int perSecond, Http http, String uri, String body) {
    Map<Integer, Queue<Long>> nanos = new ConcurrentHashMap<>();
    Load.run(
        perSecond,
        RUN,
        _ -> {
          long startNanos = System.nanoTime();
          return post(http, uri, body)
              .exceptionally(_ -> 0)
              .thenAccept(status ->
                  nanos
                      .computeIfAbsent(status, _ -> new ConcurrentLinkedQueue<>())
                      .add(System.nanoTime() - startNanos));
        });
    return Maps.transformValues(nanos, each -> new Load(each.stream().sorted().toList()));
  }

  private static CompletableFuture<Integer> post(Http http, String uri, String body) {
    HttpRequest request = http.request(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build();
    return http.client()
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  private static Http toLeader() throws Exception {
    String leader =
        Awaitility.await().until(() -> await(client.status()).leader(), Objects::nonNull);
    Http http = Http.to(cluster.files, leader, HttpClient.Version.HTTP_2);
    http.get("/readyz");
    return http;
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
    return grants(batch, BATCH);
  }

  private static List<Grant> grants(int batch, int size) {
    return IntStream.range(batch * BATCH, batch * BATCH + size)
        .mapToObj(i -> Grant.of("patient-" + i / 3, "app-" + i % 1_000, "labs"))
        .toList();
  }
}
