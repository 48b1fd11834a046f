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
import java.sql.ResultSet;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
              "SELECT 1 WHERE EXISTS (SELECT FROM notes)",
              "CREATE TEMP TABLE copied AS TABLE notes",
              "UPDATE notes SET id = id RETURNING note_text",
              "DELETE FROM notes RETURNING note_text",
              "INSERT INTO notes VALUES (9, 'x', '{}')")) {
        assertThatThrownBy(() -> new JdbcTemplate(pool).execute(sql), sql)
            .hasMessageContaining(NOT_CHECKED);
      }
      assertCopyFails("COPY (TABLE notes) TO STDOUT", NOT_CHECKED);
      notes.put(row("plain", 1));
    }
  }

  @Test
  void theStoredTableCannotBeCopiedOutOrIn() throws Exception {
    notes.put(row("copied", 1));
    assertCopyFails("COPY notes_stored TO STDOUT", "permission denied");
    postgres.execute("GRANT SELECT, INSERT ON notes_stored TO component");
    assertCopyFails("COPY notes_stored TO STDOUT", NOT_CHECKED);
    assertCopyFails("COPY notes_stored (note_text) TO STDOUT (FORMAT csv)", NOT_CHECKED);
    try (Connection connection = pool.getConnection()) {
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(() -> copy.copyIn("COPY notes_stored FROM STDIN"))
          .hasMessageContaining("not supported with row-level security");
    }
  }

  @ParameterizedTest
  @CsvSource({"100, SELECT * FROM notes%", "5, /*fenceline %*/ SELECT * FROM notes%"})
  void aPlanThatWasCheckedDoesNotServeAPlainStatement(int patience, String sent) throws Exception {
    guarded =
        new JdbcTemplate(
            new GuardedDataSource(guard, pool, TicketScope.NONE, new Verdicts(patience)));
    notes.put(row("planned", 1));
    String sql = "SELECT * FROM notes WHERE id = ?";
    for (int use = 0; use < 20; use++) {
      assertThat(guarded.queryForList(sql, 1)).hasSize(1);
    }
    String generic = "SELECT max(generic_plans) FROM pg_prepared_statements WHERE statement LIKE ?";
    assertThat(guarded.queryForObject(generic, Long.class, sent)).isPositive();
    assertThatThrownBy(() -> new JdbcTemplate(pool).queryForList(sql, 1))
        .hasMessageContaining(NOT_CHECKED);
  }

  @Test
  void aQueryLosesOnlyItsRevokedRows() throws Exception {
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
        .containsExactly("right", "neither");
    assertThat(
            texts(
                "SELECT n.note_text, n.* FROM (VALUES (1), (2)) v(id), notes n WHERE n.id = v.id FOR UPDATE OF n"))
        .containsExactly("right");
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
      assertThatThrownBy(
              () -> connection.createStatement().executeQuery("SELECT FROM notes WHERE id = 99"))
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
        DROP TABLE notes_stored CASCADE;
        CREATE TABLE notes (id int PRIMARY KEY, note_text text, tickets text[] NOT NULL)
          PARTITION BY RANGE (id);
        CREATE TABLE early_notes PARTITION OF notes DEFAULT;
        INSERT INTO notes VALUES (1, 'old', '{%s}');
        GRANT CREATE ON SCHEMA public TO component; DROP FUNCTION notes_stored_make_room, notes_stored_purge;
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
    assertThat(guarded.queryForList("TABLE notes")).isEmpty();
    assertThat(guarded.queryForList("TABLE Notes_Stored")).isEmpty();
    assertThatThrownBy(() -> owner.execute("TABLE notes_stored")).hasMessageContaining(NOT_CHECKED);
    assertCopyFails("COPY early_notes_stored TO STDOUT", NOT_CHECKED);
    guarded.execute("CREATE INDEX CONCURRENTLY ON early_notes_stored (note_text)");
    try (var two = pool(postgres.port(), 2, "")) {
      assertThat(new TablePurge(guard, new GuardedDataSource(guard, two), "notes").run()).isOne();
    }
  }

  @Test
  void theTablesOwnPoliciesAndIndexesStillWork() throws Exception {
    notes.putAll(List.of(row("mine", 1), row("theirs", 2)));
    postgres.execute("CREATE INDEX by_text ON notes_stored (lower(note_text))");
    try (Connection connection = guarded.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      var jdbc = new JdbcTemplate(new SingleConnectionDataSource(connection, true));
      jdbc.execute("SET LOCAL enable_seqscan = off");
      assertThat(
              jdbc.queryForList("EXPLAIN SELECT * FROM notes WHERE lower(note_text) = 'x'")
                  .toString())
          .contains("Index Cond: (lower(note_text)");
    }

    postgres.execute(
        "CREATE POLICY own ON notes_stored AS RESTRICTIVE TO component USING (id <> 2)");
    postgres.protect("component", "notes");
    notes.putAll(List.of(row("mine-too", 3), row("mine-revoked", 4)));
    cluster.revoke("mine-revoked", "labs");
    assertThat(readable()).containsExactly("mine", "mine-too");
    assertThat(guarded.queryForObject("SELECT count(*) FROM notes_stored", Long.class))
        .isEqualTo(2);
    assertThatThrownBy(() -> new JdbcTemplate(pool).execute("TABLE notes_stored"))
        .hasMessageContaining(NOT_CHECKED);
  }

  @Test
  void aRoleThatCouldGetAroundTheCheckIsRefusedWithTheCause() throws Exception {
    assertThatThrownBy(() -> verifyAs("postgres")).hasMessageContaining("superuser");
    postgres.execute("CREATE ROLE chatty LOGIN; GRANT SELECT ON notes TO chatty");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("hide_values('chatty')");
    postgres.protect("chatty");
    verifyAs("chatty");
    postgres.execute("CREATE VIEW texts AS TABLE notes_stored; GRANT SELECT ON texts TO chatty");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("the view texts");
    postgres.execute(
        "DROP VIEW texts; CREATE FUNCTION peek() RETURNS text LANGUAGE sql SECURITY DEFINER RETURN (SELECT note_text FROM notes_stored)");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("the function peek()");
    postgres.execute(
        "DROP FUNCTION peek; DO $$BEGIN EXECUTE 'DROP STATISTICS ' || fenceline_guard.definer_check_on('notes_stored'); END$$");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("definer functions");
    postgres.protect("chatty", "notes");
    postgres.execute("CREATE MATERIALIZED VIEW copied AS TABLE notes");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("materialized view copied");
    postgres.execute("DROP MATERIALIZED VIEW copied; ALTER TABLE notes_stored OWNER TO chatty");
    assertThatThrownBy(() -> verifyAs("chatty")).hasMessageContaining("a role of its own");
    postgres.protect("chatty");
    verifyAs("chatty");
  }

  private void assertCopyFails(String sql, String message) throws Exception {
    StringWriter copied = new StringWriter();
    try (Connection connection = pool.getConnection()) {
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(() -> copy.copyOut(sql, copied)).hasMessageContaining(message);
    }
    assertThat(copied.toString()).isEmpty();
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
