package io.fenceline.jdbc;

import io.fenceline.guard.Guard;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** A cluster and a database, with an empty table for each test. */
abstract class Database {
  record Note(int id, String noteText) {}

  static TestCluster cluster;
  static TestPostgres postgres;
  static TestHost testHost;
  static Guard guard;
  GuardedTable<Note> notes;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    postgres = new TestPostgres();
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
        DROP TABLE IF EXISTS notes;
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
}
