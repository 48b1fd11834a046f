package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.spring.vault.Vault;
import io.fenceline.testkit.TestValkey;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.Jedis;

/** Two instances of one service, under different versions of Boot, share a table and a cache. */
class EncryptedColumnsIT {
  private static final String SECRET = "a-patients-secret";

  private static Site site;
  private static Child valkey;
  private static Jedis raw;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    int port = FreePorts.one();
    valkey = TestValkey.start(directory, port);
    raw = new Jedis("127.0.0.1", port, 60_000);
    site = new Site(directory);
    site.postgres.execute(
        "CREATE TABLE letter (id uuid PRIMARY KEY, version int, viewed boolean, body bytea); GRANT ALL ON letter TO notes");
    site.postgres.declareNoPatientData("letter");
    site.startApps(
        Vault.class,
        boot ->
            List.of(
                "--valkey=" + port,
                "--spring.cache.type=generic",
                "--fenceline.gate.declare=address:127.0.0.1:" + port,
                "--fenceline.keyring=" + ring()));
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
    raw.close();
    valkey.close();
  }

  @ParameterizedTest
  @EnumSource
  void aSharedCacheTellsApartKeysThatPrintAlike(Boot boot) throws Exception {
    App app = site.app(boot);
    for (String text : List.of("first", "second")) {
      Ticket ticket = site.patient().ticket();
      String id = app.post("/letters?text=" + text, ticket).body();
      for (int i = 0; i < 2; i++) {
        assertThat(app.get("/letters/" + id + "/masked", ticket).body()).isEqualTo(text);
      }
      assertThat(app.said("missed " + id)).isOne();
    }
    app.post("/clear");
  }

  @ParameterizedTest
  @EnumSource
  void aSharedCacheRefusesAValueWhoseCopyWouldNotOpen(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patient();
    long before = raw.dbSize();
    app.get("/letters/" + add(app, patient) + "/closed", patient.ticket());
    assertThat(raw.dbSize()).isEqualTo(before);
    app.child.awaitOutput("cannot store an EncryptedText");
  }

  @ParameterizedTest
  @EnumSource
  void aValueIsReadOnlyThroughItsGuardAndIsPurgedOnceRevoked(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patient();
    Ticket reader = site.reader(patient, "viewer");
    String id = add(app, patient);
    String copy = app.post("/letters/" + id + "/copy").body();
    assertThat(
            count(
                id, "body IS NOT NULL AND version = 0 AND position('" + SECRET + "' IN body) = 0"))
        .isOne();
    assertThat(app.post("/letters/" + id + "/view", reader).statusCode()).isEqualTo(200);
    assertThat(count(id, "viewed AND version = 1")).isOne();
    for (String each : List.of(id, id, copy)) {
      assertThat(app.get("/letters/" + each, reader).body()).contains(SECRET);
    }
    assertThat(app.get("/letters/" + id).body()).as("with no reader").doesNotContain(SECRET);
    site.revokeReader(patient, "viewer");
    assertThat(app.get("/letters/" + id, reader).statusCode()).isEqualTo(403);
    Ticket other = site.reader(patient, "other");
    assertThat(app.get("/letters/" + id, other).body())
        .as("after its viewer's revoke")
        .contains(SECRET);

    site.revoke(patient);

    for (String each : List.of(id, copy)) {
      assertThat(app.get("/letters/" + each, other).body()).contains("\"body\":null");
      app.child.await("the purge", () -> count(each, "body IS NULL") == 1);
    }
    assertThat(app.post("/letters/" + copy + "/view", other).statusCode()).isEqualTo(200);
    assertThat(count(copy, "viewed AND body IS NULL"))
        .as("a purged value that was still cached")
        .isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aHeldValueIsKeptThroughAPurgeAndARotation(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient held = site.patient();
    Patient live = site.patient();
    String kept = add(app, held);
    String moved = add(app, live);
    String sameKey =
        "substring(body FOR 12) = (SELECT substring(body FOR 12) FROM letter WHERE id = '"
            + kept
            + "')";
    long hold = site.hold(held);
    assertThat(app.get("/letters/" + kept, site.reader(held, "viewer")).body())
        .contains("problem:held");
    assertThat(app.post("/purge").statusCode()).isEqualTo(200);
    KeyRingFile.addKey(ring());
    app.child.await(
        "the new key",
        () -> app.post("/rewrite").statusCode() == 200 && count(moved, sameKey) == 0);

    site.lift(hold);

    app.child.await(
        "the lift", () -> app.post("/rewrite").statusCode() == 200 && count(moved, sameKey) == 1);
    App uncached = site.app(boot == Boot.BOOT3 ? Boot.BOOT4 : Boot.BOOT3);
    uncached.child.await(
        "its new key",
        () -> uncached.get("/letters/" + kept, held.ticket()).body().contains(SECRET));
    assertThat(uncached.get("/letters/" + moved, live.ticket()).body()).contains(SECRET);
  }

  @ParameterizedTest
  @EnumSource
  void aValueInAnotherRowIsNeitherOpenedNorPurged(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patient();
    String forged = UUID.randomUUID().toString();
    site.postgres.execute(
        "INSERT INTO letter SELECT '%s', 0, false, body FROM letter WHERE id = '%s'"
            .formatted(forged, add(app, patient)));
    assertThat(app.get("/letters/" + forged, patient.ticket()).statusCode()).isEqualTo(500);
    site.revoke(patient);
    assertThat(app.post("/purge").statusCode()).isEqualTo(200);
    assertThat(count(forged, "body IS NOT NULL")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aCommitIsCheckedUnderItsValuesTickets(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patient();
    var answer = app.send("POST", "/late?ticket=" + patient.ticket());
    app.child.awaitOutput("[flushed ");
    String id = app.child.output().replaceFirst("(?s).*\\[flushed (.{36}).*", "$1");
    site.revoke(patient);
    site.open(id);

    assertThat(answer.join().statusCode()).isEqualTo(403);
    assertThat(count(id, "true")).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void anEditBeforeTheInsertCountsAndNoQueryMovesAValue(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patient();
    assertThat(count(app.post("/withdrawn", patient.ticket()).body(), "body IS NULL")).isOne();
    String id = add(app, patient);
    assertThat(
            app.post("/letters/" + id + "/overwrite?from=" + add(app, patient), patient.ticket())
                .statusCode())
        .isEqualTo(500);
    assertThat(app.get("/letters/" + id, patient.ticket()).body()).contains(SECRET);
  }

  @Test
  void instancesShareAnEntryThatShowsNothingAndEndsWithItsGrant() throws Exception {
    App first = site.app(Boot.BOOT3);
    App second = site.app(Boot.BOOT4);
    Patient patient = site.patient();
    String id = add(first, patient);
    String path = "/letters/" + id + "/body";
    Ticket reader = site.reader(patient, "other");
    assertThat(first.get(path, site.reader(patient, "viewer")).body()).isEqualTo(SECRET);
    site.revokeReader(patient, "viewer");
    assertThat(second.get(path, reader).body()).isEqualTo(SECRET);
    assertThat(second.get(path).body()).as("with no reader").doesNotContain(SECRET);
    assertThat(second.said("missed " + id)).isZero();
    assertThat(raw.keys("*".getBytes(ISO_8859_1)))
        .singleElement()
        .satisfies(key -> assertThat(new String(raw.get(key), ISO_8859_1)).doesNotContain(SECRET));

    long hold = site.hold(patient);
    assertThat(second.get(path, reader).statusCode()).isEqualTo(503);
    assertThat(second.said("missed " + id)).as("a held entry is a miss").isOne();
    site.lift(hold);
    site.revoke(patient);

    assertThat(second.get(path, reader).body()).isEmpty();
    assertThat(second.said("missed " + id)).isEqualTo(2);
    Patient next = site.patient();
    assertThat(
            first.get("/letters/" + add(first, next) + "/body", site.reader(next, "viewer")).body())
        .isEqualTo(SECRET);
    assertThat(raw.dbSize()).isOne();
    assertThat(second.post("/clear").statusCode()).isEqualTo(200);
    assertThat(raw.dbSize()).isZero();
  }

  private static Path ring() {
    return site.directory.resolve(KeyRingFile.NAME);
  }

  private static String add(App app, Patient patient) {
    var answer = app.post("/letters?text=" + SECRET, patient.ticket());
    assertThat(answer.statusCode()).isEqualTo(200);
    return answer.body();
  }

  private static long count(String id, String condition) throws SQLException {
    return site.postgres.number(
        "SELECT count(*) FROM letter WHERE id = '" + id + "' AND " + condition);
  }
}
