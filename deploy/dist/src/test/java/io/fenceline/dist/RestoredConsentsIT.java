package io.fenceline.dist;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.Threads;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.DocExamples;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The day after a restore, from a backup that lacks a breached app's revoke. */
class RestoredConsentsIT {
  private static final String SIGNED = "2026-03-01T09:00:00Z";

  private Shell shell;

  @AfterEach
  void down() throws Exception {
    shell.ok("down --delete");
  }

  @Test
  void noConsentGivesAgainWhatARevokeInTheGapHadEnded(@TempDir Path directory) throws Exception {
    shell = Shell.in(directory);
    shell.ok("up --port 0");
    String old = consent("ann", "breached", SIGNED) + consent("bob", "diary", SIGNED);
    Files.writeString(shell.file("old.json"), old + consent("cy", "diary", SIGNED));
    shell.ok("consent old.json");
    shell.fenceline("revoke --patient before --case C").expect(4);
    String backup = shell.ok("backup n1 --json").json().get("directory").asText();
    shell.run(List.of("cp", "-r", backup, "backup")).expect(0);
    shell.ok("revoke --app breached --case C");
    shell.fenceline("revoke --patient dee --app diary --case C").expect(4);
    shell.fenceline("revoke --patient dee --case C").expect(4);
    long id = shell.ok("revoke --patient cy --json").json().get("id").asLong();
    shell.ok("bundle case.bundle --case C");
    shell.ok("receipt export " + id + " --out cy.json");
    restore();

    assertThat(shell.fenceline("consent old.json").err()).contains("--accept-gap");
    assertThat(live("ann") || live("bob")).as("a grant from before the restore").isFalse();
    Files.writeString(shell.file("new.json"), consent("dee", "diary", Instant.now().toString()));
    shell.ok("consent new.json");

    Files.writeString(
        shell.file("forged.json"),
        Files.readString(shell.file("cy.json")).replace("\"cy\"", "\"bob\""));
    shell.fenceline("revoke --evidence cy.json forged.json").expect(1);
    long start = position();
    for (String option : List.of(" --dry-run", "", "")) {
      var replay = shell.fenceline("revoke --json --evidence case.bundle cy.json" + option);
      assertThat(replay.expect(4).err()).contains("patient 'dee'", "GRANTED");
      assertThat(replay.json().get("sent").asInt()).isEqualTo(2);
      assertThat(position()).isEqualTo(start + (option.isEmpty() ? 2 : 0));
    }

    shell.ok("token issue loader --role grant,revoke,audit --out loader");
    assertThat(shell.fenceline("consent --accept-gap --dir loader").expect(1).err())
        .contains("role admin");
    shell.ok("consent --accept-gap");
    assertThat(shell.fenceline("consent old.json").expect(4).err()).contains("last revoke");
    assertThat(List.of(live("ann"), live("bob"), live("cy"), live("dee")))
        .containsExactly(false, true, false, true);
  }

  @Test
  void aConsentsRevokeOrAnEndInTheGapStillBarsOnlyTheOlderPermits(@TempDir Path directory)
      throws Exception {
    shell = Shell.in(directory);
    shell.ok("up --port 0");
    List<String> patients = List.of("denied", "ended", "renewed");
    String old = "";
    for (String patient : patients) {
      old += consent(patient, "diary", SIGNED);
    }
    Files.writeString(shell.file("old.json"), old);
    shell.ok("consent old.json");
    String backup = shell.ok("backup n1 --json").json().get("directory").asText();
    shell.run(List.of("cp", "-r", backup, "backup")).expect(0);
    Instant from = Instant.now();
    String gone = "";
    for (String patient : List.of("denied", "renewed")) {
      gone += consent(patient, "diary", Instant.now().toString()).replace("active", "inactive");
    }
    Files.writeString(shell.file("gone.json"), gone);
    shell.ok("consent gone.json --whole");
    shell.ok(
        "grant --patient ended --app diary --scope patient/Observation.read --ends "
            + Instant.now().plusSeconds(10));
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> !live("ended"));
    String renewal = consent("renewed", "diary", Instant.now().toString());
    shell.ok("bundle gap.bundle --from " + from);
    restore();

    shell.ok("revoke --evidence gap.bundle");
    shell.ok("consent --accept-gap");
    Files.writeString(shell.file("new.json"), old + renewal.replace("renewed-diary", "second"));
    shell.fenceline("consent new.json").expect(4);
    assertThat(List.of(live("denied"), live("ended"), live("renewed")))
        .containsExactly(false, false, true);
  }

  @Test
  void aBarThatCameAfterTheBackupOutlivesTheRestore(@TempDir Path directory) throws Exception {
    shell = Shell.in(directory);
    shell.ok("up --port 0");
    String backup = shell.ok("backup n1 --json").json().get("directory").asText();
    shell.run(List.of("cp", "-r", backup, "backup")).expect(0);
    shell.ok("grant --patient ann --app breached --scope labs");
    shell.ok("revoke --app breached --case C --bar breach");
    shell.ok("bundle case.bundle --case C");
    restore();

    for (int run = 0; run < 2; run++) {
      shell.ok("revoke --evidence case.bundle");
    }

    try (var client = FencelineClient.open(shell.file(".fenceline/client.json"))) {
      Target target = Targets.grant("bob", "breached", "labs");
      Grant anew = new Grant(target, await(client.lookUp(target)).epoch());
      assertThatThrownBy(() -> await(client.grant(anew))).hasMessageContaining("case 'C'");
      assertThat(await(client.holds(0, null)).holds()).hasSize(1);
    }
  }

  @Test
  void revokesThatAreSentAgainEndNoGrantThatComesMeanwhile(@TempDir Path directory)
      throws Exception {
    shell = Shell.in(directory);
    shell.ok("up --port 0");
    String backup = shell.ok("backup n1 --json").json().get("directory").asText();
    shell.run(List.of("cp", "-r", backup, "backup")).expect(0);
    List<Target> targets =
        IntStream.range(0, 500).mapToObj(i -> Targets.grant("p" + i, "app", "labs")).toList();
    try (var client = FencelineClient.open(shell.file(".fenceline/client.json"))) {
      client.revokeBatch(targets, "lost", "C").await();
    }
    shell.ok("bundle case.bundle --case C");
    restore();

    try (var client = FencelineClient.open(shell.file(".fenceline/client.json"))) {
      int epoch = await(client.lookUp(targets.getFirst())).epoch();
      var replay = Threads.submit(() -> shell.fenceline("revoke --json --evidence case.bundle"));
      // The command has made any check of its own by the time of its first revoke.
      Awaitility.await()
          .pollInterval(Duration.ofMillis(1))
          .atMost(Duration.ofMinutes(1))
          .until(() -> await(client.lookUp(targets.getFirst())).epoch() > epoch);
      var anew = targets.stream().map(target -> new Grant(target, epoch)).toList();
      long given =
          await(client.grantBatch(anew, true)).tickets().stream().filter(Objects::nonNull).count();
      var first = replay.get().json();
      assertThat(await(client.preview(targets)).ended()).as("live grants").isEqualTo(given);
      assertThat(first.get("granted_since").asLong()).isEqualTo(given);

      await(client.grant(new Grant(targets.getFirst(), epoch + 1)));
      var second = shell.fenceline("revoke --json --evidence case.bundle");
      assertThat(second.json()).isEqualTo(first);
      assertThat(second.err()).doesNotContain("patient 'p0'");
    }
  }

  private void restore() throws Exception {
    shell.ok("down");
    for (String node : List.of("n1", "n2", "n3")) {
      Files.move(shell.file(".fenceline/nodes/" + node + "/data"), shell.file("lost-" + node));
    }
    shell.ok("restore backup");
    shell.run(List.of("rm", "-r", "" + shell.file(".fenceline/run/local").toRealPath())).expect(0);
    shell.ok("up");
  }

  private static String consent(String patient, String app, String dated) throws Exception {
    return DocExamples.blocks(Shell.HOME.resolve("docs/fhir.md"), "json")
        .get(0)
        .replace("123", patient)
        .replace("diary", app)
        .replace(SIGNED, dated);
  }

  private boolean live(String patient) throws Exception {
    return shell.fenceline("grants --patient " + patient).out().matches("(?s).*\\d +live.*");
  }

  private long position() throws Exception {
    return shell.fenceline("status --json").json().get("position").asLong();
  }
}
