package io.fenceline.jdbc;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.sql.DataSource;

/**
 * Times whole transactions on a protected table and on a plain one, in turns, and prints the median
 * milliseconds of each. The 200,000 rows belong in turn to 10,000 grants. An argument is a pattern
 * for the names of the cases to run.
 */
final class TableBench {
  record Row(int id, String patient, int value) {}

  private static final int GRANTS = 10_000;
  private static final int ROWS = 200_000;

  /** A case makes fewer turns if they would take longer than this. */
  private static final long CASE_NANOS = 5_000_000_000L;

  private interface Work {
    void run(Connection connection, String table, int turn) throws Exception;
  }

  private final DataSource pool;
  private final DataSource guarded;
  private final List<Ticket> tickets;

  private final Pattern cases;

  private TableBench(Guard guard, DataSource pool, List<Ticket> tickets, String cases) {
    this.cases = Pattern.compile(cases);
    this.pool = pool;
    this.tickets = tickets;
    guarded = new GuardedDataSource(guard, pool);
  }

  public static void main(String[] arguments) throws Exception {
    // The test kit signals PostgreSQL through a shell.
    Gate.declare("program:sh");
    try (var cluster = new TestCluster(Files.createTempDirectory("table-bench"), 1);
        var postgres = new TestPostgres();
        var pool = new HikariDataSource()) {
      Guard guard = cluster.addHost("host").guard("bench");
      var threads = new ForkJoinPool(64);
      List<Ticket> tickets =
          threads
              .submit(() ->
                  IntStream.range(0, GRANTS)
                      .parallel()
                      .mapToObj(i -> cluster.grant("p" + i, "labs"))
                      .toList())
              .get();
      postgres.execute(
          """
          CREATE ROLE component LOGIN;
          CREATE TABLE guarded (id int PRIMARY KEY, patient text, value int, tickets text[] NOT NULL);
          INSERT INTO guarded SELECT id, 'p' || n - 1, id, ARRAY[ticket]
            FROM generate_series(0, %d) id JOIN unnest('{%s}'::text[]) WITH ORDINALITY t(ticket, n) ON n = 1 + id %% %d ORDER BY id;
          CREATE INDEX ON guarded (patient);
          CREATE TABLE plain (LIKE guarded INCLUDING ALL); INSERT INTO plain TABLE guarded;
          ALTER TABLE plain RENAME tickets TO labels; ANALYZE;
          GRANT ALL ON guarded, plain TO component
          """
              .formatted(ROWS - 1, String.join(",", TicketsColumn.toParameter(tickets)), GRANTS));
      postgres.protect("component", "guarded");
      postgres.declareNoPatientData("plain");
      pool.setJdbcUrl(TestPostgres.url(postgres.port(), "component"));
      pool.setMaximumPoolSize(2);
      var bench = new TableBench(guard, pool, tickets, String.join(" ", arguments));
      bench.run(guard, new GuardedTable<>(guard, pool, "guarded", Row.class));
      threads
          .submit(() ->
              IntStream.range(0, GRANTS / 3)
                  .parallel()
                  .forEach(i -> cluster.revoke("p" + (3 * i + 1), "labs")))
          .get();
      bench.time(
          "top 20, a third revoked",
          12,
          (c, t, i) ->
              read(
                  c, "SELECT * FROM " + t + " WHERE id < ? ORDER BY value DESC LIMIT 20", ROWS, 0));
    }
    System.exit(0);
  }

  private void run(Guard guard, GuardedTable<Row> records) throws Exception {
    time("point read", 20_000, (c, t, i) -> read(c, "SELECT * FROM " + t + " WHERE id = ?", i, 0));
    time(
        "a patient's 20 rows",
        20_000,
        (c, t, i) -> read(c, "SELECT * FROM " + t + " WHERE patient = 'p' || ?", i % GRANTS, 0));
    time(
        "20 rows of 20 grants",
        20_000,
        (c, t, i) -> read(c, "SELECT * FROM " + t + " WHERE id > ? ORDER BY id LIMIT 20", i, 0));
    time(
        "point read, auto-commit",
        20_000,
        (c, t, i) -> {
          c.setAutoCommit(true);
          read(c, "SELECT * FROM " + t + " WHERE id = ?", i, 0);
          c.setAutoCommit(false);
        });
    time(
        "one value, no tickets",
        20_000,
        (c, t, i) -> read(c, "SELECT value FROM " + t + " WHERE id = ?", i, 0));
    time(
        "a second page of 20",
        5_000,
        (c, t, i) ->
            read(c, "SELECT * FROM " + t + " WHERE id > ? ORDER BY id LIMIT 20 OFFSET 20", i, 0));
    time(
        "one row, no index",
        20,
        (c, t, i) -> read(c, "SELECT * FROM " + t + " WHERE value = ?", i, 0));
    time(
        "100,000 rows, streamed",
        10,
        (c, t, i) -> read(c, "SELECT * FROM " + t + " WHERE id < ?", 100_000, 1_000));
    time(
        "100,000 rows, at once",
        10,
        (c, t, i) -> read(c, "SELECT * FROM " + t + " WHERE id < ?", 100_000, 0));
    time(
        "count of 200,000",
        12,
        (c, t, i) -> read(c, "SELECT count(*) FROM " + t + " WHERE id >= ?", 0, 0));
    time("1 insert", 10_000, (c, t, i) -> insert(c, t, ROWS + i, 1));
    time("10,000 inserts, batched", 16, (c, t, i) -> insert(c, t, 2 * ROWS + i * 10_000, 10_000));
    time("1 update", 5_000, this::update);
    timeBesideWriter();
    time(
        "update of 10,000 rows",
        12,
        (c, t, i) ->
            guard.run(
                tickets.get(0),
                unused ->
                    c.createStatement()
                        .executeUpdate(
                            "UPDATE %s SET value = value + 1 %s WHERE id < 10000"
                                .formatted(
                                    t,
                                    t.equals("plain")
                                        ? ""
                                        : ", tickets = tickets || '{" + tickets.get(0) + "}'"))));
    time(
        "putAll of 10,000",
        12,
        (c, t, i) -> {
          int first = 4 * ROWS + i * 10_000;
          if (t.equals("plain")) {
            insert(c, t, first, 10_000);
          } else {
            records.putAll(
                IntStream.range(0, 10_000)
                    .mapToObj(n -> Ticketed.of(tickets.get(n), new Row(first + n, "new", n)))
                    .toList());
          }
        });
  }

  /** A reader must wait for each guarded commit that it may have seen. */
  private void timeBesideWriter() throws Exception {
    var isOver = new AtomicBoolean();
    var writer =
        new FutureTask<>(() -> {
          int id = 10 * ROWS;
          while (!isOver.get()) {
            var unused = time(guarded, "guarded", id++, (c, t, i) -> insert(c, t, i, 1));
          }
          return id;
        });
    new Thread(writer).start();
    time(
        "a read beside a writer",
        10_000,
        (c, t, i) -> read(c, "SELECT * FROM " + t + " WHERE id = ?", i, 0));
    isOver.set(true);
    writer.get();
  }

  private void time(String name, int turns, Work work) throws Exception {
    if (!cases.matcher(name).find()) {
      return;
    }
    double[][] millis = new double[2][turns];
    long end = System.nanoTime() + CASE_NANOS;
    int done = 0;
    try {
      for (; done < turns && (done < 6 || System.nanoTime() < end); done++) {
        millis[0][done] = time(pool, "plain", done, work);
        millis[1][done] = time(guarded, "guarded", done, work);
      }
    } catch (SQLException failure) {
      System.out.printf("%-24s failed with %s%n", name, failure);
      return;
    }
    double plain = median(Arrays.copyOf(millis[0], done));
    double checked = median(Arrays.copyOf(millis[1], done));
    System.out.printf(
        "%-26s plain %8.3f (%s)  protected %8.3f (%s) %4.0f%%%n",
        name,
        plain,
        calls(pool, "plain", done, work),
        checked,
        calls(guarded, "guarded", done, work),
        100 * plain / checked);
  }

  /** The system calls by which one more turn writes and reads. A small trip makes one of each. */
  private static String calls(DataSource source, String table, int turn, Work work)
      throws Exception {
    long[] first = calls();
    long[] before = calls();
    var unused = time(source, table, turn, work);
    long[] after = calls();
    return (after[1] - before[1]) + " w, " + (after[0] - 2 * before[0] + first[0]) + " r";
  }

  private static long[] calls() throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
        .filter(line -> line.startsWith("sysc"))
        .mapToLong(line -> Long.parseLong(line.substring("syscr: ".length())))
        .toArray();
  }

  private static double time(DataSource source, String table, int turn, Work work)
      throws Exception {
    long start = System.nanoTime();
    try (Connection connection = source.getConnection()) {
      connection.setAutoCommit(false);
      work.run(connection, table, turn);
      connection.commit();
    }
    return (System.nanoTime() - start) / 1e6;
  }

  /** Of the later half, since the first warms up. */
  private static double median(double[] millis) {
    return Arrays.stream(millis).skip(millis.length / 2).sorted().toArray()[millis.length / 4];
  }

  private static void read(Connection connection, String sql, int parameter, int fetchSize)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      query.setInt(1, parameter);
      query.setFetchSize(fetchSize);
      for (ResultSet rows = query.executeQuery(); rows.next(); ) {
        rows.getLong(1);
      }
    }
  }

  /** As Hibernate does, it sets every column. */
  private void update(Connection connection, String table, int id) throws SQLException {
    String sql = "UPDATE %s SET patient = ?, value = ?, %s = ? WHERE id = ?";
    try (var update =
        connection.prepareStatement(
            sql.formatted(table, table.equals("plain") ? "labels" : "tickets"))) {
      update.setString(1, "p" + id % GRANTS);
      update.setInt(2, id + 1);
      update.setObject(3, new String[] {tickets.get(id % GRANTS).toString()});
      update.setInt(4, id);
      update.executeUpdate();
    }
  }

  private void insert(Connection connection, String table, int first, int count)
      throws SQLException {
    try (var insert =
        connection.prepareStatement("INSERT INTO " + table + " VALUES (?, 'new', 0, ?)")) {
      for (int i = 0; i < count; i++) {
        insert.setInt(1, first + i);
        insert.setObject(2, new String[] {tickets.get(i).toString()});
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }
}
