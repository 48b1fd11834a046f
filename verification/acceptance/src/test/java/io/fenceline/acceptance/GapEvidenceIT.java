package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Role;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Hold;
import io.fenceline.client.Profile;
import io.fenceline.client.Recovered;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.LostTable;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** A recovery in which the operator's steps come late, twice and in the wrong order. */
class GapEvidenceIT extends OnSite {
  private static final Target BOB = Targets.grant("bob", "sleep", "labs");
  private static final Target HAL = Targets.grant("hal", "sleep", "labs");
  private static final Target ANN = Targets.grant("ann", "revoked", "labs");

  private final SoftAssertions softly = new SoftAssertions();

  @Test
  void noStepHidesWhatALaterOneShows() throws Exception {
    site.addHost("h1");
    site.ok("credential issue spare");
    site.ok("credential withdraw " + site.ok("credential issue stolen").get("id").asText());
    Guard guard = site.guard("h1");
    List.of("bob", "cy", "di", "flo", "hal").forEach(this::grant);
    client.grant(Grant.of("ann", "idle", "labs")).get();
    client.revoke(Targets.grant("ann", "idle", "labs")).await();
    for (String app : List.of("revoked", "suspected", "late")) {
      client.grant(Grant.of("ann", app, "labs")).get();
      client.grant(Grant.of("eve", app, "labs")).get();
    }
    long ofBob = client.hold(BOB, "old", "suspected").get().id();
    long ofApp = client.hold(Targets.app("suspected"), "old", "suspected").get().id();
    client.revoke(Targets.patient("nobody"), "early", "k").await();
    Path backup = new Recovery(site).backUp();

    Receipt first = client.revoke(Targets.app("revoked")).await();
    Files.write(site.file("first.json"), client.receiptFile(first.id()).get());
    Ticket ofGap = Ticket.parse(client.grant(new Grant(ANN, 1)).get());
    client.hold(Targets.app("revoked"), "new", "suspected").get();
    client.hold(BOB, "new", "stolen account").get();
    client.revoke(HAL).await();
    client.grant(new Grant(HAL, 1)).get();
    client.hold(Targets.patient("hal"), "new", "stolen account").get();
    client.hold(Targets.app("idle"), "new", "suspected").get();
    long ofGus = client.hold(Targets.patient("gus"), "new", "suspected").get().id();
    Files.write(site.file("gus.json"), client.receiptFile(ofGus).get());
    client.lift(ofBob, "cleared").get();
    client.revokeAndBarHeld(ofApp, "confirmed").get();
    Receipt held = client.hold(Targets.app("late"), "new", "suspected").get();
    keepTable(held, "early");
    keepTable(client.revokeAndBarHeld(held.id(), "confirmed").get(), "late");
    keepTable(client.revoke(Targets.patient("cy")).await(), "last");

    loseTheLog();
    startTwice(backup);
    site.startAgent("h1");
    client.revoke(ANN).await();
    client.revoke(HAL).await();
    site.ok("recover apply --evidence first.json --table early");
    client.lift(ofBob, "as in the gap").get();
    client.revokeHeld(ofApp, "as in the gap").get();
    softly
        .assertThat(held())
        .containsOnly(
            BOB,
            HAL,
            Targets.app("revoked"),
            Targets.app("suspected"),
            Targets.app("late"),
            Targets.app("idle"));

    assertAnotherTokenRepeatsNothing();
    softly
        .assertThat(site.run(0, "recover apply --table early"))
        .contains("held 0 grants and 0 apps");
    site.ok("recover apply --evidence first.json --table late");
    softly.assertThat(held()).containsExactly(Targets.app("late"));
    assertGrantsEndedTogether("late");
    Ticket fresh = grant("fresh");
    var ofNewGrant =
        client.revokeOnly(Targets.grant("fresh", "sleep", "labs"), "recovered", "new", null);
    softly.assertThatThrownBy(ofNewGrant::await).hasMessageContaining("nothing was revoked");
    Wait.until(
        "the host to move over",
        Site.PATIENCE,
        () -> !guard.isForeign(fresh) && job(guard, fresh).equals("RAN"));
    softly.assertThat(guard.findRevoked(List.of(ofGap)).isEmpty()).as("kept from purgers").isTrue();
    assertAuditorGetsNoTicket();
    assertCorrectedExportEndsGrant();
    assertBothVerifiersNameTheGap();
    assertCorrectedStartHoldsGrant();

    liftAll();
    Path second = new Recovery(site).backUp();
    keepTable(client.revokeAndBar("revoked", "newer", "breach", "bar").get(), "second");
    loseTheLog();
    start(second);
    site.ok("recover apply --table last second");
    softly.assertThat(client.lookUp(Targets.grant("cy", "sleep", "labs")).get().ticket()).isNull();
    softly.assertThat(held()).containsExactly(Targets.app("revoked"));
    softly.assertAll();
  }

  @Test
  void aSecondRecoveryFindsAHoldOnAGrantThatTheFirstHadYetToConfirm() throws Exception {
    site.addHost("h1");
    site.guard("h1");
    List.of("bob", "hal").forEach(this::grant);
    client.lift(client.hold(HAL, "old", "suspected").get().id(), "cleared").get();
    Path first = new Recovery(site).backUp();
    loseTheLog();
    start(first);
    site.ok("recover apply --no-table");
    Path second = new Recovery(site).backUp();
    Receipt held = client.hold(BOB, "new", "stolen account").get();
    // A host that comes later saves the whole table, and not the hold's own feed.
    site.startAgent("h1");
    keepTable(held, "whole");

    loseTheLog();
    start(second);
    site.ok("recover apply --table whole");

    assertThat(held()).containsExactly(BOB);
  }

  private void keepTable(Receipt last, String name) throws Exception {
    Path file = site.shared("h1").resolve("lost-table-" + last.cluster());
    Wait.until(
        "the saved table",
        Site.PATIENCE,
        () -> Files.exists(file) && LostTable.read(file).position() == last.id());
    Files.copy(file, site.file(name));
  }

  private void loseTheLog() throws Exception {
    site.kill(List.of("h1"));
    site.kill(FOUNDERS);
    moveDataAway();
  }

  private void moveDataAway() throws Exception {
    Path lost = Files.createTempDirectory(site.file(""), "lost");
    for (String node : FOUNDERS) {
      Files.move(site.data(node), lost.resolve(node));
    }
  }

  /** A stray directory stops the first run after it has moved the hosts' directories away. */
  private void startTwice(Path backup) throws Exception {
    String config = Files.readString(site.file(Site.agentFile("h1")));
    Files.createDirectory(site.file(".fenceline/hosts/a stray"));
    site.run(2, "recover start --old-log-is-off " + backup);
    try (var replaced = Files.newDirectoryStream(site.file(".fenceline"), "replaced-*")) {
      Files.delete(replaced.iterator().next().resolve("hosts/a stray"));
    }
    moveDataAway();
    start(backup);
    assertThat(site.file(Site.agentFile("h1"))).hasContent(config);
    softly.assertThat(site.file(Site.agentFile("spare"))).exists();
    softly.assertThat(site.file(".fenceline/hosts/stolen")).doesNotExist();
  }

  private void start(Path backup) throws Exception {
    site.run(0, "recover start --old-log-is-off " + backup);
    site.startNodes(FOUNDERS);
    openClient();
  }

  private List<Target> held() throws Exception {
    return client.holds(0, null).get().holds().stream().map(Hold::target).toList();
  }

  private void liftAll() throws Exception {
    for (Hold hold : client.holds(0, null).get().holds()) {
      client.lift(hold.id(), "cleared").get();
    }
  }

  private void assertAnotherTokenRepeatsNothing() throws Exception {
    String apply = "recover apply --evidence first.json gus.json --table early";
    site.ok(apply);
    liftAll();
    List<Receipt> before = client.search(Search.ALL.includingHolds()).get().receipts();
    site.ok("token issue colleague --role admin,revoke,audit,lookup --out colleague");
    site.ok(apply + " --dir colleague");
    softly
        .assertThat(client.search(Search.ALL.includingHolds()).get().receipts())
        .as("after a colleague's run")
        .hasSameSizeAs(before);
    liftAll();
  }

  private void assertGrantsEndedTogether(String app) throws Exception {
    List<Receipt> ends =
        client.search(Search.ALL).get().receipts().stream()
            .filter(each -> each.target().app().equals(app) && !each.target().patient().isEmpty())
            .toList();
    softly
        .assertThat(ends)
        .as("revokes of one request")
        .hasSize(2)
        .allMatch(each -> each.requested().equals(ends.getFirst().requested()));
  }

  private void assertCorrectedStartHoldsGrant() throws Exception {
    String old = "flo,sleep,labs,2020-01-01T00:00:00Z\n";
    String corrected =
        "flo,sleep,labs," + client.recovery().get().orElseThrow().recovery().until() + "\n";
    for (String rows : List.of(old, corrected + old, corrected)) {
      Files.writeString(site.file("export.csv"), "patient,app,scope,since\n" + rows);
      site.run(
          rows.contains(old) ? 0 : 4, "recover confirm export.csv --exported " + Instant.now());
      softly
          .assertThat(held().contains(Targets.grant("flo", "sleep", "labs")))
          .as(rows)
          .isEqualTo(!rows.contains(old));
    }
    liftAll();
    Files.writeString(
        site.file("export.csv"),
        "patient,app,scope,since,ends\nflo,sleep,labs,2018-01-01T00:00:00Z,2019-01-01T00:00:00Z\n");
    site.run(4, "recover confirm export.csv --exported " + Instant.now());
    var state = client.lookUp(Targets.grant("flo", "sleep", "labs")).get();
    softly.assertThat(state.ticket()).as("after a former period").isNotNull();
    softly.assertThat(held()).contains(Targets.grant("flo", "sleep", "labs"));
  }

  private void assertAuditorGetsNoTicket() throws Exception {
    ClusterFiles files = ClusterFiles.open(site.file(".fenceline"));
    Profile admin = files.profile();
    String token = files.issueToken("auditor", Set.of(Role.AUDIT)).text();
    try (var auditor = FencelineClient.open(new Profile(admin.nodes(), admin.authority(), token))) {
      softly
          .assertThat(auditor.recovered(Recovered.Place.START, false).get().grants())
          .isNotEmpty()
          .allMatch(grant -> grant.ticket() == null);
    }
  }

  private void assertCorrectedExportEndsGrant() throws Exception {
    Instant inGap = client.recovery().get().orElseThrow().recovery().until();
    for (String ends : List.of("", inGap.toString())) {
      Files.writeString(
          site.file("export.csv"),
          "patient,app,scope,since,ends\ndi,sleep,labs,2020-01-01T00:00:00Z," + ends + "\n");
      site.ok("recover confirm export.csv --exported " + Instant.now());
    }
    Wait.until(
        "the corrected end",
        Site.PATIENCE,
        () -> client.lookUp(Targets.grant("di", "sleep", "labs")).get().ticket() == null);
    List<String> logs = new ArrayList<>();
    for (String node : FOUNDERS) {
      logs.add(site.process(node).output());
    }
    softly.assertThat(logs).anyMatch(log -> log.contains("confirmed recovered grants"));
  }

  private void assertBothVerifiersNameTheGap() throws Exception {
    var recovery = client.recovery().get().orElseThrow().recovery();
    Receipt confirmation =
        client.search(Search.of(new Target("", "", "")).includingHolds()).get().receipts().stream()
            .filter(each -> each.hold() != null && each.hold().closes() == recovery.id())
            .findAny()
            .orElseThrow();
    Files.write(site.file("lift.json"), client.receiptFile(confirmation.id()).get());
    var selection = new Manifest.Selection("k", null, Instant.parse("2099-01-01T00:00:00Z"));
    Files.write(site.file("k.bundle"), client.bundleFile(selection).get());
    String verifier = Path.of("../../receipt/verifier/verify.mjs").toAbsolutePath().toString();
    for (String file : List.of("lift.json", "k.bundle")) {
      Child node = site.start("node", List.of("node", verifier, ".fenceline/receipt.pub", file));
      node.finish();
      for (String said : List.of(node.output(), site.run(0, "verify first.json " + file))) {
        softly.assertThat(said).contains(recovery.until().toString().substring(11, 19));
        softly.assertThat(said.contains("until 2099")).isEqualTo(file.equals("k.bundle"));
      }
    }
  }
}
