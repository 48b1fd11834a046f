package io.fenceline.sidecar;

import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.export.Headers;
import io.fenceline.export.HttpExport;
import io.fenceline.export.Relay;
import io.fenceline.export.Request;
import io.fenceline.export.Service;
import io.fenceline.export.Service.Answer;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.QuickCheck;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a response from the service, and exports it under the tickets that the service names in a
 * header. The check comes after the fetch, so a slow or frozen service cannot make it late.
 */
final class GuardingProxy implements Relay {
  /** The header's value on a response that holds nothing that a grant covers. */
  static final String NO_TICKETS = "none";

  /** Its first word when each line of the body names its own tickets. */
  private static final String PER_LINE = "per-line";

  /** The last line of such a body if records were left out, with {count} for their number. */
  private static final String CLOSING_LINE = "fenceline-closing-line";

  private static final int MAX_UNGUARDED_BYTES = 1 << 20;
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

  private final Guard guard;
  private final Service service;
  private final String origin;
  private final Pattern searches;
  private final boolean passesWrites;

  /** The pattern matches the paths on which a POST only reads. */
  GuardingProxy(Guard guard, int servicePort, Pattern searches, boolean passesWrites) {
    if (servicePort < 1 || servicePort > 65_535) {
      throw new IllegalArgumentException(
          "the service's port must be 1 to 65535, not " + servicePort);
    }
    this.guard = guard;
    this.searches = searches;
    this.passesWrites = passesWrites;
    service = new Service(servicePort);
    origin = "http://127.0.0.1:" + servicePort;
  }

  @Override
  public CompletionStage<Reply> prepare(Request request) {
    return prepare(request, "");
  }

  /**
   * The same for a gateway.
   *
   * @param vouched the tickets that the request and its answer need, whatever else either names, or
   *     {@link #NO_TICKETS}
   */
  CompletionStage<Reply> prepare(Request request, String vouched) {
    try {
      return isRead(request)
          ? fetch(request).handle((answer, _) -> replyTo(request, answer, vouched))
          : CompletableFuture.completedFuture(
              new Reply((_, response) -> passWrite(request, vouched, response), false));
    } catch (IllegalArgumentException e) {
      return CompletableFuture.completedFuture(
          failure(400, "invalid", "the request's path or headers cannot be passed on"));
    }
  }

  /** A range of lines could start after a line's revoked ticket, so the reader gets them all. */
  private CompletableFuture<Answer> fetch(Request request) {
    return service
        .read(request, GuardingProxy::isPassedOn)
        .thenCompose(answer -> {
          if (answer.status() != PARTIAL_CONTENT || !isPerLine(answer.headers())) {
            return CompletableFuture.completedFuture(answer);
          }
          abandon(answer.body());
          return service.read(request, name -> isPassedOn(name) && !RANGES.matcher(name).matches());
        });
  }

  private Reply replyTo(Request request, @Nullable Answer answer, String vouched) {
    if (answer == null) {
      return failure(502, "service", "no answer from the service at " + origin);
    }
    String named = label(answer.headers(), vouched);
    int ifWithheld = request.method().equals("OPTIONS") ? answer.status() : 502;
    return new Reply(
        (_, response) -> relay(request, answer, vouched, response, ifWithheld),
        isQuick(answer, named));
  }

  static Reply failure(int status, String type, String detail) {
    return new Reply((_, response) -> response.fail(status, type, detail), true);
  }

  private boolean isQuick(Answer answer, String named) {
    try {
      return answer.isWhole()
          && !isPerLine(answer.headers())
          && (named.isEmpty()
              || named.equals(NO_TICKETS)
              || QuickCheck.passes(guard, Tickets.parse(named)));
    } catch (IllegalArgumentException damaged) {
      return false;
    }
  }

  private static String label(Headers headers, String vouched) {
    String own = String.join(",", headers.getAll(Tickets.HEADER));
    if (vouched.isEmpty() || (vouched.equals(NO_TICKETS) && !own.isEmpty())) {
      return own;
    }
    return own.isEmpty() || own.equals(NO_TICKETS) ? vouched : own + "," + vouched;
  }

  /** Passes a write on. Once the service may have it, no refusal may invite a second try. */
  private void passWrite(Request request, String vouched, HttpExport response)
      throws Refused, IOException {
    Answer answer = write(request, vouched, response);
    if (answer != null) {
      try {
        relay(request, answer, vouched, response, answer.status());
      } catch (Refused | IOException why) {
        response.fail(
            answer.status(),
            "withheld",
            "this is the service's status, but its answer is withheld: " + why.getMessage());
      }
    }
  }

  /** Null if it has failed the response. */
  private @Nullable Answer write(Request request, String vouched, HttpExport response)
      throws Refused {
    if (!passesWrites) {
      response.fail(
          405,
          "invalid",
          "the proxy cannot guard a write without --pass-writes, and a POST counts as a read only if its path matches --search-path",
          Map.of("allow", List.of(String.join(", ", READS.stream().sorted().toList()))));
      return null;
    }
    try {
      String named = label(request.headers(), vouched);
      if (named.isEmpty()) {
        throw new IllegalArgumentException("a write needs the header " + Tickets.HEADER);
      }
      return service.write(
          guard,
          Tickets.parse(named),
          request,
          name -> isPassedOn(name) || name.equalsIgnoreCase(Tickets.HEADER));
    } catch (IllegalArgumentException e) {
      response.fail(400, "invalid", String.valueOf(e.getMessage()));
    } catch (Service.OutcomeUnknown e) {
      response.fail(
          502, "outcome-unknown", "the service did not answer, but may have made the write");
    } catch (IOException e) {
      response.fail(502, "service", "the write did not reach the service at " + origin);
    }
    return null;
  }

  /** The status is that of a response which has to be withheld. */
  private void relay(
      Request request, Answer answer, String vouched, HttpExport response, int ifWithheld)
      throws Refused, IOException {
    String named = label(answer.headers(), vouched);
    try (InputStream body = answer.body();
        Permit.Scope watching =
            answer.isWhole() ? null : response.onDisconnect(() -> abandon(body))) {
      if (named.isEmpty()) {
        withhold(answer, response, ifWithheld);
      } else {
        relayLabelled(
            answer, named, vouched, request.method().equals("HEAD"), response, ifWithheld);
      }
    } catch (IllegalArgumentException e) {
      response.fail(
          ifWithheld, "service", "withheld: in the service's response, " + e.getMessage());
    }
  }

  private static boolean isPerLine(Headers headers) {
    return headers.get(Tickets.HEADER, "").split(",", 2)[0].strip().equals(PER_LINE);
  }

  /** Ends the read of a service that has nothing to say, which would otherwise wait for ever. */
  private static void abandon(InputStream body) {
    try {
      body.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isRead(Request request) {
    return READS.contains(request.method())
        || (request.method().equals("POST") && searches.matcher(request.path()).matches());
  }

  private void relayLabelled(
      Answer answer,
      String named,
      String vouched,
      boolean headOnly,
      HttpExport response,
      int ifWithheld)
      throws Refused, IOException {
    Headers headers = answer.headers();
    InputStream body = answer.body();
    String[] words = named.split(",", 2);
    boolean perLine = isPerLine(headers);
    if (perLine && answer.status() == PARTIAL_CONTENT) {
      throw new IllegalArgumentException(
          "lines cannot come as a range, which may cut off their tickets");
    }
    response.status(answer.status());
    for (var header : headers) {
      String name = header.getKey();
      boolean describesBody = name.equalsIgnoreCase("content-length") && headOnly && !perLine;
      boolean undone = perLine && OF_EXACT_BYTES.matcher(name).matches();
      if (describesBody || (isPassedOn(name) && !undone)) {
        response.header(name, header.getValue());
      }
    }
    if (perLine) {
      String line = headers.get(CLOSING_LINE);
      if (line != null) {
        response.closingLine(count -> line.replace("{count}", "" + count) + "\n");
      }
      var whole = new UnitOfWork(guard);
      whole.add(words.length > 1 ? Tickets.parse(words[1]) : List.of());
      boolean empty = headOnly || BODILESS.contains(answer.status());
      try (var lines =
          new TicketedLines(empty ? body : decoded(headers, body), marksItsEnd(headers))) {
        relayLines(whole, lines, response);
      } catch (TicketedLines.Overloaded full) {
        response.fail(
            ifWithheld == 502 ? 429 : ifWithheld, "overloaded", String.valueOf(full.getMessage()));
      }
    } else if (named.equals(NO_TICKETS)) {
      relayUnguarded(body, vouched.equals(NO_TICKETS), response, ifWithheld);
    } else if (answer.isWhole()) {
      response.sendWhole(Ticketed.of(Tickets.parse(named), body.readNBytes(body.available())));
    } else {
      response
          .expectBytes(Long.parseLong(headers.get("content-length", "0")))
          .transfer(Ticketed.of(Tickets.parse(named), body));
    }
  }

  /** An error page can quote data too, so little but its status is kept. */
  private static void withhold(Answer answer, HttpExport response, int otherwise) {
    Map<String, List<String>> kept = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (var header : answer.headers()) {
      if (KEPT_ON_ERRORS.matcher(header.getKey()).matches()) {
        kept.put(header.getKey(), answer.headers().getAll(header.getKey()));
      }
    }
    response.fail(
        answer.status() >= 400 ? answer.status() : otherwise,
        "service",
        "withheld: the response has no " + Tickets.HEADER + " header",
        kept);
  }

  private static InputStream decoded(Headers headers, InputStream body) throws IOException {
    String coding = headers.get("content-encoding", "identity");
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
  static boolean marksItsEnd(Iterable<Map.Entry<String, String>> headers) {
    for (var header : headers) {
      String name = header.getKey();
      if (name.equalsIgnoreCase("content-length")
          || (name.equalsIgnoreCase("transfer-encoding")
              && header.getValue().toLowerCase(Locale.ROOT).endsWith("chunked"))) {
        return true;
      }
    }
    return false;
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

  /** Only the operator's word that a path is open lifts the limit, and not the service's. */
  private static void relayUnguarded(
      InputStream body, boolean isOpen, HttpExport response, int ifWithheld)
      throws Refused, IOException {
    byte[] bytes = body.readNBytes(MAX_UNGUARDED_BYTES + 1);
    if (bytes.length > MAX_UNGUARDED_BYTES && isOpen) {
      response.transferUnguarded(new SequenceInputStream(new ByteArrayInputStream(bytes), body));
    } else if (bytes.length > MAX_UNGUARDED_BYTES) {
      response.fail(
          ifWithheld, "service", "withheld: a response without tickets may be 1 MiB at most");
    } else {
      response.sendUnguarded(bytes);
    }
  }

  private static boolean isPassedOn(String header) {
    return !NOT_PASSED_ON.contains(header.toLowerCase(Locale.ROOT));
  }
}
