package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.KeyStores;
import io.fenceline.base.Ticket;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Wait;
import io.fenceline.spring.archive.Archive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A key is destroyed by the manual's steps, under open transactions and cached entities. */
class KeyRotationIT {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Map<Boot, String> COUNTS_WITH_ANNEX = new EnumMap<>(Boot.class);

  private static Site site;
  private static Ticket ticket;
  private static String oldKey;

  @BeforeAll
  static void rotate(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    site.postgres.execute(
        """
        CREATE TABLE memo (id char(10) PRIMARY KEY, views int, body bytea);
        CREATE TABLE scan (id numeric(19, 2) PRIMARY KEY, body bytea);
        CREATE SCHEMA annex; GRANT USAGE ON SCHEMA annex TO notes;
        CREATE TABLE annex.memo (LIKE memo); CREATE TABLE annex.scan (LIKE scan);
        CREATE SCHEMA branch; GRANT USAGE ON SCHEMA branch TO notes;
        CREATE TABLE branch.memo (LIKE memo);
        CREATE SCHEMA leased; GRANT USAGE ON SCHEMA leased TO PUBLIC;
        CREATE TABLE leased.memo (LIKE memo); GRANT SELECT ON leased.memo TO notes;
        CREATE ROLE lessor NOINHERIT ROLE notes; CREATE ROLE lessee ROLE lessor;
        GRANT ALL ON leased.memo TO lessee;
        GRANT ALL ON memo, scan, annex.memo, annex.scan, branch.memo TO notes
        """);
    site.postgres.declareNoPatientData("memo");
    site.postgres.declareNoPatientData("scan");
    ticket = site.patient().ticket();
    Path ring = directory.resolve("archive");
    KeyRingFile.create(ring, site.cluster::grantKey);
    site.startApps(
        Archive.class, boot -> List.of("--fenceline.keyring=" + ring, "--imports=" + ticket));
    for (Boot boot : Boot.values()) {
      App app = site.app(boot);
      app.awaitSaid("saved");
      for (int id : List.of(read(boot), changed(boot))) {
        assertThat(app.post("/add?id=" + id, ticket).statusCode()).isEqualTo(200);
        assertThat(app.get("/query?id=" + id, ticket).body())
            .as("by a padded id")
            .isEqualTo("text");
        assertThat(app.get("/find?id=" + id, ticket).body()).isEqualTo("text");
      }
    }
    site.postgres.execute("INSERT INTO annex.memo SELECT * FROM memo LIMIT 1");

    KeyRingFile.addKey(ring, site.cluster::grantKey);
    oldKey = site.cluster.retireOldestKey(ring);
    awaitRing();
    for (Boot boot : Boot.values()) {
      COUNTS_WITH_ANNEX.put(boot, site.app(boot).post("/rewrite").body());
    }
    site.postgres.execute("DELETE FROM annex.memo");
    Files.writeString(KeyStores.add(ring, "all"), site.app(Boot.BOOT4).post("/rewrite").body());
    KeyRingFile.destroyKey(ring, oldKey);
    awaitRing();
    site.open("import");
  }

  /** Components notice a changed file within a second. */
  private static void awaitRing() throws InterruptedException {
    Thread.sleep(1_500);
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
  }

  @ParameterizedTest
  @EnumSource
  void aTransactionThatSavedUnderTheOldKeyDoesNotCommit(Boot boot) throws Exception {
    site.app(boot).awaitSaid("ended");
    assertThat(site.rows("memo", "i")).isZero();
    assertThat(site.app(boot).child.output()).contains(oldKey + " is retired");
  }

  @ParameterizedTest
  @EnumSource
  void aCensusFailsUntilItKnowsTheColumns(Boot boot) throws Exception {
    assertThat(site.app(boot).said("no early census")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aCensusCountsEveryTargetOfARouter(Boot boot) {
    assertThat(COUNTS_WITH_ANNEX.get(boot)).contains("\n" + oldKey + " 1\n");
  }

  @ParameterizedTest
  @EnumSource
  void anEntityThatWasCachedWithTheOldKeyIsReadAndChanged(Boot boot) {
    App app = site.app(boot);
    assertThat(app.get("/find?id=" + read(boot), ticket).body()).isEqualTo("text");
    assertThat(app.post("/view?id=" + changed(boot), ticket).statusCode()).isEqualTo(200);
    assertThat(app.get("/query?id=" + changed(boot), ticket).body()).isEqualTo("text");
  }

  @ParameterizedTest
  @EnumSource
  void aCensusCountsASchemaThatOnlyASearchPathChooses(Boot boot) throws Exception {
    App app = site.app(boot);
    String before = app.post("/rewrite").body();
    site.postgres.execute("INSERT INTO branch.memo SELECT * FROM memo WHERE id = 'm30'");
    try {
      assertThat(app.post("/rewrite").body()).endsWith("\nend\n").isNotEqualTo(before);
      site.postgres.execute("REVOKE USAGE ON SCHEMA branch FROM notes");
      assertThat(app.post("/rewrite").statusCode()).isEqualTo(500);
      assertThat(app.child.output()).contains("branch.memo may hold values of memo.body");
    } finally {
      site.postgres.execute("GRANT USAGE ON SCHEMA branch TO notes; DELETE FROM branch.memo");
    }
  }

  @ParameterizedTest
  @EnumSource
  void revokedValuesArePurgedFromEveryTargetAndSchema(Boot boot) throws Exception {
    revokeAValueIn(boot, 200 + read(boot), "annex", "branch");
    Wait.until("the purge", MINUTE, () -> valuesIn("annex") + valuesIn("branch") == 0);
  }

  @Test
  void andFromOneThatNeedsAnotherRole() throws Exception {
    assertPurgedFrom("leased", 300);
  }

  @Test
  @KnownBug(name = "column-purger-reaches-one-tenant", failsWith = "the other role's values")
  void evenIfAPolicyBindsThatRole() throws Exception {
    site.postgres.execute(
        """
        CREATE SCHEMA bound; GRANT USAGE ON SCHEMA bound TO lessee;
        CREATE TABLE bound.memo (LIKE memo); GRANT ALL ON bound.memo TO lessee;
        ALTER TABLE bound.memo ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON bound.memo TO lessee USING (true)
        """);
    try {
      assertPurgedFrom("bound", 310);
    } finally {
      site.postgres.execute("DROP SCHEMA bound CASCADE");
    }
  }

  private static void assertPurgedFrom(String schema, int first) throws Exception {
    // The sweep that purges the first value has ended once the third has been purged.
    for (int id = first; id < first + 3; id++) {
      revokeAValueIn(Boot.BOOT4, id, "branch", id == first ? schema : "annex");
      Wait.until("the purge", MINUTE, () -> valuesIn("annex") + valuesIn("branch") == 0);
    }
    assertThat(valuesIn(schema)).as("the other role's values").isZero();
  }

  private static void revokeAValueIn(Boot boot, int id, String... schemas) throws Exception {
    var patient = site.patient();
    assertThat(site.app(boot).post("/add?id=" + id, patient.ticket()).statusCode()).isEqualTo(200);
    for (String schema : schemas) {
      site.postgres.execute(
          "INSERT INTO %s.memo SELECT * FROM memo WHERE id = 'm%d'".formatted(schema, id));
    }
    // A late purge of these would change the counts of a census.
    site.postgres.execute(
        "DELETE FROM memo WHERE id = 'm%1$d'; DELETE FROM scan WHERE id = %1$d".formatted(id));
    site.revoke(patient);
  }

  private static long valuesIn(String schema) throws Exception {
    return site.postgres.number("SELECT count(body) FROM " + schema + ".memo");
  }

  private static int read(Boot boot) {
    return boot == Boot.BOOT3 ? 30 : 40;
  }

  private static int changed(Boot boot) {
    return 100 + read(boot);
  }
}
