package io.fenceline.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.Recovered;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The runbook of docs/recovery.md, on real processes. */
class RecoverIT extends OnSite {
  private static final String LONG_AGO = "2020-01-01T00:00:00Z";

  @Test
  void dataFromBeforeTheGapWorksAgainAndNothingRevokedDoes() throws Exception {
    Traffic traffic = trafficOn("h1");
    Guard guard = site.guard("h1");
    Map<String, Ticket> old = new HashMap<>();
    for (String patient :
        List.of("stands", "before", "direct", "receipt", "again", "held", "absent")) {
      old.put(patient, grant(patient));
    }
    Ticket ofBarred = Ticket.parse(client.grant(Grant.of("stands", "breached", "labs")).get());
    Files.writeString(
        site.file("Consent.ndjson"), consent("kept", LONG_AGO) + consent("rewritten", LONG_AGO));
    site.ok("consent Consent.ndjson");
    Receipt early = client.revoke(of("before")).await();
    Path backup = new Recovery(site).backUp();
    Ticket afterBackup = grant("later");
    traffic.finish();
    site.awaitHealthy(FOUNDERS);

    // The survivor lags from here on.
    site.kill(List.of("n3"));
    Ticket ofGap = grant("newcomer");
    client.revoke(of("direct")).await();
    client.revoke(of("again")).await();
    Ticket givenAgain = Ticket.parse(client.grant(new Grant(of("again"), 1)).get());
    Ticket wasDead = Ticket.parse(client.grant(new Grant(of("before"), 1)).get());
    client.hold(of("held"), "2027-1", "suspected").get();
    client.revokeAndBar("breached", "2027-2", "breach", "bar").get();
    Wait.until("the host to hear", Site.PATIENCE, () -> job(guard, ofBarred).equals("REVOKED"));
    site.stop(List.of("h1"));
    Receipt unheard = client.revoke(of("receipt")).await();
    Files.write(site.file("unheard.json"), client.receiptFile(unheard.id()).get());
    Instant tooEarly = Instant.now();
    assertThat(job(guard, new Ticket(7, 0, 0, 0)))
        .as("with no lease, a strange ticket may be a recovered log's")
        .isEqualTo("LEASE_EXPIRED");

    recover(lost -> lost.resolve("n3"), guard, old.get("stands"));
    assertThat(job(guard, old.get("before"))).isEqualTo("REVOKED");
    assertLost(guard, ofGap, givenAgain, wasDead);
    assertThatThrownBy(() -> grant("eager")).hasMessageContaining("recovery-");
    assertThat(site.run(0, "status")).contains("A RECOVERY is unfinished");
    export("stands", "later", "direct", "receipt", "held");
    assertThat(confirm(2, Instant.now())).contains("recover apply");
    site.ok("recover apply --table " + tables());
    // This receipt turns up later.
    site.ok("recover apply --no-table --evidence unheard.json");
    assertThat(confirm(2, tooEarly)).contains("before the old log stopped");
    assertThat(grant("stands")).as("an ordinary grant").isEqualTo(old.get("stands"));
    assertThat(job(guard, old.get("stands"))).isEqualTo("LEASE_EXPIRED");
    assertThat(confirm(4, Instant.now())).contains("6 confirmed", "still holds 1 grants");

    awaitWorking(guard, old.get("stands"), afterBackup, grant("fresh"));
    assertTakenAway(guard, old, ofBarred);
    Ticket renewed = Ticket.parse(client.grant(new Grant(of("again"), 1)).get());
    awaitWorking(guard, renewed);
    assertLost(guard, ofGap, givenAgain, wasDead);
    Files.write(
        site.file("rows"),
        List.of("1|" + renewed, "2|{" + renewed + "," + ofGap + "}|Müller"),
        ISO_8859_1);
    assertThat(site.run(4, "recover lost rows --shared " + site.shared("h1")))
        .contains("2|")
        .doesNotContain("1|");
    assertThat(site.run(0, "recover finish --revoke")).contains("absent sleep labs");
    assertThat(job(guard, old.get("absent"))).isNotEqualTo("RAN");
    assertServed(List.of(early), FOUNDERS);
    assertReceiptsNameTheRecovery(unheard);

    // The backup knows neither the gap nor that recovery.
    site.stop(List.of("h1"));
    recover(_ -> backup, guard, old.get("stands"));
    site.ok("recover apply --evidence unheard.json --table " + tables());
    Files.writeString(
        site.file("Consent.ndjson"),
        consent("kept", LONG_AGO) + consent("rewritten", tooEarly.toString()));
    assertThat(site.run(4, "recover confirm --consents Consent.ndjson --exported " + Instant.now()))
        .contains("1 confirmed", "1 not shown to have stood");
    assertThat(confirm(4, Instant.now()))
        .contains("4 confirmed", "1 confirmed by an earlier run", "still holds 0 grants");
    awaitWorking(guard, old.get("stands"));
    assertTakenAway(guard, old, ofBarred);
    assertLost(guard, afterBackup, ofGap, givenAgain, wasDead, renewed);
    client.revoke(of("before")).await();
    assertLost(guard, wasDead);
    assertThat(site.run(0, "recover forget-gap --imported")).contains("may now be purged");
    client.revoke(of("before")).await();
    assertThat(job(guard, wasDead)).isEqualTo("REVOKED");
  }

  private static String consent(String patient, String written) {
    return
"""
{"resourceType":"Consent","id":"%1$s","status":"active","meta":{"lastUpdated":"%2$s"},
 "dateTime":"2020-01-01","patient":{"reference":"Patient/%1$s"},
 "scope":{"coding":[{"system":"http://terminology.hl7.org/CodeSystem/consentscope","code":"patient-privacy"}]},
 "provision":{"type":"permit","actor":[{"role":{"coding":[{"system":"http://terminology.hl7.org/CodeSystem/v3-ParticipationType","code":"IRCP"}]},
 "reference":{"identifier":{"value":"sleep"}}}],
         "class":[{"system":"http://hl7.org/fhir/resource-types","code":"Observation"}]}}
"""
        .formatted(patient, written);
  }

  private static Target of(String patient) {
    return Targets.grant(patient, "sleep", "labs");
  }

  private void recover(UnaryOperator<Path> source, Guard guard, Ticket recovered) throws Exception {
    site.kill(FOUNDERS);
    Path lost = Files.createTempDirectory(site.file(""), "lost");
    for (String node : FOUNDERS) {
      Files.move(site.data(node), lost.resolve(node));
    }
    site.ok("recover start --old-log-is-off " + source.apply(lost));
    site.startNodes(FOUNDERS);
    openClient();
    site.startAgent("h1");
    Wait.until(
        "the host to move over",
        Site.PATIENCE,
        () -> !guard.findHeld(List.of(recovered)).isEmpty());
    assertThat(guard.awaitLease(Site.PATIENCE)).isTrue();
  }

  private String tables() throws IOException {
    try (Stream<Path> files = Files.list(site.shared("h1"))) {
      return files
          .map(Path::toString)
          .filter(name -> name.contains("/lost-table"))
          .collect(Collectors.joining(" "));
    }
  }

  private void export(String... standing) throws IOException {
    List<String> rows = new ArrayList<>(List.of("patient,app,scope,since"));
    Stream.of(standing).forEach(patient -> rows.add(patient + ",sleep,labs," + LONG_AGO));
    rows.add("stands,breached,labs," + LONG_AGO);
    rows.add("steady,traffic,labs," + LONG_AGO);
    for (String patient : List.of("kept", "rewritten")) {
      Target given = client.grantsOf(Targets.patient(patient)).join().getFirst().target();
      rows.add(String.join(",", given.patient(), given.app(), given.scope(), LONG_AGO));
    }
    rows.add("absent,sleep,labs," + Instant.now());
    Files.write(site.file("export.csv"), rows);
  }

  private String confirm(int status, Instant exported) throws Exception {
    return site.run(status, "recover confirm export.csv --exported " + exported);
  }

  private static void awaitWorking(Guard guard, Ticket... tickets) throws Exception {
    for (Ticket ticket : tickets) {
      Wait.until("a valid job", Site.PATIENCE, () -> job(guard, ticket).equals("RAN"));
    }
  }

  private void assertTakenAway(Guard guard, Map<String, Ticket> old, Ticket ofBarred) {
    for (String patient : List.of("before", "direct", "receipt", "again")) {
      assertThat(job(guard, old.get(patient))).as(patient).isEqualTo("REVOKED");
    }
    assertThat(job(guard, ofBarred)).isEqualTo("REVOKED");
    assertThat(job(guard, old.get("absent"))).isNotEqualTo("RAN");
    assertThat(guard.findHeld(List.of(old.get("held"))).get(0)).isTrue();
    assertThatThrownBy(
            () -> client.grant(new Grant(Targets.grant("new", "breached", "labs"), 1)).get())
        .hasMessageContaining("cannot be granted");
  }

  private static void assertLost(Guard guard, Ticket... tickets) {
    assertThat(guard.findRevoked(List.of(tickets)).isEmpty()).as("kept from purgers").isTrue();
    for (Ticket ticket : tickets) {
      assertThat(guard.isForeign(ticket)).isTrue();
      assertThatThrownBy(() -> job(guard, ticket)).hasMessageContaining("gap of a recovery");
    }
  }

  private void assertReceiptsNameTheRecovery(Receipt lost) throws Exception {
    Recovered state = client.recovery().get().orElseThrow();
    Receipt first = client.completeReceipt(state.recovery().id()).get();
    assertThat(Duration.between(state.recovery().until(), first.completed().latest()))
        .isGreaterThan(Duration.ofNanos(LeaseTerms.DEFAULT.fenceWaitNanos()));
    Receipt next = client.revoke(of("fresh"), "fresh", "2027-3").await();
    assertThat(next.recovery()).isEqualTo(state.recovery());
    assertThat(first.id()).isGreaterThan(lost.id());
    assertServed(List.of(first, next), FOUNDERS);

    String json = new String(client.receiptFile(next.id()).get(), UTF_8);
    Files.writeString(site.file("next.json"), json);
    Files.write(site.file("first.json"), client.receiptFile(first.id()).get());
    Files.writeString(site.file("hidden.json"), json.replaceAll("\"recovery\":\\{[^}]*},", ""));
    Files.write(
        site.file("case.bundle"),
        client.bundleFile(new Manifest.Selection("2027-3", null, null)).get());
    assertThat(site.run(0, "verify case.bundle")).contains("was recovered");
    site.run(1, "verify hidden.json");
    String verifier = Path.of("../../receipt/verifier/verify.mjs").toAbsolutePath().toString();
    Child second =
        site.start(
            "node",
            List.of(
                "node",
                verifier,
                ".fenceline/receipt.pub",
                "first.json",
                "next.json",
                "case.bundle",
                "unheard.json",
                "hidden.json"));
    second.awaitOutput("REFUSED hidden.json");
    for (String file : List.of("first.json", "next.json", "case.bundle")) {
      assertThat(second.output()).containsPattern("VERIFIED " + file + ".*after RECOVERY");
    }
    assertThat(second.output()).contains("VERIFIED unheard.json");
  }
}
