package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.fenceline.client.Change;
import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.Problem;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Floods a node of 1 GiB with each kind of request in turn, on a patient, names and scopes that are
 * as large as the API allows. The node must live, and a bystander must keep its lease.
 */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EveryRequestIT {
  private static final Target WHOLE = Targets.patient(name("ann"));
  private static final String CASE = name("case");
  private static final String REVOKED = name("revoked");
  private static final int CLIENTS = 4;
  private static final int OPEN_FOR_EACH = 16;
  private static final Duration FLOOD = Duration.ofSeconds(2);

  /** The stream's entries for these holds and their lifts take more than the node's heap. */
  private static final int WHOLE_HOLDS = 400;

  private interface Call extends Function<FencelineClient, CompletableFuture<?>> {}

  private final List<FencelineClient> clients = new ArrayList<>();
  private final Queue<Long> wholeHolds = new ConcurrentLinkedQueue<>();
  private final AtomicInteger count = new AtomicInteger();
  private final List<Target> hers =
      list(
          Limits.GRANTS_PER_PATIENT,
          i -> Targets.grant(WHOLE.patient(), name("app" + i), padded("s" + i, 200)));
  private final List<String> keys = list(Limits.CONSENT_ROWS, i -> "Consent/" + i);
  private Cluster cluster;
  private NodeProcess node;
  private Guard bystander;
  private String start;

  @BeforeAll
  @Timeout(300)
  void fill(@TempDir Path directory) throws Exception {
    cluster = new Cluster(directory, 1);
    node = cluster.closing(NodeProcess.start(cluster.files.configFile("n1"), "1g"));
    while (clients.size() < CLIENTS) {
      clients.add(cluster.client(cluster.files.profile()));
    }
    FencelineClient client = clients.getFirst();
    await(client.grant(Grant.of("bystander", "other", "labs")));
    cluster.startAgent("h1");
    cluster.startAgent("h2");
    bystander = cluster.openGuards("h1", "k", "o", List.of("bystander")).getFirst();
    start = await(client.changes(null, Change.NOW, false)).cursor();
    for (List<Target> part : Lists.partition(hers, 5_000)) {
      await(grant(client, part));
    }
    client.revokeBatch(hers.subList(5_100, 5_200), "first", REVOKED).await();
    while (wholeHolds.size() < WHOLE_HOLDS) {
      wholeHolds.add(await(hold(client, WHOLE)));
    }
    list(1_000, i -> hold(client, Targets.grant(name("p" + i), name("app"), padded("s", 4_096))))
        .forEach(FencelineClient::await);
    await(writeRecords(client, keys));
    list(1_000, i -> client.stores().declare("store" + i, "owner", Duration.ofDays(1)))
        .forEach(FencelineClient::await);
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  /** A new kind of request does not compile until it has its row here. */
  private @Nullable Call largest(Request.KindCase kind) {
    return switch (kind) {
      case GRANT -> client -> grant(client, hers.subList(0, 5_000));
      case REVOKE -> client -> client.revokeBatch(hers.subList(5_000, 5_100)).accepted();
      case GROUP -> client -> client.revoke(hers.getLast()).accepted();
      case LOOKUP -> client -> client.lookUpBatch(hers.subList(0, 5_000));
      case PREVIEW -> client -> client.preview(List.of(WHOLE));
      case LIST -> client -> client.grantsOf(WHOLE);
      case HOLD -> client -> hold(client, WHOLE).thenCompose(id -> client.beginLift(id, ""));
      case LIFT -> this::liftNext;
      case LIST_HOLDS ->
          client ->
              count.incrementAndGet() % 2 == 0
                  ? client.holds(0, null)
                  : client.holdsOf(WHOLE.patient());
      case READ_CONSENTS -> client -> client.readConsentRecords(keys);
      case WRITE_CONSENTS -> client -> writeRecords(client, keys);
      case DECLARE ->
          client -> client.declare(list(60, i -> new Declaration(name("d" + i), "", "", 1)));
      case STORE -> client -> client.stores().declare("store0", "owner", Duration.ofDays(2));
      case ERASURES -> client -> client.stores().report(REVOKED);
      case MANIFEST -> client -> client.bundleFile(new Manifest.Selection(REVOKED, null, null));
      case SETTING -> client -> client.setAside("h2");
      case SYNC -> client -> client.search(Search.of(WHOLE));
      case FLEET_UPGRADED -> FencelineClient::declareFleetUpgraded;
      // These exist only after a recovery.
      case CONFIRM, LIST_RECOVERED, OPEN_RECOVERY, FORGET_GAP, KIND_NOT_SET -> null;
    };
  }

  private Stream<Request.KindCase> kinds() {
    return Stream.of(Request.KindCase.values()).filter(kind -> largest(kind) != null);
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aFloodOfOneKindStopsNobodyElse(Request.KindCase kind) throws InterruptedException {
    // A node makes one bundle at a time, so further callers would only wait.
    flood(largest(kind), kind == Request.KindCase.MANIFEST ? 2 : CLIENTS * OPEN_FOR_EACH);
  }

  @Test
  void readersOfTheStreamGetEveryChangeOfTheirAppAndStopNobodyElse() throws InterruptedException {
    String app = hers.getFirst().app();
    List<CompletableFuture<List<Change>>> readers =
        clients.stream().map(client -> inThread(() -> WatchTest.all(client, app, start))).toList();

    watchOver(readers);

    for (CompletableFuture<List<Change>> reader : readers) {
      assertThat(reader.join().stream().map(Change::receipt)).isSorted().doesNotHaveDuplicates();
      assertThat(reader.join()).hasSizeGreaterThanOrEqualTo(WHOLE_HOLDS);
    }
  }

  private void flood(Call call, int open) throws InterruptedException {
    long endNanos = System.nanoTime() + FLOOD.toNanos();
    List<CompletableFuture<Integer>> callers =
        list(open, i -> inThread(() -> callUntil(endNanos, call, clients.get(i % CLIENTS))));

    watchOver(callers);

    assertThat(callers.stream().mapToInt(CompletableFuture::join).sum()).as("served").isPositive();
  }

  /** Returns how many calls were served. Only a refusal for load may end one otherwise. */
  private static int callUntil(long endNanos, Call call, FencelineClient client) {
    int served = 0;
    do {
      try {
        await(call.apply(client));
        served++;
      } catch (FencelineException e) {
        assertThat(e.problem().type())
            .as(e.getMessage())
            .isIn(Problem.Kind.OVERLOADED.type(), Problem.Kind.UNAVAILABLE.type());
      }
    } while (System.nanoTime() < endNanos);
    return served;
  }

  private void watchOver(List<? extends CompletableFuture<?>> work) throws InterruptedException {
    while (!work.stream().allMatch(CompletableFuture::isDone)) {
      var lease = bystander.lease();
      assertThat(node.process().isAlive()).as("the node lives").isTrue();
      assertThat(lease.endNanos() - lease.nowNanos()).as("what is left of a lease").isPositive();
      Thread.sleep(5);
    }
  }

  /** Lifts many at once, as one who works through a case would. */
  private CompletableFuture<?> liftNext(FencelineClient client) {
    return CompletableFuture.allOf(
            Stream.generate(wholeHolds::poll)
                .limit(WHOLE_HOLDS / (CLIENTS * OPEN_FOR_EACH) + 1)
                .takeWhile(id -> id != null)
                .map(id -> client.beginLift(id, ""))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> client.status());
  }

  private static CompletableFuture<?> grant(FencelineClient client, List<Target> grants) {
    return client.grantBatch(Lists.transform(grants, target -> new Grant(target, 0)), false);
  }

  private static CompletableFuture<Long> hold(FencelineClient client, Target target) {
    return client.beginHold(target, CASE, name("reason"), UUID.randomUUID().toString());
  }

  private static CompletableFuture<?> writeRecords(FencelineClient client, List<String> keys) {
    String value = padded("", Limits.CONSENT_ROW_BYTES);
    return client.writeConsentRecords(
        Lists.transform(keys, key -> new ConsentRecord(key, 0, value, false)));
  }

  private static <T> CompletableFuture<T> inThread(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread.ofVirtual()::start);
  }

  private static String name(String text) {
    return padded(text, Limits.TEXT_BYTES);
  }

  private static String padded(String text, int length) {
    return text + ".".repeat(length - text.length());
  }

  private static <T> List<T> list(int size, IntFunction<T> item) {
    return IntStream.range(0, size).mapToObj(item).toList();
  }
}
