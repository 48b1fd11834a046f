package io.fenceline.spring.it;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.spring.app.NotesApplication;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The notes application in a process, and on a host, of its own. */
final class App implements AutoCloseable {
  final TestHost host;
  final int port = FreePorts.one();
  Child child;

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .cookieHandler(new CookieManager())
          .build();
  private final Site site;
  private final Boot boot;
  private final List<String> arguments;

  App(Site site, Boot boot, List<String> more) throws Exception {
    this.site = site;
    this.boot = boot;
    host = site.cluster.addHost(boot.id());
    arguments = new ArrayList<>(more);
    arguments.add("--fenceline.directory=" + host.directory());
    arguments.add("--spring.datasource.url=" + site.databaseUrl());
    arguments.add("--server.port=" + port);
    start();
  }

  void start(String... more) throws IOException {
    arguments.addAll(List.of(more));
    child =
        boot.start(
            site.directory.resolve(boot.id() + ".log"),
            NotesApplication.class,
            arguments.toArray());
  }

  void awaitStart() throws Exception {
    child.awaitOutput("Started NotesApplication");
  }

  void awaitHealth(String status) throws Exception {
    child.await(
        status, () -> get("/actuator/health/fenceline").body().contains('"' + status + '"'));
  }

  HttpResponse<String> get(String path, Ticket... reader) {
    return send("GET", path, reader).join();
  }

  HttpResponse<String> post(String path, Ticket... reader) {
    return send("POST", path, reader).join();
  }

  CompletableFuture<HttpResponse<String>> send(String method, String path, Ticket... reader) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(Duration.ofSeconds(60));
    for (Ticket ticket : reader) {
      request.header(Tickets.HEADER, ticket.toString());
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** How many lines of its output hold the text. */
  long printed(String text) throws IOException {
    return child.output().lines().filter(line -> line.contains(text)).count();
  }

  @Override
  public void close() {
    child.close();
  }
}
