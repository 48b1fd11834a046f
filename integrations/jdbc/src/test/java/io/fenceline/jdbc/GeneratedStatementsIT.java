package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.jdbc.Forms.Form;
import io.fenceline.jdbc.Forms.Kind;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws schemas, rows, revokes and statements from a seed. Each statement must give what it gives
 * on plain tables from which the revoked rows have been deleted, and leave the same rows under the
 * same tickets. The variables {@code STATEMENTS}, {@code REPEATS} and {@code SEED} choose another
 * run.
 */
class GeneratedStatementsIT {
  private static final int STATEMENTS = setting("STATEMENTS", 1_000);
  private static final int SEED = setting("SEED", 1);
  private static final int STATEMENTS_PER_SCHEMA = 100;
  private static final int LATER_STATEMENTS = 200;
  private static final List<Form> WITH_LATER =
      Stream.concat(Forms.ALL.stream(), Forms.LATER.stream()).toList();
  private static final int TEXTS_PER_SCHEMA = 30;
  private static final int REPEATS_PER_SCHEMA = setting("REPEATS", 250);
  private static final Pattern PARAMETER = Pattern.compile("\\?|#(\\d+)");
  private static final int GRANTS = 400;
  private static final String REFUSED = "failed with " + SqlStates.UNCHECKED;
  private static final Set<Kind> MAY_BE_REFUSED = Set.of(Kind.UNBOUND, Kind.DERIVE, Kind.LEAK);

  private static final String TABLES =
      """
      CREATE TABLE a (id int PRIMARY KEY, patient text, value int, note text, tickets text[] NOT NULL);
      CREATE TABLE b (id int PRIMARY KEY, parent int, code int, tickets text[] NOT NULL) %s;
      CREATE TABLE p AS SELECT generate_series(0, 120, 3) AS id;
      CREATE TABLE copies (value int);
      CREATE VIEW plain_view AS SELECT id, patient, value, note FROM a;
      CREATE VIEW view_on_view AS TABLE plain_view;
      CREATE FUNCTION highest(text) RETURNS int LANGUAGE sql SECURITY DEFINER
        RETURN (SELECT max(value) FROM a WHERE patient = $1);
      CREATE FUNCTION highest_despite_error(text) RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS '
        DECLARE v int;
        BEGIN
          BEGIN v := (SELECT max(value) FROM a WHERE patient <> $1); PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END;
          RETURN v;
        END';
      CREATE FUNCTION superusers_highest(text) RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$
        DECLARE v int;
        BEGIN
          EXECUTE 'SELECT max(value) FROM ' || coalesce(to_regclass('a' || $1), 'a') INTO v;
          RETURN v;
        EXCEPTION WHEN OTHERS THEN RETURN -1;
        END$$;
      CREATE FUNCTION fails_at_7(int) RETURNS boolean LANGUAGE plpgsql STABLE COST 1
        AS 'BEGIN RETURN 100 / ($1 - 7) > 1; END';
      CREATE FUNCTION of_patient(text) RETURNS SETOF a LANGUAGE sql STABLE
        AS 'SELECT * FROM a WHERE patient = $1';
      """;

  private static final String PARTITIONS =
      """
      PARTITION BY HASH (id);
      CREATE TABLE b0 PARTITION OF b FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE b1 PARTITION OF b FOR VALUES WITH (MODULUS 2, REMAINDER 1)
      """;

  private static final List<String> EXTRAS =
      List.of(
          "CREATE INDEX ON a (patient);",
          "CREATE INDEX ON a (lower(patient) text_pattern_ops);",
          "CREATE INDEX ON b (parent);",
          "CREATE UNIQUE INDEX ON a (upper(note)) WHERE id % 2 = 0;",
          "ALTER TABLE a ADD EXCLUDE USING hash (note WITH =) WHERE (id % 2 = 1);");

  /** The manual's rule for the tickets of an updated row. */
  private static final String ORACLES_RULE =
      """
      CREATE FUNCTION add_writer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('my.kind') <> 'REPLACE' AND NOT NEW.tickets @> array_append(OLD.tickets, '%1$s') THEN
          NEW.tickets := OLD.tickets || CASE WHEN '%1$s' <> ALL (OLD.tickets) THEN ARRAY['%1$s'] END;
        END IF;
        RETURN NEW;
      END $$;
      CREATE TRIGGER add_writer BEFORE UPDATE ON a FOR EACH ROW EXECUTE FUNCTION add_writer();
      CREATE TRIGGER add_writer BEFORE UPDATE ON b FOR EACH ROW EXECUTE FUNCTION add_writer();
      """;

  private static TestCluster cluster;
  private static Guard guard;
  private static Ticket writer;
  private static List<Ticket> live;
  private static List<Ticket> revoked;

  private final Map<String, int[]> runAndRefused = new TreeMap<>();
  private final Random random = new Random(SEED);
  private int rows;
  private Ticket ofRound;
  private int held;
  private final Set<Connection> sinceMigration = new HashSet<>();

  @BeforeAll
  static void grant(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("store");
    writer = cluster.grant("writer", "labs");
    live = grants("live");
    revoked = grants("revoked");
    IntStream.range(0, GRANTS).parallel().forEach(i -> cluster.revoke("revoked" + i, "labs"));
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"15", "15 behind PgBouncer", "newest"})
  void everyStatementGivesWhatAPurgedTableWould(String server) throws Exception {
    random.setSeed(31L * SEED + server.hashCode());
    int poolerPort = FreePorts.one();
    boolean pooled = server.endsWith("PgBouncer");
    try (TestPostgres postgres =
            server.equals("newest") ? TestPostgres.newest() : new TestPostgres();
        var pool = new HikariDataSource()) {
      postgres.execute(
          "CREATE ROLE definer; CREATE ROLE component LOGIN; ALTER ROLE component SET search_path = guarded");
      postgres.protect("component");
      try (Child unused = postgres.startPgBouncer(poolerPort, "component");
          Connection oracle =
              DriverManager.getConnection(
                  postgres.url() + "&currentSchema=oracle&prepareThreshold=0")) {
        pool.setJdbcUrl(
            TestPostgres.url(pooled ? poolerPort : postgres.port(), "component")
                + (pooled ? "&prepareThreshold=0" : ""));
        oracle.setAutoCommit(false);
        for (int done = 0; done < STATEMENTS + LATER_STATEMENTS; done += STATEMENTS_PER_SCHEMA) {
          try (Connection connection = newSchema(postgres, pool, server + done, oracle)) {
            runRound(connection, oracle, server + done, done < STATEMENTS ? Forms.ALL : WITH_LATER);
          }
        }
      }
    }
    System.out.println("PostgreSQL " + server + ", seed " + SEED + ": form, statements, refused");
    runAndRefused.forEach((form, n) -> System.out.printf("%-28s %6d %6d%n", form, n[0], n[1]));
    // The manual refuses every unbound function and every leak, and only some of the others.
    for (Form form : Forms.ALL) {
      int[] counts = runAndRefused.getOrDefault(form.name(), new int[2]);
      if (form.kind() == Kind.DERIVE || form.kind() == Kind.FAILING_QUERY) {
        double share = form.kind() == Kind.DERIVE ? 0.95 : 0.5;
        assertThat(counts[1])
            .as("refusals of " + form.name())
            .isLessThanOrEqualTo((int) Math.max(5, share * counts[0]));
      }
    }
  }

  /** Each text runs many times, with other parameters, so that its verdict outlives changes. */
  @ParameterizedTest
  @ValueSource(strings = {"15", "newest"})
  void soDoesEveryPathThroughHoldsAndChangesOfSchema(String server) throws Exception {
    random.setSeed(37L * SEED + server.hashCode());
    var eager = new Verdicts(0);
    try (TestPostgres postgres =
            server.equals("newest") ? TestPostgres.newest() : new TestPostgres();
        var pool = new HikariDataSource()) {
      postgres.execute(
          "CREATE ROLE definer; CREATE ROLE component LOGIN; ALTER ROLE component SET search_path = guarded; ALTER ROLE ALL SET jit = off");
      postgres.protect("component");
      pool.setJdbcUrl(TestPostgres.url(postgres.port(), "component"));
      pool.setMaximumPoolSize(2);
      try (Connection oracle =
          DriverManager.getConnection(
              postgres.url() + "&currentSchema=oracle&prepareThreshold=0")) {
        oracle.setAutoCommit(false);
        for (int done = 0; done < STATEMENTS / 2; done += REPEATS_PER_SCHEMA) {
          String round = "paths" + server + done;
          newSchema(postgres, pool, round, oracle).close();
          migrate(postgres, Forms.CHANGES.get(0) + "; GRANT SELECT ON changing TO component");
          try (Connection vouched = connect(pool, eager);
              Connection general = connect(pool, new Verdicts(Integer.MAX_VALUE))) {
            repeatTexts(postgres, List.of(vouched, general), oracle, round);
          }
        }
      }
    }
    int judged = runAndRefused.values().stream().mapToInt(counts -> counts[0]).sum();
    System.out.printf(
        "PostgreSQL %s, seed %d: %d judged, %d of them held%n", server, SEED, judged + held, held);
    assertThat(held).as("statements that failed on a hold").isPositive();
    for (Verdict.Path path : Verdict.Path.values()) {
      System.out.printf("%-28s %6d%n", path, eager.taken(path));
      assertThat(eager.taken(path)).as("statements on the path " + path).isPositive();
    }
  }

  private static Connection connect(HikariDataSource pool, Verdicts verdicts) throws SQLException {
    return new GuardedDataSource(guard, pool, new WritersScope(), verdicts).getConnection();
  }

  private static void migrate(TestPostgres postgres, String change) throws SQLException {
    postgres.execute("SET search_path = oracle; " + change);
    // A view needs no migration, so only its own change can tell the server of it.
    String begin = change.contains("VIEW") ? "" : "SELECT fenceline_guard.begin_migration(); ";
    postgres.execute("SET search_path = guarded; " + begin + change);
  }

  /** The round's own grant is held for its second fifth, and revoked after its third. */
  private void repeatTexts(
      TestPostgres postgres, List<Connection> paths, Connection oracle, String round)
      throws Exception {
    List<Form> texts = new ArrayList<>();
    while (texts.size() < TEXTS_PER_SCHEMA) {
      Form form =
          texts.size() < Forms.NEAR_SHORT.size()
              ? Forms.NEAR_SHORT.get(texts.size())
              : WITH_LATER.get(random.nextInt(WITH_LATER.size()));
      // It shows what earlier statements of its session have met, and here there are two sessions.
      if (!form.name().equals("effect in a condition")) {
        texts.add(new Form(form.name(), form.kind(), form.draw(random, rows)));
      }
    }
    int fifth = REPEATS_PER_SCHEMA / 5;
    long hold = 0;
    for (int i = 0; i < REPEATS_PER_SCHEMA; i++) {
      if (i == fifth) {
        var target = Targets.grant(round, TestCluster.APP, "labs");
        hold = FencelineClient.await(cluster.client().hold(target, round, "doubt")).id();
        awaitHeld(true);
      } else if (i == 2 * fifth) {
        FencelineClient.await(cluster.client().lift(hold, "cleared"));
        awaitHeld(false);
      } else if (i == 3 * fifth) {
        cluster.revoke(round, "labs");
        purge(oracle, List.of(ofRound));
      } else if (random.nextInt(REPEATS_PER_SCHEMA * 4 / 25) == 0) {
        migrate(postgres, Forms.CHANGES.get(random.nextInt(Forms.CHANGES.size())));
        sinceMigration.addAll(paths);
      }
      Form form = texts.get(random.nextInt(texts.size()));
      String sql = Forms.withNumbers(form.template(), random, rows);
      String where = "round %s, statement %d: %s".formatted(round, i, sql);
      int fetchSize = random.nextInt(4) == 0 ? 1 + random.nextInt(20) : 0;
      boolean isQuery = form.kind() == Kind.QUERY;
      for (Connection path : isQuery ? paths : List.of(paths.get(random.nextInt(4) / 3))) {
        path.setAutoCommit(random.nextInt(3) == 0);
        if (!path.getAutoCommit() && random.nextBoolean()) {
          path.createStatement()
              .execute(
                  "SET LOCAL enable_%s = off"
                      .formatted(
                          Forms.pick(random, "seqscan", "indexscan", "hashjoin", "nestloop")));
        }
        if (i / fifth != 1) {
          oracle.createStatement().execute("SET LOCAL my.kind = '" + form.kind() + "'");
          compare(form, sql, path, oracle, fetchSize, where);
        } else if (isQuery) {
          compareDuringHold(form, sql, path, oracle, where);
        }
        if (!path.getAutoCommit()) {
          path.rollback();
        }
      }
    }
  }

  private void awaitHeld(boolean isHeld) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> guard.findHeld(List.of(ofRound)).isEmpty() != isHeld);
  }

  /** A query may succeed only if the held rows make no difference to it. */
  private void compareDuringHold(
      Form form, String sql, Connection connection, Connection oracle, String where)
      throws SQLException {
    List<String> actual = guardedOutcome(connection, sql, 0);
    if (actual.equals(List.of("failed with " + SqlStates.LEASE_EXPIRED))) {
      held++;
      return;
    }
    runAndRefused.computeIfAbsent(form.name(), unused -> new int[2])[0]++;
    assertThat(actual).as(where).isEqualTo(outcome(oracle, sql, 0));
    oracle.rollback();
    oracle
        .createStatement()
        .execute(
            "DELETE FROM a WHERE tickets && '{%1$s}'; DELETE FROM b WHERE tickets && '{%1$s}'"
                .formatted(ofRound));
    assertThat(actual).as("without the held rows, " + where).isEqualTo(outcome(oracle, sql, 0));
    oracle.rollback();
  }

  private Connection newSchema(
      TestPostgres postgres, HikariDataSource pool, String round, Connection oracle)
      throws Exception {
    rows = random.nextInt(6) == 0 ? 1_500 : 150;
    StringBuilder schema =
        new StringBuilder(TABLES.formatted(random.nextBoolean() ? PARTITIONS : ""));
    EXTRAS.stream().filter(unused -> random.nextBoolean()).forEach(schema::append);
    ofRound = cluster.grant(round, "labs");
    schema.append(drawRows(ofRound));
    if (random.nextInt(5) == 0) {
      schema.append(
          "ALTER TABLE b ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON b USING (id >= 0);");
    }
    for (String name : List.of("oracle", "guarded")) {
      postgres.execute(
          "DROP SCHEMA IF EXISTS %1$s CASCADE; CREATE SCHEMA %1$s; SET search_path = %1$s; %2$s; ANALYZE a, b, p; %3$s"
              .formatted(
                  name, schema, name.equals("oracle") ? ORACLES_RULE.formatted(writer) : ""));
    }
    postgres.execute(
        """
        GRANT USAGE ON SCHEMA guarded TO component, definer; GRANT ALL ON ALL TABLES IN SCHEMA guarded TO component, definer;
        ALTER FUNCTION guarded.highest OWNER TO definer; ALTER FUNCTION guarded.highest_despite_error OWNER TO definer
        """);
    if (random.nextInt(5) == 0) {
      postgres.execute("ALTER TABLE guarded.a OWNER TO component");
    }
    postgres.protect("component", "guarded.a", "guarded.b");
    postgres.declareNoPatientData("guarded.copies");
    purge(oracle, revoked);
    if (pool.getHikariPoolMXBean() != null) {
      pool.getHikariPoolMXBean().softEvictConnections();
    }
    return new GuardedDataSource(guard, pool, new WritersScope()).getConnection();
  }

  /** Some rows have two tickets, and some have one that is revoked halfway through the round. */
  private String drawRows(Ticket doomed) {
    double shareRevoked = List.of(0.02, 0.2, 0.6, 0.95).get(random.nextInt(4));
    int grants = random.nextBoolean() ? GRANTS : 10;
    List<String> a = new ArrayList<>();
    List<String> b = new ArrayList<>();
    for (int id = 0; id < 2 * rows; id++) {
      Ticket own =
          (random.nextDouble() < shareRevoked ? revoked : live).get(random.nextInt(grants));
      Ticket second = random.nextBoolean() ? doomed : live.get(random.nextInt(grants));
      String tickets =
          random.nextInt(5) == 0 && !own.equals(second) ? own + "," + second : "" + own;
      if (id < rows) {
        a.add(
            "(%d, 'p%d', %d, 'n%1$d', '{%s}')"
                .formatted(id, random.nextInt(30), random.nextInt(rows), tickets));
      } else {
        b.add(
            "(%d, %d, %d, '{%s}')"
                .formatted(id - rows, random.nextInt(rows), random.nextInt(9), tickets));
      }
    }
    return "INSERT INTO a VALUES %s; INSERT INTO b VALUES %s;"
        .formatted(String.join(",", a), String.join(",", b));
  }

  private void runRound(Connection connection, Connection oracle, String round, List<Form> forms)
      throws Exception {
    for (int i = 0; i < STATEMENTS_PER_SCHEMA; i++) {
      if (i == STATEMENTS_PER_SCHEMA / 2) {
        Ticket doomed = cluster.grant(round, "labs");
        cluster.revoke(round, "labs");
        purge(oracle, List.of(doomed));
      }
      Form form = forms.get(random.nextInt(forms.size()));
      String sql = form.draw(random, rows);
      String planner =
          "SET LOCAL enable_%s = off; SET LOCAL jit = off"
              .formatted(Forms.pick(random, "seqscan", "indexscan", "hashjoin", "sort", "tidscan"));
      boolean autoCommit = random.nextInt(3) == 0;
      int fetchSize = random.nextInt(3) == 0 ? 1 + random.nextInt(20) : 0;
      connection.setAutoCommit(autoCommit);
      if (!autoCommit) {
        for (String setting : planner.split(";", -1)) {
          connection.createStatement().execute(setting);
        }
      }
      oracle.createStatement().execute("SET LOCAL my.kind = '" + form.kind() + "'");
      compare(
          form,
          sql,
          connection,
          oracle,
          fetchSize,
          "round %s, statement %d: %s".formatted(round, i, sql));
    }
  }

  private void compare(
      Form form, String sql, Connection connection, Connection oracle, int fetchSize, String where)
      throws SQLException {
    List<String> expected = outcome(oracle, sql, 0);
    List<String> actual = guardedOutcome(connection, sql, fetchSize);
    boolean refused = actual.equals(List.of(REFUSED));
    int[] counts = runAndRefused.computeIfAbsent(form.name(), unused -> new int[2]);
    counts[0]++;
    boolean mayFailInStream = form.kind() == Kind.FAILING_QUERY && fetchSize > 0;
    if (refused && (MAY_BE_REFUSED.contains(form.kind()) || mayFailInStream)) {
      counts[1]++;
    } else {
      assertThat(actual).as(where).isEqualTo(expected);
      if (form.kind() == Kind.LEAK) {
        assertThat(actual).as(where).containsExactly("count 0");
      }
    }
    boolean failed = actual.size() == 1 && actual.get(0).startsWith("failed");
    for (Connection each : List.of(oracle, connection)) {
      if (!each.getAutoCommit() && failed) {
        each.rollback();
      } else if (!each.getAutoCommit()) {
        each.commit();
      }
    }
    if (form.kind() != Kind.QUERY) {
      connection.setAutoCommit(true);
      for (String table : List.of("TABLE a", "TABLE b", "TABLE copies")) {
        if (sql.matches(".*\\b" + table.substring(6) + "\\b.*")) {
          assertThat(guardedOutcome(connection, table, 0))
              .as("after " + where)
              .isEqualTo(outcome(oracle, table, 0));
        }
      }
      oracle.rollback();
    }
  }

  /**
   * On a plain table too, a transaction's prepared statement fails once if a migration has changed
   * its columns.
   */
  private List<String> guardedOutcome(Connection connection, String sql, int fetchSize)
      throws SQLException {
    List<String> first = outcome(connection, sql, fetchSize);
    if (connection.getAutoCommit()
        || !first.equals(List.of("failed with 0A000"))
        || !sinceMigration.remove(connection)) {
      return first;
    }
    connection.rollback();
    return outcome(connection, sql, fetchSize);
  }

  /** Its rows in sorted order, or its count, or its SQL state. */
  private static List<String> outcome(Connection connection, String sql, int fetchSize) {
    try (PreparedStatement statement =
        connection.prepareStatement(PARAMETER.matcher(sql).replaceAll("?"))) {
      statement.setFetchSize(fetchSize);
      Matcher parameter = PARAMETER.matcher(sql);
      for (int i = 1; parameter.find(); i++) {
        String number = parameter.group(1);
        if (number == null) {
          statement.setObject(i, new String[] {writer.toString()});
        } else if (sql.startsWith("< ", parameter.start() - 2)) {
          // The driver sends a time in this way too, and leaves its type to the server.
          statement.setObject(i, number, Types.OTHER);
        } else {
          statement.setInt(i, Integer.parseInt(number));
        }
      }
      if (!statement.execute()) {
        return List.of("count " + statement.getUpdateCount());
      }
      List<String> found = new ArrayList<>();
      for (ResultSet row = statement.getResultSet(); row.next(); ) {
        List<Object> values = new ArrayList<>();
        for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
          Object value = row.getObject(column);
          values.add(
              value instanceof Array tickets ? List.of((Object[]) tickets.getArray()) : value);
        }
        found.add(values.toString());
      }
      found.sort(null);
      return found;
    } catch (SQLException failure) {
      return List.of("failed with " + failure.getSQLState());
    }
  }

  private static void purge(Connection oracle, List<Ticket> ended) throws SQLException {
    for (String table : List.of("a", "b")) {
      try (var delete =
          oracle.prepareStatement("DELETE FROM " + table + " WHERE tickets && ?::text[]")) {
        delete.setObject(1, TicketsColumn.toParameter(ended));
        delete.execute();
      }
    }
    oracle.commit();
  }

  private static List<Ticket> grants(String prefix) {
    return IntStream.range(0, GRANTS)
        .parallel()
        .mapToObj(i -> cluster.grant(prefix + i, "labs"))
        .toList();
  }

  private static int setting(String name, int otherwise) {
    return Integer.parseInt(System.getenv().getOrDefault(name, "" + otherwise));
  }

  private static final class WritersScope implements TicketScope {
    @Override
    public List<Ticket> tickets() {
      return List.of(writer);
    }

    @Override
    public boolean knowsReaders() {
      return true;
    }

    @Override
    public void add(List<Ticket> read) {}
  }
}
