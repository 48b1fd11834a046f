package io.fenceline.sidecar;

import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.export.ExportServer;
import io.fenceline.export.HttpExport;
import io.fenceline.export.Request;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Fetches a response from the service, and exports it under the tickets that the service names in a
 * header. The check comes after the fetch, so a slow or frozen service cannot make it late.
 */
final class GuardingProxy implements ExportServer.Handler, AutoCloseable {
  /** The header's value on a response that holds nothing that a grant covers. */
  private static final String NO_TICKETS = "none";

  /** Its first word when each line of the body names its own tickets. */
  private static final String PER_LINE = "per-line";

  /** The last line of such a body if records were left out, with {count} for their number. */
  private static final String CLOSING_LINE = "fenceline-closing-line";

  private static final int MAX_UNGUARDED_BYTES = 1 << 20;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);
  private static final Set<String> READS = Set.of("GET", "HEAD", "OPTIONS", "QUERY");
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
          CLOSING_LINE,
          Tickets.HEADER);

  /** What a client needs in order to act on an error whose body is withheld. */
  private static final Pattern KEPT_ON_ERRORS =
      Pattern.compile(
          "www-authenticate|dpop-nonce|retry-after|allow|vary|access-control-.*",
          Pattern.CASE_INSENSITIVE);

  private static final Set<Integer> BODILESS = Set.of(204, 304);
  private static final int PARTIAL_CONTENT = 206;
  private static final Pattern RANGES = Pattern.compile("(if-)?range", Pattern.CASE_INSENSITIVE);

  /** These describe the service's bytes, which are not those that a reader of lines gets. */
  private static final Pattern OF_EXACT_BYTES =
      Pattern.compile(
          "content-(encoding|md5)|(content-|repr-|unencoded-)?digest|signature(-input)?|accept-ranges|etag",
          Pattern.CASE_INSENSITIVE);

  static {
    System.setProperty("jdk.httpclient.allowRestrictedHeaders", "host");
  }

  private final Guard guard;
  private final String origin;
  private final Pattern searches;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** The pattern matches the paths on which a POST only reads. */
  GuardingProxy(Guard guard, int servicePort, Pattern searches) {
    if (servicePort < 1 || servicePort > 65_535) {
      throw new IllegalArgumentException(
          "the service's port must be 1 to 65535, not " + servicePort);
    }
    this.guard = guard;
    this.searches = searches;
    origin = "http://127.0.0.1:" + servicePort;
    // Only the readers' own requests go there.
    Gate.declare("address:127.0.0.1:" + servicePort);
  }

  @Override
  public void handle(Request request, HttpExport response)
      throws Refused, IOException, InterruptedException {
    HttpResponse<InputStream> answer;
    try {
      if (!isRead(request)) {
        response.fail(
            405,
            "invalid",
            "a proxy cannot guard a write; a POST is passed on only if its path matches --search-path",
            Map.of("allow", List.of(String.join(", ", READS.stream().sorted().toList()))));
        return;
      }
      answer = fetch(request);
    } catch (IllegalArgumentException e) {
      response.fail(400, "invalid", "the request's path or headers cannot be passed on");
      return;
    } catch (IOException e) {
      response.fail(502, "service", "no answer from the service at " + origin);
      return;
    }
    try (InputStream body = answer.body();
        Permit.Scope watching = response.onDisconnect(() -> abandon(body))) {
      relay(answer, body, response);
    } catch (IllegalArgumentException e) {
      response.fail(502, "service", "withheld: in the service's response, " + e.getMessage());
    }
  }

  /** A range of lines could start after a line's revoked ticket, so the reader gets them all. */
  private HttpResponse<InputStream> fetch(Request request)
      throws IOException, InterruptedException {
    HttpRequest asked = forward(request);
    var answer = client.send(asked, HttpResponse.BodyHandlers.ofInputStream());
    if (answer.statusCode() != PARTIAL_CONTENT || !isPerLine(answer.headers())) {
      return answer;
    }
    answer.body().close();
    var whole = HttpRequest.newBuilder(asked, (name, value) -> !RANGES.matcher(name).matches());
    return client.send(whole.build(), HttpResponse.BodyHandlers.ofInputStream());
  }

  private static boolean isPerLine(HttpHeaders headers) {
    return headers.firstValue(Tickets.HEADER).orElse("").split(",", 2)[0].strip().equals(PER_LINE);
  }

  /** Ends the read of a service that has nothing to say, which would otherwise wait for ever. */
  private static void abandon(InputStream body) {
    try {
      body.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private boolean isRead(Request request) {
    return READS.contains(request.method())
        || (request.method().equals("POST") && searches.matcher(request.path()).matches());
  }

  private HttpRequest forward(Request request) {
    if (!request.target().startsWith("/")) {
      throw new IllegalArgumentException("not a path");
    }
    var builder =
        HttpRequest.newBuilder(URI.create(origin + request.target()))
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.bodyBytes()))
            .timeout(RESPONSE_TIMEOUT);
    // Links that the service builds from its own address would lead the reader past the sidecar.
    builder.header(
        "host", request.headers().get("host", "localhost:" + request.localAddress().getPort()));
    for (var header : request.headers()) {
      if (isPassedOn(header.getKey())) {
        builder.header(header.getKey(), header.getValue());
      }
    }
    return builder.build();
  }

  private void relay(HttpResponse<?> answer, InputStream body, HttpExport response)
      throws Refused, IOException {
    HttpHeaders headers = answer.headers();
    String named = String.join(",", headers.allValues(Tickets.HEADER));
    if (named.isEmpty()) {
      withhold(answer, response);
      return;
    }
    String[] words = named.split(",", 2);
    boolean perLine = isPerLine(headers);
    if (perLine && answer.statusCode() == PARTIAL_CONTENT) {
      throw new IllegalArgumentException(
          "lines cannot come as a range, which may cut off their tickets");
    }
    boolean headOnly = answer.request().method().equals("HEAD");
    response.status(answer.statusCode());
    headers
        .map()
        .forEach((name, values) -> {
          boolean describesBody = name.equalsIgnoreCase("content-length") && headOnly && !perLine;
          boolean undone = perLine && OF_EXACT_BYTES.matcher(name).matches();
          if (describesBody || (isPassedOn(name) && !undone)) {
            values.forEach(value -> response.header(name, value));
          }
        });
    if (perLine) {
      headers
          .firstValue(CLOSING_LINE)
          .ifPresent(
              line -> response.closingLine(count -> line.replace("{count}", "" + count) + "\n"));
      var whole = new UnitOfWork(guard);
      whole.add(words.length > 1 ? Tickets.parse(words[1]) : List.of());
      boolean empty = headOnly || BODILESS.contains(answer.statusCode());
      var lines = new TicketedLines(empty ? body : decoded(headers, body), marksItsEnd(headers));
      relayLines(whole, lines, response);
    } else if (named.equals(NO_TICKETS)) {
      relayUnguarded(body, response);
    } else {
      response
          .expectBytes(headers.firstValueAsLong("content-length").orElse(0))
          .transfer(Ticketed.of(Tickets.parse(named), body));
    }
  }

  /** An error page can quote data too, so little but its status is kept. */
  private static void withhold(HttpResponse<?> answer, HttpExport response) {
    var kept =
        HttpHeaders.of(
            answer.headers().map(), (name, value) -> KEPT_ON_ERRORS.matcher(name).matches());
    response.fail(
        answer.statusCode() >= 400 ? answer.statusCode() : 502,
        "service",
        "withheld: the response has no " + Tickets.HEADER + " header",
        kept.map());
  }

  private static InputStream decoded(HttpHeaders headers, InputStream body) throws IOException {
    String coding = headers.firstValue("content-encoding").orElse("identity");
    return switch (coding.toLowerCase(Locale.ROOT)) {
      case "identity" -> body;
      case "gzip" -> unzipped(new PushbackInputStream(body), marksItsEnd(headers));
      default -> throw new IllegalArgumentException("lines must be plain or gzip, not " + coding);
    };
  }

  /** Some servers name the coding of a body that is empty. */
  private static InputStream unzipped(PushbackInputStream body, boolean marksItsEnd)
      throws IOException {
    int first = body.read();
    if (first >= 0) {
      body.unread(first);
    }
    return first < 0 && marksItsEnd ? body : new WholeGzip(body);
  }

  /**
   * Otherwise the body ends with its connection, as it would if the service crashed. A gzip stream
   * does not show that either, if it is cut between two members.
   */
  static boolean marksItsEnd(HttpHeaders headers) {
    return Stream.of("content-length", "transfer-encoding")
        .anyMatch(
            name -> !headers.firstValue(name).orElse("identity").equalsIgnoreCase("identity"));
  }

  /** The unit's tickets, such as the reader's own, cover every line. */
  private static void relayLines(UnitOfWork whole, TicketedLines lines, HttpExport response)
      throws Refused, IOException {
    whole.check();
    try (Permit.Scope scope = whole.makeCurrent()) {
      for (var records = lines.next(); !records.isEmpty(); records = lines.next()) {
        response.writeAll(records);
      }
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
