package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A privacy officer answers a patient from the command line. */
@Timeout(120)
class PatientIT extends OnLocalCluster {

  @Test
  void aWholeAppsRevokeIsFoundByThePatientWhoseGrantItEndedAndByNoOther() throws Exception {
    shell.ok("grant --patient ann --app steps --scope labs");
    long id = shell.ok("revoke --app steps --json").json().get("id").asLong();
    assertThat(shell.ok("receipt search --patient ann --json").json().at("/receipts/0/id").asLong())
        .isEqualTo(id);
    assertThat(shell.ok("grants --patient ann").out())
        .containsPattern("steps +labs +1 +revoked +receipt " + id)
        .containsPattern("\\(all\\) +steps .* complete");

    shell.ok("grant --patient ann --app steps --scope labs --epoch 1");
    assertThat(shell.ok("grants --patient ann --app steps").out())
        .containsPattern("live \\(granted again\\) +receipt " + id);
    assertThat(shell.ok("receipt search --patient ann --app steps").out())
        .containsPattern("steps +labs +1 +live");
    assertThat(shell.ok("receipt search --patient nobody --app steps").out())
        .contains("None found", "never granted");

    shell.ok("token issue app --role lookup --out app");
    var limited = shell.ok("grants --patient ann --dir app");
    assertThat(limited.out()).contains("live").doesNotContain("receipt");
    assertThat(limited.err()).contains("left out", "audit");
  }

  @Test
  void theComponentsOfAPausedHostAreNamedAsSilent() throws Exception {
    String agent = Files.readString(shell.file(".fenceline/hosts/local/pid")).strip();
    var options = GuardOptions.of(shell.file(".fenceline/run/local"), "cache-1", "cache", "ops");
    try (Guard guard = Guard.open(options)) {
      guard.awaitLease(Duration.ofSeconds(30));
      shell.ok("grant --patient cy --app sleep --scope labs");
      shell.run(List.of("kill", "-STOP", agent)).expect(0);
      try {
        long id = shell.ok("revoke --patient cy --json").json().get("id").asLong();
        assertThat(shell.ok("receipt show " + id).out())
            .contains("All 1 stopped; 0 confirmed; 1 silent")
            .containsPattern("cache-1 +fenced: lease expired +silent, with its host");
        assertThat(shell.fenceline("revoke --patient cy").out())
            .contains("No host reported in time")
            .containsPattern("cache-1 +fenced: lease expired");
      } finally {
        shell.run(List.of("kill", "-CONT", agent)).expect(0);
      }
    }
  }

  @Test
  void aRevokeNamesTheLiveGrantThatSharesAWordOfItsScope() throws Exception {
    shell.ok("grant --patient bo --app diary --scope labs");
    Files.writeString(shell.file("wide.csv"), "patient,app,scope\nbo,diary,labs meds\n");
    shell.ok("grant --file wide.csv");

    assertThat(shell.fenceline("revoke --patient bo --app diary --scope labs").expect(4).err())
        .contains("LIVE grant", "'labs meds'");
  }
}
