package io.fenceline.sidecar;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.export.ExportServer;
import io.fenceline.export.HttpExport;
import io.fenceline.export.Request;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.LinePipes;
import io.fenceline.guard.spi.Marker;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The guard's calls that mean something across a process boundary. A caller may freeze after any
 * answer, so each permit is held either over its process or by a receiver's time limit.
 */
final class LocalApi implements ExportServer.Handler, AutoCloseable {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final String PERMITS = "/v1/permits";
  private static final Pattern FILE_CALL =
      Pattern.compile("(POST|DELETE) /v1/files/([^/]+)(/finish)?");
  private static final Pattern STATEMENT_CALL =
      Pattern.compile("(POST|DELETE) /v1/postgres/statements/([^/]+)");
  private static final String LIMIT = "receiver_limit_millis";

  /** A longer limit would seldom fit in what is left of a lease. */
  private static final int MAX_LIMIT_MILLIS = 2_000;

  private final Guard guard;
  private final RemotePermits permits;
  private final FileExports files;
  private final PostgresCalls postgres;
  private final boolean allowsSelfReported;
  private final Set<Long> users;

  /**
   * @param users the ids of the only users whose processes it answers
   * @param allowsSelfReported whether it also issues permits whose deadline it cannot hold itself
   */
  LocalApi(Guard guard, Set<Long> users, boolean allowsSelfReported, FileExports files) {
    this.users = users;
    this.files = files;
    this.allowsSelfReported = allowsSelfReported;
    this.guard = guard;
    permits = new RemotePermits(guard);
    postgres = new PostgresCalls(guard, permits);
  }

  @Override
  public void handle(Request request, HttpExport response)
      throws Refused, IOException, InterruptedException {
    try {
      Caller caller = Caller.of(request);
      if (caller != null && users.contains(caller.user())) {
        route(request, caller, response);
      } else {
        // Not 403, which would have the caller drop its job as revoked.
        response.fail(
            401,
            "unauthenticated",
            "the local API serves the sidecar's own user, and those given with --api-user");
      }
    } catch (JsonProcessingException e) {
      response.fail(400, "invalid", "the body is not JSON: " + e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      response.fail(400, "invalid", String.valueOf(e.getMessage()));
    } catch (NoSuchElementException e) {
      response.fail(404, "not-found", String.valueOf(e.getMessage()));
    } catch (FileAlreadyExistsException e) {
      response.fail(409, "exists", e.getFile() + " exists");
    } catch (IOException e) {
      response.fail(500, "io", e.toString());
    } catch (IllegalStateException e) {
      response.fail(429, "overloaded", String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void close() {
    permits.close();
  }

  private void route(Request request, Caller caller, HttpExport response)
      throws Refused, IOException, InterruptedException {
    String call = request.method() + " " + request.path();
    String check = "GET " + PERMITS + "/";
    String release = "DELETE " + PERMITS + "/";
    Matcher statement = STATEMENT_CALL.matcher(call);
    Matcher file = FILE_CALL.matcher(call);
    if (call.equals("GET /v1/ready")) {
      if (!guard.awaitLease(Duration.ZERO)) {
        throw Refused.leaseExpired("no lease");
      }
      reply(response, Map.of("position", guard.position()));
    } else if (call.equals("POST /v1/find-revoked")) {
      reply(response, findRevoked(JSON.readTree(request.body())));
    } else if (call.equals("POST " + PERMITS)) {
      reply(response.status(201), issue(request, caller));
    } else if (call.equals("POST /v1/sessions")) {
      openSession(JSON.readTree(request.body()), caller);
      response.status(204);
    } else if (call.startsWith(check)) {
      if (permits.check(call.substring(check.length()))) {
        response.status(204);
      } else {
        response.fail(404, "not-found", "that permit is not open");
      }
    } else if (call.startsWith(release)) {
      permits.release(call.substring(release.length()));
      response.status(204);
    } else if (call.equals("GET /v1/postgres")) {
      reply(response, PostgresCalls.PROTOCOL);
    } else if (call.equals("POST /v1/postgres/commits")) {
      reply(response, postgres.permitCommit(JSON.readTree(request.body())));
    } else if (call.equals("POST /v1/postgres/verdicts")) {
      reply(response, PostgresCalls.verdict(JSON.readTree(request.body())));
    } else if (call.equals("POST /v1/postgres/rows")) {
      reply(response, postgres.checkRows(JSON.readTree(request.body())));
    } else if (call.equals("POST /v1/postgres/statements")) {
      reply(response.status(201), postgres.begin(JSON.readTree(request.body())));
    } else if (statement.matches() && request.method().equals("DELETE")) {
      postgres.discard(statement.group(2));
      response.status(204);
    } else if (statement.matches()) {
      reply(response, postgres.reply(statement.group(2), JSON.readTree(request.body())));
    } else if (call.equals("POST /v1/files")) {
      JsonNode body = JSON.readTree(request.body());
      String id = files.create(Json.text(body, "name"), Json.marker(body));
      if (body.path("leave_out_held").asBoolean()) {
        files.leaveOutHeld(id);
      }
      reply(response.status(201), Map.of("file", id));
    } else if (file.matches()) {
      useFile(file.group(2), file.group(3) != null, request, response);
    } else {
      response.fail(404, "not-found", "version 1 of the local API has no " + call);
    }
  }

  /** Nothing is known here of another cluster's ticket, which must not read as "not revoked". */
  private Map<String, int[]> findRevoked(JsonNode body) {
    List<Ticket> tickets = Json.tickets(body);
    int[] revoked = guard.findRevoked(tickets).stream().toArray();
    int[] foreign =
        IntStream.range(0, tickets.size()).filter(i -> guard.isForeign(tickets.get(i))).toArray();
    Map<String, int[]> found = new LinkedHashMap<>(Map.of("revoked", revoked));
    if (body.path("list_held").asBoolean()) {
      found.put("held", guard.findHeld(tickets).stream().toArray());
    }
    if (body.path("list_foreign").asBoolean()) {
      found.put("foreign", foreign);
    } else if (foreign.length > 0) {
      throw new IllegalArgumentException(
          "the ticket %s is another cluster's, or from before a restore, so it may be revoked and will never work here. Give 'list_foreign' to have such tickets listed"
              .formatted(tickets.get(foreign[0])));
    }
    return found;
  }

  private void useFile(String id, boolean finish, Request request, HttpExport response)
      throws Refused, IOException {
    if (request.method().equals("DELETE")) {
      files.discard(id);
      response.status(204);
    } else if (finish) {
      LongSupplier held = files.heldIn(id);
      Map<String, Long> counts = new LinkedHashMap<>(Map.of("left_out", files.finish(id)));
      if (held.getAsLong() > 0) {
        counts.put("held", held.getAsLong());
      }
      reply(response, counts);
    } else {
      JsonNode given = JSON.readTree(request.body()).path("records");
      if (!given.isArray()) {
        throw new IllegalArgumentException("'records' must be an array");
      }
      List<Ticketed<byte[]>> records = new ArrayList<>();
      BitSet continuing = new BitSet();
      for (JsonNode record : given) {
        continuing.set(records.size(), record.path("continues").asBoolean());
        records.add(
            Ticketed.of(
                Json.tickets(record), Base64.getDecoder().decode(Json.text(record, "data"))));
      }
      files.write(id, records, continuing);
      response.status(204);
    }
  }

  private Map<String, Object> issue(Request request, Caller caller) throws Refused, IOException {
    JsonNode body = JSON.readTree(request.body());
    List<Ticket> tickets = Json.tickets(body);
    if (body.has("pid")) {
      if (!body.path("pid").isInt() || body.has(LIMIT)) {
        throw new IllegalArgumentException(
            "'pid' must be a number, and goes without '" + LIMIT + "'");
      }
      boolean tied = body.path("marker").path("tie").asBoolean();
      var worker = new Worker(body.path("pid").intValue(), caller, Json.marker(body), tied);
      String id = permits.issue(tickets, worker);
      Marker lent = worker.lent();
      if (lent != null) {
        var pipe = Map.of("path", lent.path().toString(), "inode", lent.inode());
        return Map.of("permit", id, "tied", true, "pipe", pipe);
      }
      return tied ? Map.of("permit", id, "tied", true) : Map.of("permit", id);
    }
    if (!allowsSelfReported) {
      throw new IllegalArgumentException(
          "give 'pid', or start the sidecar with --self-reported-permits to have it take a caller's word");
    }
    return Map.of("permit", permits.issue(tickets, limit(body)));
  }

  private void openSession(JsonNode body, Caller caller) {
    Marker marker = Json.marker(body);
    Marker lines = Json.pipe(body, "requests");
    Marker answers = Json.pipe(body, "answers");
    if (marker == null || lines == null || answers == null) {
      throw new IllegalArgumentException("a session needs 'marker', 'requests' and 'answers'");
    }
    var worker = new Worker(marker.pid(), caller, marker, true);
    try {
      permits.serve(worker, new LinePipes(lines, answers));
    } catch (IOException e) {
      worker.release();
      throw new IllegalArgumentException(
          "the session's pipes cannot be opened: " + e.getMessage(), e);
    }
  }

  private static Duration limit(JsonNode body) {
    JsonNode millis = body.path(LIMIT);
    if (!millis.isInt() || millis.intValue() < 1 || millis.intValue() > MAX_LIMIT_MILLIS) {
      throw new IllegalArgumentException(
          "give 'pid', or '%s' of 1 to %d: the time limit that the receiver is already counting"
              .formatted(LIMIT, MAX_LIMIT_MILLIS));
    }
    return Duration.ofMillis(millis.intValue());
  }

  private static void reply(HttpExport response, Object body) throws IOException {
    response.header("content-type", "application/json").sendUnguarded(JSON.writeValueAsBytes(body));
  }
}
