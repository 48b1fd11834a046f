package io.fenceline.guard.spi;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Whether a PostgreSQL transaction may have queued a notification, which the server does not show
 * before the commit. One that has only read may commit after a revoke, and one that may have
 * notified must fail. So this keeps its texts, and asks the catalog only in that case.
 */
public final class Notifications {
  /** Beyond this, a transaction counts as having named every function. */
  private static final int MAX_CHARACTERS = 250_000;

  /** For a function's source or a parsed rule, in lower case. There a colon follows any name. */
  private static final String NOTIFIES =
      "('pg_notify|\\mnotify\\s+[^:\\s]|\\{notifystmt|:funcid ' || 'pg_catalog.pg_notify'::regproc::oid || ' ')";

  /** The parameter is what else makes a function count. */
  private static final String CALLERS =
      """
      WITH RECURSIVE sources AS MATERIALIZED (
        SELECT oid, proname::text COLLATE "C" AS name, prorettype = 'trigger'::regtype AS is_trigger, provolatile, lower(CASE prokind
          WHEN 'a' THEN (SELECT string_agg(':funcid ' || refobjid || ' ', '') FROM pg_depend WHERE (classid, objid, refclassid) = (p.tableoid, p.oid, p.tableoid))
          ELSE concat_ws(' ', coalesce(prosqlbody::text, prosrc), proargdefaults) END) COLLATE "C" AS source
        FROM pg_proc p WHERE oid >= 16384 AND pronamespace IS DISTINCT FROM to_regnamespace('fenceline_guard') AND NOT pg_is_in_recovery()),
      notifying(oid, name, is_trigger) AS (
        SELECT oid, name, is_trigger FROM sources WHERE source ~ %s OR %s
        UNION SELECT s.oid, s.name, s.is_trigger FROM sources s, notifying n
        WHERE CASE WHEN NOT n.is_trigger AND strpos(source, lower(n.name)) + strpos(source, n.oid::text) > 0
          THEN source ~ ('(^|\\W)' || regexp_replace(lower(n.name), '\\W', '.', 'g') || '"?\\s*(\\(|--|/\\*)|(funcid|fnoid) ' || n.oid || ' ')
            OR strpos(translate(source, '" ', ''), '.' || lower(n.name)) > 0
              AND (SELECT typtype = 'c' FROM pg_proc f JOIN pg_type t ON t.oid = proargtypes[0] WHERE f.oid = n.oid) END)
      """;

  /** Starts a query with {@code notifying}, the functions whose source leads to a notification. */
  public static final String WITH_FUNCTIONS = CALLERS.formatted(NOTIFIES, "false");

  /** The server's own functions and its extensions' that run SQL which they are given. */
  private static final String RUNNERS =
      "query_to_xml|ts_stat|ts_rewrite|crosstab|connectby|xpath_table";

  /** Finds a call of a built-in one in a parsed expression, since nothing depends on those. */
  private static final String CALLS_RUNNER =
      "(SELECT string_agg('(funcid|fnoid) ' || oid || ' ', '|') FROM pg_proc WHERE oid < 16384 AND proname ~ '^(%s)')"
          .formatted(RUNNERS);

  private static final String RUNS_STRINGS =
      "provolatile = 'v' AND source ~ '\\m(execute\\M|spi_)' OR source ~ '\\m(%s)(\\M|_)' OR source ~ %s"
          .formatted(RUNNERS, CALLS_RUNNER);

  /**
   * The names that lead to one, and whether the transaction may have got there by no name. "Places"
   * has every catalog whose entries can call a function. Locks show which tables' entries it may
   * have used, and an entry of no table always counts. No trigger has run after a row, as none was
   * written. A command that changes nothing still fires event triggers. The server may have cut a
   * long name short, so no text shows whether that one was called.
   */
  private static final String ROUTES =
      CALLERS.formatted(NOTIFIES, RUNS_STRINGS)
          + """
          , used AS (SELECT relation, mode = 'RowExclusiveLock' AS to_write FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384
            UNION ALL SELECT 0, true WHERE NOT pg_is_in_recovery()),
          needing AS (SELECT classid, objid FROM pg_depend JOIN notifying n ON (refclassid, refobjid) = ('pg_proc'::regclass, n.oid)),
          places(class, id, relation, is_of_write, tree) AS (
            SELECT tableoid, oid, ev_class, ev_type <> '1', concat(ev_qual, ev_action) FROM pg_rewrite WHERE ev_class IN (SELECT relation FROM used)
            UNION ALL SELECT tableoid, oid, polrelid, false, concat(polqual, polwithcheck) FROM pg_policy
            UNION ALL SELECT tableoid, oid, tgrelid, true, tgqual::text FROM pg_trigger
              WHERE tgtype & 67 <> 1 AND NOT starts_with(tgname, '~fenceline_')
            UNION ALL SELECT tableoid, oid, conrelid, true, conbin::text FROM pg_constraint WHERE contype = 'c'
            UNION ALL SELECT tableoid, oid, adrelid, true, adbin::text FROM pg_attrdef
            UNION ALL SELECT tableoid, oid, 0, true, typdefaultbin::text FROM pg_type WHERE typdefaultbin IS NOT NULL
            UNION ALL SELECT tableoid, oid, 0, false, ':funcid ' || oprcode::oid || ' ' FROM pg_operator WHERE oid >= 16384
            UNION ALL SELECT tableoid, oid, 0, false, ':funcid ' || castfunc || ' ' FROM pg_cast WHERE oid >= 16384)
          SELECT ARRAY(SELECT name FROM notifying WHERE NOT is_trigger UNION SELECT unnest('{create,alter,drop,grant,revoke,comment}'::text[])
              FROM needing WHERE classid = 'pg_event_trigger'::regclass),
            EXISTS (SELECT FROM used JOIN places USING (relation) WHERE (to_write OR NOT is_of_write)
              AND (lower(tree COLLATE "C") ~ (%s || '|' || %s) OR (class, id) IN (TABLE needing)))
              OR EXISTS (SELECT FROM notifying WHERE NOT is_trigger AND octet_length(name) >= 60)
          """
              .formatted(NOTIFIES, CALLS_RUNNER);

  /** A statement that runs SQL which it does not show. */
  private static final Pattern HIDES_SQL =
      Pattern.compile(
          "(?im)(?:^|;|\\*/)[ \\t]*+(?:do\\b(?!\\s++(?:update|nothing)\\b)|execute\\b)|\\bu&\"|\\b(?:"
              + RUNNERS
              + ")(?![a-z])");

  private final Set<String> texts = new HashSet<>();
  private int characters;
  private boolean isIncomplete;
  private boolean isExpected;

  /** Takes the text of a statement that the transaction runs. */
  public synchronized void note(String sql) {
    if (sql.length() > MAX_CHARACTERS - characters && !texts.contains(sql)) {
      isIncomplete = true;
      isExpected |= HIDES_SQL.matcher(sql).find();
    } else if (texts.add(sql)) {
      characters += sql.length();
    }
  }

  /** For a statement that says so itself, or whose text is not known. */
  public synchronized void expect() {
    isExpected = true;
  }

  /** Asks within the open transaction. No text is sent, since one may hold revoked data. */
  public boolean mayBeQueued(Connection connection) throws SQLException {
    List<String> run;
    boolean namesAll;
    synchronized (this) {
      run = List.copyOf(texts);
      namesAll = isIncomplete;
      if (isExpected || isInAny(run, HIDES_SQL)) {
        return true;
      }
    }
    try (Statement ask = connection.createStatement();
        ResultSet routes = ask.executeQuery(ROUTES)) {
      routes.next();
      return routes.getBoolean(2)
          || Stream.of((String[]) routes.getArray(1).getArray())
              .anyMatch(name -> namesAll || isInAny(run, word(name)));
    }
  }

  private static Pattern word(String name) {
    return Pattern.compile("(?i)(?<![\\w$])" + Pattern.quote(name) + "(?![\\w$])");
  }

  private static boolean isInAny(List<String> run, Pattern pattern) {
    return run.stream().anyMatch(sql -> pattern.matcher(sql).find());
  }
}
