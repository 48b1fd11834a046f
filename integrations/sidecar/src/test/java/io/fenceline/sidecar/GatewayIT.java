package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.base.Ticket;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A service that names no tickets, behind a sidecar that takes them from access tokens. */
class GatewayIT {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final List<String> ASKED = new CopyOnWriteArrayList<>();
  private static final List<JWK> PUBLISHED = new CopyOnWriteArrayList<>();

  private static TestCluster cluster;
  private static HttpServer service;
  private static Child sidecar;
  private static RSAKey key;
  private static int port;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    key = new RSAKeyGenerator(2_048).keyID("k").generate();
    PUBLISHED.add(key);
    service =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    service.setExecutor(Executors.newCachedThreadPool());
    service.createContext("/", GatewayIT::answer);
    service.start();
    port = FreePorts.one();
    int behind = service.getAddress().getPort();
    sidecar =
        Child.java(
            directory.resolve("sidecar.log"),
            SidecarCommand.class.getName(),
            "--host-dir=" + cluster.addHost("host").directory(),
            "--name=gateway",
            "--owner=tests",
            "--service-port=" + behind,
            "--direct",
            "--port=" + port,
            "--pass-writes",
            "--issuer=https://login",
            "--audience=fhir",
            "--jwks=http://127.0.0.1:" + behind + "/keys",
            "--open-path=/metadata");
    sidecar.awaitOutput("holds a lease");
  }

  @AfterAll
  static void stop() throws Exception {
    sidecar.close();
    service.stop(0);
    cluster.close();
  }

  private static void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    ASKED.add(path);
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write(
              (path.equals("/keys") ? new JWKSet(PUBLISHED).toString() : "secret").getBytes(UTF_8));
      if ("full".equals(exchange.getRequestURI().getQuery())) {
        exchange.getResponseBody().write(new byte[1_500_000]);
      }
      for (int i = 0; path.equals("/download") && i < 10_000; i++) {
        exchange.getResponseBody().write(new byte[65_536]);
      }
    }
  }

  @Test
  void aTokenReadsAndWritesUntilItsGrantIsRevoked() throws Exception {
    String token = signed(claims("ann"), key);
    for (String method : List.of("GET", "GET", "PUT")) {
      assertThat(send(method, "/Patient/1", token)).isEqualTo("200 secret");
    }
    try (InputStream download =
        HTTP.send(request("GET", "/download", token), BodyHandlers.ofInputStream()).body()) {
      assertThat(download.readNBytes(6)).asString(UTF_8).isEqualTo("secret");
      cluster.revoke("ann", "labs");
      assertThatIOException()
          .isThrownBy(() -> download.transferTo(OutputStream.nullOutputStream()));
    }
    for (String method : List.of("GET", "PUT")) {
      assertThat(send(method, "/late", token)).startsWith("401").contains("revoked");
    }
    assertThat(ASKED).doesNotContain("/late");
  }

  @Test
  void noOtherTokenReachesTheService() throws Exception {
    for (String token :
        List.of(
            "",
            "garbage",
            new PlainJWT(claims("bob").build()).serialize(),
            signed(claims("bob"), new RSAKeyGenerator(2_048).generate()),
            signed(claims("bob").issuer("https://other"), key),
            signed(claims("bob").audience("other"), key),
            signed(claims("bob").claim("exp", 1), key),
            signed(claims("bob").claim("exp", null), key),
            signed(claims("bob").claim("exp", Instant.now().getEpochSecond()), key),
            signed(claims("bob").claim("cnf", Map.of("jkt", "a key's hash")), key),
            signed(claims("bob").claim("fenceline_tickets", Map.of("labs", "none")), key))) {
      assertThat(send("GET", "/closed", token)).startsWith("401");
    }
    assertThat(send("GET", "/closed", signed(claims("bob").claim("fenceline_tickets", null), key)))
        .startsWith("403");
    assertThat(ASKED).doesNotContain("/closed");
  }

  @Test
  void aTokenOfAnotherClusterOrOfARetiredKeyIsToBeReplaced() throws Exception {
    var foreign = Map.of("labs", new Ticket(1, 0, 0, 0).toString());
    assertThat(send("GET", "/old", signed(claims("cy").claim("fenceline_tickets", foreign), key)))
        .startsWith("401");
    var retired =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID("retired").build(),
            claims("cy").build());
    retired.sign(new RSASSASigner(key));
    for (int repeat = 0; repeat < 10; repeat++) {
      assertThat(send("GET", "/old", retired.serialize())).startsWith("401");
    }
  }

  @Test
  void aNewKeyWorksAtOnceThoughARetiredOneHasJustUsedUpTheFetches() throws Exception {
    RSAKey next = new RSAKeyGenerator(2_048).keyID("next").generate();
    String valid = signed(claims("eve"), next, "next");
    String retired = signed(claims("eve"), key, "retired");
    Thread.sleep(2_500);
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(send("GET", "/old", retired)).startsWith("401");
    }

    PUBLISHED.add(next);

    assertThat(send("GET", "/new", valid)).isEqualTo("200 secret");
  }

  @Test
  void aTokenMayHaveManyTickets() throws Exception {
    Map<String, String> tickets = new HashMap<>();
    for (int i = 0; i < 200; i++) {
      tickets.put("scope-" + i, cluster.grant("fay", "scope-" + i).toString());
    }

    assertThat(send("GET", "/many", signed(claims("fay").claim("fenceline_tickets", tickets), key)))
        .isEqualTo("200 secret");
  }

  @Test
  void aRequestThatIsRefusedForItsHeadersOccupiesNoThreadOfTheService() throws Exception {
    String token = signed(claims("di"), key);
    var resuming =
        HttpRequest.newBuilder(request("GET", "/resumed", token), (_, _) -> true)
            .header("fenceline-leave-out", "held")
            .header("fenceline-resume-after", "0".repeat(64));
    assertThat(HTTP.send(resuming.build(), BodyHandlers.ofString()).statusCode()).isEqualTo(409);
    assertThat(ASKED).doesNotContain("/resumed");
  }

  @Test
  void onlyAnOpenPathAndAPreflightNeedNone() throws Exception {
    assertThat(send("GET", "/metadata?_format=json", "")).isEqualTo("200 secret");
    assertThat(send("GET", "/metadata/../Patient/1", "")).startsWith("401");
    assertThat(send("PUT", "/metadata", "")).startsWith("401");
    assertThat(send("OPTIONS", "/Patient/1", "")).startsWith("200").doesNotContain("secret");
  }

  @Test
  void anOpenPathMayBeLarge() throws Exception {
    assertThat(send("GET", "/metadata?full", "").substring(0, 3))
        .as("the open path's status")
        .isEqualTo("200");
  }

  private static JWTClaimsSet.Builder claims(String patient) {
    return new JWTClaimsSet.Builder()
        .issuer("https://login")
        .audience("fhir")
        .claim("exp", Instant.now().plusSeconds(3_600).getEpochSecond())
        .claim("fenceline_tickets", Map.of("labs", cluster.grant(patient, "labs").toString()));
  }

  private static String signed(JWTClaimsSet.Builder claims, RSAKey by) throws Exception {
    return signed(claims, by, "k");
  }

  private static String signed(JWTClaimsSet.Builder claims, RSAKey by, String id) throws Exception {
    var token =
        new SignedJWT(new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(id).build(), claims.build());
    token.sign(new RSASSASigner(by));
    return token.serialize();
  }

  private static HttpRequest request(String method, String path, String token) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    return (token.isEmpty() ? request : request.header("authorization", "Bearer " + token)).build();
  }

  private static String send(String method, String path, String token) throws Exception {
    var response = HTTP.send(request(method, path, token), BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }
}
