package io.fenceline.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.data.Ticketed;
import io.fenceline.export.ExportServer;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Credential;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.SlowReader;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Node example behind a sidecar, each in a process of its own. */
class SidecarIT {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static Child service;
  private static Child sidecar;
  private static TestHost host;
  private static int servicePort;
  private static int proxyPort;
  private static int apiPort;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(directory, 1);
    host = cluster.addHost("host");
    servicePort = FreePorts.one();
    proxyPort = FreePorts.one();
    apiPort = FreePorts.one();
    // One test opens a guard in this JVM, which also plays the readers.
    Gate.declare(
        "file:" + directory, "address:127.0.0.1:" + proxyPort, "address:127.0.0.1:" + apiPort);
    String script = System.getProperty("fenceline.home") + "/examples/node/service.mjs";
    service =
        Child.start(
            directory.resolve("node.log"),
            List.of("node", script, "" + servicePort, "" + directory));
    service.awaitOutput("listening");
    sidecar =
        startSidecar(
            "node-records",
            "--port=" + proxyPort,
            "--api-port=" + apiPort,
            "--self-reported-permits");
  }

  @AfterAll
  static void stop() throws Exception {
    service.close();
    sidecar.close();
    cluster.close();
  }

  @Test
  void aNodeServiceAppearsInReceiptsAndStopsServing() throws Exception {
    store("ann", 5);
    var before = send(proxyPort, "GET", "/records/ann?key=k", "").get();
    assertThat(before.body()).isEqualTo("xxxxx");
    assertThat(before.headers().firstValue("fenceline-tickets")).isEmpty();

    Receipt receipt = cluster.revoke("ann", "labs");
    assertThat(receipt.components()).map(Component::name).contains("node-records");
    cluster.grant("ann", "labs");
    assertAnswer(proxyPort, "GET", "/records/ann?key=k", "", 403, "revoked");
  }

  @Test
  void theNodeServiceNeedsItsReadersOwnGrantToo() throws Exception {
    store("viewed", 5);
    assertThat(send(proxyPort, "GET", "/records/viewed?key=k", "").get().body()).isEqualTo("xxxxx");
    assertAnswer(proxyPort, "GET", "/records/viewed?key=guess", "", 404, "withheld");
    assertAnswer(proxyPort, "GET", "/records/viewed", "", 404, "withheld");
    cluster.revoke("viewed", "viewer");
    assertAnswer(proxyPort, "GET", "/records/viewed?key=k", "", 403, "revoked");
  }

  @Test
  void aFrozenServiceNeitherHoldsTheReceiptNorAnswersLate() throws Exception {
    store("bob", 5);
    service.signal("STOP");
    var late = send(proxyPort, "GET", "/records/bob?key=k", "");
    try {
      cluster.revoke("bob", "labs");
      assertThat(late).isNotDone();
    } finally {
      service.signal("CONT");
    }
    assertThat(late.get().statusCode()).isEqualTo(403);
  }

  @Test
  void aRevokeStopsAnExportToASlowReader() throws Exception {
    store("cy", 30_000_000);
    try (var reader = new SlowReader(proxyPort, "/records/cy?key=k")) {
      int held = reader.held();
      cluster.revoke("cy", "labs");
      assertThat(reader.readUntilReset()).isLessThanOrEqualTo(held);
    }
  }

  @Test
  void overTlsARevokeDoesNotWaitForTheSlowReaderEither() throws Exception {
    Path keys = cluster.nodes().getFirst().keys();
    Path certificate = keys.resolve(Credential.CERTIFICATE_FILE);
    Path key = keys.resolve(Credential.KEY_FILE);
    var trust =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(certificate.toFile());
    int port = FreePorts.one();
    store("hal", 30_000_000);
    try (Child secure =
            startSidecar(
                "secure", "--port=" + port, "--certificate=" + certificate, "--key=" + key);
        var reader =
            new SlowReader(port, "/records/hal?key=k", ((JdkSslContext) trust.build()).context())) {
      int held = reader.held();
      Receipt receipt = cluster.revoke("hal", "labs");
      assertThat(reader.readUntilReset()).isLessThanOrEqualTo(held);
      assertThat(receipt.lastStale()).isBefore(receipt.accepted().latest().plusSeconds(2));
      secure.process().destroy();
      assertThat(secure.process().waitFor()).as("stopped by SIGTERM alone").isEqualTo(128 + 15);
    }
  }

  @Test
  void theProxyPassesOnlyWhatTheServiceHasLabelled() throws Exception {
    assertAnswer(proxyPort, "GET", "/health", "", 200, "ok");
    assertAnswer(proxyPort, "GET", "/records/absent?key=k", "", 404, "no fenceline-tickets header");
    assertAnswer(proxyPort, "PUT", "/records/ann?key=k", "x", 405, "cannot guard a write");
    store("dee", 5);
    Files.writeString(directory.resolve("dee.ticket"), "nonsense");
    assertAnswer(proxyPort, "GET", "/records/dee?key=k", "", 502, "not a ticket");
    Files.writeString(directory.resolve("dee.ticket"), new Ticket(1, 0, 0, 0).toString());
    assertAnswer(proxyPort, "GET", "/records/dee?key=k", "", 502, "cluster");
    Files.writeString(directory.resolve("dee.ticket"), "");
    assertAnswer(proxyPort, "GET", "/records/dee?key=k", "", 502, "no fenceline-tickets header");
  }

  @Test
  void aPermitThatIsNeverGivenBackHoldsTheReceiptUntilItsLimit() throws Exception {
    String request = permitRequest(cluster.grant("eve", "labs"));
    long askedNanos = System.nanoTime();
    assertAnswer(apiPort, "POST", "/v1/permits", request, 201, "permit");
    cluster.revoke("eve", "labs");
    assertThat(Duration.ofNanos(System.nanoTime() - askedNanos))
        .isGreaterThan(Duration.ofSeconds(2));
    assertAnswer(apiPort, "POST", "/v1/permits", request, 403, "revoked");
    assertAnswer(apiPort, "POST", "/v1/find-revoked", request, 200, "{\"revoked\":[0]}");
  }

  @Test
  void aTicketFromBeforeARestoreNeverPassesForOneThatIsNotRevoked() throws Exception {
    String tickets =
        "\"tickets\":[\"%s\",\"%s\"]"
            .formatted(cluster.grant("fay", "restored"), new Ticket(1, 0, 0, 0));

    assertAnswer(apiPort, "POST", "/v1/find-revoked", "{" + tickets + "}", 400, "before a restore");
    assertAnswer(
        apiPort,
        "POST",
        "/v1/find-revoked",
        "{" + tickets + ",\"list_foreign\":true}",
        200,
        "\"foreign\":[1]");
  }

  @Test
  void aSidecarThatTakesACallersWordSaysSoInReceipts() {
    cluster.grant("ida", "labs");
    assertThat(cluster.revoke("ida", "labs").components())
        .filteredOn(component -> component.name().equals("node-records"))
        .map(Component::enforcement)
        .containsExactly("self-reported");
  }

  @Test
  void aPermitIsHeldOverNoProcessButTheCallers() throws Exception {
    String request =
        "{\"tickets\":[\"%s\"],\"pid\":%d}"
            .formatted(cluster.grant("jo", "labs"), service.process().pid());
    assertAnswer(apiPort, "POST", "/v1/permits", request, 400, "must be the calling process");
  }

  @Test
  void aPermitThatIsGivenBackHoldsNothing() throws Exception {
    String request = permitRequest(cluster.grant("fay", "labs"));
    long askedNanos = System.nanoTime();
    String answer = send(apiPort, "POST", "/v1/permits", request).get().body();
    String permit = new ObjectMapper().readTree(answer).get("permit").asText();
    assertAnswer(apiPort, "DELETE", "/v1/permits/" + permit, "", 204, "");
    cluster.client().revoke(Targets.grant("fay", TestCluster.APP, "labs")).await();
    assertThat(Duration.ofNanos(System.nanoTime() - askedNanos)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void badCallsAreAnsweredWithTheCause() throws Exception {
    String noLimit = "{\"tickets\":[\"" + cluster.grant("gus", "labs") + "\"]}";
    assertAnswer(apiPort, "GET", "/v1/ready", "", 200, "position");
    assertAnswer(apiPort, "POST", "/v1/permits", noLimit, 400, "receiver_limit_millis");
    assertAnswer(apiPort, "POST", "/v1/permits", "{\"tickets\":[]}", 400, "at least one");
    assertAnswer(apiPort, "POST", "/v1/permits", "{\"tickets\":[7]}", 400, "tickets[0]");
    assertAnswer(apiPort, "POST", "/v1/permits", "{", 400, "not JSON");
    assertAnswer(apiPort, "POST", "/v2/permits", noLimit, 404, "version 1");
  }

  @Test
  void theApiAnswersNoOtherUserUnlessItIsNamed(@TempDir Path exports) throws Exception {
    assumeTrue(Caller.ownUser() == 0, "only root can start another user's process");
    int port = FreePorts.one();
    try (Child own =
        startSidecar(
            "users",
            "--port=" + FreePorts.one(),
            "--api-port=" + port,
            "--api-user=4001",
            "--export-dir=" + exports)) {
      String files = "http://127.0.0.1:" + port + "/v1/files";
      assertThat(curlAs(4002, "-d", "{\"name\":\"a\"}", files))
          .contains("--api-user")
          .endsWith("401");
      assertThat(curlAs(4002, "--interface", "127.0.0.2", "-d", "{\"name\":\"a\"}", files))
          .endsWith("401");
      assertThat(curlAs(4002, "http://127.0.0.1:" + apiPort + "/v1/ready")).endsWith("401");
      assertThat(curlAs(4001, "-d", "{\"name\":\"a\"}", files)).endsWith("201");
    }
  }

  @Test
  void aFileLeavesOutHeldRecordsOnlyOnRequest(@TempDir Path exports) throws Exception {
    String records =
        "{\"records\":[{\"tickets\":[\"%s\"],\"data\":\"YQ==\"},{\"tickets\":[\"%s\"],\"data\":\"Yg==\"}]}"
            .formatted(cluster.grant("held", "labs"), cluster.grant("free", "labs"));
    cluster.client().hold(Targets.grant("held", TestCluster.APP, "labs"), "case", "doubt").get();
    try (Guard guard = host.guard("files");
        var api =
            new LocalApi(
                guard,
                Set.of(Caller.ownUser()),
                false,
                new FileExports(guard, exports, Handles.IDLE_TIMEOUT));
        var server = ExportServer.onLoopback(guard, 0, api)) {
      int port = server.port();
      Gate.declare("address:127.0.0.1:" + port);
      assertAnswer(port, "POST", newFile(port, "{\"name\":\"whole\"}"), records, 503, "held");
      String partial = newFile(port, "{\"name\":\"partial\",\"leave_out_held\":true}");
      assertAnswer(port, "POST", partial, records, 204, "");
      assertAnswer(port, "POST", partial + "/finish", "", 200, "{\"left_out\":1,\"held\":1}");
    }
    assertThat(exports.resolve("partial")).hasContent("b");
  }

  private static String newFile(int port, String body) throws Exception {
    return "/v1/files/" + send(port, "POST", "/v1/files", body).get().body().split("\"", -1)[3];
  }

  @Test
  void theApiAnswersNotEvenRootUnlessItIsNamed() throws Exception {
    Guard guard = host.guard("strangers");
    var files = new FileExports(guard, null, Handles.IDLE_TIMEOUT);
    try (var api = new LocalApi(guard, Set.of(Caller.ownUser() + 1), false, files);
        var server = ExportServer.onLoopback(guard, 0, api)) {
      Gate.declare("address:127.0.0.1:" + server.port());
      assertAnswer(server.port(), "GET", "/v1/ready", "", 401, "own user");
    }
  }

  @Test
  void aFileWithMoreTicketsThanFitIsRefusedAndTheOthersGoOn() throws Exception {
    var files = new FileExports(host.guard("limited"), directory, Handles.IDLE_TIMEOUT, () -> 0, 3);
    var rows =
        Stream.of("a", "b", "c", "d")
            .map(scope -> Ticketed.of(cluster.grant("many", scope), new byte[] {'x'}))
            .toList();
    String first = files.create("first", null);
    String second = files.create("second", null);
    files.write(first, rows.subList(0, 2), new BitSet());

    assertThatThrownBy(() -> files.write(second, rows.subList(2, 4), new BitSet()))
        .hasMessageContaining("3 different tickets");

    files.write(first, rows.subList(0, 3), new BitSet());
    assertThat(files.finish(first)).isZero();
    assertThat(directory.resolve("first")).hasContent("xxxxx");
  }

  private static String curlAs(int user, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("setpriv", "--reuid=" + user, "curl", "-s", "-w", "%{http_code}"));
    command.addAll(List.of(arguments));
    try (Child curl = Child.start(directory.resolve("curl.log"), command)) {
      curl.finish();
      return curl.output();
    }
  }

  private static Child startSidecar(String name, String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--host-dir=" + host.directory(), "--name=" + name, "--owner=tests"));
    arguments.add("--service-port=" + servicePort);
    arguments.add("--direct");
    Child child =
        Child.java(
            directory.resolve(name + ".log"), SidecarCommand.class.getName(), arguments.toArray());
    child.awaitOutput("holds a lease");
    return child;
  }

  private static String permitRequest(Ticket ticket) {
    return "{\"tickets\":[\"" + ticket + "\"],\"receiver_limit_millis\":2000}";
  }

  private static void store(String patient, int bytes) throws Exception {
    Files.writeString(directory.resolve(patient + ".data"), "x".repeat(bytes));
    Files.writeString(
        directory.resolve(patient + ".ticket"), cluster.grant(patient, "labs") + "\n");
    Files.writeString(
        directory.resolve(patient + ".k.reader"), cluster.grant(patient, "viewer") + "\n");
  }

  private static void assertAnswer(
      int port, String method, String path, String body, int status, String text) throws Exception {
    var response = send(port, method, path, body).get();
    assertThat(response.body()).contains(text).doesNotContain("xxxxx");
    assertThat(response.statusCode()).isEqualTo(status);
  }

  private static CompletableFuture<HttpResponse<String>> send(
      int port, String method, String path, String body) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
