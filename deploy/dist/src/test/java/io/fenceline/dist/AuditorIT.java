package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.DocExamples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An auditor's whole job, with the release archive's programs and the commands of its incidents.md.
 */
class AuditorIT {
  private static final String VERIFY = "fenceline verify --key auditor/receipt.pub ";
  private static final String SECOND = "node $FENCELINE_HOME/receipt/verifier/verify.mjs ";

  private static Shell shell;
  private static Path home;
  private static String address;
  private static Process witness;
  private static Shell.Result verified;
  private static Shell.Result verifiedAgain;

  @BeforeAll
  static void doTheJob(@TempDir Path directory) throws Exception {
    Path release = Shell.HOME.resolve("build/release");
    String archive = Files.readString(release.resolve("SHA256SUMS")).strip().replaceAll(".* ", "");
    home = directory.resolve(archive.replace(".tar.gz", ""));
    shell = new Shell(directory, home.resolve("bin/fenceline"));
    shell.run(List.of("tar", "xzf", release.resolve(archive).toString())).expect(0);
    address = "127.0.0.1:" + FreePorts.inARow(1);
    List<String> steps = DocExamples.blocks(home.resolve("docs/incidents.md"), "sh");
    Stream<String> rows = IntStream.range(0, 50_000).mapToObj(i -> "patient-" + i + ",diary,labs");
    Files.write(
        shell.file("breach.csv"), Stream.concat(Stream.of("patient,app,scope"), rows).toList());
    Files.writeString(
        shell.file("declared.json"), "{\"version\": 1, \"declared\": [{\"name\": \"billing\"}]}");

    shell.ok("up --port 0");
    shell.ok("grant --file breach.csv");
    assertThat(shell.fenceline("declare declared.json").expect(4).out())
        .contains("billing", "ABSENT");
    // A copy of the cluster as it is now, with all of its keys, will go its own way.
    sh("fenceline down; cp -a .fenceline fork; fenceline up").expect(0);
    shell.ok("erasure declare lake --owner team --within 24h");
    try (Guard guard =
        Guard.open(
            GuardOptions.of(shell.file(".fenceline/run/local"), "cache-1", "cache", "ops"))) {
      guard.awaitLease(Duration.ofSeconds(30));
      sh(steps.get(0)).expect(0);
      witness = shell.start(local(steps.get(1)).strip().replaceFirst("fenceline ", ""));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(shell.file("background.log")).contains("listens"));
      sh(steps.get(2)).expect(0);
      assertThat(sh(steps.get(3)).expect(4).out()).contains("ABSENT");
      verified = sh(steps.get(4)).expect(0);
      verifiedAgain = sh(steps.get(5));
      sh("fenceline erasure show --out all.json --witness http://127.0.0.1:7480").expect(0);
    }
    sh("""
    fenceline down; mv .fenceline real; mv fork .fenceline; fenceline up
    (echo patient; seq 51000) > longer.csv
    fenceline revoke --file longer.csv --whole patients || test $? = 4
    s=0; fenceline revoke --patient patient-7 --case 2027-014 || s=$?; test $s = 4
    """)
        .expect(0);
  }

  @AfterAll
  static void stop() throws Exception {
    if (witness != null) {
      witness.destroyForcibly().waitFor();
    }
    shell.ok("down --delete");
  }

  @Test
  void bothVerifiersAcceptTheCase() throws IOException {
    assertThat(verified.expect(0).out())
        .contains(
            "VERIFIED breach.bundle",
            "50,000 revokes ended 50,000 live grants",
            "All 1 stopped",
            "name billing",
            "each of your 50,000 rows",
            "witnessed by",
            "extends the checkpoint",
            "VERIFIED breach.bundle.erasure.json");
    assertThat(verifiedAgain.expect(0).out())
        .contains("VERIFIED breach.bundle: 50000 revokes", "witnessed by", "extends the kept");
    assertThat(Files.size(shell.file("breach.bundle"))).isLessThan(20_000_000);
  }

  @Test
  void aReportOfErasureByItselfIsCosignedToo() throws Exception {
    sh(VERIFY + "all.json --witness-key witness/witness.pub").expect(0);
    sh(SECOND + "trusted.txt all.json").expect(0);
  }

  @Test
  void aRowThatDiffersFromTheAuditorsFileIsNamed() throws Exception {
    assertThat(withRows("s/^patient-7,/patient-07,/"))
        .contains("line 9: NOT REVOKED", "patient-07", "is in no row: patient-7,");
    assertThat(withRows("$a left-out,diary,labs")).contains("line 50002: NOT REVOKED");
    assertThat(withRows("/^patient-7,/d")).contains("is in no row: patient-7,");
  }

  @Test
  void aRowThatIsChangedDroppedOrAddedInTheBundleFails() throws Exception {
    String row = "(\\{\"target\":\\{\"patient\":\"patient-7\"[^}]*\\}[^}]*\\},)";
    for (String edit :
        List.of("s/\"patient-7\"/\"patient-x\"/", "s/" + row + "//", "s/" + row + "/\\1\\1/")) {
      assertRefused(edit, "");
    }
  }

  @Test
  void aMinorityOfSignaturesFails() throws Exception {
    String firstSignature = "1s/(\"checkpoint\":\"[^—]*—[^—]*)[^\"]*/\\1/";
    String firstEndorsement = "1s/(\"endorsement\":\"[^—]*—[^\\\\]*\\\\n)[^\"]*/\\1/";
    assertRefused(firstSignature + "; " + firstEndorsement, "2 log nodes");
  }

  @Test
  void aForkedHistoryGetsNoCosignatureAndFailsWithout() throws Exception {
    String export = "fenceline bundle fork.bundle --case 2027-014 --checkpoint kept.json";
    sh(export + " --witness http://127.0.0.1:7480").expect(1);
    assertThat(shell.file("fork.bundle")).doesNotExist();

    sh(export).expect(0);
    sh(VERIFY + "fork.bundle").expect(0);
    sh(VERIFY + "fork.bundle --witness-key witness/witness.pub").expect(1);
    sh(SECOND + "trusted.txt fork.bundle").expect(1);
    assertThat(sh(VERIFY + "fork.bundle --checkpoint kept.json").expect(1).out())
        .contains("does not extend");
    assertThat(
            sh(SECOND + "auditor/receipt.pub fork.bundle --checkpoint kept.json").expect(1).out())
        .contains("does not extend");
  }

  private static String withRows(String edit) throws Exception {
    sh("sed '" + edit + "' breach.csv > mine.csv").expect(0);
    return sh(VERIFY + "breach.bundle --rows mine.csv").expect(1).out();
  }

  private static void assertRefused(String edit, String reason) throws Exception {
    Files.writeString(shell.file("edit.sed"), edit);
    sh("zcat breach.bundle | LC_ALL=C.UTF-8 sed -E -f edit.sed | gzip -1 > forged.bundle")
        .expect(0);
    assertThat(sh(VERIFY + "forged.bundle").expect(1).out()).contains("NOT VERIFIED", reason);
    assertThat(sh(SECOND + "auditor/receipt.pub forged.bundle").expect(1).out())
        .contains("REFUSED", reason);
  }

  private static Shell.Result sh(String commands) throws Exception {
    String setting =
        "set -eo pipefail; FENCELINE_HOME='" + home + "'; PATH=$FENCELINE_HOME/bin:$PATH\n";
    return shell.run(List.of("bash", "-c", setting + local(commands)));
  }

  private static String local(String commands) {
    return commands.replace("127.0.0.1:7480", address);
  }
}
