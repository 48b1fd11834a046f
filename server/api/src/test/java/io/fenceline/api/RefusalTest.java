package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.fenceline.api.endpoint.StaticFiles;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Problems;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Problem;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.Rejection;
import java.io.IOException;
import java.net.Socket;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

/** What a node turns away, and what it does while it lags or is overloaded. */
@Timeout(60)
class RefusalTest extends OnHeldNode {
  private static final String GRANT = "{'patient':'p','app':'a','scope':'s'}";

  @Test
  void theDocumentListsExactlyTheEndpointsWithTheirRolesAndParameters() {
    List<Endpoint> served =
        node.api().endpoints().stream()
            .filter(each ->
                StaticFiles.all().stream().noneMatch(file -> file.path().equals(each.path())))
            .toList();

    assertThat(served)
        .map(each -> List.of(each.label(), each.roles(), Set.copyOf(each.parameters())))
        .containsExactlyInAnyOrderElementsOf(
            Contract.operations().stream()
                .map(each -> List.of(each.label(), rolesOf(each), parametersOf(each)))
                .toList());
    assertThat(Contract.DOCUMENT.at("/components/schemas/Problem/properties/type/enum"))
        .map(type -> type.asText())
        .isEqualTo(Arrays.stream(Problem.Kind.values()).map(Problem.Kind::type).toList());
  }

  @Test
  void everyGuardedOperationRefusesNoTokenAndAllOtherRoles() throws Exception {
    for (Contract.Operation operation : Contract.operations()) {
      Set<Role> others = EnumSet.allOf(Role.class);
      others.removeAll(rolesOf(operation));
      String uri = operation.path().replaceAll("\\{\\w+}", "1");
      if (!rolesOf(operation).isEmpty()) {
        assertThat(http.as("").send(operation.method(), uri, "").status()).as(uri).isEqualTo(401);
      }
      if (!rolesOf(operation).isEmpty() && !others.isEmpty()) {
        Http wrong =
            http.as(
                NodeKeys.read(cluster.files.config("n1").keys())
                    .tokens()
                    .issue("wrong", others, Instant.now(), Tokens.LIFETIME)
                    .text());
        assertThat(wrong.send(operation.method(), uri, "").status()).as(uri).isEqualTo(403);
      }
    }
    assertThat(node.service().held).isEmpty();
  }

  @Test
  void aBadRequestIsToldTheCauseAndNeverReachesTheLog() {
    assertThat(http.post("/v1/revokes", "{'patient':'p','ap':'a'}").detail())
        .contains("unknown field 'ap'");
    assertThat(http.post("/v1/revokes?wiat=1s", GRANT).detail())
        .contains("unknown parameter 'wiat'");
    assertThat(http.post("/v1/revokes?wait=1h", GRANT).detail()).contains("'wait' must be like");
    assertThat(http.post("/v1/revokes", GRANT, "idempotency-key", "a b").detail())
        .contains("1 to 128");
    assertThat(http.post("/v1/searches", "{'from':'today'}").detail()).contains("RFC 3339");
    assertThat(http.post("/v1/searches", "{'scope':'s'}").detail()).contains("needs a patient");
    assertThat(http.get("/v1/receipts/0").detail()).contains("whole number from 1");
    assertThat(http.send("PUT", "/v1/withdrawals/abc", "").detail()).contains("hex digits");
    assertThat(http.send("PUT", "/v1/nodes/n9", "{'address':'x'}").detail()).contains("host:port");
    assertThat(http.send("PUT", "/v1/archive", "{'directories':['a']}").detail())
        .contains("absolute");
    assertThat(http.get("/v1/revokes").header("allow")).isEqualTo("POST");
    assertThat(http.get("/v2/status").status()).isEqualTo(404);
    assertThat(http.post("/v1/revokes", " ".repeat(9_000) + GRANT).status()).isEqualTo(413);
    assertThat(node.service().held).isEmpty();
  }

  @Test
  void malformedOversizedAndSlowRequestsAreCutOff() throws Exception {
    String head =
        "POST /v1/revokes HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + http.token() + "\r\n";
    try (Socket garbage = sent("no request at all\r\n\r\n");
        Socket badQuery = sent("GET /readyz?%zz HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n");
        Socket latin1 =
            sent("GET /readyz?case=St%F6rung HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n");
        Socket unescaped =
            sent("GET /readyz?case=Störung HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n");
        Socket longHeader = sent(head + "X: " + "x".repeat(20_000) + "\r\n\r\n");
        Socket declared = sent(head + "Content-Length: 99999999999\r\n\r\n");
        Socket chunked =
            sent(head + "Transfer-Encoding: chunked\r\n\r\n2328\r\n" + "x".repeat(9_000) + "\r\n");
        Socket slowBody = sent(head + "Content-Length: 20\r\n\r\n{");
        Socket slowHead = sent(head)) {
      assertThat(http.get("/readyz").status()).isEqualTo(200);
      assertThat(untilClosed(garbage)).contains(" 400 ", "not valid HTTP");
      assertThat(untilClosed(badQuery)).contains(" 400 ", "percent-encoded");
      assertThat(untilClosed(latin1)).contains(" 400 ", "percent-encoded UTF-8");
      assertThat(untilClosed(unescaped)).contains(" 400 ", "percent-encoded UTF-8");
      assertThat(untilClosed(longHeader)).contains(" 413 ", "too long");
      assertThat(untilClosed(declared)).contains(" 413 ");
      assertThat(untilClosed(chunked)).contains(" 413 ");
      assertThat(untilClosed(slowBody)).contains(" 408 ");
      assertThat(untilClosed(slowHead)).doesNotContain(" 200 ");
    }
    assertThat(http.get("/metrics").raw().body())
        .contains("fenceline_api_open_requests{kind=\"revoke\"} 0.0");
  }

  @Test
  void anOrdinaryBurstOfRevokesShutsOutNoGrant() throws Exception {
    queueRevokes(1_500);

    var _ = http.sendAsync("POST", "/v1/grants", GRANT);
    await().until(() -> node.service().held.stream().anyMatch(each -> each.request().hasGrant()));
  }

  @Test
  void queuingRevokesLeaveATokenItsWholeShareOfGrantsAndQueries() throws Exception {
    int revokes = RequestKind.REVOKE.maxOpen;
    int others = RequestKind.GRANT.maxOpen + RequestKind.QUERY.maxOpen;
    queueRevokes(revokes);
    queueLines(RequestKind.GRANT.maxOpen, "grant " + GRANT);
    var _ =
        Stream.generate(() -> http.sendAsync("POST", "/v1/searches", "{}"))
            .limit(RequestKind.QUERY.maxOpen)
            .toList();
    await().until(() -> node.service().held.size() == revokes + others);

    for (Http.Response refused :
        List.of(
            http.post("/v1/grants", GRANT),
            http.post("/v1/searches", "{}"),
            http.post("/v1/revokes", GRANT))) {
      assertThat(refused.status()).isEqualTo(429);
      assertThat(refused.header("retry-after")).isEqualTo("1");
      assertThat(refused.json().get("retry_after_millis").asInt()).isPositive();
    }
    assertThat(http.get("/v1/status").status()).isEqualTo(200);

    Token other = cluster.files.issueToken("portal", Set.of(Role.GRANT));
    var _ = http.as(other.text()).sendAsync("POST", "/v1/grants", GRANT);
    await().until(() -> node.service().held.size() == revokes + others + 1);
  }

  @Test
  void aGrantWhoseEndHasPassedCostsTheLogNoLookupUnlessItEndsALiveOne() throws Exception {
    var reply = http.sendAsync("POST", "/v1/grants", GRANT);
    Answer.Builder late = Answer.newBuilder();
    late.addGrantsBuilder().setRefusal(GrantState.Refusal.REFUSAL_END_PASSED).setNotLive(true);

    node.service().held.take().answer().complete(late.build());

    await().until(() -> reply.isDone() || !node.service().held.isEmpty());
    assertThat(node.service().held).isEmpty();
    assertThat(reply.get().status()).isEqualTo(400);
  }

  @Test
  void aGrantThatHasTakenEffectIsNotCalledRefusedWhenItsLookupIs() throws Exception {
    for (Rejection.Kind kind :
        List.of(Rejection.Kind.KIND_OVERLOADED, Rejection.Kind.KIND_TOO_LARGE)) {
      var reply = http.sendAsync("POST", "/v1/grants", GRANT);
      Answer.Builder ending = Answer.newBuilder();
      ending.addGrantsBuilder().setRefusal(GrantState.Refusal.REFUSAL_END_PASSED);
      node.service().held.take().answer().complete(ending.build());

      HeldService.Held lookup = node.service().held.take();
      assertThat(lookup.request().hasLookup()).isTrue();
      lookup
          .answer()
          .complete(Answer.newBuilder().setRejection(Rejection.newBuilder().setKind(kind)).build());

      assertThat(reply.get().status()).isEqualTo(503);
    }
  }

  @Test
  void aLaggingNodeCatchesUpBeforeItAnswers() throws Exception {
    List<CompletableFuture<Http.Response>> replies =
        List.of(
            http.sendAsync("GET", "/v1/receipts/1", ""),
            http.sendAsync("POST", "/v1/searches", "{}"),
            http.sendAsync("GET", "/v1/receipts/2", ""));
    for (int i = 0; i < replies.size(); i++) {
      answerSyncWithEvent(3);
    }
    assertThat(http.get("/readyz").status()).isEqualTo(200);
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    node.applyRevokes(1);
    node.applySeal(1);

    assertThat(replies.get(0).join().json().get("state").asText()).isEqualTo("complete");
    assertThat(replies.get(1).join().json().get("receipts")).hasSize(1);
    assertThat(replies.get(2).join().status()).isEqualTo(404);
  }

  @Test
  void aNodeThatCannotCatchUpSaysSoAndNotThatThereIsNoReceipt() throws Exception {
    CompletableFuture<Http.Response> reply = http.sendAsync("GET", "/v1/receipts/1", "");
    answerSyncWithEvent(3);

    assertThat(reply.join().status()).isEqualTo(503);
  }

  @Test
  void aWaitEndsInARefusalIfItsTokenWasWithdrawnMeanwhileOrNoMajorityAnswers() throws Exception {
    node.applyRevokes(1);
    Token token = cluster.files.issueToken("auditor", Set.of(Role.AUDIT));
    CompletableFuture<Void> caughtUp = new CompletableFuture<>();
    node.service().caughtUp = caughtUp;
    var reply = http.as(token.text()).sendAsync("GET", "/v1/receipts/1?wait=30s", "");
    node.applySeal(1);
    await().until(() -> caughtUp.getNumberOfDependents() > 0);

    node.service().settings = Map.of(LogNode.WITHDRAWN + token.id(), "admin");
    caughtUp.complete(null);
    assertThat(reply.join().status()).isEqualTo(401);

    node.service().caughtUp = CompletableFuture.failedFuture(new IllegalStateException());
    assertThat(http.get("/v1/receipts/1").status()).isEqualTo(503);
    assertThat(http.get("/v1/status").status()).isEqualTo(200);
  }

  @Test
  void aNodeThatIsCutOffIsAliveButNotReadyAndShowsNoReceipt() {
    node.applyRevokes(1);
    node.applySeal(1);
    node.service().inTouch = false;

    assertThat(http.get("/healthz").status()).isEqualTo(200);
    assertThat(http.get("/readyz").status()).isEqualTo(503);
    assertThat(http.get("/readyz").json().get("state").asText()).isEqualTo("cannot-confirm");
    assertThat(http.get("/v1/receipts/1").status()).isEqualTo(503);
    assertThat(http.get("/v1/status").json().has("leader")).isFalse();
    assertThat(http.get("/metrics").raw().body()).contains("fenceline_node_in_touch 0.0");
  }

  @Test
  void anUnexpectedFailureIsLoggedWithoutItsMessage() throws Exception {
    Logger logger = (Logger) LoggerFactory.getLogger(Problems.class);
    ListAppender<ILoggingEvent> logged = new ListAppender<>();
    logged.start();
    logger.addAppender(logged);
    logger.setAdditive(false);
    try {
      CompletableFuture<Http.Response> reply =
          http.sendAsync("POST", "/v1/revokes", "{'patient':'secret'}");
      node.service()
          .held
          .take()
          .answer()
          .completeExceptionally(new IllegalStateException("secret"));

      assertThat(reply.join().status()).isEqualTo(500);
      assertThat(reply.join().raw().body()).doesNotContain("secret");
      JsonEncoder json = new JsonEncoder();
      assertThat(new String(json.encode(logged.list.getFirst()), UTF_8))
          .contains("revokes", "IllegalStateException")
          .doesNotContain("secret");
    } finally {
      logger.detachAppender(logged);
      logger.setAdditive(true);
    }
  }

  /** One client keeps only so many revokes out, so this takes several. */
  private void queueRevokes(int total) {
    queueLines(total, "revoke k {'patient':'p'}");
    await().until(() -> node.service().held.size() == total);
  }

  /** Each line is a call by itself, where the Java client would join them. */
  private void queueLines(int count, String call) {
    String lines =
        IntStream.rangeClosed(1, count).mapToObj(i -> i + " " + call + "\n").collect(joining());
    var _ = http.sendAsync("POST", "/v1/calls", lines);
  }

  private void answerSyncWithEvent(long event) throws InterruptedException {
    HeldService.Held sync = node.service().held.take();
    assertThat(sync.request().hasSync()).isTrue();
    sync.answer().complete(Answer.newBuilder().setEvent(event).build());
  }

  private Socket sent(String bytes) throws IOException {
    Socket socket = http.socket();
    socket.getOutputStream().write(bytes.getBytes(UTF_8));
    return socket;
  }

  private static String untilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private static Set<Role> rolesOf(Contract.Operation operation) {
    return operation
        .spec()
        .get("security")
        .valueStream()
        .map(one -> Role.parse(one.at("/token/0").asText()))
        .collect(toSet());
  }

  private static Set<String> parametersOf(Contract.Operation operation) {
    return operation
        .spec()
        .path("parameters")
        .valueStream()
        .map(Contract::resolve)
        .filter(parameter -> parameter.get("in").asText().equals("query"))
        .map(parameter -> parameter.get("name").asText())
        .collect(toSet());
  }
}
