package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sidecar that is sent more than its heap holds refuses some of it, and goes on. */
class OverloadIT {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int RECORD_BYTES = 4_000_000;
  private static final CompletableFuture<Boolean> MAY_ANSWER = new CompletableFuture<>();
  private static final AtomicInteger WRITES = new AtomicInteger();

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static HttpServer service;
  private static Child sidecar;
  private static String ticket;
  private static int port;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(directory, 1);
    ticket = cluster.grant("ann", "labs").toString();
    service =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 500);
    service.setExecutor(Executors.newCachedThreadPool());
    service.createContext("/", OverloadIT::answer);
    service.start();
    port = FreePorts.one();
    List<String> command =
        new ArrayList<>(
            Child.javaCommand(
                SidecarCommand.class.getName(),
                "--host-dir=" + cluster.addHost("host").directory(),
                "--name=records",
                "--owner=tests",
                "--service-port=" + service.getAddress().getPort(),
                "--direct",
                "--port=" + port,
                "--pass-writes"));
    command.addAll(
        command.indexOf(SidecarCommand.class.getName()),
        List.of("-Xmx128m", "-XX:+ExitOnOutOfMemoryError"));
    sidecar = Child.start(directory.resolve("sidecar.log"), command);
    sidecar.awaitOutput("holds a lease");
  }

  @AfterAll
  static void stop() throws Exception {
    MAY_ANSWER.complete(true);
    sidecar.close();
    service.stop(0);
    cluster.close();
  }

  /** A lease that lapses on a busy machine refuses a write too, with 503. */
  @Test
  void largeWritesThatDoNotFitAreRefusedAndNotPassedOn() throws Exception {
    HttpRequest write =
        request()
            .header(Tickets.HEADER, ticket)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(new byte[1_000_000]))
            .build();
    List<CompletableFuture<Integer>> statuses = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      int before = WRITES.get();
      var status =
          HTTP.sendAsync(write, BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
      statuses.add(status);
      await()
          .atMost(PATIENCE)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> status.isDone() || WRITES.get() > before);
    }
    MAY_ANSWER.complete(true);
    List<Integer> got = statuses.stream().map(CompletableFuture::join).toList();
    assertThat(got).contains(201, 429).isSubsetOf(201, 429, 503);
    assertThat(got).filteredOn(status -> status == 201).hasSize(WRITES.get());
    await()
        .atMost(PATIENCE)
        .until(() -> HTTP.send(write, BodyHandlers.discarding()).statusCode() == 201);
  }

  @Test
  void anUploadThatIsTooLongTakesNoRoomFromOthers() throws Exception {
    byte[] part = new byte[1_000_000];
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String head = "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 60000000\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(UTF_8));
      for (int i = 0; i < 60; i++) {
        socket.getOutputStream().write(part);
      }
      HttpRequest unticketed = request().PUT(HttpRequest.BodyPublishers.ofByteArray(part)).build();
      assertThat(HTTP.send(unticketed, BodyHandlers.discarding()).statusCode()).isEqualTo(400);
    }
  }

  @Test
  void longRecordsThatDoNotFitAreRefused() throws Exception {
    HttpRequest read = request().build();
    List<HttpResponse<InputStream>> stalled = new ArrayList<>();
    for (int i = 0; i < 25; i++) {
      stalled.add(HTTP.send(read, BodyHandlers.ofInputStream()));
    }
    assertThat(stalled).extracting(HttpResponse::statusCode).contains(200, 429);
    for (HttpResponse<InputStream> response : stalled) {
      response.body().close();
    }
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> HTTP.send(read, BodyHandlers.ofByteArray()).body().length > 8 * RECORD_BYTES);
  }

  private static HttpRequest.Builder request() {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/"));
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestBody().readAllBytes().length > 0) {
        WRITES.incrementAndGet();
        MAY_ANSWER.join();
        exchange.getResponseHeaders().set(Tickets.HEADER, GuardingProxy.NO_TICKETS);
        exchange.sendResponseHeaders(201, -1);
        return;
      }
      exchange.getResponseHeaders().set(Tickets.HEADER, "per-line");
      exchange.getResponseHeaders().set("content-type", "application/x-ndjson");
      exchange.sendResponseHeaders(200, 0);
      byte[] line = (ticket + "\t" + "1".repeat(RECORD_BYTES) + "\n").getBytes(UTF_8);
      for (int i = 0; i < 8; i++) {
        exchange.getResponseBody().write(line);
      }
    }
  }
}
