package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.DocExamples;
import io.fenceline.testkit.SlowReader;
import io.fenceline.testkit.TestCluster;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sidecar's reverse proxy: what it passes on, and how it does behind a real nginx. */
class ProxyIT {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final int DOWNLOAD_BYTES = 50_000_000;
  private static final int PROXIED_BYTES = 1 << 20;
  private static final int STUCK_BYTES = 12_000;

  /** What nginx and its reader may hold beside their sockets' buffers, whose sizes Linux picks. */
  private static final int OWN_BUFFER_BYTES = 1_000_000;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static HttpServer service;
  private static Child sidecar;
  private static int port;
  private static Path hostDirectory;

  // What the service answers next.
  private static volatile String label = "";
  private static volatile byte[] body = {};

  private static volatile HttpHandler script = HttpExchange::close;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(directory, 1);
    service =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    service.setExecutor(Executors.newCachedThreadPool());
    service.createContext("/", ProxyIT::answer);
    service.createContext("/script", exchange -> script.handle(exchange));
    service.start();
    port = FreePorts.one();
    hostDirectory = cluster.addHost("host").directory();
    sidecar = startSidecar("records", service.getAddress().getPort(), port, "--direct");
  }

  private static Child startSidecar(String name, int servicePort, int own, String option)
      throws Exception {
    Child child =
        Child.java(
            directory.resolve(name + ".log"),
            SidecarCommand.class.getName(),
            "--host-dir=" + hostDirectory,
            "--name=" + name,
            "--owner=tests",
            "--service-port=" + servicePort,
            "--port=" + own,
            option);
    child.awaitOutput("holds a lease");
    return child;
  }

  @AfterAll
  static void stop() throws Exception {
    sidecar.close();
    service.stop(0);
    cluster.close();
  }

  @Test
  void headAndPostSearchesAreGuardedReads() throws Exception {
    serve(cluster.grant("ann", "labs").toString(), "result");
    var head = send(port, "HEAD", "/Patient/1", "");
    assertThat(head.statusCode()).isEqualTo(200);
    assertThat(head.headers().firstValue("content-length")).hasValue("6");
    assertThat(send(port, "POST", "/Patient/_search", "name=ann ").body())
        .isEqualTo("name=ann result");
    assertThat(send(port, "POST", "/Patient", "{}").statusCode()).isEqualTo(405);

    cluster.revoke("ann", "labs");
    assertThat(send(port, "HEAD", "/Patient/1", "").statusCode()).isEqualTo(403);
    assertThat(send(port, "POST", "/Patient/_search", "name=ann").statusCode()).isEqualTo(403);
  }

  @Test
  void aWriteReachesTheServiceOnceAndOnlyUnderCurrentTickets() throws Exception {
    String ticket = cluster.grant("writer", "labs").toString();
    String gone = cluster.grant("gone", "labs").toString();
    cluster.revoke("gone", "labs");
    List<String> stored = new CopyOnWriteArrayList<>();
    script =
        exchange -> {
          String text = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          String named = exchange.getRequestHeaders().getFirst(Tickets.HEADER);
          stored.add(text);
          if (text.equals("crash")) {
            throw new IOException("the server drops the connection");
          }
          try (exchange) {
            begin(
                exchange, 201, text.equals("of another") ? gone : named, "secret".getBytes(UTF_8));
          }
        };
    int own = FreePorts.one();
    try (Child _ = startSidecar("writes", service.getAddress().getPort(), own, "--pass-writes")) {
      assertThat(put(own, ticket, "first")).isEqualTo("201 secret");
      assertThat(put(own, ticket, "crash")).startsWith("502").contains("outcome-unknown");
      assertThat(put(own, ticket, "of another")).startsWith("201").doesNotContain("secret");
      assertThat(put(own, ticket + "," + gone, "revoked")).startsWith("403");
      assertThat(put(own, "none", "unnamed")).startsWith("400");
      assertThat(send(own, "DELETE", "/script", "").statusCode()).isEqualTo(400);
    }
    assertThat(stored).containsExactly("first", "crash", "of another");
  }

  private static String put(int to, String tickets, String text) throws Exception {
    var asked =
        HttpRequest.newBuilder(request(to, "PUT", "/script", text), (name, value) -> true)
            .header(Tickets.HEADER, tickets);
    var response = HTTP.send(asked.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }

  /**
   * The service is a bare socket, so that each answer comes in one piece and takes the quick path.
   */
  @Test
  void whatIsStuckOnItsWayToAReaderOrToTheServiceIsDroppedByTheReceipt() throws Exception {
    int own = FreePorts.one();
    var loopback = InetAddress.getLoopbackAddress();
    try (var bare = new ServerSocket();
        var reader = new Socket()) {
      bare.setReceiveBufferSize(1);
      bare.bind(new InetSocketAddress(loopback, FreePorts.one()));
      try (Child proxy = startSidecar("stuck", bare.getLocalPort(), own, "--pass-writes")) {
        reader.setReceiveBufferSize(1);
        reader.connect(new InetSocketAddress(loopback, own));
        String head =
            "HTTP/1.1 200 OK\r\nconnection: close\r\nfenceline-tickets: %s\r\ncontent-length: %d\r\n\r\n";
        for (String text : List.of("!", "x".repeat(STUCK_BYTES))) {
          reader.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
          try (Socket link = bare.accept()) {
            new BufferedReader(new InputStreamReader(link.getInputStream(), UTF_8)).readLine();
            link.getOutputStream()
                .write(
                    (head.formatted(cluster.grant("stuck", "read"), text.length()) + text)
                        .getBytes(UTF_8));
          }
          proxy.await("the answer", () -> reader.getInputStream().available() > 0);
          if (text.equals("!")) {
            assertThat(reader.getInputStream().read(new byte[1_000])).isPositive();
          }
        }
        assertCutByTheRevoke(reader, "read");

        String ticket = cluster.grant("stuck", "write").toString();
        var write = Threads.submit(() -> put(own, ticket, "x".repeat(STUCK_BYTES)));
        try (Socket link = bare.accept()) {
          proxy.await("the write", () -> link.getInputStream().available() > 0);
          assertCutByTheRevoke(link, "write");
        }
        assertThat(write.get()).startsWith("502");
      }
    }
  }

  private static void assertCutByTheRevoke(Socket stalled, String scope) throws IOException {
    cluster.revoke("stuck", scope);
    int held = stalled.getInputStream().available();
    var late = new Counter();
    assertThatIOException().isThrownBy(() -> stalled.getInputStream().transferTo(late));
    assertThat(late.bytes).isLessThanOrEqualTo(held).isLessThan(STUCK_BYTES);
  }

  @Test
  void aChallengeIsPassedOnWithoutItsBody() throws Exception {
    serve("", "secret");
    var response = send(port, "GET", "/private", "");
    assertThat(response.statusCode()).isEqualTo(401);
    assertThat(response.headers().allValues("www-authenticate"))
        .containsExactly("Bearer realm=\"a\"");
    assertThat(response.body()).doesNotContain("secret");
  }

  @Test
  void oneRevokedLineOfThousandsIsLeftOutAndTheReadersRevokeStopsAll() throws Exception {
    var grants = IntStream.range(0, 5_000).mapToObj(i -> Grant.of("p" + i, "app", "bulk")).toList();
    List<String> tickets = cluster.client().grantBatch(grants, true).get().tickets();
    serve(
        "per-line, " + cluster.grant("reader", "bulk"),
        IntStream.range(0, 5_000)
            .mapToObj(i -> tickets.get(i) + "\t" + i + "\n")
            .collect(Collectors.joining()));
    cluster.revoke("p77", "bulk");
    assertThat(send(port, "GET", "/", "").body().lines())
        .hasSize(5_000)
        .doesNotContain("77")
        .endsWith("4999", "{\"fenceline_left_out\":1}");

    cluster.revoke("reader", "bulk");
    assertThat(send(port, "GET", "/", "").statusCode()).isEqualTo(403);
    serve("per-line", "secret\n");
    assertThat(send(port, "GET", "/", "").body()).contains("line 1").doesNotContain("secret");
  }

  @Test
  void aHeldResponseIsRefusedUntilTheLiftAndHeldLinesAreLeftOutOnRequest() throws Exception {
    String held = cluster.grant("held", "labs").toString();
    var hold =
        cluster
            .client()
            .hold(Targets.grant("held", TestCluster.APP, "labs"), "case", "doubt")
            .get();
    serve(held, "secret");
    assertThat(send(port, "GET", "/", "").body()).contains("503", "held").doesNotContain("secret");
    serve("per-line", held + "\tsecret\n" + cluster.grant("free", "labs") + "\trow\n");
    assertThat(send(port, "GET", "/", "").statusCode()).isEqualTo(503);
    assertThat(get("fenceline-leave-out", "held").body())
        .isEqualTo("row\n{\"fenceline_left_out\":1,\"fenceline_held\":1}\n");
    cluster.client().lift(hold.id(), "cleared").get();
    sidecar.await("the lift", () -> send(port, "GET", "/", "").body().equals("secret\nrow\n"));
  }

  @Test
  void aProxyThatIsNotKnownToBeBoundedGetsNoLargeDownload() throws Exception {
    int front = FreePorts.one();
    int own = FreePorts.one();
    String server =
        "server { listen 127.0.0.1:%d; location / { proxy_pass http://127.0.0.1:%d; } }";
    String ticket = cluster.grant("proxied", "labs").toString();
    try (Child plain =
            startSidecar("plain", service.getAddress().getPort(), own, "--kind=service");
        Child nginx = startNginx(server.formatted(front, own), front)) {
      serve(ticket, "x".repeat(PROXIED_BYTES));
      assertThat(send(front, "GET", "/", "").body().length()).isEqualTo(PROXIED_BYTES);
      serve(ticket, "x".repeat(PROXIED_BYTES + 1));
      assertThat(send(front, "GET", "/", "").statusCode()).isEqualTo(421);
      // Since 1.29.7, nothing tells a request of nginx's from this one.
      assertThat(send(own, "GET", "/", "").body()).contains("--direct");
    }
    assertThat(get("x-forwarded-for", "192.0.2.1").body()).contains("Fenceline-Proxy: bounded");
    serve("per-line", (ticket + "\t" + "x".repeat(999) + "\n").repeat(2_000));
    assertThatIOException().isThrownBy(() -> get("via", "1.1 gateway"));
  }

  private static HttpResponse<String> get(String header, String value) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/")).header(header, value);
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Test
  void aDefaultNginxDoesNotFinishADownloadAfterTheReceipt() throws Exception {
    int front = FreePorts.one();
    String server =
        "server { listen 127.0.0.1:%d; location / { proxy_pass http://127.0.0.1:%d; proxy_set_header Fenceline-Proxy bounded; } }";
    try (Child nginx = startNginx(server.formatted(front, port), front)) {
      serve(cluster.grant("bob", "labs").toString(), "x".repeat(DOWNLOAD_BYTES));
      assertThat(send(front, "GET", "/", "").body().length()).isEqualTo(DOWNLOAD_BYTES);

      var late = new Counter();
      long queued = -1;
      // Not the last connection, whose receive buffer the kernel may have grown to 32 MiB.
      try (var fresh = HttpClient.newHttpClient();
          InputStream download =
              fresh
                  .send(request(front, "GET", "/", ""), HttpResponse.BodyHandlers.ofInputStream())
                  .body()) {
        // Time enough for an nginx that buffers to take it all.
        Thread.sleep(3_000);
        Wait.until(
            "the sidecar's own socket to back up",
            Duration.ofMinutes(1),
            () -> queuedIn("sport = :" + port) > 0);
        long earlier;
        do {
          earlier = queued;
          Thread.sleep(1_000);
          queued = queuedBeyondTheSidecar(front);
        } while (queued != earlier);
        cluster.revoke("bob", "labs");
        assertThatThrownBy(() -> download.transferTo(late)).isInstanceOf(IOException.class);
      }
      System.out.println("read after the receipt, behind a default nginx: " + late.bytes);
      System.out.println("in the kernel's buffers before it: " + queued);
      assertThat(late.bytes).isLessThan(queued + OWN_BUFFER_BYTES);
    }
  }

  /** The bytes in nginx's sockets and its readers'. The sidecar must drop those in its own. */
  private static long queuedBeyondTheSidecar(int front) throws IOException {
    return queuedIn("sport = :%1$d or dport = :%1$d or dport = :%2$d".formatted(front, port));
  }

  private static long queuedIn(String sockets) throws IOException {
    return queuedIn("established", sockets);
  }

  private static long queuedIn(String state, String sockets) throws IOException {
    Process ss = new ProcessBuilder("ss", "-Htn", "state", state, sockets).start();
    try (BufferedReader rows = ss.inputReader()) {
      return rows.lines()
          .map(row -> row.strip().split("\\s+", 3))
          .mapToLong(row -> Long.parseLong(row[0]) + Long.parseLong(row[1]))
          .sum();
    }
  }

  @Test
  @KnownBug(name = "proxy-delivers-after-receipt", failsWith = "what the reader got")
  void aDefaultNginxDeliversNothingAfterTheReceipt() throws Exception {
    int front = FreePorts.one();
    String server =
        "server { listen 127.0.0.1:%d; location / { proxy_pass http://127.0.0.1:%d; } }";
    serve(cluster.grant("di", "labs").toString(), "x".repeat(PROXIED_BYTES));
    int behind = FreePorts.one();
    try (Child plain =
            startSidecar("late", service.getAddress().getPort(), behind, "--kind=service");
        Child nginx = startNginx(server.formatted(front, behind), front);
        var reader = new Socket(InetAddress.getLoopbackAddress(), front)) {
      InputStream download = reader.getInputStream();
      reader.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      nginx.await("the download", () -> download.available() > 10_000);
      Thread.sleep(1_000);
      // Once nginx has written it all, it closes its socket, which goes on sending.
      String own = "sport = :" + front;
      nginx.await(
          "more bytes in nginx's socket than the reader's can take",
          () -> queuedIn(own) + queuedIn("fin-wait-1", own) > PROXIED_BYTES / 2);
      cluster.revoke("di", "labs");
      int held = download.available();
      var late = new Counter();
      Throwable end = catchThrowable(() -> download.transferTo(late));
      assertThat(late.bytes).as("what the reader got before %s", end).isLessThanOrEqualTo(held);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDocumentedNginxDropsWhatAStalledReaderHasNotTaken(boolean isBounded) throws Exception {
    int behind = FreePorts.one();
    String name = "cy-" + isBounded;
    int front = FreePorts.one();
    Path page = Path.of(System.getProperty("fenceline.home"), "docs", "exports.md");
    String server =
        DocExamples.blocks(page, "nginx")
            .get(0)
            .replace(
                ":8080;",
                ":" + behind + (isBounded ? "; proxy_set_header Fenceline-Proxy bounded;" : ";"))
            .replace("listen 8000", "listen 127.0.0.1:" + front);
    serve(
        cluster.grant(name, "labs").toString(),
        "x".repeat(isBounded ? DOWNLOAD_BYTES : PROXIED_BYTES));
    try (Child plain =
            startSidecar(name, service.getAddress().getPort(), behind, "--kind=service");
        Child nginx = startNginx(server, front);
        var reader = new SlowReader(front, "/")) {
      int held = reader.held();
      cluster.revoke(name, "labs");
      Thread.sleep(5_000);
      assertThat(reader.readUntilReset()).isLessThanOrEqualTo(held);
    }
  }

  @Test
  void aServiceThatDiesBetweenTwoGzipMembersBreaksTheDownloadOff() throws Exception {
    var member = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(member)) {
      gzip.write((cluster.grant("gzip", "labs") + "\trow\n").getBytes(UTF_8));
    }
    CountDownLatch read = new CountDownLatch(1);
    script =
        exchange -> {
          exchange.getResponseHeaders().set("content-encoding", "gzip");
          begin(exchange, 200, "per-line", member.toByteArray());
          assertThatCode(read::await).doesNotThrowAnyException();
          throw new IOException("the server drops the connection");
        };
    try (InputStream rows = open("/script")) {
      assertThat(rows.readNBytes(4)).asString(UTF_8).isEqualTo("row\n");
      read.countDown();
      assertThatIOException().isThrownBy(rows::readAllBytes);
    }
  }

  @Test
  void aBodyThatEndsInsideAGzipHeaderBreaksTheDownloadOff() throws Exception {
    var member = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(member)) {
      gzip.write((cluster.grant("header", "labs") + "\trow\n").getBytes(UTF_8));
    }
    int whole = member.size();
    member.write(member.toByteArray());
    byte[] two = member.toByteArray();
    for (int length : List.of(whole + 1, whole + 3, whole + 9)) {
      answerWithGzip(Arrays.copyOf(two, length));
      assertBrokenOff();
    }
    answerWithGzip(two);
    try (InputStream rows = open("/script")) {
      assertThat(rows).hasContent("row\nrow\n");
    }
    two[whole]++;
    answerWithGzip(two);
    assertBrokenOff();
  }

  private static void answerWithGzip(byte[] bytes) {
    script =
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("content-encoding", "gzip");
            begin(exchange, 200, "per-line", bytes);
          }
        };
  }

  /** It fails with a status instead, if the proxy knew before it had sent a row. */
  private static void assertBrokenOff() throws InterruptedException {
    int status;
    try {
      var asked = request(port, "GET", "/script", "");
      status = HTTP.send(asked, HttpResponse.BodyHandlers.ofString()).statusCode();
    } catch (IOException brokenOff) {
      return;
    }
    assertThat(status).isGreaterThanOrEqualTo(500);
  }

  @Test
  void aContentCodingDoesNotShowThatABodyIsWhole() {
    for (String coding : List.of("gzip", "Identity")) {
      var headers = Map.of("content-encoding", coding).entrySet();
      assertThat(GuardingProxy.marksItsEnd(headers)).as(coding).isFalse();
    }
  }

  @Test
  void anEmptyAnswerMayNameGzip() throws Exception {
    for (int status : List.of(200, 304)) {
      script =
          exchange -> {
            try (exchange) {
              exchange.getResponseHeaders().set("content-encoding", "gzip");
              exchange.getResponseHeaders().set(Tickets.HEADER, "per-line");
              exchange.sendResponseHeaders(status, -1);
            }
          };
      var response =
          HTTP.send(request(port, "GET", "/script", ""), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(status);
      assertThat(response.body()).isEmpty();
    }
  }

  @Test
  void aRangeOfLinesCannotLeaveARevokedTicketBehind() throws Exception {
    String first = cluster.grant("first", "range") + ",";
    String rest = cluster.grant("second", "range") + "\tsecret\n";
    cluster.revoke("first", "range");
    script =
        exchange -> {
          try (exchange) {
            boolean part = exchange.getRequestHeaders().containsKey("range");
            exchange.getResponseHeaders().set("accept-ranges", "bytes");
            begin(
                exchange,
                part ? 206 : 200,
                "per-line",
                (part ? rest : first + rest).getBytes(UTF_8));
          }
        };
    var ranged =
        HttpRequest.newBuilder(request(port, "GET", "/script", ""), (name, value) -> true)
            .header("range", "bytes=" + first.length() + "-");
    var response = HTTP.send(ranged.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.body()).isEqualTo("# left out: 1\n");
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().map())
        .containsKey("fenceline-left-out")
        .doesNotContainKey("accept-ranges");
  }

  @Test
  void linesComeWithoutTheChecksumsOfTheServicesBytes() throws Exception {
    var ticket = cluster.grant("sums", "labs");
    List<String> sums = List.of("content-digest", "repr-digest", "digest", "content-md5", "etag");
    for (String tickets : List.of("per-line", ticket.toString())) {
      script =
          exchange -> {
            try (exchange) {
              sums.forEach(name -> exchange.getResponseHeaders().set(name, "sum"));
              begin(exchange, 200, tickets, (ticket + "\trecord\n").getBytes(UTF_8));
            }
          };
      var response = send(port, "GET", "/script", "");
      assertThat(response.body()).contains("record");
      assertThat(sums.stream().filter(response.headers().map()::containsKey))
          .isEqualTo(tickets.equals("per-line") ? List.of() : sums);
    }
  }

  @Test
  void aLastLineThatMayHaveBeenCutIsNotPassedOn() {
    var cut = new ByteArrayInputStream((cluster.grant("cut", "labs") + "\t12").getBytes(UTF_8));
    assertThatThrownBy(new TicketedLines(cut, false)::next).hasMessageContaining("cut short");
  }

  @Test
  void theServiceLearnsTheAddressThatTheReaderUsed() throws Exception {
    script =
        exchange -> {
          try (exchange) {
            begin(
                exchange,
                200,
                "none",
                exchange.getRequestHeaders().getFirst("host").getBytes(UTF_8));
          }
        };
    assertThat(send(port, "GET", "/script", "").body()).isEqualTo("127.0.0.1:" + port);
  }

  @Test
  void aQuietStreamIsLetGoWhenItsReaderLeaves() throws Exception {
    String ticket = cluster.grant("quiet", "labs").toString();
    CompletableFuture<Integer> connection = new CompletableFuture<>();
    script =
        exchange -> {
          begin(exchange, 200, ticket, new byte[1]);
          connection.complete(exchange.getRemoteAddress().getPort());
        };
    try (InputStream events = open("/script")) {
      assertThat(events.read()).isZero();
      assertThat(isEstablished(connection.get())).isTrue();
    }
    Wait.until(
        "the connection's end", Duration.ofSeconds(20), () -> !isEstablished(connection.get()));
  }

  /** Whether the sidecar's connection from that port to the service stands. */
  private static boolean isEstablished(int from) throws IOException {
    String row = "(?s).*:%04X \\w+:%04X 01 .*".formatted(from, service.getAddress().getPort());
    return Files.readString(Path.of("/proc/net/tcp")).matches(row)
        || Files.readString(Path.of("/proc/net/tcp6")).matches(row);
  }

  private static void begin(HttpExchange exchange, int status, String tickets, byte[] start)
      throws IOException {
    exchange.getResponseHeaders().set("fenceline-tickets", tickets);
    exchange.getResponseHeaders().set("fenceline-closing-line", "# left out: {count}");
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(start);
    exchange.getResponseBody().flush();
  }

  private static InputStream open(String path) throws Exception {
    return HTTP.send(request(port, "GET", path, ""), HttpResponse.BodyHandlers.ofInputStream())
        .body();
  }

  private static final class Counter extends OutputStream {
    long bytes;

    @Override
    public void write(int one) {
      bytes++;
    }
  }

  private static Child startNginx(String server, int front) throws Exception {
    Path home = Files.createTempDirectory(directory, "nginx");
    String config =
        "daemon off; master_process off; pid pid; events {} http { access_log off; proxy_temp_path proxy; %s }";
    Files.writeString(home.resolve("nginx.conf"), config.formatted(server));
    var command = List.of("/usr/sbin/nginx", "-p", "" + home, "-e", "stderr", "-c", "nginx.conf");
    Child nginx = Child.start(home.resolve("log"), command);
    nginx.await("nginx", () -> listens(front));
    return nginx;
  }

  private static boolean listens(int front) {
    try (var probe = new Socket(InetAddress.getLoopbackAddress(), front)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private static void serve(String tickets, String text) {
    label = tickets;
    body = text.getBytes(UTF_8);
  }

  /** Echoes the request's body before its own. */
  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] asked = exchange.getRequestBody().readAllBytes();
      byte[] answer = body;
      var headers = exchange.getResponseHeaders();
      headers.set("content-type", "application/x-ndjson");
      if (label.isEmpty()) {
        headers.set("www-authenticate", "Bearer realm=\"a\"");
      } else {
        headers.set("fenceline-tickets", label);
      }
      if (exchange.getRequestMethod().equals("HEAD")) {
        headers.set("content-length", "" + answer.length);
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      exchange.sendResponseHeaders(label.isEmpty() ? 401 : 200, asked.length + answer.length);
      exchange.getResponseBody().write(asked);
      exchange.getResponseBody().write(answer);
    }
  }

  private static HttpRequest request(int to, String method, String path, String text) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + to + path))
        .method(method, HttpRequest.BodyPublishers.ofString(text))
        .build();
  }

  private static HttpResponse<String> send(int to, String method, String path, String text)
      throws Exception {
    return HTTP.send(request(to, method, path, text), HttpResponse.BodyHandlers.ofString());
  }
}
