package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.TicketTags;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Hold;
import io.fenceline.client.Targets;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.LostTable;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commands around a restore and a recovery do what the manual's steps say. */
class RestoreStepsIT extends OnSite {
  @Test
  void aRestoreRefusesWhileTheLogAnswers() throws Exception {
    Path backup = new Recovery(site).backUp();
    String token = Files.readString(site.file(".fenceline/admin.token"));

    assertThat(site.run(2, "restore " + backup)).contains("still answers");
    assertThat(site.file(".fenceline/admin.token")).hasContent(token);
  }

  @Test
  void evidenceBringsABarBackAsABarAndNamesALift() throws Exception {
    long alarm = client.hold(Targets.app("steps"), "alarm", "suspected").get().id();
    Path backup = new Recovery(site).backUp();
    export("lift", client.lift(alarm, "a false alarm").get());
    export("bar", client.revokeAndBar("diary", "breach", "leaked", "one").get());
    export("late", client.revokeAndBar("sleep", "late", "leaked", "two").get());
    new Recovery(site).restore(backup);
    openClient();
    client.grant(new Grant(Targets.grant("ann", "sleep", "labs"), 10_000_000)).get();

    for (int run = 0; run < 2; run++) {
      site.run(0, "revoke --evidence bar.json");
      assertThat(client.holds(0, "breach").get().holds()).singleElement().matches(Hold::bar);
    }
    assertThat(site.run(4, "revoke --evidence lift.json")).contains("hold lift " + alarm);
    assertThat(site.run(4, "revoke --evidence late.json")).contains("only a hold again");
    assertThat(client.lookUp(Targets.grant("ann", "sleep", "labs")).get().ticket()).isNotNull();

    client.lift(client.holds(0, "breach").get().holds().getFirst().id(), "mended").get();
    site.run(0, "revoke --evidence bar.json");
    assertThat(client.holds(0, "breach").get().holds()).isEmpty();
  }

  @Test
  void aRecoveryJudgesEachHostByItsNewestCredential() throws Exception {
    site.ok("credential issue stolen");
    site.ok("credential withdraw " + site.ok("credential issue sound").get("id").asText());
    // The log's time is up to two seconds old.
    Thread.sleep(3_000);
    site.ok("credential withdraw " + enrol("stolen"));
    enrol("sound");
    enrol("stopped");
    site.ok("credential withdraw " + enrol("readmitted"));
    site.ok("credential issue readmitted");
    Path backup = new Recovery(site).backUp();
    new Recovery(site).loseEveryNode();

    assertThat(site.run(0, "recover start --old-log-is-off " + backup))
        .contains("get no credential: stolen");
    assertThat(List.of(site.file(".fenceline/hosts").toFile().list()))
        .containsExactlyInAnyOrder("sound", "stopped", "readmitted");
    assertThat(
            site.run(
                2,
                "credential join stopped.join --out stopped --nodes 127.0.0.1:1 --authority .fenceline/authority.pem"))
        .contains("another authority");
  }

  @Test
  void doubtsAfterARecoveryHoldAndRevokeNothing() throws Exception {
    grant("ann");
    Receipt last = client.revoke(Targets.patient("bob")).await();
    Path backup = new Recovery(site).backUp();
    var tags = new TicketTags(HexFormat.fromHexDigitsToLong(last.cluster()), 0, 0, 0, 0);
    LostTable.write(site.file("table"), tags, last.id() - 1, 1, 1, cell -> cell == 0 ? 1 : 0);
    new Recovery(site).loseEveryNode();
    site.run(0, "recover start --old-log-is-off " + backup);
    site.startNodes(FOUNDERS);
    openClient();
    Target ann = Targets.grant("ann", "sleep", "labs");

    site.run(0, "recover apply --table table");
    assertThat(client.holdsOf("ann").get()).as("by a table of another history").hasSize(1);

    assertThat(site.run(4, "revoke --app sleep --case breach")).contains("NOT YET REVOKED");
    assertThat(client.lookUp(ann).get().ticket()).isNotNull();
    site.ok("hold revoke " + client.holds(0, "breach").get().holds().getFirst().id());
    assertThat(client.lookUp(ann).get().ticket()).isNull();
  }

  @Test
  void eachRevokeThatATableShowsCountsTowardsTheEpoch() throws Exception {
    List.of("ann", "bob").forEach(this::grant);
    Receipt last = client.revoke(Targets.patient("bob")).await();
    Path backup = new Recovery(site).backUp();
    var tags = new TicketTags(HexFormat.fromHexDigitsToLong(last.cluster()), 0, 0, 0, 0);
    LostTable.write(site.file("table"), tags, last.id() + 3, 2, 1, cell -> cell < 0 ? 0 : 2);
    new Recovery(site).loseEveryNode();
    site.run(0, "recover start --old-log-is-off " + backup);
    site.startNodes(FOUNDERS);
    openClient();

    for (int run = 0; run < 2; run++) {
      site.run(0, "recover apply --table table");
      for (String patient : List.of("ann", "bob")) {
        assertThat(client.lookUp(Targets.grant(patient, "sleep", "labs")).get().epoch())
            .isEqualTo(2);
      }
    }
  }

  @Test
  void aGrantThatTheGapMayHaveExtendedIsHeldAndNotRevokedAtItsOldEnd() throws Exception {
    Instant old = Instant.now().plusSeconds(20).truncatedTo(ChronoUnit.SECONDS);
    Instant later = old.plus(30, ChronoUnit.DAYS);
    Target ann = Targets.grant("ann", "sleep", "labs");
    Target bob = Targets.grant("bob", "sleep", "labs");
    Target cy = Targets.grant("cy", "sleep", "labs");
    String ticket = client.grant(new Grant(ann, 0).until(old)).get();
    client.grant(new Grant(bob, 0).until(old)).get();
    client.grant(new Grant(cy, 0).until(later)).get();
    recoverWithNoTable(new Recovery(site).backUp());
    Files.writeString(
        site.file("export.csv"),
        """
        patient,app,scope,since,ends
        ann,sleep,labs,2020-01-01T00:00:00Z,%s
        bob,sleep,labs,2020-01-01T00:00:00Z,
        cy,sleep,labs,2020-01-01T00:00:00Z,%s
        """
            .formatted(later, later.plusSeconds(3_600)));
    Wait.until("the old end", Site.PATIENCE, () -> Instant.now().isAfter(old));

    String confirm = "recover confirm export.csv --exported " + Instant.now();
    site.run(4, confirm + " --dry-run");
    assertThat(client.lookUp(ann).get().ends()).isEqualTo(old);
    assertThat(site.run(4, confirm)).contains("'ann'", "a later end", "is HELD");
    client.confirmTime(Instant.now()).get();

    Wait.until("bob's end", Site.PATIENCE, () -> client.lookUp(bob).get().epoch() == 1);
    assertThat(client.lookUp(cy).get()).matches(state -> state.hold() == null);
    assertThat(client.lookUp(cy).get().ends()).isEqualTo(later);
    Hold hold =
        client.holdsOf("ann").get().stream()
            .filter(each -> each.caseReference().startsWith("recovery-"))
            .findAny()
            .orElseThrow();
    client.lift(hold.id(), "it was extended").get();
    Wait.until("no hold", Site.PATIENCE, () -> client.lookUp(ann).get().hold() == null);
    assertThat(client.lookUp(ann).get()).isEqualTo(new GrantState(0, ticket, later, null));
  }

  @Test
  @KnownBug(name = "recovery-takes-epoch-back", failsWith = "a request from before the revoke")
  void aRepeatedRequestDoesNotGiveAgainWhatTheGapGaveAndRevoked() throws Exception {
    grant("ann");
    Path backup = new Recovery(site).backUp();
    Target bob = Targets.grant("bob", "sleep", "labs");
    client.grant(new Grant(bob, 0)).get();
    client.revoke(bob).await();
    recoverWithNoTable(backup);

    assertThat(client.grantBatch(List.of(new Grant(bob, 0)), false).get().conflicts())
        .as("a request from before the revoke")
        .hasSize(1);
  }

  private void recoverWithNoTable(Path backup) throws Exception {
    new Recovery(site).loseEveryNode();
    site.run(0, "recover start --old-log-is-off " + backup);
    site.startNodes(FOUNDERS);
    openClient();
    site.run(0, "recover apply --no-table");
  }

  @Test
  void aTokenThatCannotBeSavedIsNotIssued() throws Exception {
    Files.createDirectory(site.file("portal"));

    site.run(2, "token issue portal --role grant --out portal");

    assertThat(site.run(0, "token list")).doesNotContain("portal");
  }

  private String enrol(String host) throws Exception {
    site.ok("credential invite " + host);
    return site.ok("credential join " + host + ".join --out " + host).get("id").asText();
  }

  private void export(String name, Receipt receipt) throws Exception {
    Files.write(site.file(name + ".json"), client.receiptFile(receipt.id()).get());
  }
}
