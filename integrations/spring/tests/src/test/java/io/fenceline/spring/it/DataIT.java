package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.spring.it.Site.Patient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Transactions, reads and caches, judged by what PostgreSQL holds and what handlers were given. */
@Tag("java17")
class DataIT {
  private static final List<String> READS =
      List.of("jpa", "jdbc", "projection", "second-level", "cacheable");

  /** Their handlers answer 404 for a row that they do not find. */
  private static final List<String> LOOKUPS =
      List.of(
          "/read/careless?errorPage=true&id=",
          "/read/careless?errorPage=false&id=",
          "/read/or-404?way=find&id=",
          "/read/or-404?way=locked&id=",
          "/read/or-404?way=reference&id=");

  private static Site site;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    site.startApps(boot -> List.of());
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatWaitsForALockCannotCommitAfterTheReceipt(Boot boot) throws Exception {
    App app = site.app(boot);
    for (String way : List.of("visit", "note", "jdbc")) {
      String table = way.equals("note") ? "note" : "visit";
      Patient valid = site.patient();
      Patient revoked = site.patient();
      try (Connection locker = DriverManager.getConnection(site.postgres.url());
          Statement statement = locker.createStatement()) {
        locker.setAutoCommit(false);
        statement.execute("LOCK TABLE " + table);
        var kept = app.send("POST", write(way, valid));
        var refused = app.send("POST", write(way, revoked));
        app.child.await(
            "both to wait",
            () -> site.postgres.number("SELECT count(*) FROM pg_locks WHERE NOT granted") == 2);
        site.revoke(revoked);
        locker.rollback();

        assertThat(refused.join().statusCode()).as(way).isEqualTo(403);
        assertThat(kept.join().statusCode()).as(way).isEqualTo(200);
      }
      assertThat(site.rows(table, revoked.id())).as(way).isZero();
      assertThat(site.rows(table, valid.id())).as(way).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void anEffectsBackgroundTaskWritesNothingAfterTheReceipt(Boot boot) throws Exception {
    App app = site.app(boot);
    for (String way : List.of("async", "async-future", "execute", "submit", "schedule")) {
      Patient patient = site.patient();
      Path file = site.directory.resolve(patient.id());
      String query = "?way=%s&ticket=%s&file=%s".formatted(way, patient.ticket(), file);
      assertThat(app.post("/background" + query).statusCode()).as(way).isEqualTo(200);
      app.child.awaitOutput("began " + file);
      site.revoke(patient);
      Files.createFile(Path.of(file + ".go"));
      app.child.awaitOutput("ended " + file);
      assertThat(file).as(way).doesNotExist();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRequestsTaskOnAnyThreadCommitsNothingAfterTheReceipt(Boot boot) throws Exception {
    App app = site.app(boot);
    for (String way : List.of("common-pool", "thread")) {
      for (boolean revoked : List.of(false, true)) {
        Patient patient = site.patient();
        Path file = site.directory.resolve(patient.id());
        String query = "?way=%s&id=%s&file=%s".formatted(way, patient.id(), file);
        assertThat(app.post("/background/insert" + query, patient.ticket()).statusCode())
            .isEqualTo(200);
        app.child.awaitOutput("began " + file);

        if (revoked) {
          site.revoke(patient);
        }
        Files.createFile(Path.of(file + ".go"));

        app.child.awaitOutput("tried " + patient.id());
        assertThat(site.rows("visit", patient.id())).as(way).isEqualTo(revoked ? 0 : 1);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRevokeDuringALoopRollsItBackEvenIfTheRefusalIsCaught(Boot boot) throws Exception {
    App app = site.app(boot);
    for (boolean swallow : List.of(false, true)) {
      Patient patient = site.patient();
      var answer = app.send("POST", write("loop", patient) + "&swallow=" + swallow);
      app.child.awaitOutput("looping " + patient.id());
      site.revoke(patient);
      assertThat(answer.join().statusCode()).isEqualTo(403);
      assertThat(site.rows("visit", patient.id())).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void theCheckedRefusalRollsBackWhatCameBeforeIt(Boot boot) throws Exception {
    Patient first = site.patient();
    Patient second = site.patient();
    String each = "/write/each?tickets=" + first.ticket() + "," + second.ticket();
    assertThat(site.app(boot).post(each + "&wrap=false&id=" + first.id()).statusCode())
        .isEqualTo(200);
    assertThat(site.noteCarries(first.id() + 0, first.ticket())).isTrue();
    assertThat(site.noteCarries(first.id() + 1, second.ticket())).isTrue();

    site.revoke(second);
    for (boolean wrap : List.of(false, true)) {
      assertThat(site.app(boot).post(each + "&wrap=" + wrap + "&id=" + second.id()).statusCode())
          .isEqualTo(403);
      assertThat(site.rows("note", second.id())).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRowInheritsItsTicketsUnlessTheyWouldBeAGuess(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    Ticket viewer = site.reader(patient, "viewer");
    String id = patient.id();
    assertThat(app.post("/write/save?id=new-" + id, viewer).statusCode()).isEqualTo(200);
    assertThat(site.noteCarries("new-" + id, viewer)).isTrue();
    assertThat(app.post("/write/save?id=bare-" + id).statusCode()).isEqualTo(500);
    app.child.awaitOutput("a new Note has no ticket");

    assertThat(app.post("/write/edit?patient=" + id, viewer).statusCode()).isEqualTo(200);
    assertThat(site.noteCarries(id, patient.ticket())).isTrue();
    assertThat(app.post("/write/copy?id=" + id, viewer).statusCode()).isEqualTo(500);
    app.child.awaitOutput("cannot tell which grants a new Note comes under");
    assertThat(app.post("/write/copy?id=" + id, patient.ticket()).statusCode()).isEqualTo(200);
    assertThat(site.noteCarries("copy-" + id, patient.ticket())).isTrue();
    assertThat(app.post("/write/sign?id=" + id, viewer).statusCode()).isEqualTo(200);
    assertThat(site.noteCarries(id, patient.ticket(), viewer)).isTrue();

    Ticket vitals = site.cluster.grant(id, "vitals");
    site.postgres.execute(
        "UPDATE note SET body = 'old' WHERE id = '%1$s'; INSERT INTO note VALUES ('%1$s-v', '%1$s', 'old', '{%2$s}')"
            .formatted(id, vitals));
    assertThat(app.post("/write/edit?patient=" + id, viewer).statusCode()).isEqualTo(500);
    app.child.awaitOutput("cannot tell which grants a changed Note comes under");
    assertThat(site.noteCarries(id + "-v", vitals)).isTrue();

    for (int time = 0; time < 2; time++) {
      assertThat(app.post("/patients/" + id + "/summary", viewer).statusCode()).isEqualTo(200);
      assertThat(site.noteCarries("summary-" + id, patient.ticket(), viewer, vitals)).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRowThatAReaderChangedOutlivesThatReadersGrant(Boot boot) throws Exception {
    App app = site.app(boot);
    for (String way :
        List.of("managed", "detached", "replaced", "part", "executor", "common-pool", "hand-off")) {
      Patient patient = site.patientWithNote();
      Ticket viewer = site.reader(patient, "viewer");
      String edit = "/edit?way=" + way + "&id=" + patient.id();
      assertThat(app.post(edit, viewer).statusCode()).as(way).isEqualTo(200);

      site.revokeReader(patient, "viewer");

      assertThat(app.get(read("jpa", patient), site.reader(patient, "doctor")).body())
          .isEqualTo(way);
      assertThat(site.noteCarries(patient.id(), patient.ticket())).as(way).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSessionsAttributeIsNeverDroppedForHavingManyTickets(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient few = site.patient();
    Patient many = site.patient();
    site.insertNotes(few.id(), 1_100, 1_100);
    site.insertNotes(many.id(), 3_000, 3_000);
    String tally = "/read/session-tally?patient=";
    assertThat(app.get(tally + few.id(), few.ticket()).body()).isEqualTo("1100");
    assertThat(app.get(tally + few.id(), few.ticket()).body()).isEqualTo("2200");

    assertThat(app.get(tally + many.id(), few.ticket()).statusCode()).isEqualTo(500);
    assertThat(app.get(tally + "nobody", few.ticket()).statusCode()).isEqualTo(500);
    app.child.awaitOutput("the session's attribute 'tally' has gathered 4100 tickets");

    site.revokeReader(many, "app0");
    assertThat(app.get(tally + "nobody", few.ticket()).body()).isEqualTo("0");
  }

  @ParameterizedTest
  @EnumSource
  void aRevokedRowThatIsNotPurgedYetDoesNotKeepItsKey(Boot boot) throws Exception {
    Patient patient = site.patientWithNote();
    site.revoke(patient);
    Ticket again = site.cluster.grant(patient.id(), "labs");
    assertThat(site.app(boot).post("/write/save?id=" + patient.id(), again).statusCode())
        .isEqualTo(200);
    assertThat(site.noteCarries(patient.id(), again)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aReadNeedsTheReadersOwnGrant(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    Ticket viewer = site.reader(patient, "viewer");
    Ticket diary = site.reader(patient, "diary");
    String body = "of-" + patient.id();
    assertThat(app.get("/patients/" + patient.id() + "/notes", viewer).body())
        .contains(body)
        .doesNotContain("ticket");
    for (String way : READS) {
      assertThat(app.get(read(way, patient), viewer).body()).as(way).isEqualTo(body);
    }
    // From here on, the old body can only come from a cache.
    site.postgres.execute(
        "UPDATE note SET body = 'new' WHERE id = '%1$s'; UPDATE profile SET body = 'new' WHERE id = '%1$s'"
            .formatted(patient.id()));

    site.revokeReader(patient, "viewer");
    long given = app.printed("given ");
    for (String way : READS) {
      assertThat(app.get(read(way, patient), viewer).statusCode()).as(way).isEqualTo(403);
      assertThat(app.get(read(way, patient)).statusCode()).as("no reader: " + way).isEqualTo(500);
    }
    assertThat(app.printed("given ")).isEqualTo(given);
    app.child.awaitOutput("no reader was named");
    assertThat(READS.stream().map(way -> app.get(read(way, patient), diary).body()))
        .containsExactly("new", "new", "new", body, body);
  }

  @ParameterizedTest
  @EnumSource
  void noQueryOrCacheHandsOverARevokedRow(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    Ticket viewer = site.reader(patient, "viewer");
    READS.forEach(way -> app.get(read(way, patient), viewer));
    assertThat(app.printed("given of-" + patient.id())).isEqualTo(READS.size());
    var twice = app.send("GET", read("twice", patient), viewer);
    app.child.awaitOutput("holding " + patient.id());

    site.revoke(patient);
    assertThat(twice.join().statusCode()).isEqualTo(403);
    assertThat(app.printed("refused " + patient.id())).isOne();
    assertThat(app.get(read("second-level", patient), viewer).statusCode()).isEqualTo(403);
    for (String way : READS) {
      assertThat(app.get(read(way, patient), viewer).body()).as(way).isEqualTo("none");
    }
    assertThat(app.printed("given of-" + patient.id())).isEqualTo(READS.size());
  }

  @ParameterizedTest
  @EnumSource
  void aSessionsAttributeDiesWithTheRowThatItCameFrom(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    Ticket viewer = site.reader(patient, "viewer");
    List<String> ways = List.of("session", "session-buffer");
    for (String way : ways) {
      assertThat(app.get(read(way, patient), viewer).body()).startsWith("read of-");
      assertThat(app.get(read(way, patient), viewer).body()).startsWith("kept of-");
    }
    site.revoke(patient);
    for (String way : ways) {
      assertThat(app.get(read(way, patient), viewer).body()).as(way).isEqualTo("read none");
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatARequestPutsInACacheDiesWithItsGrant(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patient();
    Ticket viewer = site.reader(patient, "viewer");
    app.get(read("cache-put", patient), patient.ticket());
    assertThat(app.get(read("cacheable", patient), viewer).body()).isEqualTo("sent");
    site.revoke(patient);
    assertThat(app.get(read("cacheable", patient), viewer).body()).isEqualTo("none");
  }

  @ParameterizedTest
  @EnumSource
  void whatAnUpdateStatementWritesDiesWithItsGrant(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    Patient writer = site.patient();
    assertThat(
            app.post("/write/jpql?id=" + patient.id() + "&ticket=" + writer.ticket()).statusCode())
        .isEqualTo(200);
    assertThat(app.get(read("jpa", patient), patient.ticket()).body()).isEqualTo("changed");
    site.revoke(writer);
    assertThat(app.get(read("jpa", patient), patient.ticket()).body()).isEqualTo("none");
  }

  @ParameterizedTest
  @EnumSource
  void aReadWhoseTicketsWouldBeLostIsAnError(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    assertThat(app.get(read("stray-thread", patient), patient.ticket()).statusCode())
        .isEqualTo(500);
    app.child.awaitOutput("belongs to no request, listener or task");
    assertThat(app.get(read("plain-task", patient), patient.ticket()).statusCode()).isEqualTo(500);
    app.child.awaitOutput("on a thread that is not Spring's");
    assertThat(app.printed("given of-" + patient.id())).isZero();
  }

  @Test
  void aHostThatIsCutOffReadsNothingAndSaysSo() throws Exception {
    Patient patient = site.patientWithNote();
    for (Boot boot : Boot.values()) {
      site.app(boot).awaitHealth("UP");
      READS.forEach(way -> site.app(boot).get(read(way, patient), patient.ticket()));
      for (String lookup : LOOKUPS) {
        assertThat(site.app(boot).get(lookup + patient.id(), patient.ticket()).body())
            .isEqualTo("of-" + patient.id());
      }
      assertThat(site.app(boot).get(LOOKUPS.get(0) + "nobody", patient.ticket()).statusCode())
          .isEqualTo(404);
      site.app(boot).host.cutOff();
    }
    try {
      for (Boot boot : Boot.values()) {
        App app = site.app(boot);
        app.awaitHealth("OUT_OF_SERVICE");
        long missing = app.printed("given none");
        assertThat(app.get(read("jpa-in-transaction", patient)).statusCode()).isEqualTo(503);
        for (String way : READS) {
          double refusals = app.metric("fenceline.refusals?tag=reason:lease-expired");
          // With no reader, nothing is checked before the read itself.
          assertThat(app.get(read(way, patient)).statusCode()).as(way).isEqualTo(503);
          assertThat(app.metric("fenceline.refusals?tag=reason:lease-expired"))
              .as(way)
              .isGreaterThan(refusals);
        }
        assertThat(LOOKUPS.stream().map(lookup -> app.get(lookup + patient.id()).statusCode()))
            .as("what the callers of %s get", LOOKUPS)
            .containsOnly(503);
        assertThat(app.metric("fenceline.lease.remaining")).isZero();
        assertThat(app.printed("given none")).as("rows taken for missing").isEqualTo(missing);
        assertThat(app.printed("given of-" + patient.id())).isEqualTo(READS.size());
      }
    } finally {
      for (Boot boot : Boot.values()) {
        site.app(boot).host.heal();
        site.app(boot).awaitHealth("UP");
      }
    }
  }

  @Test
  void healthSaysThatRowsAreFromBeforeARestore() throws Exception {
    App app = site.app(Boot.BOOT3);
    Patient patient = site.patientWithNote();
    String row = " WHERE id = '" + patient.id() + "'";
    site.postgres.execute("UPDATE note SET tickets = '{" + new Ticket(7, 0, 0, 0) + "}'" + row);
    try {
      assertThat(app.get(read("jdbc", patient), patient.ticket()).statusCode()).isEqualTo(500);
      assertThat(app.get("/actuator/health/fenceline").body())
          .contains("position")
          .as("the health after such a read")
          .contains("restore");
    } finally {
      site.postgres.execute("DELETE FROM note" + row);
    }
  }

  private static String write(String way, Patient patient) {
    return "/write/" + way + "?id=" + patient.id() + "&ticket=" + patient.ticket();
  }

  private static String read(String way, Patient patient) {
    return "/read/" + way + "?id=" + patient.id();
  }
}
