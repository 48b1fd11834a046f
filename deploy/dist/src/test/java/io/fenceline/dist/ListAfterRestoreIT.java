package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What both verifiers say of a case's list once the log has lost one of its revokes. */
class ListAfterRestoreIT {
  @Test
  void aCasesListNamesTheGapAndIsNotExact(@TempDir Path directory) throws Exception {
    Shell shell = Shell.in(directory);
    try {
      Instant lost = loseARevoke(shell);

      Shell.Result saved = shell.fenceline("affected --case C --out case.csv");

      assertThat(shell.ok("verify case.csv").out()).contains("NOT EXACT", "has left a gap from");
      assertThat(saved.expect(4).out()).contains("1 grant of 1 patient", "has left a gap from");
      JsonNode gap = shell.ok("verify case.csv --json").json().at("/list/gaps/0");
      String from = gap.get("from").asText();
      String until = gap.get("until").asText();
      assertThat(lost).isBetween(Instant.parse(from), Instant.parse(until));
      assertThat(second(shell, "case.csv").expect(0).out())
          .contains("NOT EXACT", "lost any revoke from " + from + " to " + until);
      assertThat(shell.ok("affected --receipt 1 --out one.csv").out()).contains("is exact");
      assertThat(second(shell, "one.csv").expect(0).out()).contains("their signed count");
      Shell.Result wholly = shell.fenceline("affected --case D --out d.csv");
      assertThat(wholly.err()).contains("no revoke is of this case", "may have lost its revokes");

      Path proof = shell.file("case.csv.proof");
      Files.writeString(proof, Files.readString(proof).replaceAll("gap \\d+ \\d+\\\\n", ""));
      shell.fenceline("verify case.csv").expect(1);
      second(shell, "case.csv").expect(1);
    } finally {
      shell.ok("down --delete");
    }
  }

  private static Instant loseARevoke(Shell shell) throws Exception {
    shell.ok("up --port 0");
    Files.writeString(shell.file("grants.csv"), "patient,app,scope\nann,a,s\nbob,a,s\ncy,a,s\n");
    shell.ok("grant --file grants.csv");
    shell.ok("revoke --patient ann --case C");
    String backup = shell.ok("backup n1 --json").json().get("directory").asText();
    shell.run(List.of("cp", "-r", backup, "backup")).expect(0);
    shell.ok("revoke --patient bob --case C");
    shell.ok("revoke --patient cy --case D");
    Instant lost = Instant.now();
    shell.ok("down");
    for (String node : List.of("n1", "n2", "n3")) {
      Files.move(shell.file(".fenceline/nodes/" + node + "/data"), shell.file("lost-" + node));
    }
    shell.ok("restore backup");
    shell.run(List.of("rm", "-r", "" + shell.file(".fenceline/run/local").toRealPath())).expect(0);
    shell.ok("up");
    return lost;
  }

  private static Shell.Result second(Shell shell, String file) throws Exception {
    String verifier = Shell.HOME + "/receipt/verifier/verify.mjs";
    return shell.run(List.of("node", verifier, ".fenceline/receipt.pub", file));
  }
}
