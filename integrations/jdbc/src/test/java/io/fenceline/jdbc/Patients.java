package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.testkit.TestPostgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A guarded connection that works under Bob's ticket. In SQL, $ANN, $BOB and $CY stand for tickets,
 * of which Ann's is revoked.
 */
abstract class Patients extends Database implements TicketScope {
  final String patient = UUID.randomUUID().toString();

  /** The tickets that the work has been given, as they came. */
  final List<List<Ticket>> given = new ArrayList<>();

  Ticket ann;
  Ticket bob;
  Ticket cy;
  Connection connection;
  private HikariDataSource pool;

  @BeforeEach
  void connect() throws Exception {
    ann = cluster.grant(patient, "ann");
    bob = cluster.grant(patient, "bob");
    cy = cluster.grant(patient, "cy");
    cluster.revoke(patient, "ann");
    postgres.execute(
        "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO component");
    pool = pool(postgres.port(), 1, "&currentSchema=s");
    connection = new GuardedDataSource(guard, pool, this).getConnection();
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
    pool.close();
  }

  @Override
  public List<Ticket> tickets() {
    return List.of(bob);
  }

  @Override
  public boolean knowsReaders() {
    return true;
  }

  @Override
  public void add(List<Ticket> read) {
    given.add(read);
  }

  /** Runs SQL as the superuser, and protects these tables. */
  void create(String sql, String... tables) throws Exception {
    postgres.execute(
        "SET search_path = s; %s; GRANT ALL ON ALL TABLES IN SCHEMA s TO component; GRANT ALL ON ALL SEQUENCES IN SCHEMA s TO component"
            .formatted(withTickets(sql)));
    for (String table : tables) {
      postgres.protect("component", "s." + table);
    }
  }

  void migrate(String sql) throws SQLException {
    postgres.execute(
        withTickets("SET search_path = s; SELECT fenceline_guard.begin_migration(); " + sql));
  }

  /** The first column of its rows, or its count. */
  List<String> run(String sql) throws SQLException {
    return run(connection, sql);
  }

  List<String> run(Connection on, String sql) throws SQLException {
    try (Statement statement = on.createStatement()) {
      return statement.execute(withTickets(sql))
          ? firstColumn(statement.getResultSet())
          : List.of("count " + statement.getUpdateCount());
    }
  }

  /**
   * Another data source on the same schema, whose work has no tickets but its effects' and rows'.
   */
  GuardedDataSource source(String options) {
    return new GuardedDataSource(guard, direct(options));
  }

  static DataSource direct(String options) {
    var direct = new PGSimpleDataSource();
    direct.setUrl(TestPostgres.url(postgres.port(), "component") + "&currentSchema=s" + options);
    return direct;
  }

  /** How many rows a superuser finds. */
  static long count(String from) throws SQLException {
    return postgres.number("SELECT count(*) FROM s." + from);
  }

  void assertFails(String sql, String message) {
    assertThatThrownBy(() -> run(sql), sql).hasMessageContaining(message);
  }

  String withTickets(String sql) {
    return sql.replace("$ANN", "'{" + ann + "}'")
        .replace("$BOB", "'{" + bob + "}'")
        .replace("$CY", "'{" + cy + "}'");
  }

  static List<String> firstColumn(ResultSet rows) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(1));
    }
    return values;
  }
}
