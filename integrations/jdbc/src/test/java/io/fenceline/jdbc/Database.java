package io.fenceline.jdbc;

import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** A cluster and a database, with an empty table for each test. */
abstract class Database {
  record Note(int id, String noteText) {}

  /** The tag of a class that runs on the newest PostgreSQL. */
  static final String NEWEST = "newest-postgres";

  static final String NOTIFY_LOCKS =
      "SELECT count(*) FROM pg_locks WHERE locktype = 'object' AND objid = 0";

  static TestCluster cluster;
  static TestPostgres postgres;
  static TestHost testHost;
  static Guard guard;
  GuardedTable<Note> notes;

  @BeforeAll
  static void start(@TempDir Path directory, TestInfo test) throws Exception {
    postgres = test.getTags().contains(NEWEST) ? TestPostgres.newest() : new TestPostgres();
    postgres.execute("CREATE ROLE component LOGIN");
    cluster = new TestCluster(directory, 1);
    testHost = cluster.addHost("host");
    guard = testHost.guard("store");
  }

  @AfterAll
  static void stop() throws Exception {
    postgres.close();
    cluster.close();
  }

  @BeforeEach
  void createTable() throws Exception {
    postgres.execute(
        """
        DROP TABLE IF EXISTS notes_stored CASCADE;
        CREATE TABLE notes (id int PRIMARY KEY, note_text text, tickets text[] NOT NULL);
        GRANT SELECT, INSERT, UPDATE, DELETE ON notes TO component
        """);
    postgres.protect("component", "notes");
    notes = open(guard, postgres.port());
  }

  static GuardedTable<Note> open(Guard owner, int port) throws SQLException {
    return open(owner, port, new PGSimpleDataSource());
  }

  static GuardedTable<Note> open(Guard owner, int port, PGSimpleDataSource database)
      throws SQLException {
    database.setUrl(TestPostgres.url(port, "component"));
    return new GuardedTable<>(owner, database, "notes", Note.class);
  }

  List<String> readable() throws Exception {
    List<String> texts = new ArrayList<>();
    notes.read(note -> texts.add(note.noteText()), "true ORDER BY id");
    return texts;
  }

  static long stored() throws SQLException {
    return postgres.number("SELECT count(*) FROM notes");
  }

  /** A pool in the component's role, with the driver's options as in a URL. */
  static HikariDataSource pool(int port, int size, String options) {
    var pool = new HikariDataSource();
    pool.setJdbcUrl(TestPostgres.url(port, "component") + options);
    pool.setMaximumPoolSize(size);
    return pool;
  }

  static Ticketed<Note> row(String patient, int id) {
    return Ticketed.of(cluster.grant(patient, "labs"), new Note(id, patient));
  }

  static Connection hold(String lock) throws SQLException {
    Connection connection = DriverManager.getConnection(postgres.url());
    connection.setAutoCommit(false);
    connection.createStatement().execute(lock);
    return connection;
  }

  /** The server takes the setting up in its own time, so this waits until a commit feels it. */
  static void setStandby(String name) throws Exception {
    postgres.execute("ALTER SYSTEM SET synchronous_standby_names = '" + name + "'");
    postgres.execute("SELECT pg_reload_conf()");
    String probe = "SELECT pg_logical_emit_message(true, 'probe', '')";
    String waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    while (!name.isEmpty() && postgres.number(waiting) == 0) {
      var unused =
          inBackground(() -> postgres.number("SELECT count(*) FROM (" + probe + ") AS sent"));
      Thread.sleep(100);
    }
  }

  static void awaitWaiting(String event) {
    String waiting = sessions() + " AND wait_event = '" + event + "'";
    await().until(() -> postgres.number(waiting) == 1);
  }

  static void awaitNoComponentSession() {
    await().until(() -> postgres.number(sessions()) == 0);
  }

  static String sessions() {
    return "SELECT count(*) FROM pg_stat_activity WHERE usename = 'component'";
  }

  static <T> Future<T> inBackground(Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    Threads.start(task);
    return task;
  }

  /**
   * Has a session keep the lock of NOTIFY, as it waits for a standby, until that is set to none.
   */
  static void holdLockOfNotify() throws Exception {
    setStandby("absent");
    String notifying = "SELECT pg_logical_emit_message(true, 'x', ''), pg_notify('other', '')";
    var unused =
        inBackground(() -> postgres.number("SELECT count(*) FROM (" + notifying + ") AS sent"));
    await().until(() -> postgres.number(NOTIFY_LOCKS + " AND granted") == 1);
  }
}
