package io.fenceline.sidecar;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.export.ExportServer;
import io.fenceline.export.HttpExport;
import io.fenceline.export.Request;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Fetches a response from the service, and exports it under the tickets that the service names in a
 * header. The check comes after the fetch, so a slow or frozen service cannot make it late.
 */
final class GuardingProxy implements ExportServer.Handler, AutoCloseable {
  /** The header's value on a response that holds nothing that a grant covers. */
  private static final String NO_TICKETS = "none";

  private static final int MAX_UNGUARDED_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Set<String> NOT_PASSED_ON =
      Set.of(
          "connection",
          "content-length",
          "expect",
          "host",
          "keep-alive",
          "proxy-authenticate",
          "proxy-authorization",
          "te",
          "trailer",
          "transfer-encoding",
          "upgrade",
          Tickets.HEADER);

  private final String origin;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  GuardingProxy(int servicePort) {
    if (servicePort < 1 || servicePort > 65_535) {
      throw new IllegalArgumentException(
          "the service's port must be 1 to 65535, not " + servicePort);
    }
    origin = "http://127.0.0.1:" + servicePort;
  }

  @Override
  public void handle(Request request, HttpExport response)
      throws Refused, IOException, InterruptedException {
    if (!request.method().equals("GET")) {
      response.fail(405, "invalid", "only GET is passed on: a proxy cannot guard a write");
      return;
    }
    HttpResponse<InputStream> answer;
    try {
      answer = client.send(forward(request), HttpResponse.BodyHandlers.ofInputStream());
    } catch (IllegalArgumentException e) {
      response.fail(400, "invalid", "the request's path or headers cannot be passed on");
      return;
    } catch (IOException e) {
      response.fail(502, "service", "no answer from the service at " + origin);
      return;
    }
    try (InputStream body = answer.body()) {
      relay(answer, body, response);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest forward(Request request) {
    if (!request.target().startsWith("/")) {
      throw new IllegalArgumentException("not a path");
    }
    var builder = HttpRequest.newBuilder(URI.create(origin + request.target())).timeout(PATIENCE);
    for (var header : request.headers()) {
      if (isPassedOn(header.getKey())) {
        builder.header(header.getKey(), header.getValue());
      }
    }
    return builder.build();
  }

  private static void relay(HttpResponse<?> answer, InputStream body, HttpExport response)
      throws Refused, IOException {
    response.status(answer.statusCode());
    for (var header : answer.headers().map().entrySet()) {
      if (isPassedOn(header.getKey())) {
        header.getValue().forEach(value -> response.header(header.getKey(), value));
      }
    }
    String named = String.join(",", answer.headers().allValues(Tickets.HEADER));
    if (named.equals(NO_TICKETS)) {
      relayUnguarded(body, response);
    } else if (named.isEmpty()) {
      // An error page can quote data too, so only its status is kept.
      int status = answer.statusCode() >= 400 ? answer.statusCode() : 502;
      response.fail(
          status, "service", "withheld: the response has no " + Tickets.HEADER + " header");
    } else {
      relayGuarded(named, body, response);
    }
  }

  private static void relayGuarded(String named, InputStream body, HttpExport response)
      throws Refused, IOException {
    try {
      List<Ticket> tickets = Tickets.parse(named);
      response.transfer(Ticketed.of(tickets, body));
    } catch (IllegalArgumentException e) {
      response.fail(502, "service", "withheld: in " + Tickets.HEADER + ", " + e.getMessage());
    }
  }

  private static void relayUnguarded(InputStream body, HttpExport response) throws IOException {
    byte[] bytes = body.readNBytes(MAX_UNGUARDED_BYTES + 1);
    if (bytes.length > MAX_UNGUARDED_BYTES) {
      response.fail(502, "service", "withheld: a response without tickets may be 1 MiB at most");
    } else {
      response.sendUnguarded(bytes);
    }
  }

  private static boolean isPassedOn(String header) {
    return !NOT_PASSED_ON.contains(header.toLowerCase(Locale.ROOT));
  }
}
