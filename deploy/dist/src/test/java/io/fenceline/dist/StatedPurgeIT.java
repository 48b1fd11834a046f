package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.testkit.TestPostgres;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** From a store's declaration to the proof of a case's erasure, by the commands alone. */
class StatedPurgeIT extends OnLocalCluster {
  private static final String PURGE =
      "purge --host-dir .fenceline/run/local --owner tests --database ";

  @Test
  void thePurgerStatesItsStoreAndTheVendorStatesItsOwn() throws Exception {
    shell.ok("token issue team --role monitor --out team");
    shell.ok("token issue vendor --role audit --app lab --out vendor");
    shell.ok("erasure declare doses --owner team --within 1m");
    shell.ok("erasure declare copies --owner vendor --within 1s");
    shell.ok("grant --patient ann --app lab --scope labs");
    shell.ok("grant --patient bob --app lab --scope labs");
    try (TestPostgres postgres = new TestPostgres()) {
      String purge = PURGE + fill(postgres);
      assertThat(shell.fenceline(purge + " --store copies --dir team").expect(1).err())
          .contains("owner 'team'");
      try (TestPostgres backup = postgres.backup()) {
        Process purging = shell.start(purge + " --store doses --dir team");
        try {
          shell.ok("revoke --patient ann --case B-1");
          awaitStates("erased");
          assertThat(postgres.number("SELECT count(*) FROM doses_stored")).isOne();
        } finally {
          purging.destroy();
          purging.waitFor();
        }
        assertThat(generation()).isZero();
        restoreAndPurge(backup);
      }
    }
    assertThat(shell.fenceline("erasure show --case B-1").expect(4).out())
        .contains("copies: OVERDUE", "team stated");

    String through =
        shell
            .ok("erasure begin copies --dir vendor --json")
            .json()
            .get("complete_through")
            .asText();
    shell.ok("erasure state copies --dir vendor --through " + through);
    shell.ok("bundle b-1.bundle --case B-1");

    assertThat(shell.ok("verify b-1.bundle").out()).contains("2 of 2 stores", "owner's statement");
    assertThat(second("b-1.bundle").expect(0).out()).contains("2 of 2 stores", "owner's statement");
    String proof = Files.readString(shell.file("b-1.bundle.erasure.json"));
    Files.writeString(shell.file("b-1.bundle.erasure.json"), proof.replace("vendor", "auditor"));
    assertThat(shell.fenceline("verify b-1.bundle").expect(1).out()).contains("NOT VERIFIED");
    assertThat(second("b-1.bundle").expect(1).out()).contains("not in the signed log");
    Files.delete(shell.file("b-1.bundle.erasure.json"));
    shell.ok("erasure show --out b-1.bundle.erasure.json");
    assertThat(shell.fenceline("verify b-1.bundle").expect(1).out()).contains("another case");
    assertThat(second("b-1.bundle").expect(1).out()).contains("another case");
    shell.ok("erasure reset copies --dir vendor");
    shell.fenceline("erasure show --case B-1 --out later.json").expect(4);
    assertThat(shell.ok("verify later.json").out()).contains("1 of 2 stores");
    assertThat(second("later.json").expect(0).out()).contains("1 of 2 stores", "copies: OVERDUE");
    Files.writeString(
        shell.file("later.json"),
        Files.readString(shell.file("later.json")).replace("overdue", "erased"));
    assertThat(second("later.json").expect(1).out()).contains("state of a store was changed");

    shell.ok("revoke --patient bob --case B-1");
    shell.ok("bundle grown.bundle --case B-1");
    Files.writeString(shell.file("grown.bundle.erasure.json"), proof);
    assertThat(shell.fenceline("verify grown.bundle").expect(1).out()).contains("goes on to");
    assertThat(second("grown.bundle").expect(1).out()).contains("goes on to");
  }

  private static Shell.Result second(String file) throws Exception {
    String verifier = Shell.HOME + "/receipt/verifier/verify.mjs";
    return shell.run(List.of("node", verifier, ".fenceline/receipt.pub", file));
  }

  /** The backup has Ann's row again, and a lock keeps it there for a while. */
  private static void restoreAndPurge(TestPostgres backup) throws Exception {
    try (Connection locker = DriverManager.getConnection(backup.url())) {
      locker.setAutoCommit(false);
      locker.createStatement().execute("SELECT FROM doses_stored FOR UPDATE");
      Process purging =
          shell.start(
              PURGE + TestPostgres.url(backup.port(), "purger") + " --store doses --dir team");
      try {
        awaitStates("exceptions");
        assertThat(generation()).isOne();
        locker.rollback();
        awaitStates("erased");
        assertThat(backup.number("SELECT count(*) FROM doses_stored")).isOne();
      } finally {
        purging.destroy();
        purging.waitFor();
      }
    }
  }

  private static int generation() throws Exception {
    return shell.ok("erasure begin doses --dir team --json").json().get("generation").asInt();
  }

  private static void awaitStates(String ofDoses) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(StatedPurgeIT::states, ("[\"overdue\", \"" + ofDoses + "\"]")::equals);
  }

  private static String states() throws Exception {
    return shell.fenceline("erasure show --case B-1 --json").json().findValues("state").toString();
  }

  /** Returns the purger's URL. */
  private static String fill(TestPostgres postgres) throws Exception {
    postgres.execute(
        """
        CREATE ROLE owner LOGIN; GRANT CREATE ON DATABASE postgres TO owner; GRANT CREATE ON SCHEMA public TO owner;
        CREATE ROLE purger LOGIN; ALTER ROLE purger SET fenceline.purge = on;
        CREATE TABLE doses (patient text PRIMARY KEY); ALTER TABLE doses OWNER TO owner; INSERT INTO doses VALUES ('ann'), ('bob')
        """);
    postgres.protect("owner");
    shell.ok(
        "backfill --table doses --patient-from patient --app lab --scope labs --finish --database "
            + TestPostgres.url(postgres.port(), "owner"));
    postgres.protect("purger");
    postgres.execute("GRANT SELECT, DELETE ON doses, doses_stored TO purger");
    return TestPostgres.url(postgres.port(), "purger");
  }
}
