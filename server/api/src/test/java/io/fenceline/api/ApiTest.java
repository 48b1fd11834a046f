package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.base.Ticket;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Granted;
import io.fenceline.client.Revocation;
import io.fenceline.client.Search;
import io.fenceline.client.Summary;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.Outcome;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Verifier;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The API and its client, on three real nodes with an agent and two components. */
@Timeout(90)
class ApiTest extends OnThreeNodes {
  private static Guard guard;
  private static Verifier verifier;

  @BeforeAll
  static void prepare() throws Exception {
    cluster.startAgent("h1");
    guard = cluster.openGuards("h1", "exporter", "team", List.of("busy", "idle")).getFirst();
    verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
  }

  @Test
  void aRevokeEndsInAReceiptThatVerifiesAndNamesItsRequester() throws Exception {
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("ann", "app", "labs"))));
    FencelineClient portal = cluster.client(cluster.profile("portal", Role.REVOKE));

    Revocation<Receipt> revocation = portal.revoke(Targets.grant("ann", "app", "labs"));
    Receipt receipt = revocation.await();

    assertThat(revocation.accepted()).isCompleted();
    assertThat(guard.isKnownRevoked(ticket)).isTrue();
    Receipt verified = verifier.verify(await(portal.receiptFile(receipt.id())));
    assertThat(verified.with(null, null)).isEqualTo(receipt);
    assertThat(verified.requester()).isEqualTo("portal");
    assertThat(verified.components())
        .extracting(Component::name)
        .containsExactlyInAnyOrder("busy", "idle");
  }

  @Test
  void acceptanceComesWhileAnOpenEffectKeepsTheReceiptPending() throws Exception {
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("bob", "app", "labs"))));
    Revocation<Receipt> revocation;
    try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
      revocation = client.revoke(Targets.patient("bob"));
      long id = await(revocation.accepted()).first();
      Awaitility.await()
          .pollInterval(Duration.ofMillis(10))
          .untilAsserted(() ->
              assertThat(await(client.fullReceipt(id)).components())
                  .filteredOn(component -> component.outcome() == Outcome.PENDING)
                  .extracting(Component::name)
                  .containsExactly("busy"));
      assertThat(http.get("/v1/receipts/" + id + "?wait=20ms").json().at("/counts/pending").asInt())
          .isOne();
      assertThat(http.get("/v1/status").json().at("/hosts/0/laggards").toString())
          .contains("[" + id + "]");
      assertThat(revocation.complete()).isNotDone();
    }
    assertThat(revocation.await().counts().pending()).isZero();
  }

  @Test
  void aGrantThatWasDelayedPastARevokeFailsAndLearnsTheEpoch() {
    Target target = Targets.grant("cat", "app", "labs");
    String first = await(client.grant(new Grant(target, 0)));
    client.revoke(target).await();

    assertThatThrownBy(() -> await(client.grant(new Grant(target, 0))))
        .isInstanceOfSatisfying(
            FencelineException.class, e -> assertThat(e.problem().epoch()).isOne());
    assertThat(await(client.lookUp(target))).isEqualTo(new GrantState(1, null));
    String second = await(client.grant(new Grant(target, 1)));
    assertThat(second).isNotEqualTo(first);
    assertThat(await(client.lookUpBatch(List.of(target))))
        .containsExactly(new GrantState(1, second));
  }

  @Test
  void anIdempotencyKeyActsOnceOnWhicheverNode() {
    Receipt receipt = client.revoke(Targets.patient("dan"), "key-1").await();

    Http.Response again =
        http.post("/v1/revokes?wait=5s", "{'patient':'dan'}", "idempotency-key", "key-1");
    Http.Response other = http.post("/v1/revokes", "{'patient':'eve'}", "idempotency-key", "key-1");

    assertThat(again.json().get("id").asLong()).isEqualTo(receipt.id());
    assertThat(again.header("idempotent-replayed")).isEqualTo("true");
    assertThat(other.status()).isEqualTo(422);
    assertThat(await(client.search(Search.of(Targets.patient("dan")))).receipts()).hasSize(1);
  }

  @Test
  void batchesReportConflictsAndUnknownTargetsAndPageThrough() {
    List<Grant> grants =
        IntStream.range(0, 250).mapToObj(i -> Grant.of("p" + i, "bulk", "s")).toList();
    assertThat(await(client.grantBatch(grants, false)).granted()).isEqualTo(250);
    List<Target> targets = new ArrayList<>(grants.stream().skip(1).map(Grant::target).toList());
    targets.add(Targets.grant("stranger", "bulk", "s"));

    Accepted range = client.revokeBatch(targets).await();

    Summary summary = await(client.summary(range.first(), range.last()));
    assertThat(summary.unknown()).containsExactly(range.last());
    assertThat(summary.pending()).isZero();
    Granted again = await(client.grantBatch(grants.subList(0, 2), true));
    assertThat(again.conflicts()).containsExactly(new Granted.Conflict(1, 1));
    assertThat(again.tickets()).hasSize(2).endsWith((String) null);
    List<Receipt> found = new ArrayList<>();
    for (Long after = 0L; after != null; ) {
      Search.Page page = await(client.search(Search.of(Targets.app("bulk")).withAfter(after)));
      found.addAll(page.receipts());
      after = page.next();
    }
    assertThat(found).extracting(Receipt::target).isEqualTo(targets);
  }

  @Test
  void aLaterCheckpointProvesThatItExtendsAnEarlierOne() throws Exception {
    client.revoke(Targets.app("old")).await();
    Checkpoint.Signed older = await(client.checkpoint());
    client.revoke(Targets.app("new")).await();
    Checkpoint.Signed newer = await(client.checkpoint());
    long from = verifier.verify(older).size();
    long to = verifier.verify(newer).size();

    assertThat(to).isGreaterThan(from);
    Verifier.parse(await(client.publicKey()))
        .verifyConsistency(older, newer, await(client.consistency(from, to)));
    assertThat(http.get("/v1/consistency?from=1&to=999999").status()).isEqualTo(400);
  }

  @Test
  void aRevokerReadsOnlyItsOwnReceipts() throws Exception {
    long id = client.revoke(Targets.patient("private")).await().id();
    Http other = http.as(cluster.profile("other", Role.REVOKE).token());

    for (String format : List.of("compact", "full", "text", "html")) {
      assertThat(other.get("/v1/receipts/" + id + "?format=" + format).status()).isEqualTo(403);
    }
    assertThat(other.get("/v1/summary?first=" + id + "&last=" + id).status()).isEqualTo(403);
  }

  @Test
  void theLookupRoleFindsTicketsAndCannotGrant() throws Exception {
    Target target = Targets.grant("looked-up", "diary", "labs");
    String ticket = await(client.grant(new Grant(target, 0)));
    FencelineClient reader = cluster.client(cluster.profile("reader", Role.LOOKUP));

    assertThat(await(reader.lookUp(target)).ticket()).isEqualTo(ticket);
    assertThat(await(reader.lookUpBatch(List.of(target))).getFirst().ticket()).isEqualTo(ticket);
    assertThat(await(reader.grantsOf(Targets.patient("looked-up")))).hasSize(1);
    Grant other = Grant.of("looked-up", "diary", "notes");
    assertThatThrownBy(() -> await(reader.grant(other))).hasMessageContaining("role grant");
    assertThatThrownBy(() -> await(reader.grantBatch(List.of(other), true)))
        .hasMessageContaining("role grant");
  }

  @Test
  void aWithdrawnTokenIsRefusedAndItsHoldersOtherTokenIsNot() throws Exception {
    Token lost = cluster.files.issueToken("portal", Set.of(Role.REVOKE));
    Token kept = cluster.files.issueToken("portal", Set.of(Role.REVOKE));

    await(client.withdraw(lost.id()));

    assertThat(http.get("/v1/withdrawals").json().toString()).contains(lost.id());
    assertThat(http.as(lost.text()).post("/v1/revokes", "{'patient':'a'}").detail())
        .contains("withdrawn");
    assertThat(http.as(kept.text()).post("/v1/revokes?wait=5s", "{'patient':'a'}").status())
        .isEqualTo(200);
  }

  @Test
  void aBadItemIsNamedAndTheRestOfItsBatchIsNotRevoked() {
    Http.Response refused =
        http.post("/v1/revokes/batch", "{'targets':[{'patient':'fay'},{'patient':'gil '}]}");

    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.detail()).contains("item 2", "white space").doesNotContain("gil");
    assertThat(await(client.search(Search.of(Targets.patient("fay")))).receipts()).isEmpty();
  }

  @Test
  void metricsNameNoPatientAndCoverEveryAlertRule() throws Exception {
    http.post("/v1/revokes?wait=5s", "{'patient':'secret-patient'}");
    http.get("/secret-patient");
    http.get("/v1/receipts/secret-patient");

    String metrics = http.get("/metrics").raw().body();

    assertThat(metrics).doesNotContain("secret-patient");
    String rules = Files.readString(Path.of("../../deploy/prometheus/alerts.yml"));
    assertThat(Pattern.compile("fenceline_\\w+").matcher(rules).results())
        .hasSizeGreaterThan(8)
        .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name.group() + "[ {]"));
  }

  @Test
  void everyDocumentedOperationWorksAsDocumented() throws Exception {
    Http fresh = Http.to(cluster.files, cluster.follower(), HttpClient.Version.HTTP_1_1);
    String grant = "{'patient':'hal','app':'doc','scope':'s'}";
    fresh.post("/v1/grants", grant);
    fresh.post("/v1/grants/batch", "{'grants':[" + grant + "]}");
    fresh.post("/v1/lookups", grant);
    fresh.post("/v1/lookups/batch", "{'grants':[" + grant + "]}");
    fresh.post("/v1/revokes", grant);
    fresh.post("/v1/revokes/batch", "{'targets':[" + grant + "]}");
    String lines =
        fresh.post("/v1/revokes?wait=5s", grant, "accept", "application/jsonl").raw().body();
    assertThat(lines.lines()).hasSize(2).last().asString().contains("\"complete\"");
    fresh.post(
        "/v1/revokes/batch?wait=5s", "{'targets':[{'app':'doc'}]}", "accept", "application/jsonl");
    JsonNode found =
        fresh.post("/v1/searches", "{'app':'doc','from':'2020-01-01T00:00:00Z','limit':1}").json();
    String receipt = "/v1/receipts/" + found.at("/receipts/0/id");
    assertThat(
            verifier
                .verify(fresh.get(receipt + "?format=full").raw().body().getBytes(UTF_8))
                .known())
        .isTrue();
    assertThat(fresh.get(receipt + "?format=text").raw().body()).contains("hal");
    assertThat(fresh.get(receipt + "?format=html").header("content-security-policy")).isNotEmpty();
    String rollCall = "/v1/roll-calls/" + found.at("/receipts/0/id");
    assertThat(fresh.get(rollCall).raw().statusCode()).isEqualTo(200);
    fresh.send("PUT", "/v1/withdrawals/" + cluster.files.issueToken("doc", Role.ORDINARY).id(), "");
    fresh.send("PUT", "/v1/archive", "{'directories':[]}");
    fresh.send("PUT", "/v1/declarations", "{'declared':[{'kind':'lost','count':2}]}");
    fresh.post("/v1/revokes?case=doc&wait=5s", grant);
    fresh.post("/v1/bundles", "{'case':'doc'}");
    fresh.post("/v1/watch", "{}");
    fresh.post("/v1/affected", "{'case':'doc'}");
    fresh.send("PUT", "/v1/stores/doc", "{'owner':'admin','erase_within_seconds':60}");
    fresh.get("/v1/stores/doc");
    fresh.post("/v1/erasures", "{'store':'doc','through':1,'kept':2,'exceptions':'tapes'}");
    fresh.post("/v1/erasures/report?prove=true", "{'case':'doc'}");
    fresh.post("/v1/erasures/reset", "{'store':'doc'}");
    fresh.post("/v1/erasures/report", "{}");
    fresh.send("DELETE", "/v1/stores/doc", "");
    fresh.post("/v1/cases/summary", "{'case':'doc'}");
    List.of("/v1/status", "/v1/registry").forEach(fresh::get);
    fresh.send("PUT", "/v1/declarations", "{'declared':[]}");
    fresh.post("/v1/compactions", "");
    assertThat(fresh.send("PUT", "/v1/set-aside/nobody", "").status()).isEqualTo(404);
    assertThat(fresh.send("PUT", "/v1/time", "{'time':'2020-01-01T00:00:00Z'}").status())
        .isEqualTo(409);
    assertThat(fresh.send("PUT", "/v1/time", "{'time':'" + Instant.now() + "'}").status())
        .isEqualTo(200);
    fresh.post("/v1/tokens/renewal", "");
    fresh.get("/v1/credentials");
    String key =
        Base64.getEncoder().encodeToString(HostCertificates.newKeys().getPublic().getEncoded());
    fresh
        .as(fresh.post("/v1/join-tokens", "{'host':'doc'}").json().get("token").asText())
        .post("/v1/enrolments", "{'public_key':'" + key + "'}");
    fresh.send("PUT", "/v1/set-aside/doc", "");
    assertThat(fresh.get("/v1/status").json().at("/set_aside/0").asText()).isEqualTo("doc");
    fresh.send("DELETE", "/v1/set-aside/doc", "");
    fresh.post("/v1/revokes/preview", "{'targets':[{'patient':'hal','app':'doc'}]}");
    fresh.post("/v1/grants/list", "{'patient':'hal'}");
    fresh.post("/v1/consent-records/write", "{'records':[{'key':'k','revision':0,'value':'v'}]}");
    fresh.post("/v1/consent-records/read", "{'keys':['k','none']}");
    fresh.post("/v1/grants/history", "{'patient':'hal'}");
    assertThat(Path.of(fresh.post("/v1/backups", "").json().get("directory").asText()))
        .isNotEmptyDirectory();
    "/v1/completion?first=1&last=1 /v1/standings/1?wait=5s /v1/summary?first=1&last=1 /v1/registry /v1/checkpoint /v1/consistency?from=1&to=1 /v1/public-key /v1/status /v1/tokens /v1/withdrawals /v1/archive /healthz /readyz /metrics"
        .replace(' ', '\n')
        .lines()
        .forEach(fresh::get);
    ServerConfig joiner = cluster.files.issueJoiningNode(Cluster.node("n4"));
    try (Server _ = Server.start(joiner)) {
      assertThat(
              fresh
                  .send("PUT", "/v1/nodes/n4", "{'address':'" + joiner.peerListen() + "'}")
                  .detail())
          .isEmpty();
      Awaitility.await().until(() -> await(client.status()).nodes().size() == 4);
      assertThat(fresh.send("DELETE", "/v1/nodes/n4", "").detail()).isEmpty();
    }

    assertThat(
            fresh
                .post("/v1/calls", "1 lookup {'patient':'p','app':'a','scope':'s'}\n")
                .raw()
                .body())
        .startsWith("1 done ");

    fresh.send("PUT", "/v1/fleet-upgraded", "");
    String suspect = "{'app':'suspect','case':'c','reason':'r'}";
    for (String close : List.of("lift", "revoke?bar=true")) {
      long hold = fresh.post("/v1/holds?wait=5s", suspect).json().get("id").asLong();
      fresh.post("/v1/holds/" + close, "{'hold':" + hold + "}");
    }
    fresh.post("/v1/bars", suspect);
    fresh.post("/v1/holds/list", "{}");
    fresh.get("/v1/restores");
    fresh.get("/v1/recovery");
    fresh.post("/v1/recovery/opening", "");
    fresh.post("/v1/recovery/forgetting", "");
    fresh.post("/v1/recovery/grants", "{}");
    fresh.post(
        "/v1/recovery/confirmations?exported=2020-01-01T00:00:00Z",
        "{'grants':[{'patient':'p','app':'a','scope':'s','since':'2019-01-01T00:00:00Z'}]}");
    try (MockIssuer issuer = new MockIssuer()) {
      fresh.send(
          "PUT",
          "/v1/issuers/doc",
          "{'url':'%s','audience':'fenceline','rules':[{'claim':'sub','value':'ada','roles':['audit']}]}"
              .formatted(issuer.url));
      fresh.get("/v1/issuers");
      issuer.approved = issuer.sign(issuer.claims("ada"));
      String code = fresh.post("/v1/sign-ins/device", "{}").json().get("device_code").asText();
      fresh.post("/v1/sign-ins", "{'device_code':'" + code + "'}");
      fresh.send("DELETE", "/v1/issuers/doc", "");
    }
    assertThat(fresh.contract().succeeded)
        .containsExactlyInAnyOrderElementsOf(
            Contract.operations().stream().map(Contract.Operation::label).toList());
  }
}
