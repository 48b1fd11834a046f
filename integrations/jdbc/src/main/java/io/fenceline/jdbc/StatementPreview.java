package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;

import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.guard.spi.Observing;
import io.fenceline.jdbc.Plan.Use;
import io.fenceline.jdbc.Request.Work;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a service that only observes which of its statements will fail once their tables are
 * protected. It plans each text once, and leaves nothing behind. A report names the caller, since
 * the text may hold data.
 */
final class StatementPreview {
  private static final int MAX_TEXTS = 100_000;
  private static final Set<Integer> REHEARSED = ConcurrentHashMap.newKeySet();

  private static final Pattern NAMES_TICKETS = Pattern.compile("(?i)\\btickets\\b");
  private static final Pattern MAY_NEED_TABLE =
      Pattern.compile(
          "(?i)\\b(group|constraint|tablesample|merge|ctid|tableoid|[xc]min|[xc]max)\\b");

  /** Plans a text with the statement's parameters. */
  interface Planner {
    @Nullable String planOf(String text) throws SQLException;
  }

  private final Session session;
  private final String sql;
  private final Planner planner;

  private StatementPreview(Session session, String sql, Planner planner) {
    this.session = session;
    this.sql = sql;
    this.planner = planner;
  }

  static void once(Session session, String sql, Request request, Planner planner)
      throws SQLException {
    if (REHEARSED.size() >= MAX_TEXTS || !REHEARSED.add(sql.hashCode())) {
      return;
    }
    DriverStatement.send(session.driver, "SAVEPOINT fenceline").orThrow();
    try {
      new StatementPreview(session, sql, planner).run(request.work());
    } catch (SQLException failure) {
      // The statement will meet its own fault again. A cancel or a lost connection must end it now.
      if (!SqlStates.mayBeOfARow(failure) && !SqlStates.UNCHECKED.equals(failure.getSQLState())) {
        throw failure;
      }
    }
    DriverStatement.send(session.driver, StatementCheck.UNDO).orThrow();
  }

  private void run(@Nullable Work work) throws SQLException {
    Catalog.Listing listing = session.source.catalog.listing(session.driver);
    Plan plan = Plan.parse(planner.planOf(sql));
    List<Use> uses = plan == null ? List.of() : plan.uses();
    List<Use> unprotected =
        uses.stream().filter(use -> !listing.has(use.schema(), use.table())).toList();
    if (!NAMES_TICKETS.matcher(sql).find()) {
      unprotected.forEach(use -> reportMissingTickets(use, uses, work));
    }
    if (!unprotected.isEmpty() && MAY_NEED_TABLE.matcher(sql).find()) {
      tryOnViews(
          unprotected.stream()
              .map(use -> new Use(use.schema(), use.table(), ""))
              .distinct()
              .toList());
    }
  }

  private static void reportMissingTickets(Use use, List<Use> all, @Nullable Work work) {
    if (use.operation().equals("Insert")) {
      report("an insert that sets no column \"tickets\"", use.table());
    } else if (use.operation().equals("Update") && (work == null || work.mayBeReaders())) {
      report(
          "an update that does not set \"tickets\", unless the row has its effect's already,",
          use.table());
    } else if (use.operation().isEmpty()) {
      all.stream()
          .filter(other -> Set.of("Insert", "Update", "Merge").contains(other.operation()))
          .filter(other -> !other.table().equals(use.table()))
          .forEach(other ->
              report("a copy into " + other.table() + " without the tickets", use.table()));
    }
  }

  /** The server itself says what a view cannot do, once temporary ones have the tables' names. */
  private void tryOnViews(List<Use> tables) throws SQLException {
    String names = tables.stream().map(Use::table).collect(joining(" or "));
    String text = sql;
    for (Use use : tables) {
      String name = session.driver.escapeIdentifier(use.table());
      String create =
          "CREATE TEMPORARY VIEW %s AS TABLE %s.%1$s"
              .formatted(name, session.driver.escapeIdentifier(use.schema()));
      if (DriverStatement.send(session.driver, create).failure() != null) {
        report(
            "this statement if it needs a table and not a view, which could not be tried here,",
            names);
        return;
      }
      String qualified =
          "(?i)\"?\\b%s\"?\\.\"?%s\\b\"?"
              .formatted(Pattern.quote(use.schema()), Pattern.quote(use.table()));
      text = text.replaceAll(qualified, Matcher.quoteReplacement(name));
    }
    try {
      planner.planOf(text);
    } catch (SQLException failure) {
      if (!ViewLimits.mayExplain(failure)) {
        throw failure;
      }
      report("a statement that needs a table and not a view, unless it names NAME_stored,", names);
    }
  }

  private static void report(String what, String table) {
    String caller =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(all ->
                all.filter(frame -> ApplicationCode.contains(frame.getDeclaringClass()))
                    .findFirst())
            .map(frame -> ", at " + frame)
            .orElse("");
    Observing.reportOnce(
        "would refuse %s once %s is protected%s".formatted(what, table, caller), SqlStates::warn);
  }
}
