package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.testkit.TestHost;
import io.fenceline.testkit.TestPostgres;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;

/** What a component's role gets from a protected table, with and without the check. */
class ProtectedTableIT extends Database {
  private static final String NOT_CHECKED = "this statement is not checked";

  private HikariDataSource pool;
  private JdbcTemplate guarded;

  @BeforeEach
  void connect() {
    pool = pool(postgres.port(), 1, "");
    guarded = new JdbcTemplate(new GuardedDataSource(guard, pool));
  }

  @AfterEach
  void disconnect() {
    pool.close();
  }

  @Test
  void aPlainStatementFailsWhetherOrNotThereAreRows() throws Exception {
    for (int rows = 0; rows < 2; rows++) {
      for (String sql :
          List.of(
              "SELECT * FROM notes",
              "SELECT count(*) FROM notes",
              "SELECT id FROM notes WHERE id = 99",
              "SELECT 1 WHERE EXISTS (SELECT FROM notes LIMIT 0)",
              "CREATE TEMP TABLE copied AS TABLE notes",
              "UPDATE notes SET id = id RETURNING note_text",
              "DELETE FROM notes RETURNING note_text",
              "INSERT INTO notes VALUES (9, 'x', '{}')")) {
        assertThatThrownBy(() -> new JdbcTemplate(pool).execute(sql), sql)
            .hasMessageContaining(NOT_CHECKED);
      }
      try (Connection connection = pool.getConnection()) {
        var copy = connection.unwrap(PGConnection.class).getCopyAPI();
        assertThatThrownBy(() -> copy.copyOut("COPY notes TO STDOUT", new StringWriter()))
            .hasMessageContaining(NOT_CHECKED);
      }
      notes.put(row("plain", 1));
    }
  }

  @Test
  void aPlanThatWasAdmittedDoesNotServeAPlainStatement() throws Exception {
    notes.put(row("planned", 1));
    String sql = "SELECT * FROM notes WHERE id = ?";
    for (int use = 0; use < 20; use++) {
      assertThat(guarded.queryForList(sql, 1)).hasSize(1);
    }
    String generic = "SELECT max(generic_plans) FROM pg_prepared_statements WHERE statement LIKE ?";
    assertThat(guarded.queryForObject(generic, Long.class, "SELECT * FROM notes%")).isPositive();
    assertThatThrownBy(() -> new JdbcTemplate(pool).queryForList(sql, 1))
        .hasMessageContaining(NOT_CHECKED);
  }

  @Test
  void aQueryThatShowsItsTicketsLosesOnlyItsRevokedRows() throws Exception {
    notes.putAll(List.of(row("left", 1), row("right", 2), row("neither", 3)));
    cluster.revoke("left", "labs");
    assertThat(texts("SELECT note_text, tickets AS t FROM public.\"notes\" ORDER BY id"))
        .containsExactly("right", "neither");
    assertThat(
            texts(
                """
                SELECT a.note_text, a.tickets, b.tickets -- each row and the one before, from notes
                FROM notes a LEFT JOIN notes b ON b.id = a.id - 1 WHERE a.note_text <> 'from notes'
                """))
        .containsExactly("neither");
    assertThat(
            texts(
                "SELECT n.note_text, n.* FROM (VALUES (1), (2)) v(id), notes n WHERE n.id = v.id FOR UPDATE OF n"))
        .containsExactly("right");
  }

  @Test
  void aQueryThatCannotBeCheckedFailsEvenInATransactionThatHasReadTheTable() throws Exception {
    postgres.execute(
        """
        CREATE TABLE IF NOT EXISTS copies (text text); GRANT ALL ON copies TO component;
        CREATE OR REPLACE FUNCTION peek() RETURNS text LANGUAGE plpgsql AS
          'BEGIN RETURN (SELECT max(note_text) FROM notes); END';
        CREATE OR REPLACE FUNCTION glance() RETURNS text LANGUAGE sql STABLE AS
          'SELECT max(note_text) FROM notes';
        CREATE OR REPLACE FUNCTION every_note() RETURNS SETOF text LANGUAGE sql STABLE AS
          'SELECT note_text FROM notes';
        CREATE VIEW near AS SELECT note_text FROM notes;
        CREATE VIEW far AS TABLE near;
        ALTER VIEW near OWNER TO component; ALTER VIEW far OWNER TO component
        """);
    try (Connection connection = guarded.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      var jdbc = new JdbcTemplate(new SingleConnectionDataSource(connection, true));
      for (String sql :
          List.of(
              "SELECT note_text FROM notes",
              "SELECT count(*) FROM notes",
              "SELECT peek()",
              "SELECT * FROM notes RIGHT JOIN peek() ON true",
              "SELECT * FROM notes RIGHT JOIN glance() ON true",
              "SELECT * FROM notes RIGHT JOIN every_note() ON true",
              "SELECT * FROM notes, LATERAL every_note()",
              "SELECT * FROM notes RIGHT JOIN far ON true",
              "SELECT *, (SELECT max(note_text) FROM notes) FROM notes",
              "SELECT tickets, lag(note_text) OVER () FROM notes",
              "SELECT a.tickets, b.note_text FROM notes a, notes b",
              "SELECT tickets FROM notes UNION SELECT ARRAY[note_text] FROM notes",
              "WITH n AS (TABLE notes) SELECT a.tickets, b.note_text FROM n a, n b",
              "INSERT INTO copies SELECT note_text FROM notes RETURNING text",
              "DELETE FROM notes RETURNING note_text")) {
        assertThat(jdbc.queryForList("SELECT * FROM notes")).isEmpty();
        assertThatThrownBy(() -> jdbc.queryForList(sql), sql).hasMessageContaining("FL003");
        connection.rollback();
      }
      String all = "SELECT * FROM notes";
      PreparedStatement scrolling =
          connection.prepareStatement(
              all, ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_READ_ONLY);
      assertThatThrownBy(scrolling::executeQuery).hasMessageContaining("TYPE_FORWARD_ONLY");
    }
    assertThatThrownBy(() -> notes.fetch("id < (SELECT max(id) FROM notes)"))
        .hasMessageContaining("could look at revoked rows");
  }

  @Test
  void aQueryNeedsALeaseAndItsReadersGrant() throws Exception {
    notes.put(row("reader", 1));
    Ticket viewer = cluster.grant("reader", "viewer");
    TestHost host = cluster.addHost("cut-off");
    Guard alone = host.guard("store");
    DataSource source = new GuardedDataSource(alone, pool);
    var unit = new UnitOfWork(alone);
    unit.add(List.of(viewer));
    try (var unused = unit.makeCurrent()) {
      assertThat(new JdbcTemplate(source).queryForList("TABLE notes")).hasSize(1);
      cluster.revoke("reader", "viewer");
      assertThatThrownBy(() -> new JdbcTemplate(source).queryForList("TABLE notes"))
          .hasMessageContaining("revoked");
    }
    try (Connection connection = source.getConnection();
        ResultSet early = connection.createStatement().executeQuery("TABLE notes")) {
      host.cutOff();
      await().until(() -> !alone.hasLease());
      assertThatThrownBy(early::next).hasMessageStartingWith("lease expired");
      assertThatThrownBy(() -> connection.createStatement().executeQuery("TABLE notes LIMIT 0"))
          .hasMessageStartingWith("lease expired");
      assertThat(connection.createStatement().executeQuery("SELECT 1").next()).isTrue();
    } finally {
      host.heal();
    }
  }

  /** The tables are as release 0.1.0 had them, and one belongs to the component's own role. */
  @Test
  void anExistingTableIsRefusedUntilItIsMigratedAndKeepsItsRows() throws Exception {
    Ticket ticket = cluster.grant("migrated", "labs");
    postgres.execute(
        """
        DROP TABLE notes;
        CREATE TABLE notes (id int PRIMARY KEY, note_text text, tickets text[] NOT NULL)
          PARTITION BY RANGE (id);
        CREATE TABLE early_notes PARTITION OF notes DEFAULT;
        INSERT INTO notes VALUES (1, 'old', '{%s}');
        ALTER TABLE notes OWNER TO component; ALTER TABLE early_notes OWNER TO component
        """
            .formatted(ticket));
    String remedy = "SELECT fenceline_guard.protect('notes')";
    assertThatThrownBy(() -> open(guard, postgres.port())).hasMessageContaining(remedy);
    assertThatThrownBy(() -> guarded.queryForList("TABLE notes")).hasMessageContaining(remedy);

    var owner = new JdbcTemplate(pool);
    owner.execute(remedy);
    owner.execute(remedy);
    assertThat(readable()).containsExactly("old");
    assertThat(guarded.queryForList("TABLE notes")).hasSize(1);
    assertThatThrownBy(() -> owner.execute("TABLE notes")).hasMessageContaining(NOT_CHECKED);
    assertThatThrownBy(() -> owner.execute("TABLE early_notes")).hasMessageContaining(NOT_CHECKED);

    cluster.revoke("migrated", "labs");
    try (var two = pool(postgres.port(), 2, "")) {
      assertThat(new TablePurge(guard, new GuardedDataSource(guard, two), "notes").run()).isOne();
    }
  }

  @Test
  void theTablesOwnPoliciesAndIndexesStillWork() throws Exception {
    notes.putAll(List.of(row("mine", 1), row("theirs", 2)));
    postgres.execute(
        """
        CREATE INDEX by_tickets ON notes USING gin (tickets);
        DROP POLICY fenceline_all_rows ON notes; CREATE POLICY tenant ON notes USING (true);
        CREATE POLICY own ON notes AS RESTRICTIVE USING (id = 1)
        """);
    postgres.protect("component", "notes");
    assertThat(readable()).containsExactly("mine");

    postgres.execute("DROP POLICY own ON notes");
    try (Connection connection = pool.getConnection()) {
      connection.setAutoCommit(false);
      var jdbc = new JdbcTemplate(new SingleConnectionDataSource(connection, true));
      jdbc.execute("SET LOCAL enable_seqscan = off; SELECT fenceline_guard.admit('notes')");
      assertThat(jdbc.queryForList("EXPLAIN SELECT * FROM notes WHERE tickets && '{x}'").toString())
          .contains("by_tickets");
    }
  }

  @Test
  void aRoleThatCouldGetAroundTheCheckIsRefusedWithTheCause() throws Exception {
    assertThatThrownBy(() -> verifyAs("postgres")).hasMessageContaining("superuser");
    postgres.execute("CREATE ROLE chatty LOGIN; GRANT SELECT ON notes TO chatty");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("hide_values('chatty')");
    postgres.protect("chatty");
    verifyAs("chatty");
    postgres.execute("CREATE VIEW texts AS TABLE notes; GRANT SELECT ON texts TO chatty");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("the view texts");
  }

  private static void verifyAs(String role) throws Exception {
    String url = TestPostgres.url(postgres.port(), role);
    try (Connection connection = DriverManager.getConnection(url)) {
      new GuardedDataSource(guard, new SingleConnectionDataSource(connection, true)).verify();
    }
  }

  private List<String> texts(String sql) {
    return guarded.query(sql, (row, unused) -> row.getString(1));
  }
}
