package io.fenceline.acceptance;

import static io.fenceline.client.ApiProtocol.MAX_BATCH;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.Granted;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Target;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** One caller, and one component, that go to each stated limit and then past it. */
record Edges(FencelineClient client, Sockets raw, Guard guard, long seed) {
  private static final int NAME_BYTES = 128;
  private static final int SCOPE_BYTES = 4_096;
  private static final int GRANTS_OF_A_PATIENT = 10_000;
  private static final int OPEN_TICKETS = 16_384;
  private static final int APPS = 1_000_000;

  /** More than they name. */
  private static final int OTHER_STEPS_APPS = 100;

  private static final int SMALL_BODY = 8 << 10;
  private static final int LARGE_BODY = 8 << 20;

  /** A name of this many bytes that starts with the prefix. The seed picks the rest. */
  private String name(String prefix, int bytes) {
    StringBuilder name = new StringBuilder(prefix);
    new Random(seed ^ prefix.hashCode())
        .ints(bytes - prefix.length(), 'a', 'z' + 1)
        .forEach(name::appendCodePoint);
    return name.toString();
  }

  static List<Target> targets(int count, IntFunction<Target> each) {
    return IntStream.range(0, count).mapToObj(each).toList();
  }

  private Granted grant(List<Target> targets) {
    return await(client.grantBatch(targets.stream().map(t -> new Grant(t, 0)).toList(), true));
  }

  private static void assertRefused(String cause, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            FencelineException.class, e -> assertThat(e.problem().status()).isIn(400, 413))
        .hasMessageContaining(cause);
  }

  private static <T> List<T> atOnce(int callers, Callable<T> each) throws Exception {
    List<T> results = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<T> result : threads.invokeAll(Collections.nCopies(callers, each))) {
        results.add(result.get());
      }
    }
    return results;
  }

  void longestNames() {
    String patient = name("p", NAME_BYTES);
    String app = name("a", NAME_BYTES);
    Target longest = Targets.grant(patient, app, name("s", SCOPE_BYTES));
    assertThat(grant(List.of(longest)).granted()).isOne();
    assertThat(client.revokeBatch(List.of(longest), name("k", NAME_BYTES)).await().ended()).isOne();

    assertRefused("128", () -> client.revoke(Targets.patient(patient + "x")).await());
    assertRefused("128", () -> client.revoke(Targets.app(app + "x")).await());
    assertRefused("scope", () -> grant(List.of(Targets.grant("p", "a", longest.scope() + "x"))));
  }

  void fullestBatches() {
    String app = name("batch", NAME_BYTES);
    List<Target> tooMany =
        targets(
            MAX_BATCH + 1,
            i ->
                Targets.grant(
                    name("b" + i + "-", NAME_BYTES), app, name("s" + i + "-", NAME_BYTES)));
    List<Target> full = tooMany.subList(0, MAX_BATCH);
    assertThat(grant(full).granted()).isEqualTo(MAX_BATCH);
    assertThat(await(client.lookUpBatch(full))).hasSize(MAX_BATCH);
    assertThat(await(client.preview(full)).ended()).isEqualTo(MAX_BATCH);

    assertRefused("at most 10000 items", () -> grant(tooMany));
    String scope = name("s", SCOPE_BYTES);
    List<Target> wordy = targets(1_100, i -> Targets.grant("wordy" + i, "a", scope));
    assertRefused("split it", () -> grant(wordy));
    assertThat(grant(wordy.subList(0, 1_000)).granted()).isEqualTo(1_000);
    assertRefused("at most 10000 items", () -> await(client.lookUpBatch(tooMany)));
    assertRefused("at most 10000 items", () -> client.revokeBatch(tooMany).await());

    Accepted revoked = client.revokeBatch(full).await();
    assertThat(revoked.ended()).isEqualTo(MAX_BATCH);
    assertThat(await(client.summary(revoked.first(), revoked.last()))).isNotNull();
    assertRefused(
        "at most 10000 receipts", () -> await(client.summary(revoked.first(), revoked.last() + 1)));
    Search search = Search.of(Targets.app(app));
    assertThat(await(client.search(search.withLimit(1_000))).receipts()).isNotEmpty();
    assertRefused("from 1 to 1000", () -> await(client.search(search.withLimit(1_001))));
  }

  private List<Target> fillPatient(String patient) {
    List<Target> grants =
        targets(GRANTS_OF_A_PATIENT, i -> Targets.grant(patient, "app" + i % 7, "scope" + i));
    assertThat(grant(grants).granted()).isEqualTo(GRANTS_OF_A_PATIENT);
    return grants;
  }

  void fullestPatientGrantByGrant() {
    List<Target> grants = new ArrayList<>(fillPatient("full"));
    assertRefused("patient", () -> grant(List.of(Targets.grant("full", "app0", "one-more"))));
    assertThat(await(client.grantsOf(Targets.patient("full")))).hasSize(GRANTS_OF_A_PATIENT);
    Collections.shuffle(grants, new Random(seed));
    assertThat(client.revokeBatch(grants).await().ended()).isEqualTo(GRANTS_OF_A_PATIENT);
  }

  /** Such a batch may be refused for its weight. It must do all that it says, or nothing. */
  void fullestPatientOverAndOver() {
    fillPatient("repeated");
    Target whole = Targets.patient("repeated");
    long ended;
    try {
      ended = client.revokeBatch(Collections.nCopies(MAX_BATCH, whole)).await().ended();
    } catch (FencelineException tooHeavy) {
      assertThat(tooHeavy.problem().status()).isIn(400, 413);
      ended = client.revokeBatch(List.of(whole)).await().ended();
    }
    assertThat(ended).isEqualTo(GRANTS_OF_A_PATIENT);
  }

  private static String padded(String json, int bytes) {
    return " ".repeat(bytes - json.length()) + json;
  }

  private void assertAnswered(String request, String body) throws Exception {
    Wait.until(request + " to find room", Site.PATIENCE, () -> raw.status(request, body) == 200);
  }

  void largestBodies() throws Exception {
    String one = "{\"patient\":\"p\",\"app\":\"a\",\"scope\":\"s\"}";
    String batch = "{\"grants\":[" + one + "]}";
    assertAnswered("POST /v1/lookups", padded(one, SMALL_BODY));
    assertAnswered("POST /v1/lookups/batch", padded(batch, LARGE_BODY));
    assertThat(raw.status("POST /v1/lookups", padded(one, SMALL_BODY + 1))).isEqualTo(413);
    assertThat(raw.status("POST /v1/lookups/batch", padded(batch, LARGE_BODY + 1)))
        .isIn(413, Sockets.CUT_OFF);

    String oneText = "{\"targets\":[{\"patient\":\"" + "x".repeat(LARGE_BODY - 40) + "\"}]}";
    assertThat(atOnce(32, () -> raw.status("POST /v1/revokes/batch", oneText)))
        .isSubsetOf(400, 408, 413, 429, Sockets.CUT_OFF);
  }

  void streamsThatAreNeverRead() throws Exception {
    String lines = (name("", 1 + Math.floorMod(seed, 8)) + " lookup {}\n").repeat(5_000);
    String chunk = "%x\r\n%s\r\n".formatted(lines.length(), lines);
    atOnce(
        40,
        () -> {
          try (Socket socket = raw.open()) {
            Sockets.write(socket, raw.head("POST /v1/calls", "transfer-encoding: chunked"));
            return assertThatThrownBy(
                    () -> {
                      while (true) {
                        Sockets.write(socket, chunk);
                      }
                    })
                .as("a stream that is not read is cut off")
                .isInstanceOf(IOException.class);
          }
        });
  }

  /** Five times as many as may be open. Each is answered once, with its receipt or with 429. */
  void singleRevokesAllAtOnce() throws Exception {
    int count = 20_000;
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      lines.append("%d revoke key%d {\"patient\":\"single%d\"}\n".formatted(i, i, i));
    }
    try (Socket socket = raw.open();
        ExecutorService writer = Executors.newSingleThreadExecutor()) {
      Future<?> written =
          writer.submit(() -> {
            Sockets.write(
                socket, raw.head("POST /v1/calls?wait=30s", "content-length: " + lines.length()));
            Sockets.write(socket, lines.toString());
            return null;
          });
      BufferedReader replies = Sockets.lines(socket);
      for (int answered = 0; answered < count; ) {
        String line = Objects.requireNonNull(replies.readLine(), "the stream ended early");
        if (line.matches("\\d+ problem .*")) {
          assertThat(line).contains("overloaded");
          answered++;
        } else if (line.matches("\\d+ done .*")) {
          answered++;
        }
      }
      written.get();
    }
  }

  /** A node with 1 GiB keeps 8,192, and gives each 5 s for its first request. */
  void connectionsThatSayNothing() throws Exception {
    List<Socket> silent = new ArrayList<>();
    try {
      for (int i = 0; i < 8_500; i++) {
        silent.add(new Socket(raw.node().getHost(), raw.node().getPort()));
      }
      for (Socket socket : silent) {
        socket.setSoTimeout((int) Site.PATIENCE.toMillis());
        socket.getInputStream().readAllBytes();
      }
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  /**
   * A token may name a tenth of the apps that are left, so it takes many to reach the cluster's
   * limit. No batch of apps can be added afterwards.
   */
  void mostApps(Callable<FencelineClient> withNewToken) throws Exception {
    int most = APPS - MAX_BATCH;
    for (int named = 0; named < most; ) {
      int end = Math.min(most, named + (APPS - OTHER_STEPS_APPS - named) / 10);
      try (FencelineClient caller = withNewToken.call()) {
        while (named < end) {
          int count = Math.min(MAX_BATCH, end - named);
          assertThat(grantNewApps(caller, named, count).granted()).isEqualTo(count);
          named += count;
        }
        if (named < APPS / 2) {
          assertThatThrownBy(() -> grantNewApps(caller, end, OTHER_STEPS_APPS))
              .isInstanceOfSatisfying(
                  FencelineException.class, e -> assertThat(e.problem().status()).isEqualTo(429))
              .hasMessageContaining("new apps a day");
        }
      }
    }
    assertRefused("apps", () -> grantNewApps(client, most, MAX_BATCH));
  }

  private static Granted grantNewApps(FencelineClient caller, int first, int count) {
    List<Grant> grants =
        IntStream.range(first, first + count)
            .mapToObj(i -> Grant.of("n" + i, "n" + i, "s"))
            .toList();
    return await(caller.grantBatch(grants, true));
  }

  void mostOpenTickets() throws Exception {
    List<Target> grants = targets(OPEN_TICKETS + 1, i -> Targets.grant("held" + i, "held", "s"));
    List<Ticket> tickets = new ArrayList<>();
    for (List<Target> part :
        List.of(grants.subList(0, MAX_BATCH), grants.subList(MAX_BATCH, grants.size()))) {
      grant(part)
          .tickets()
          .forEach(text -> tickets.add(Ticket.parse(Objects.requireNonNull(text))));
    }
    EffectOptions options = EffectOptions.selfReported(Duration.ofSeconds(1));
    Wait.until(
        "the last ticket", Site.PATIENCE, () -> OnSite.job(guard, tickets.getLast()).equals("RAN"));
    assertThatThrownBy(() -> guard.begin(tickets, options)).hasMessageContaining("16384");
    List<Target> whole = List.of(Targets.app("held"));
    Accepted revoked =
        guard.call(
            tickets.subList(0, OPEN_TICKETS),
            options,
            _ -> await(client.revokeBatch(whole).accepted()));
    assertThat(revoked.ended()).isEqualTo(OPEN_TICKETS + 1);
  }
}
