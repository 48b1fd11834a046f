package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.testkit.TestPostgres;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** From a store's declaration to the proof of a case's erasure, by the commands alone. */
class StatedPurgeIT extends OnLocalCluster {
  @Test
  void thePurgerStatesItsStoreAndTheVendorStatesItsOwn() throws Exception {
    shell.ok("token issue team --role monitor --out team");
    shell.ok("token issue vendor --role audit --app lab --out vendor");
    shell.ok("erasure declare doses --owner team --within 1m");
    shell.ok("erasure declare copies --owner vendor --within 1s");
    shell.ok("grant --patient ann --app lab --scope labs");
    shell.ok("grant --patient bob --app lab --scope labs");
    try (TestPostgres postgres = new TestPostgres()) {
      String purge =
          "purge --host-dir .fenceline/run/local --owner tests --database " + fill(postgres);
      assertThat(shell.fenceline(purge + " --store copies --dir team").expect(1).err())
          .contains("owner 'team'");
      Process purging = shell.start(purge + " --store doses --dir team");
      try {
        shell.ok("revoke --patient ann --case B-1");
        await()
            .atMost(Duration.ofMinutes(2))
            .until(() -> states().equals("[\"overdue\", \"erased\"]"));
        assertThat(postgres.number("SELECT count(*) FROM doses_stored")).isOne();
      } finally {
        purging.destroy();
        purging.waitFor();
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
    String proof = Files.readString(shell.file("b-1.bundle.erasure.json"));
    Files.writeString(shell.file("b-1.bundle.erasure.json"), proof.replace("vendor", "auditor"));
    assertThat(shell.fenceline("verify b-1.bundle").expect(1).out()).contains("NOT VERIFIED");
    shell.ok("erasure reset copies --dir vendor");
    shell.fenceline("erasure show --case B-1 --out later.json").expect(4);
    assertThat(shell.ok("verify later.json").out()).contains("1 of 2 stores");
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
