package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.fenceline.base.Ticket;
import io.fenceline.client.Change;
import io.fenceline.client.Change.Kind;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stream of changes on a healthy cluster. */
class WatchTest extends OnThreeNodes {
  private String start = "";

  @BeforeEach
  void noteThePresent() {
    Change.Page now = client.changes(null, Change.NOW, true).join();
    assertThat(now.events()).isEmpty();
    start = now.cursor();
  }

  @Test
  void theCursorOfThePresentComesWithNoEventEvenUnderLoad() {
    AtomicBoolean loading = new AtomicBoolean(true);
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(() -> {
          while (loading.get()) {
            client.revoke(Targets.patient("nobody")).accepted().join();
          }
        });
    try {
      for (int i = 0; i < 60; i++) {
        assertThat(client.changes(null, Change.NOW, false).join().events()).isEmpty();
      }
    } finally {
      loading.set(false);
      load.join();
    }
  }

  @Test
  void eachKindIsToldApart() {
    grant("ann", "kinds");
    long hold = client.hold(Targets.app("kinds"), "B-1", "suspected").join().id();
    client.lift(hold, "").join();
    client.revoke(Targets.grant("ann", "kinds", "labs")).await();
    http.post(
        "/v1/grants",
        "{'patient':'bob','app':'kinds','scope':'labs','ends':'%s'}"
            .formatted(Instant.now().plusSeconds(3)));
    Awaitility.await().atMost(Cluster.START).until(() -> all(client, "kinds", start).size() == 4);
    long again = client.hold(Targets.app("kinds"), "B-1", "confirmed").join().id();
    client.revokeAndBarHeld(again, "").join();

    assertThat(all(client, "kinds", start))
        .extracting(
            Change::kind,
            Change::patient,
            Change::epoch,
            Change::grants,
            Change::closes,
            Change::bar)
        .containsExactly(
            tuple(Kind.HOLD, null, null, 1, null, false),
            tuple(Kind.LIFT, null, null, 1, hold, false),
            tuple(Kind.REVOKE, "ann", 1, 1, null, false),
            tuple(Kind.END, "bob", 1, 1, null, false),
            tuple(Kind.HOLD, null, null, 0, null, false),
            tuple(Kind.REVOKE, null, null, 0, again, true));
    assertThat(http.post("/v1/watch", "{'after':'" + start + "'}").json().get("events")).hasSize(6);
  }

  @Test
  void anAppGetsTheWholePatientsWhoseGrantsToItWereEndedAndNoOthers() throws IOException {
    grant("cat", "ward");
    grant("cat", "diary");
    grant("dan", "diary");
    grant("eve", "ward");
    client.revoke(Targets.grant("eve", "ward", "labs")).await();
    String after = client.changes(null, Change.NOW, false).join().cursor();

    // A batch too large to be kept in memory, so that it is read back from the store.
    List<Target> patients =
        new ArrayList<>(List.of("cat", "dan", "eve").stream().map(Targets::patient).toList());
    IntStream.range(0, 600).forEach(i -> patients.add(Targets.patient("nobody-" + i)));
    client.revokeBatch(patients, "key", "B-2").await();

    assertThat(all(confined("ward"), null, after))
        .extracting(
            Change::patient,
            Change::app,
            Change::wholePatient,
            Change::grants,
            Change::caseReference)
        .containsExactly(tuple("cat", "ward", true, null, null));
    assertThat(all(confined("ward", "diary"), null, after))
        .extracting(Change::patient, Change::app)
        .containsExactly(tuple("cat", "diary"), tuple("cat", "ward"), tuple("dan", "diary"));
    assertThat(all(client, "ward", after)).extracting(Change::caseReference).containsExactly("B-2");
    assertThat(all(client, null, after)).hasSize(603).allMatch(event -> event.app() == null);
  }

  @Test
  void anAppsOwnTokenIsNotSentAPatientWhoGrantedItNothing() throws IOException {
    grant("ida", "clinic");
    grant("stranger", "elsewhere");
    client.revoke(Targets.grant("stranger", "clinic", "labs")).await();
    client
        .lift(client.hold(new Target("stranger", "clinic", ""), "B-4", "asked").join().id(), "")
        .join();
    client.revoke(Targets.grant("ida", "clinic", "labs")).await();

    assertThat(all(confined("clinic"), null, start))
        .extracting(Change::patient)
        .containsExactly("ida");
    assertThat(all(client, "clinic", start))
        .extracting(Change::neverGranted)
        .containsExactly(true, true, true, false);
  }

  @Test
  void severalTokensThatReadAtOnceEachGetEveryEventOnce() throws IOException {
    List<FencelineClient> readers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      readers.add(confined("crowd", "reader-" + i));
    }
    List<String> patients = IntStream.range(0, 2_000).mapToObj(i -> "p" + i).toList();
    client.grantBatch(Lists.transform(patients, p -> Grant.of(p, "crowd", "labs")), false).join();
    for (int round = 0; round < 10; round++) {
      String after = client.changes(null, Change.NOW, false).join().cursor();
      client.revokeBatch(Lists.transform(patients, p -> Targets.grant(p, "crowd", "labs"))).await();

      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        readers.stream()
            .map(reader -> CompletableFuture.supplyAsync(() -> all(reader, null, after), threads))
            .toList()
            .forEach(read ->
                assertThat(Lists.transform(read.join(), Change::patient)).isEqualTo(patients));
      }
    }
  }

  @Test
  void anAppThatWasToldOfAHoldHearsOfItsLiftThoughItsGrantHasEnded() {
    grant("fay", "coach");
    long hold = client.hold(Targets.patient("fay"), "B-3", "disputed").join().id();
    client.revoke(Targets.grant("fay", "coach", "labs")).await();
    client.lift(hold, "").join();

    assertThat(all(client, "coach", start))
        .extracting(Change::kind)
        .containsExactly(Kind.HOLD, Kind.REVOKE, Kind.LIFT);
    assertThat(all(client, "stranger", start)).isEmpty();
  }

  @Test
  void pagesOfAnySizeGiveEachEventOnceAndInOrder() {
    long first = 0;
    for (int batch = 0; batch < 8; batch++) {
      List<Target> targets =
          IntStream.range(0, 5_000)
              .mapToObj(i -> Targets.grant("p" + i, "bulk-" + i % 7, "labs"))
              .toList();
      long id = client.revokeBatch(targets).await().first();
      first = first == 0 ? id : first;
    }
    long from = first;

    assertThat(all(client, null, start).stream().map(Change::receipt).toList())
        .isEqualTo(LongStream.range(from, from + 40_000).boxed().toList());
    List<Long> ofOneApp = new ArrayList<>();
    String cursor = start;
    for (boolean more = true; more; ) {
      JsonNode page =
          http.post("/v1/watch", "{'app':'bulk-3','limit':777,'after':'" + cursor + "'}").json();
      assertThat(page.get("events").size()).isLessThanOrEqualTo(777);
      page.get("events").forEach(event -> ofOneApp.add(event.get("receipt").asLong()));
      cursor = page.get("cursor").asText();
      more = page.get("more").asBoolean();
    }
    assertThat(ofOneApp)
        .isEqualTo(
            LongStream.range(0, 40_000)
                .filter(i -> i % 5_000 % 7 == 3)
                .mapToObj(i -> from + i)
                .toList());
  }

  @Test
  void aWaitingReaderLearnsOfTheEventAndThenOfItsCompletion() throws Exception {
    cluster.startAgent("host");
    Guard guard = cluster.openGuards("host", "worker", "team", List.of("worker")).getFirst();
    Ticket ticket = Ticket.parse(grant("gus", "slow"));
    CompletableFuture<Change.Page> waiting = client.changes("slow", start, true);
    Change.Page accepted;
    try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
      var _ = client.revoke(Targets.patient("gus"));
      accepted = waiting.join();
    }
    long id = accepted.events().getFirst().receipt();
    assertThat(accepted.completeThrough()).isLessThan(id);

    long sentNanos = System.nanoTime();
    Change.Page complete = client.changes("slow", accepted.cursor(), true).join();

    assertThat(complete.events()).isEmpty();
    assertThat(complete.completeThrough()).isEqualTo(id);
    assertThat(System.nanoTime() - sentNanos).as("less than the wait").isLessThan(9_000_000_000L);
  }

  @Test
  void aWithdrawalEndsAWaitBeforeAnyLaterEvent() throws IOException {
    Token token = cluster.files.issueToken("leaver", Set.of(Role.AUDIT));
    var waiting =
        http.as(token.text()).sendAsync("POST", "/v1/watch?wait=30s", "{'after':'" + start + "'}");

    http.send("PUT", "/v1/withdrawals/" + token.id(), "");
    client.revoke(Targets.patient("hal")).await();

    assertThat(waiting.join().status()).isEqualTo(401);
  }

  @Test
  void aCursorThatWasNeverGivenIsRefused() {
    String own = start.substring(0, 16);

    assertThat(http.post("/v1/watch", "{'after':'7'}").detail()).contains("must be a cursor");
    assertThat(http.post("/v1/watch", "{'after':'" + own + "-99999999'}").detail())
        .contains("never had");
    assertThat(http.post("/v1/watch", "{'after':'0000000000000000-0'}").status()).isEqualTo(410);
    assertThat(http.post("/v1/watch", "{'limit':0}").status()).isEqualTo(400);
  }

  private static String grant(String patient, String app) {
    return client.grant(Grant.of(patient, app, "labs")).join();
  }

  private static FencelineClient confined(String... apps) throws IOException {
    Token token =
        cluster.files.issueToken(
            "partner", Set.of(Role.AUDIT), Apps.only(List.of(apps)), Tokens.LIFETIME);
    return cluster.client(cluster.files.profile().withToken(token.text()));
  }

  static List<Change> all(FencelineClient reader, String app, String after) {
    List<Change> events = new ArrayList<>();
    String cursor = after;
    for (boolean more = true; more; ) {
      Change.Page page = reader.changes(app, cursor, false).join();
      events.addAll(page.events());
      cursor = page.cursor();
      more = page.more();
    }
    return events;
  }
}
