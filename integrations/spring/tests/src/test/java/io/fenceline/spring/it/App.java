package io.fenceline.spring.it;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.spring.app.NotesApplication;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.io.InputStream;
import java.net.CookieManager;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An application, by default the notes one, in a process, and on a host, of its own. */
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
  private final Class<?> main;
  private final List<String> arguments;

  App(Site site, Boot boot, List<String> more) throws Exception {
    this(site, boot, NotesApplication.class, more);
  }

  App(Site site, Boot boot, Class<?> main, List<String> more) throws Exception {
    this.main = main;
    this.site = site;
    this.boot = boot;
    host = site.cluster.addHost(boot.id());
    arguments = new ArrayList<>(more);
    arguments.add("--fenceline.directory=" + host.directory());
    arguments.add("--spring.datasource.url=" + site.databaseUrl());
    arguments.add("--server.port=" + port);
    arguments.add("--management.endpoints.web.exposure.include=health,metrics");
    start();
  }

  void start(String... more) throws IOException {
    arguments.addAll(List.of(more));
    child = boot.start(site.directory.resolve(boot.id() + ".log"), main, arguments.toArray());
  }

  void startWithout(String argument, String... more) throws IOException {
    arguments.remove(argument);
    start(more);
  }

  /** Stops it in good order. */
  void stop() throws InterruptedException {
    child.process().destroy();
    child.process().waitFor();
  }

  void awaitStart() throws Exception {
    child.awaitOutput("Started " + main.getSimpleName());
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

  HttpResponse<String> upload(String path, String name, String content) {
    String form =
        "--part\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"file\"\r\n\r\n%s\r\n--part--\r\n";
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("Content-Type", "multipart/form-data; boundary=part")
            .POST(HttpRequest.BodyPublishers.ofString(form.formatted(name, content)));
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  /** The value of a Micrometer meter, as the Actuator gives it. */
  double metric(String query) {
    String body = get("/actuator/metrics/" + query).body();
    return Double.parseDouble(body.replaceFirst(".*\"value\":([^,}]+).*", "$1"));
  }

  HttpResponse<String> postJson(String path, String json, Ticket reader) {
    var request = request(path, reader).header("Content-Type", "application/json");
    request.POST(HttpRequest.BodyPublishers.ofString(json));
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  /** The headers are names and values in turn. */
  CompletableFuture<HttpResponse<String>> getWith(String path, Ticket reader, String... headers) {
    return http.sendAsync(
        request(path, reader).headers(headers).build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Returns once the response has begun. */
  HttpResponse<InputStream> open(String path, Ticket... reader) {
    return http.sendAsync(request(path, reader).build(), HttpResponse.BodyHandlers.ofInputStream())
        .join();
  }

  /** Waits for a line of the clinic's. */
  void awaitSaid(String line) throws Exception {
    child.awaitOutput("[" + line + "]");
  }

  long said(String line) throws IOException {
    return printed("[" + line + "]");
  }

  CompletableFuture<HttpResponse<String>> send(String method, String path, Ticket... reader) {
    var request = request(path, reader).method(method, HttpRequest.BodyPublishers.noBody());
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpRequest.Builder request(String path, Ticket... reader) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .timeout(Duration.ofSeconds(60));
    for (Ticket ticket : reader) {
      request.header(Tickets.HEADER, ticket.toString());
    }
    return request;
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
