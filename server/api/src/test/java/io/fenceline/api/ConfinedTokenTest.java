package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.fenceline.agent.Agent;
import io.fenceline.base.Ticket;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.receipt.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A token for the app "ward" has every role, and all that it must not learn of says "secret". */
class ConfinedTokenTest extends OnThreeNodes {
  private static final String OWN = "{'patient':'ann','app':'ward','scope':'labs'}";
  private static final String OTHER = "{'patient':'ann','app':'secret-app','scope':'labs'}";

  private static Http ward;
  private static long ownReceipt;
  private static long otherReceipt;
  private static long otherHold;

  /** One operation's request within the token's apps, and those that reach beyond them. */
  private record Probe(String allowed, List<String> refused) {
    static Probe of(String allowed, String... refused) {
      return new Probe(allowed, List.of(refused));
    }
  }

  @BeforeAll
  static void fill() throws IOException {
    ward = http.as(issue("hospital", "ward", "caf\u00e9 ~+").text());
    http.send("PUT", "/v1/fleet-upgraded", "");
    for (String grant : List.of(OWN, OTHER, OTHER.replace("ann", "secret-patient"))) {
      http.post("/v1/grants", grant);
    }
    ownReceipt = id(ward.post("/v1/revokes?wait=9s", "{'patient':'bob','app':'ward'}"));
    otherReceipt =
        id(http.post("/v1/revokes?wait=9s&case=secret-case", "{'patient':'secret-patient'}"));
    otherHold =
        Awaitility.await()
            .atMost(Cluster.START)
            .until(() -> hold(http, "'patient':'secret-patient','app':'secret-app'"), id -> id > 0);
  }

  @Test
  void everyOperationIsEitherClosedOrKeptWithinTheApps() {
    Map<String, Probe> probes = probes();
    List<String> open = new ArrayList<>();
    for (Contract.Operation operation : Contract.operations()) {
      if (operation.spec().has("x-confined")) {
        open.add(operation.label());
        Probe probe = probes.get(operation.label());
        assertThat(probe).as("the probe of %s", operation.label()).isNotNull();
        probe.refused().forEach(request -> assertRefused(send(operation, request)));
        Http.Response allowed = send(operation, probe.allowed());
        assertThat(allowed.status()).as(allowed.raw().body()).isBetween(200, 202);
        assertThat(allowed.raw().body()).doesNotContain("secret");
      } else if (operation.spec().path("security").toString().contains("[\"")) {
        Http.Response closed = send(operation, operation.path().contains("{") ? "1 " : " ");
        assertThat(closed.status()).as(operation.label()).isEqualTo(403);
      }
    }
    assertThat(open).containsExactlyInAnyOrderElementsOf(probes.keySet());
    assertThat(http.post("/v1/lookups", OTHER).json().has("ticket")).isTrue();
    assertThat(http.post("/v1/holds/list", "{}").json().get("holds").findValues("id"))
        .map(JsonNode::asLong)
        .contains(otherHold);
  }

  /** Each request is what follows the path, a space, and the body. */
  private static Map<String, Probe> probes() {
    Map<String, Probe> all = new HashMap<>();
    String gone = "{'patient':'cat','app':'ward'}";
    String why = ",'case':'c','reason':'r'}";
    for (String path : List.of("grants", "lookups")) {
      all.put("POST /v1/" + path, Probe.of(" " + OWN, " " + OTHER));
      all.put(
          "POST /v1/" + path + "/batch",
          Probe.of(" {'grants':[" + OWN + "]}", " {'grants':[" + OWN + "," + OTHER + "]}"));
    }
    all.put(
        "POST /v1/grants/list",
        Probe.of(" {'patient':'ann'}", " {'patient':'ann','app':'secret-app'}"));
    all.put(
        "POST /v1/revokes",
        Probe.of(" " + gone, " " + OTHER, " {'patient':'ann'}", " {'app':'secret-app'}"));
    for (String path : List.of("batch", "preview")) {
      all.put(
          "POST /v1/revokes/" + path,
          Probe.of(
              " {'targets':[" + gone + "]}",
              " {'targets':[" + gone + "," + OTHER + "]}",
              " {'targets':[{'patient':'ann'}]}"));
    }
    String file = "'" + ConsentRecord.OF_BULK_GRANTS + "file'";
    String record = " {'records':[{'key':%s,'revision':0,'value':'%s'}]}";
    http.post("/v1/consent-records/write", record.formatted(file, "secret"));
    all.put(
        "POST /v1/consent-records/read", Probe.of(" {'keys':[" + file + "]}", " {'keys':['ann']}"));
    all.put(
        "POST /v1/consent-records/write",
        Probe.of(record.formatted(file, "own"), record.formatted("'ann'", "own")));
    all.put("POST /v1/calls", Probe.of(" 1 lookup " + OWN + "\n"));
    all.put(
        "POST /v1/holds",
        Probe.of(
            " {'patient':'cat','app':'ward'" + why,
            " {'patient':'ann'" + why,
            " {'app':'secret-app'" + why));
    all.put(
        "POST /v1/bars", Probe.of(" {'app':'caf\u00e9 ~+'" + why, " {'app':'secret-app'" + why));
    for (String path : List.of("lift", "revoke")) {
      all.put(
          "POST /v1/holds/" + path,
          Probe.of(
              " {'hold':" + hold(ward, "'app':'ward','patient':'to-" + path + "'") + "}",
              " {'hold':" + otherHold + "}",
              " {'hold':" + otherReceipt + "}",
              " {'hold':99999999}"));
    }
    all.put(
        "POST /v1/searches",
        Probe.of(
            " {'app':'ward','include':'holds'}",
            " {}",
            " {'patient':'ann'}",
            " {'patient':'ann','app':'ward','case':'c'}",
            " {'case':'secret-case'}",
            " {'app':'secret-app'}"));
    all.put(
        "POST /v1/affected",
        Probe.of(
            " {'app':'ward'}",
            " {'app':'secret-app'}",
            " {'case':'secret-case'}",
            " {'receipt':" + otherReceipt + "}",
            " {'receipt':" + otherHold + "}"));
    for (String path : List.of("receipts", "roll-calls", "standings")) {
      all.put(
          "GET /v1/" + path + "/{id}",
          Probe.of(ownReceipt + " ", otherReceipt + " ", otherHold + " "));
    }
    String range = "?first=" + ownReceipt + "&last=";
    all.put("GET /v1/summary", Probe.of(range + ownReceipt + " ", range + otherReceipt + " "));
    all.put("GET /v1/completion", Probe.of(range + otherReceipt + " "));
    all.put("POST /v1/watch", Probe.of(" {}", " {'app':'secret-app'}"));
    http.send("PUT", "/v1/stores/own", "{'owner':'hospital','erase_within_seconds':60}");
    all.put("GET /v1/stores/{name}", Probe.of("own "));
    all.put("POST /v1/erasures", Probe.of(" {'store':'own','through':1}"));
    all.put("POST /v1/erasures/reset", Probe.of(" {'store':'own'}"));
    all.put("GET /v1/consistency", Probe.of("?from=1&to=1 "));
    for (String path : List.of("registry", "checkpoint", "restores")) {
      all.put("GET /v1/" + path, Probe.of(" "));
    }
    all.put("POST /v1/tokens/renewal", Probe.of(" "));
    return all;
  }

  @Test
  void eachLineOfAStreamIsJudged() {
    String lines =
        "1 lookup %s\n2 grant %<s\n3 revoke - %<s\n4 revokes {'revokes':[%<s]}\n".formatted(OTHER);

    assertThat(ward.post("/v1/calls", lines).raw().body().lines())
        .filteredOn(line -> line.contains("confined to"))
        .hasSize(4);
    assertThat(http.post("/v1/lookups", OTHER).json().has("ticket")).isTrue();
  }

  @Test
  void theOthersInARefusedRevokesGroupAreAccepted() throws IOException {
    FencelineClient partner = cluster.client(cluster.files.profile().withToken(ward.token()));

    List<Revocation<Receipt>> burst =
        IntStream.range(0, 99)
            .mapToObj(i -> Grant.of("p" + i, i % 3 == 0 ? "coach" : "ward", "labs").target())
            .map(partner::revoke)
            .toList();

    for (int i = 0; i < burst.size(); i++) {
      if (i % 3 == 0) {
        assertThatThrownBy(burst.get(i)::await).hasMessageContaining("confined to");
      } else {
        assertThat(burst.get(i).await().target().app()).isEqualTo("ward");
      }
    }
  }

  @Test
  void aPatientOfOtherAppsLooksLikeNoPatient() {
    http.post("/v1/grants", OTHER.replace("ann", "Patient/dan"));

    for (String path : List.of("grants/list", "searches")) {
      for (String known : List.of("Patient/dan", "dan")) {
        String body = "{'patient':'%s'" + (path.equals("searches") ? ",'app':'ward'}" : "}");
        assertThat(ward.post("/v1/" + path, body.replace("%s", known)).json())
            .isEqualTo(ward.post("/v1/" + path, body.replace("%s", "nobody")).json());
      }
    }
  }

  @Test
  void aSearchShowsAWholePatientsRevokeWithoutItsCountOrCase() {
    http.post("/v1/grants", OWN.replace("ann", "eve"));
    http.post("/v1/grants", OTHER.replace("ann", "eve"));
    long id = id(http.post("/v1/revokes?case=secret-case&wait=9s", "{'patient':'eve'}"));

    Http.Response found = ward.post("/v1/searches", "{'patient':'eve','app':'ward'}");

    assertThat(found.json().at("/receipts/0/id").asLong()).isEqualTo(id);
    assertThat(found.json().at("/receipts/0").has("ended")).isFalse();
    assertThat(found.raw().body()).doesNotContain("secret");
  }

  @Test
  void itIsNeverShownAPatientWhoGrantedItsAppNothing() throws IOException {
    Http vendor = http.as(issue("maker", "steps").text());
    String stranger = "'patient':'secret-stranger','app':'steps'";
    long refusal = id(http.post("/v1/revokes?wait=9s&case=c", "{" + stranger + "}"));
    long held = hold(http, stranger);
    long lift = id(http.post("/v1/holds/lift?wait=9s", "{'hold':" + held + "}"));
    long doubt =
        id(
            http.post(
                "/v1/holds?wait=9s",
                "{" + stranger + ",'scope':'labs','case':'(in doubt)','reason':'r'}"));
    Http.Response ownLift = vendor.post("/v1/holds/lift?wait=9s", "{'hold':" + doubt + "}");
    http.post("/v1/grants", "{'patient':'ida','app':'steps','scope':'labs'}");
    long ofItsPatient = id(http.post("/v1/revokes?wait=9s", "{'patient':'ida','app':'steps'}"));
    long own = id(vendor.post("/v1/revokes?wait=9s", "{'patient':'jo','app':'steps'}"));

    assertThat(ownLift.status()).isEqualTo(200);
    assertThat(ownLift.raw().body()).doesNotContain("secret");
    for (String format : List.of("compact", "full", "text", "html")) {
      for (long id : List.of(refusal, held, lift, doubt)) {
        assertRefused(vendor.get("/v1/receipts/" + id + "?format=" + format));
      }
      assertThat(vendor.get("/v1/receipts/" + id(ownLift) + "?format=" + format).raw().body())
          .doesNotContain("secret");
    }
    assertRefused(vendor.post("/v1/affected", "{'receipt':" + refusal + "}"));
    assertThat(vendor.post("/v1/affected", "{'receipt':" + id(ownLift) + "}").raw().body())
        .doesNotContain("secret");
    String search = "{'app':'steps','include':'holds'}";
    assertThat(vendor.post("/v1/searches", search).json().get("receipts"))
        .map(receipt -> receipt.get("id").asLong())
        .containsExactly(ofItsPatient, own);
    assertThat(vendor.get("/v1/receipts/" + ofItsPatient).raw().body()).contains("ida");
    assertThat(http.post("/v1/searches", search).json().get("receipts")).hasSize(7);
  }

  @Test
  void itCannotLiftWhatAnOperatorPutOnItsApp() throws IOException {
    Http breached = http.as(issue("vendor", "diary").text());
    long bar = id(http.post("/v1/bars", "{'app':'diary','case':'c','reason':'r'}"));

    assertRefused(breached.post("/v1/holds/lift", "{'hold':" + bar + "}"));
    assertThat(
            breached
                .post("/v1/lookups", OWN.replace("ward", "diary"))
                .json()
                .at("/hold/id")
                .asLong())
        .isEqualTo(bar);
  }

  @Test
  void itCannotAskHowAnotherAppsHoldWasClosedOrUseAnothersKey() {
    assertRefused(ward.post("/v1/grants", OWN.replace("}", ",'after':" + otherHold + "}")));
    assertRefused(
        ward.post(
            "/v1/revokes/batch?key_owner=admin",
            "{'targets':[{'patient':'cat','app':'ward'}]}",
            "idempotency-key",
            ApiProtocol.KEY_OF_FILES + "1"));
  }

  @Test
  void itsRoleAdminDoesNotReachAnotherOwnersStore() {
    http.send("PUT", "/v1/stores/lake", "{'owner':'secret-team','erase_within_seconds':60}");

    for (String store : List.of("lake", "none")) {
      assertThat(
              List.of(
                  ward.get("/v1/stores/" + store),
                  ward.post("/v1/erasures", "{'through':1,'store':'" + store + "'}"),
                  ward.post("/v1/erasures/reset", "{'store':'" + store + "'}")))
          .extracting(Http.Response::detail)
          .containsOnly("no store of that name is declared with the owner 'hospital'");
    }
  }

  @Test
  void anotherSpellingOfItsAppIsItsApp() {
    assertThat(ward.post("/v1/lookups", OWN.replace("ward", "cafe\u0301 ~+")).status())
        .isEqualTo(200);
  }

  @Test
  void aRenewalKeepsTheLimitAndNoEditRemovesIt() throws IOException {
    Tokens tokens = NodeKeys.read(cluster.files.config("n1").keys()).tokens();
    Token old =
        tokens.issue(
            "old",
            Set.of(Role.LOOKUP),
            Apps.only(List.of("ward")),
            Instant.now().minus(Duration.ofDays(6)),
            Duration.ofDays(10));

    String renewed =
        http.as(old.text()).post("/v1/tokens/renewal", "").json().get("token").asText();

    assertThat(renewed).isNotEqualTo(old.text());
    assertRefused(http.as(renewed).post("/v1/lookups", OTHER));
    // A node of an earlier release takes only the prefixes flt1 and flt2.
    assertThat(renewed).startsWith("flt3~");
    String widened = renewed.replace("flt3~", "flt2~");
    for (String edit : List.of(widened, widened.replace("~" + old.apps().claim(), ""))) {
      assertThat(http.as(edit).post("/v1/lookups", OTHER).status()).isEqualTo(401);
    }
  }

  @Test
  void itCanUseUpOnlyItsOwnAppsShareOfAPatientsGrants() {
    assertThat(ward.post("/v1/grants/batch", grantsOfDora(0, 1_000)).status()).isEqualTo(200);

    Http.Response beyond = ward.post("/v1/grants/batch", grantsOfDora(999, 1_001));

    assertThat(beyond.status()).isEqualTo(400);
    assertThat(beyond.detail()).contains("item 2", "one app 1000 distinct grants");
    assertThat(ward.post("/v1/grants/batch", grantsOfDora(0, 1_000)).status()).isEqualTo(200);
    assertThat(http.post("/v1/grants/batch", grantsOfDora(1_000, 1_001)).status()).isEqualTo(200);
    assertThat(http.post("/v1/grants", OTHER.replace("ann", "dora")).status()).isEqualTo(200);
  }

  @Test
  void itCanUseUpOnlyItsOwnAppsShareOfHoldsAndBars() throws IOException {
    Http flooder = http.as(issue("flooder", "flood").text());
    String why = ",'case':'c','reason':'r'}";
    List<Long> placed = new ArrayList<>();
    try {
      for (int i = 0; i < 100; i++) {
        placed.add(hold(flooder, "'patient':'eve','app':'flood','scope':'s" + i + "'"));
        placed.add(
            id(
                flooder.post(
                    "/v1/holds?wait=9s", "{'app':'flood','reason':'r','case':'" + i + "'}")));
      }
      assertThat(placed).doesNotContain(0L);

      for (Http.Response beyond :
          List.of(
              flooder.post("/v1/holds", "{'patient':'eve','app':'flood'" + why),
              flooder.post("/v1/holds", "{'app':'flood'" + why),
              flooder.post("/v1/bars", "{'app':'flood'" + why))) {
        assertThat(beyond.status()).isEqualTo(400);
        assertThat(beyond.detail()).contains("one app 100 open holds");
      }
      placed.add(hold(flooder, "'patient':'fay','app':'flood'"));
      placed.add(hold(ward, "'patient':'eve','app':'ward'"));
      placed.add(hold(http, "'patient':'eve','app':'flood'"));
      placed.add(hold(http, "'app':'flood'"));
      assertThat(placed).doesNotContain(0L);
    } finally {
      placed.forEach(id -> http.post("/v1/holds/lift", "{'hold':" + id + "}"));
    }
  }

  @Test
  void itsConnectorsHoldsTakeNoRoomFromOtherApps() {
    List<String> grants =
        IntStream.range(0, 334)
            .mapToObj(i -> "{'patient':'gus','app':'ward','scope':'s" + i + "'")
            .toList();
    ward.post("/v1/grants/batch", "{'grants':[" + String.join("},", grants) + "}]}");
    List<Long> placed = new ArrayList<>();
    try {
      for (String grant : grants) {
        IntStream.range(0, 3)
            .mapToObj(i ->
                ward.sendAsync(
                    "POST", "/v1/holds", grant + ",'case':'(in doubt)','reason':'" + i + "'}"))
            .toList()
            .forEach(reply -> placed.add(id(reply.join())));
      }
      placed.add(hold(http, "'patient':'gus','app':'pharmacy'"));

      assertThat(placed).hasSize(1_003).doesNotContain(0L);
    } finally {
      for (List<Long> some : Lists.partition(placed, 20)) {
        some.stream().map(id -> client.beginLift(id, "")).toList().forEach(CompletableFuture::join);
      }
    }
  }

  @Test
  void aSearchNamesNoComponentThatWorkedForAnotherApp() throws Exception {
    Ticket ticket = Ticket.parse(client.grant(Grant.of("hal", "secret-app", "labs")).join());
    try (Agent _ = cluster.startAgent("host");
        Guard guard = cluster.openGuards("host", "job", "team", List.of("secret-job")).getFirst()) {
      Revocation<Receipt> revoke;
      try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
        revoke = client.revoke(Targets.patient("hal"));
        Thread.sleep(1_000);
      }
      assertThat(revoke.await().openWork()).isNotEmpty();
    }

    assertThat(ward.post("/v1/searches", "{'patient':'hal','app':'ward'}").raw().body())
        .contains("hal")
        .doesNotContain("secret");
  }

  private static String grantsOfDora(int from, int until) {
    return IntStream.range(from, until)
        .mapToObj(i -> "{'patient':'dora','app':'ward','scope':'s" + i + "'}")
        .collect(Collectors.joining(",", "{'grants':[", "]}"));
  }

  @Test
  void aListOfAppsThatIsEmptyOrTooLongIsRefused() {
    assertThatThrownBy(() -> Apps.only(List.of())).hasMessageContaining("at least one");
    assertThatThrownBy(() -> Apps.only(List.of(""))).hasMessageContaining("an app");
    assertThatThrownBy(() -> Apps.only(IntStream.range(0, 999).mapToObj(i -> "app" + i).toList()))
        .hasMessageContaining("several tokens");
    assertThat(Apps.ALL.include(Targets.patient("ann").app())).isTrue();
  }

  private static Token issue(String name, String... apps) throws IOException {
    return cluster.files.issueToken(name, Role.ORDINARY, Apps.only(List.of(apps)), Tokens.LIFETIME);
  }

  private static Http.Response send(Contract.Operation operation, String request) {
    String[] parts = request.split(" ", 2);
    return ward.send(
        operation.method(), operation.path().replaceAll("\\{\\w+}", "") + parts[0], parts[1]);
  }

  private static long hold(Http caller, String target) {
    return id(caller.post("/v1/holds?wait=9s", "{" + target + ",'case':'c','reason':'r'}"));
  }

  private static long id(Http.Response receipt) {
    return receipt.json().path("id").asLong();
  }

  private static void assertRefused(Http.Response response) {
    assertThat(response.status()).as(response.raw().toString()).isEqualTo(403);
    assertThat(response.detail()).contains("confined to").doesNotContain("secret");
  }
}
