package io.fenceline.sidecar;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Marker;
import io.fenceline.jdbc.RemoteCommit;
import io.fenceline.jdbc.RemoteStatement;
import io.fenceline.jdbc.RemoteVerdict;
import io.fenceline.jdbc.SqlStates;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The guard's part in a caller's use of PostgreSQL. The caller has the connection, and relays
 * between the server and the same checks that a Java component runs. No statement's text comes
 * here.
 */
final class PostgresCalls {
  static final Map<String, ?> PROTOCOL =
      Map.of(
          "forbid_commit",
          RemoteCommit.FORBID_COMMIT,
          "open_window",
          RemoteCommit.OPEN_WINDOW,
          "late",
          RemoteCommit.LATE,
          "reopen",
          RemoteCommit.REOPEN,
          "explain",
          RemoteStatement.EXPLAIN,
          "inspect",
          RemoteVerdict.INSPECT,
          "mark",
          RemoteVerdict.MARK,
          "await_durable",
          RemoteVerdict.AWAIT_DURABLE);

  private static final int MAX_SERVERS = 1_024;
  private static final int MAX_STATEMENTS = 4_096;

  /** The server stops a statement before it reports this much. */
  private static final long MAX_REPORT_CHARACTERS = 64 << 20;

  /** A check, and the reports that have come for its present step. */
  private static final class Statement {
    final RemoteStatement check;
    List<String> reports = new ArrayList<>();
    long characters;

    Statement(RemoteStatement check) {
      this.check = check;
    }
  }

  private interface Advance {
    RemoteStatement.Step next() throws Refused, SQLException;
  }

  private final Guard guard;
  private final RemotePermits permits;
  private final Map<String, RemoteCommit> servers = new ConcurrentHashMap<>();
  private final Handles<Statement> statements =
      new Handles<>(
          "statement", MAX_STATEMENTS, Handles.IDLE_TIMEOUT, System::nanoTime, open -> {});

  PostgresCalls(Guard guard, RemotePermits permits) {
    this.guard = guard;
    this.permits = permits;
  }

  static Map<String, ?> verdict(JsonNode body) {
    var verdict = RemoteVerdict.on(texts(body, "inspection"), texts(body, "origins"));
    return Map.of(
        "ticket_columns", verdict.ticketColumns(),
        "skips", verdict.skips(),
        "tickets_parameter", verdict.ticketsParameter());
  }

  /** Names the revoked tickets, and refuses unless there is a lease and the others are current. */
  Map<String, ?> checkRows(JsonNode body) throws Refused {
    List<Ticket> tickets = texts(body, "tickets").stream().map(Ticket::parse).toList();
    BitSet revoked = guard.findRevoked(tickets);
    guard.check(
        IntStream.range(0, tickets.size())
            .filter(i -> !revoked.get(i))
            .mapToObj(tickets::get)
            .toList());
    return Map.of("revoked", revoked.stream().toArray());
  }

  private static List<String> texts(JsonNode body, String name) {
    if (!body.has(name)) {
      throw new IllegalArgumentException("'" + name + "' must be a list");
    }
    List<String> texts = new ArrayList<>();
    Json.array(body, name).forEach(item -> texts.add(item.asText()));
    return texts;
  }

  /** Starts to check a statement, and returns its first step. */
  Map<String, ?> begin(JsonNode body) throws Refused {
    if (body.has("sql")) {
      throw new IllegalArgumentException(
          "'sql' is of release 0.2.0; upgrade the Python package or your client");
    }
    Marker marker = Json.marker(body);
    List<Ticket> work = body.has("tickets") ? Json.tickets(body) : null;
    List<Ticket> bound = new ArrayList<>();
    for (JsonNode candidate : Json.array(body, "bound")) {
      try {
        bound.add(Ticket.parse(candidate.asText()));
      } catch (IllegalArgumentException mereText) {
        // Any that a row gets is checked when the server reports it.
      }
    }
    var check = new RemoteStatement(guard, work, bound, body.path("omit_held").booleanValue());
    return step(statements.add(new Statement(check), marker), check, check::first);
  }

  /** Takes what came of a step, and returns the next unless more reports are to come. */
  Map<String, ?> reply(String id, JsonNode body) throws Refused {
    Statement statement = statements.find(id);
    synchronized (statement) {
      for (JsonNode report : Json.array(body, "reports")) {
        statement.characters += report.asText().length() + 1;
        if (statement.characters > MAX_REPORT_CHARACTERS) {
          discard(id);
          throw new IllegalArgumentException("a step's reports may be 64 MiB at most");
        }
        statement.reports.add(report.asText());
      }
      if (body.path("more").booleanValue()) {
        return Map.of();
      }
      List<Integer> columns = new ArrayList<>();
      Json.array(body, "ticket_columns").forEach(column -> columns.add(column.intValue()));
      var reply =
          new RemoteStatement.Reply(
              statement.reports,
              Json.textIfAny(body, "failure"),
              Json.textIfAny(body, "plan"),
              columns,
              body.path("has_rows").asBoolean(true));
      statement.reports = new ArrayList<>();
      statement.characters = 0;
      return step(id, statement.check, () -> statement.check.next(reply));
    }
  }

  void discard(String id) {
    statements.discard(id);
  }

  private Map<String, ?> step(String id, RemoteStatement check, Advance advance) throws Refused {
    boolean isOver = true;
    try {
      RemoteStatement.Step step = advance.next();
      isOver =
          step.action() == RemoteStatement.Action.DONE
              || step.action() == RemoteStatement.Action.FAIL;
      return Map.of(
          "statement", id,
          "action", step.action().name().toLowerCase(Locale.ROOT),
          "commands", step.commands(),
          "ticket_columns", step.ticketColumns(),
          "held", check.omitted(),
          "read", step.read().stream().map(Ticket::toString).toList(),
          "written", step.written().stream().map(Ticket::toString).toList());
    } catch (SQLException refusal) {
      if (SqlStates.UNCHECKED.equals(refusal.getSQLState())) {
        throw new IllegalArgumentException(refusal.getMessage(), refusal);
      }
      throw Refused.leaseExpired(String.valueOf(refusal.getMessage()));
    } finally {
      if (isOver) {
        discard(id);
      }
    }
  }

  Map<String, ?> permitCommit(JsonNode body) throws Refused, InterruptedException {
    if (!body.path("opened_millis").isIntegralNumber()) {
      throw new IllegalArgumentException("'opened_millis' must be the server's time");
    }
    if (servers.size() >= MAX_SERVERS) {
      servers.clear();
    }
    RemoteCommit.Permitted commit =
        servers
            .computeIfAbsent(Json.text(body, "server"), server -> new RemoteCommit(guard))
            .begin(
                Json.tickets(body),
                Json.text(body, "durability"),
                body.path("opened_millis").longValue(),
                body.path("attempt").intValue());
    return commit == null
        ? Map.of("again", true)
        : Map.of("permit", permits.issue(commit.permit()), "sql", commit.sql());
  }
}
