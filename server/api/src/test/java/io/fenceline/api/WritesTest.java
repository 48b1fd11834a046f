package io.fenceline.api;

import static io.fenceline.client.ApiProtocol.CLOSES;
import static io.fenceline.client.ApiProtocol.IDEMPOTENCY_KEY;
import static io.fenceline.client.ApiProtocol.ONLY_NAMED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Issuer;
import io.fenceline.client.Targets;
import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.HostCertificates;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tries every write of the OpenAPI document from one table: with a token that has just ended, as a
 * late copy, and with an invalid last item.
 */
@Timeout(120)
class WritesTest {
  /**
   * Calls are written as a method, a path and a body. In a body, HOLD stands for an open hold, and
   * the other words in capitals are filled in as well.
   *
   * @param later what a late copy must not undo. It is empty if nothing can take the write back.
   * @param invalid a body whose last item is invalid, if the write takes several
   */
  private record Write(
      String operation, String call, List<String> later, @Nullable String invalid) {
    Write then(String... calls) {
      return new Write(operation, call, List.of(calls), invalid);
    }

    Write refusing(String body) {
      return new Write(operation, call, later, body);
    }

    @Override
    public String toString() {
      return operation;
    }
  }

  private static final String ANN = "'patient':'NAME','app':'NAME','scope':'labs'";
  private static final String WHY = ",'case':'c','reason':'r'}";
  private static final String BAD = "{'patient':'" + "x".repeat(200) + "','app':'a','scope':'s'}";
  private static final String GRANT_AGAIN = "POST /v1/grants {" + ANN + ",'epoch':1}";
  private static final String REVOKE = "POST /v1/revokes {" + ANN + "}";
  private static final String STORE =
      "PUT /v1/stores/NAME {'owner':'admin','erase_within_seconds':";
  private static final String STATEMENT = "POST /v1/erasures {'store':'NAME','through':1";
  private static final String RECORD = "{'key':'NAME','revision':%d,'value':'%s'}";

  private static final List<Write> TABLE =
      List.of(
          write(REVOKE).then(GRANT_AGAIN),
          write("POST /v1/revokes/batch {'targets':[{" + ANN + "}]}")
              .then(GRANT_AGAIN)
              .refusing("{'targets':[{" + ANN + "}," + BAD + "]}"),
          write("POST /v1/grants {" + ANN + "}").then(REVOKE),
          write("POST /v1/grants/batch {'grants':[{" + ANN + "}]}")
              .then(REVOKE)
              .refusing("{'grants':[{" + ANN + ",'closes':HOLD}," + BAD + "]}"),
          write("POST /v1/consent-records/write {'records':[" + RECORD.formatted(0, "a") + "]}")
              .then("POST /v1/consent-records/write {'records':[" + RECORD.formatted(1, "b") + "]}")
              .refusing("{'records':[" + RECORD.formatted(0, "a") + ",{'key':'k'}]}"),
          write("POST /v1/holds {" + ANN + WHY).then("POST /v1/holds/lift {'hold':LAST}"),
          write("POST /v1/holds/lift {'hold':HOLD}").then("POST /v1/holds {" + ANN + WHY),
          write("POST /v1/holds/revoke {'hold':HOLD}").then(GRANT_AGAIN),
          write("POST /v1/bars {'app':'NAME'" + WHY).then("POST /v1/holds/lift {'hold':LAST}"),
          write("PUT /v1/stores/{name}", STORE + "60}").then(STORE + "70}"),
          write("DELETE /v1/stores/{name}", "DELETE /v1/stores/NAME").then(STORE + "70}"),
          write(STATEMENT + "}").then("POST /v1/erasures/reset {'store':'NAME'}"),
          write("POST /v1/erasures/reset {'store':'NAME'}").then(STATEMENT + ",'generation':1}"),
          write("PUT /v1/declarations {'declared':[{'kind':'NAME'}]}")
              .then("PUT /v1/declarations {'declared':[]}")
              .refusing("{'declared':[{'kind':'NAME'},{'count':0}]}"),
          write("PUT /v1/issuers/{name}", "PUT /v1/issuers/NAME ISSUER")
              .then("DELETE /v1/issuers/NAME")
              .refusing("{'url':'URL','audience':'a','rules':[RULE},RULE,'apps':null}]}"),
          write("DELETE /v1/issuers/{name}", "DELETE /v1/issuers/NAME")
              .then("PUT /v1/issuers/NAME ISSUER"),
          write("PUT /v1/set-aside/{name}", "PUT /v1/set-aside/host")
              .then("DELETE /v1/set-aside/host"),
          write("DELETE /v1/set-aside/{name}", "DELETE /v1/set-aside/host")
              .then("PUT /v1/set-aside/host"),
          write("PUT /v1/archive {'directories':[]}")
              .then("PUT /v1/archive {'directories':['DIRECTORY']}")
              .refusing("{'directories':['DIRECTORY','relative']}"),
          // RepeatedCallsTest sends late copies of these two, which need a further node.
          write("PUT /v1/nodes/{name}", "PUT /v1/nodes/n1 {'address':'127.0.0.1:1'}"),
          write("DELETE /v1/nodes/{name}", "DELETE /v1/nodes/n2"),
          write("POST /v1/calls 1 revoke NAME {" + ANN + "}\n"),
          write("PUT /v1/fleet-upgraded"),
          write("PUT /v1/withdrawals/{id}", "PUT /v1/withdrawals/0123456789abcdef"),
          write("POST /v1/tokens/renewal"),
          write("POST /v1/join-tokens {'host':'NAME'}"),
          write("POST /v1/enrolments {'public_key':'KEY'}"),
          write("POST /v1/backups"),
          write("POST /v1/compactions"),
          write("POST /v1/recovery/opening"),
          write("POST /v1/recovery/forgetting"),
          write(
                  "POST /v1/recovery/confirmations",
                  "POST /v1/recovery/confirmations?exported=NOW {'grants':[{" + ANN + "}]}")
              .refusing("{'grants':[{" + ANN + "}," + BAD + "]}"),
          write("PUT /v1/time {'time':'NOW'}"),
          write("POST /v1/bundles {'case':'c'}"),
          write("POST /v1/erasures/report", "POST /v1/erasures/report?prove=true {}"));

  /** These use POST to keep names out of addresses, or come with no token. */
  private static final Set<String> OTHERS =
      Set.of(
          "POST /v1/revokes/preview",
          "POST /v1/grants/list",
          "POST /v1/grants/history",
          "POST /v1/consent-records/read",
          "POST /v1/lookups",
          "POST /v1/lookups/batch",
          "POST /v1/holds/list",
          "POST /v1/searches",
          "POST /v1/watch",
          "POST /v1/cases/summary",
          "POST /v1/affected",
          "POST /v1/recovery/grants",
          "POST /v1/sign-ins",
          "POST /v1/sign-ins/device");

  private static Cluster cluster;
  private static FencelineClient client;
  private static Http admin;
  private static LaggingApi follower;
  private static MockIssuer issuer;
  private static int names;

  private String name;
  private long hold;
  private long last;

  private static Write write(String call) {
    List<String> parts = parts(call);
    return write(parts.get(0) + " " + parts.get(1), call);
  }

  private static Write write(String operation, String call) {
    return new Write(operation, call, List.of(), null);
  }

  private static List<String> parts(String call) {
    return List.of((call + (call.split(" ", 3).length < 3 ? " " : "")).split(" ", 3));
  }

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 1);
    client = cluster.client(cluster.files.profile());
    admin = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    follower = cluster.closing(new LaggingApi(cluster, "n1"));
    issuer = cluster.closing(new MockIssuer());
    cluster.startAgent("host");
    cluster.openGuards("host", "cache", "team", List.of("cache"));
    // The client waits until the log takes holds.
    client.hold(Targets.patient("first"), "c", "why").join();
    client.revoke(Targets.patient("first")).await();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void prepare() {
    name = "name" + ++names;
    follower.catchUp();
    follower.changes.clear();
    Stream.of("POST /v1/grants {" + ANN + "}", STORE + "50}", "PUT /v1/issuers/NAME ISSUER")
        .forEach(this::must);
    hold = must("POST /v1/holds {" + ANN + ",'case':'(unconfirmed)','reason':'r'}");
  }

  private String filled(String call) {
    byte[] key = HostCertificates.newKeys().getPublic().getEncoded();
    return call.replace("ISSUER", "{'url':'URL','audience':'NAME','rules':[RULE}]}")
        .replace("RULE", "{'claim':'sub','value':'a','roles':['audit']")
        .replace("URL", issuer.url)
        .replace("NAME", name)
        .replace("HOLD", "" + hold)
        .replace("LAST", "" + last)
        .replace("NOW", Instant.now().toString())
        .replace("DIRECTORY", cluster.files.directory().toString())
        .replace("KEY", Base64.getEncoder().encodeToString(key));
  }

  private Http.Response send(Http to, String call, String key) {
    List<String> parts = parts(filled(call));
    return to.send(
        parts.get(0), parts.get(1), parts.get(2), IDEMPOTENCY_KEY, key, CLOSES, ONLY_NAMED);
  }

  private long must(String call) {
    return must(call, UUID.randomUUID().toString());
  }

  private long must(String call, String key) {
    Http.Response reply = send(admin, call, key);
    assertThat(reply.status()).as("%s: %s", call, reply.raw().body()).isBetween(200, 202);
    return reply.json().path("id").asLong();
  }

  static Stream<Write> writes() {
    return TABLE.stream();
  }

  static Stream<Write> writesWithBodies() {
    return writes().filter(write -> !parts(write.call()).get(2).isEmpty());
  }

  static Stream<Write> writesThatCanBeTakenBack() {
    return writes().filter(write -> !write.later().isEmpty());
  }

  static Stream<Write> writesOfSeveralItems() {
    return writes().filter(write -> write.invalid() != null);
  }

  @Test
  void theTableHasEveryWrite() {
    assertThat(Stream.concat(writes().map(Write::operation), OTHERS.stream()))
        .containsExactlyInAnyOrderElementsOf(
            Contract.operations().stream()
                .filter(operation -> !operation.method().equals("GET"))
                .map(Contract.Operation::label)
                .toList());
  }

  /** A token that may make the write, and the call that ends it. */
  private record Caller(String token, String end) {}

  private List<Caller> callers(Write write) throws Exception {
    boolean joins = write.operation().equals("POST /v1/enrolments");
    Token token =
        NodeKeys.read(cluster.files.config("n1").keys())
            .tokens()
            .issue(
                "admin",
                joins ? Set.of(Role.JOIN) : Role.ORDINARY,
                Instant.now(),
                Duration.ofDays(1));
    List<String> roles = Role.ORDINARY.stream().map(Role::toString).toList();
    var rule = new Issuer.Rule("sub", "ada", joins ? null : roles, null, joins ? "web" : null);
    client.issuers().trust("staff", issuer.with(rule)).join();
    var person =
        client.issuers().signIn(issuer.sign(issuer.claims("ada")), "" + UUID.randomUUID()).join();
    return List.of(
        new Caller(token.text(), "PUT /v1/withdrawals/" + token.id()),
        new Caller(requireNonNull(person.token()).token(), "DELETE /v1/issuers/staff"));
  }

  @ParameterizedTest
  @MethodSource("writes")
  void aFollowerThatLagsTakesNoneFromATokenThatHasJustEnded(Write write) throws Exception {
    for (Caller caller : callers(write)) {
      follower.lag();
      must(caller.end());

      Http.Response reply = send(follower.http.as(caller.token()), write.call(), "key");

      assertThat(follower.changes).as(caller.end()).isEmpty();
      // A stream has its status before its calls, and a sign-in is never renewed.
      assertThat(reply.raw().body()).containsAnyOf("\"status\":401", "is not renewed");
    }
  }

  @ParameterizedTest
  @MethodSource("writesWithBodies")
  void noneIsMadeIfItsTokenEndsInTheMiddleOfItsBody(Write write) throws Exception {
    for (Caller caller : callers(write)) {
      assertThat(finishAfter(write.call(), caller.token(), () -> must(caller.end())))
          .contains("\"status\":401");
      assertThat(follower.changes).as(caller.end()).isEmpty();
    }
  }

  @Test
  void aTokenThatExpiresInTheMiddleOfABodyRevokesNothing() throws Exception {
    Token brief = cluster.files.issueToken("brief", Role.ORDINARY, Duration.ofSeconds(3));
    Runnable expire =
        () ->
            Awaitility.await()
                .atMost(Cluster.START)
                .until(() -> admin.as(brief.text()).get("/v1/registry").status() == 401);

    assertThat(
            finishAfter("POST /v1/revokes/batch {'targets':[{" + ANN + "}]}", brief.text(), expire))
        .contains("expired");
    assertThat(follower.changes).isEmpty();
  }

  /** Sends all but the body's end, and that only after the pause. It returns the whole reply. */
  private String finishAfter(String call, String token, Runnable pause) throws Exception {
    List<String> parts = parts(filled(call).replace('\'', '"'));
    String request =
        "%s %s HTTP/1.1\r\nhost: node\r\nconnection: close\r\nauthorization: Bearer %s\r\ncontent-length: %d\r\n\r\n%s"
            .formatted(parts.get(0), parts.get(1), token, parts.get(2).length(), parts.get(2));
    byte[] bytes = request.getBytes(UTF_8);
    try (Socket socket = follower.http.socket()) {
      socket.getOutputStream().write(bytes, 0, bytes.length - 1);
      Thread.sleep(100);
      pause.run();
      socket.getOutputStream().write(bytes[bytes.length - 1]);
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
          .lines()
          .filter(line -> line.contains("{"))
          .findFirst()
          .orElseThrow();
    }
  }

  @ParameterizedTest
  @MethodSource("writesThatCanBeTakenBack")
  void aLateCopyUndoesNoLaterChange(Write write) {
    if (!write.call().contains("HOLD")) {
      must("POST /v1/holds/lift {'hold':HOLD}");
    }
    last = must(write.call(), name);
    List<Object> between = state();
    write.later().forEach(this::must);
    List<Object> after = state();
    assertThat(after).isNotEqualTo(between);

    send(admin, write.call(), name);

    assertThat(state()).isEqualTo(after);
  }

  /** As the command of release 0.6.0 sends it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE /v1/issuers/NAME",
        "PUT /v1/issuers/NAME {'url':'URL','audience':'NAME-later','rules':[RULE}]}"
      })
  void aLateCopyOfATrustThatHasNoKeyUndoesNoLaterChange(String later) {
    String trust = "PUT /v1/issuers/NAME {'url':'URL','audience':'NAME-first','rules':[RULE}]}";
    assertThat(sendWithoutKey(trust).status()).isEqualTo(200);
    assertThat(sendWithoutKey(trust).status()).as("a retry").isEqualTo(200);
    assertThat(sendWithoutKey(later).status()).isEqualTo(200);
    List<Object> after = state();

    Http.Response late = sendWithoutKey(trust);
    assertThat(state()).isEqualTo(after);
    assertThat(late.status()).isEqualTo(409);
    assertThat(late.detail()).containsIgnoringCase(IDEMPOTENCY_KEY);
    must(trust);
    assertThat(state()).isNotEqualTo(after);
  }

  private Http.Response sendWithoutKey(String call) {
    List<String> parts = parts(filled(call));
    return admin.send(parts.get(0), parts.get(1), parts.get(2));
  }

  @ParameterizedTest
  @MethodSource("writesOfSeveralItems")
  void anInvalidLastItemLeavesAllAsItWas(Write write) {
    List<String> parts = parts(write.call());
    String call = parts.get(0) + " " + parts.get(1) + " " + write.invalid();

    assertThat(send(follower.http, call, name).status()).isEqualTo(400);
    assertThat(follower.changes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"(unconfirmed),closes", "(withdrawn),closes", "(withdrawn),after"})
  void aBatchOfGrantsThatIsRefusedClosesNoHold(String reference, String field) throws Exception {
    must("POST /v1/holds/lift {'hold':HOLD}");
    hold = must("POST /v1/holds {" + ANN + ",'case':'" + reference + "','reason':'r'}");
    String batch = "POST /v1/grants/batch {'grants':[{" + ANN + ",'" + field + "':HOLD},";
    Http confined =
        follower.http.as(
            cluster
                .files
                .issueToken(
                    "ward", Set.of(Role.GRANT), Apps.only(List.of(name)), Duration.ofDays(1))
                .text());
    List<String> tooMany =
        IntStream.range(0, 1_001)
            .mapToObj(i -> "{'patient':'other','app':'NAME','scope':'s" + i + "'}")
            .toList();

    assertThat(send(follower.http, batch + BAD + "]}", name).status()).isEqualTo(400);
    assertThat(send(confined, batch + "{'patient':'p','app':'a','scope':'s'}]}", name).status())
        .isEqualTo(403);
    assertThat(send(confined, batch + String.join(",", tooMany) + "]}", name).detail())
        .contains("past a limit");
    assertThat(follower.changes).isEmpty();

    assertThat(send(confined, batch + tooMany.getFirst() + "]}", name).status()).isEqualTo(200);
    assertThat(send(admin, "POST /v1/lookups {" + ANN + "}", name).json().has("hold")).isFalse();
  }

  @Test
  @KnownBug(name = "refused-batch-can-race-a-limit", failsWith = "the hold of a refused batch")
  void norDoesOneThatMeetsALimitOnlyAfterItsTrial() throws Exception {
    Token confined =
        cluster.files.issueToken(
            "ward", Set.of(Role.GRANT), Apps.only(List.of(name)), Duration.ofDays(1));
    String other = "{'patient':'other','app':'NAME','scope':'s%d'}";
    String toTheLimit =
        IntStream.range(0, 1_000).mapToObj(other::formatted).collect(Collectors.joining(","));
    follower.beforeSubmit =
        request -> {
          if (request.getLift().getRank() > 0) {
            must("POST /v1/grants/batch {'grants':[" + toTheLimit + "]}");
          }
        };
    String batch = "POST /v1/grants/batch {'grants':[{" + ANN + ",'closes':HOLD},%s]}";
    Http.Response reply;
    try {
      reply = send(follower.http.as(confined.text()), batch.formatted(other.formatted(-1)), name);
    } finally {
      follower.beforeSubmit = _ -> {};
    }

    if (reply.status() != 200) {
      assertThat(reply.detail()).contains("past a limit");
      assertThat(send(admin, "POST /v1/lookups {" + ANN + "}", name).json().has("hold"))
          .as("the hold of a refused batch")
          .isTrue();
    }
  }

  @Test
  @KnownBug(name = "future-epoch-grants-after-revoke", failsWith = "the copy of a refused request")
  void aCopyOfARequestThatGuessedAnEpochUndoesNoRevoke() {
    must("POST /v1/holds/lift {'hold':HOLD}");
    assertThat(sendWithoutKey(GRANT_AGAIN).status()).isEqualTo(409);
    must(REVOKE);

    assertThat(sendWithoutKey(GRANT_AGAIN).status())
        .as("the copy of a refused request")
        .isEqualTo(409);
  }

  private List<Object> state() {
    Server node = requireNonNull(cluster.servers.get("n1"));
    List<Object> state = new ArrayList<>();
    node.service()
        .settings()
        .forEach((key, value) -> {
          if (key.matches("(issuer[.]|set-aside/|archive).*")) {
            state.add(key + value);
          }
        });
    state.add(admin.get("/v1/registry").json().path("declared"));
    state.add(send(admin, "POST /v1/lookups {" + ANN + "}", name).json());
    state.add(admin.post("/v1/holds/list", "{}").json().findValues("id"));
    state.add(send(admin, "POST /v1/consent-records/read {'keys':['NAME']}", name).json());
    state.add(admin.post("/v1/erasures/report", "{}").json().path("stores"));
    return state;
  }
}
