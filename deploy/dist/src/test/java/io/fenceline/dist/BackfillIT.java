package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.jdbc.GuardedTable;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** Patients p0 to p999 have granted the app "lab" the scope "labs". */
class BackfillIT extends OnLocalCluster {
  record Visit(int id, String patient) {}

  private static TestPostgres postgres;
  private static String url;

  @BeforeAll
  static void prepare() throws Exception {
    Stream<String> rows = IntStream.range(0, 1_000).mapToObj(i -> "p" + i + ",lab,labs");
    Files.write(
        shell.file("grants.csv"), Stream.concat(Stream.of("patient,app,scope"), rows).toList());
    shell.ok("grant --file grants.csv");
    postgres = new TestPostgres();
    postgres.execute(
        "CREATE ROLE owner LOGIN; GRANT CREATE ON DATABASE postgres TO owner; GRANT CREATE ON SCHEMA public TO owner");
    url = TestPostgres.url(postgres.port(), "owner");
  }

  @AfterAll
  static void finish() throws Exception {
    postgres.close();
  }

  @Test
  void aKilledRunResumesAndEachRowThenDiesWithItsOwnPatient() throws Exception {
    postgres.execute(
        """
        CREATE TABLE visits (id int PRIMARY KEY, patient text) PARTITION BY HASH (id);
        CREATE TABLE even PARTITION OF visits FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE odd PARTITION OF visits FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO visits SELECT i, 'p' || i % 500 FROM generate_series(1, 50000) i;
        ALTER TABLE visits ADD tickets text[];
        ALTER TABLE visits OWNER TO owner; ALTER TABLE even OWNER TO owner; ALTER TABLE odd OWNER TO owner
        """);
    String command = command("visits", "patient") + " --scope labs";
    String filled = "SELECT count(tickets) FROM visits";
    try (Connection blocker = DriverManager.getConnection(url)) {
      blocker.setAutoCommit(false);
      blocker.createStatement().execute("SELECT FROM visits WHERE id = 50000 FOR UPDATE");
      Process first = shell.start(command);
      String waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
      await().atMost(Duration.ofMinutes(1)).until(() -> postgres.number(waiting) > 0);
      first.destroyForcibly().waitFor();
    }
    long before = postgres.number(filled);
    assertThat(before).isBetween(1L, 49_999L);
    assertThat(shell.ok(command + " --finish --json").json().get("ticketed").asLong())
        .isEqualTo(50_000 - before);
    shell.ok(command + " --finish");

    postgres.protect("owner");
    var database = new PGSimpleDataSource();
    database.setUrl(url);
    try (Connection plain = database.getConnection();
        Guard guard =
            Guard.open(GuardOptions.of(shell.file(".fenceline/run/local"), "g", "k", "o"))) {
      assertThatThrownBy(() -> plain.createStatement().execute("TABLE visits"))
          .hasMessageContaining("not checked");
      assertThat(guard.awaitLease(Duration.ofMinutes(1))).isTrue();
      var visits = new GuardedTable<>(guard, database, "visits", Visit.class);
      shell.ok("revoke --patient p7");
      assertThat(visits.fetch("true"))
          .hasSize(49_900)
          .noneMatch(visit -> visit.uncheckedValue().patient().equals("p7"));
    }
  }

  @Test
  void thePurgeCommandDeletesEachRevokedRowOfAFilledTable() throws Exception {
    postgres.execute(
        """
        CREATE ROLE purger LOGIN; ALTER ROLE purger SET fenceline.purge = on;
        CREATE TABLE doses (patient text PRIMARY KEY); ALTER TABLE doses OWNER TO owner; INSERT INTO doses VALUES ('p771'), ('p772')
        """);
    // With an owner that is a component, the view gives nobody the use of the stored table.
    postgres.protect("owner");
    shell.ok(command("doses", "patient") + " --scope labs --finish");
    postgres.protect("purger");
    String purge =
        "purge --host-dir .fenceline/run/local --owner tests --database "
            + TestPostgres.url(postgres.port(), "purger");
    assertThat(shell.fenceline(purge).expect(1).err()).contains("no table to purge");

    postgres.execute("GRANT SELECT, DELETE ON doses TO purger");
    assertThat(shell.fenceline(purge).expect(1).err()).contains("both names");

    postgres.execute("GRANT SELECT, DELETE ON doses_stored TO purger");
    Process purging = shell.start(purge);
    try {
      shell.ok("revoke --patient p771");
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> postgres.number("SELECT count(*) FROM doses") < 2);
    } finally {
      purging.destroy();
      purging.waitFor();
    }
    assertThat(postgres.number("SELECT count(*) FROM doses WHERE patient = 'p772'")).isOne();
  }

  @Test
  void rowsWithoutAGrantOfTheirOwnEpochAreLeftAndKeepTheTableUnfinished() throws Exception {
    postgres.execute(
        """
        CREATE TABLE notes (body jsonb, kind text); ALTER TABLE notes OWNER TO owner;
        INSERT INTO notes SELECT jsonb_build_object('who', who), 'labs'
          FROM unnest(ARRAY['p900', 'p901', 'p902', 'stranger', ' p900', NULL]) who
        """);
    shell.ok("revoke --patient p901");
    shell.ok("revoke --patient p902");
    shell.ok("grant --patient p902 --app lab --scope labs --epoch 1");
    assertThat(shell.fenceline(command("notes", "bdoy") + " --scope labs").expect(1).err())
        .contains("bdoy");
    assertThat(
            shell
                .fenceline(command("notes", "(body->>'who')::int") + " --scope labs")
                .expect(1)
                .err())
        .doesNotContain("p900");

    String command = command("notes", "body->>'who'") + " --scope-from kind --finish";
    assertThat(shell.fenceline(command).expect(4).out())
        .contains("Put tickets on 1 rows", "5 have no live grant", "--granted-again");
    assertThat(shell.fenceline(command + " --granted-again").expect(4).out())
        .contains("4 have no live grant");
    postgres.execute("DELETE FROM notes WHERE tickets IS NULL");
    assertThat(shell.ok(command).out()).contains("The table is protected");
  }

  @Test
  void rowsWithEmptyTicketsOrInAnInheritingTableAreNotTakenAsDone() throws Exception {
    postgres.execute(
        """
        SET ROLE owner;
        CREATE TABLE events (patient text, tickets text[] NOT NULL DEFAULT '{}'); CREATE TABLE labs () INHERITS (events);
        INSERT INTO events VALUES ('p910'); INSERT INTO labs VALUES ('p911'), ('stranger')
        """);
    String command = command("events", "patient") + " --scope labs --finish";
    assertThat(shell.fenceline(command).expect(4).out())
        .contains("on 2 rows", "1 have no live grant");
    postgres.execute("DELETE FROM labs WHERE patient = 'stranger'");
    assertThat(shell.ok(command).out()).contains("The table is protected");
  }

  @Test
  void aRowThatAnOldProgramMovesGetsItsNewPatientsTicket() throws Exception {
    postgres.execute(
        "SET ROLE owner; CREATE TABLE scans (id int, patient text); INSERT INTO scans VALUES (1, 'p920'), (2, 'p921')");
    String command = command("scans", "scans.patient") + " --scope labs";
    shell.ok(command);
    postgres.execute("UPDATE scans SET patient = 'p921'");
    assertThat(shell.ok(command + " --finish").out()).contains("on 1 rows");
    assertThat(postgres.number("SELECT count(DISTINCT tickets) FROM scans")).isOne();
    assertThat(postgres.number("SELECT count(*) FROM pg_proc WHERE proname = 'scans_backfill'"))
        .isZero();
  }

  @Test
  void rowsOfAnotherClusterAreCountedAndKept() throws Exception {
    postgres.execute(
        "SET ROLE owner; CREATE TABLE letters (patient text); INSERT INTO letters VALUES ('p930'), ('p931')");
    String command = command("letters", "patient") + " --scope labs --finish --granted-again";
    shell.ok(command);
    String foreign = "'{" + new Ticket(7, 0, 0, 0) + "}'";
    postgres.execute("UPDATE letters_stored SET tickets = " + foreign + " WHERE patient = 'p930'");
    assertThat(shell.fenceline(command).expect(4).out())
        .contains("1 have another cluster's tickets", "restore");
    assertThat(postgres.number("SELECT count(*) FROM letters WHERE tickets = " + foreign)).isOne();
  }

  private static String command(String table, String patient) {
    return "backfill --database %s --table %s --patient-from %s --app lab"
        .formatted(url, table, patient);
  }
}
