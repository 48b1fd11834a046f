package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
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
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** What is known of a gap still counts after other things have changed. */
class LateEvidenceIT extends OnSite {
  private static final Instant LONG_AGO = Instant.parse("2020-01-01T00:00:00Z");

  private final SoftAssertions softly = new SoftAssertions();

  @Test
  void theFirstGapStillCountsAfterASecondRecovery() throws Exception {
    List.of("ann", "bob").forEach(this::grant);
    Path backup = new Recovery(site).backUp();
    export(client.revoke(Targets.patient("ann")).await());
    Instant inFirstGap = Instant.now();
    recover(backup);
    site.ok("recover apply --no-table");
    String later = client.grant(new Grant(Targets.grant("ann", "sleep", "notes"), 0)).get();
    grant("cy");
    recover(new Recovery(site).backUp());

    site.run(4, "recover apply --no-table --evidence gap.json");
    softly.assertThat(client.lookUp(labs("ann")).get().ticket()).isNull();
    softly
        .assertThat(client.lookUp(Targets.grant("ann", "sleep", "notes")).get().ticket())
        .isEqualTo(later);

    site.run(0, confirming(LONG_AGO, "bob", "cy"));
    softly.check(() -> site.run(4, confirming(inFirstGap, "bob", "cy")));
    softly.assertThat(held()).containsExactly(labs("bob"));
    softly.assertAll();
  }

  @Test
  void anAppsRevokeIsRepeatedAfterTheOpeningWithoutOvertakingTheGap() throws Exception {
    site.addHost("h1");
    var guard = site.guard("h1");
    List<Ticket> recovered = List.of(grant("ann"), grant("eve"));
    Path backup = new Recovery(site).backUp();
    client.revoke(Targets.app("sleep")).await();
    Ticket ofGap = Ticket.parse(client.grant(new Grant(labs("ann"), 1)).get());
    site.kill(List.of("h1"));
    recover(backup);
    site.startAgent("h1");
    site.ok("recover apply --no-table");
    client.revoke(labs("ann")).await();
    Ticket since = grant("fay");

    assertThat(site.run(4, "recover apply --no-table --app slept")).contains("check the spelling");
    assertThat(site.run(0, "recover apply --no-table --app sleep --dry-run"))
        .contains("would revoke 1 recovered");
    assertThat(client.lookUp(labs("eve")).get().ticket()).isNotNull();
    site.ok("recover apply --no-table --app sleep");

    Wait.until(
        "both recovered tickets to be revoked",
        Site.PATIENCE,
        () -> guard.findRevoked(recovered).cardinality() == 2);
    assertThat(guard.findRevoked(List.of(ofGap, since)).isEmpty()).isTrue();
    assertThat(client.lookUp(labs("fay")).get().ticket()).isEqualTo(since.toString());
  }

  @Test
  void aPatientsLimitOfHoldsLeavesNoDoubtedGrantLive() throws Exception {
    List.of("ann", "bob").forEach(this::grant);
    Path backup = new Recovery(site).backUp();
    Instant inGap = Instant.now();
    recover(backup);
    site.ok("recover apply --no-table");
    site.run(0, confirming(LONG_AGO, "ann", "bob"));
    Target other = Targets.grant("ann", "coach", "labs");
    for (int i = 0; i < 1_000; i += 50) {
      IntStream.range(i, i + 50)
          .mapToObj(n -> client.beginHold(other, "full", "a doubt", "full-" + n))
          .toList()
          .forEach(FencelineClient::await);
    }
    for (int run = 0; run < 2; run++) {
      assertThat(site.run(4, confirming(inGap, "ann", "bob"))).contains("'ann'", "'bob'");
    }
    assertThat(client.holdsOf("ann").get()).hasSize(1_001);
    assertThat(client.lookUp(labs("ann")).get().hold()).isNotNull();
    assertThat(client.lookUp(labs("bob")).get().hold()).isNotNull();
  }

  @Test
  void aLiftedHoldOfAWholePatientStaysLiftedWhenTheirGrantsChange() throws Exception {
    site.addHost("h1");
    site.guard("h1");
    for (int i = 0; i < 201; i++) {
      client.grant(Grant.of("ann", "sleep", "s" + i)).get();
    }
    Path backup = new Recovery(site).backUp();
    Receipt hold = client.hold(Targets.patient("ann"), "k", "stolen account").get();
    Path table = site.shared("h1").resolve("lost-table-" + hold.cluster());
    Wait.until(
        "the saved table",
        Site.PATIENCE,
        () -> Files.exists(table) && LostTable.read(table).position() == hold.id());
    site.kill(List.of("h1"));
    recover(backup);
    site.ok("recover apply --table " + table);
    assertThat(held()).containsExactly(Targets.patient("ann"));
    client.lift(client.holds(0, null).get().holds().getFirst().id(), "cleared").get();

    Target one = Targets.grant("ann", "sleep", "s3");
    client.revoke(one).await();
    site.ok("recover apply --table " + table);
    assertThat(held()).as("after a revoke").isEmpty();
    client.grant(new Grant(one, 1)).get();
    site.ok("recover apply --table " + table);
    assertThat(held()).as("after a new grant").isEmpty();
  }

  /** Only a recovery that an earlier release opened gives that outcome, so it is written in. */
  @Test
  void aGrantWhoseEndIsInDoubtIsHeldUntilThatHoldIsLifted() throws Exception {
    grant("ann");
    recover(new Recovery(site).backUp());
    site.ok("recover apply --no-table");
    String rows = "patient,app,scope,since,ends\nann,sleep,labs,%s,2999-01-01T00:00:00Z\n";
    Files.writeString(site.file("export.csv"), rows.formatted(LONG_AGO));
    String confirm = "recover confirm export.csv --exported " + Instant.now();
    site.run(0, confirm);
    Rewriter upgraded =
        site.own(
            new Rewriter(
                site,
                Site.leader(client),
                "/v1/recovery/confirmations",
                answer -> answer.replace("confirmed_earlier", "end_in_doubt")));
    site.edit(".fenceline/client.json", profile -> profile.putArray("nodes").add(upgraded.address));

    assertThat(site.run(4, confirm + " --dry-run")).contains("would be HELD");
    assertThat(held()).isEmpty();
    assertThat(site.run(4, confirm)).contains("an earlier end at 2999-01-01T00:00:00Z");
    assertThat(held()).containsExactly(labs("ann"));

    client.lift(client.holds(0, null).get().holds().getFirst().id(), "extended").get();
    assertThat(site.run(4, confirm)).contains("LATER END");
    assertThat(held()).isEmpty();
  }

  @Test
  void aBackupIsRecoveredAlthoughTheClustersDirectoryIsLost() throws Exception {
    String ticket = grant("ann").toString();
    grant("bob");
    Receipt early = client.revoke(Targets.patient("nobody")).await();
    Path backup = new Recovery(site).backUp();
    export(client.revoke(labs("bob")).await());

    recoverWithoutTheDirectory(backup);
    site.startNodes(FOUNDERS);
    openClient();
    site.ok("recover apply --no-table --evidence gap.json");
    site.run(0, confirming(LONG_AGO, "ann"));

    assertThat(client.lookUp(labs("ann")).get().ticket()).isEqualTo(ticket);
    assertThat(client.lookUp(labs("bob")).get().ticket()).isNull();
    assertServed(List.of(early), FOUNDERS);
  }

  @Test
  @KnownBug(name = "backup-lacks-directory-and-rings", failsWith = "the key that auditors need")
  void auditorsKeepTheirKeyAlthoughTheClustersDirectoryIsLost() throws Exception {
    Path key = site.file(".fenceline/receipt.pub");
    String trusted = Files.readString(key);
    grant("ann");

    recoverWithoutTheDirectory(new Recovery(site).backUp());

    assertThat(Files.readString(key)).as("the key that auditors need").isEqualTo(trusted);
  }

  private void recoverWithoutTheDirectory(Path backup) throws Exception {
    site.kill(FOUNDERS);
    Files.move(site.file(".fenceline"), site.file("lost"));

    site.init(FOUNDERS);
    String start = "recover start --old-log-is-off " + backup;
    assertThat(site.run(2, start)).contains("another cluster's backup");
    Path former = Files.createDirectory(site.file(".fenceline/replaced-lost"));
    Files.copy(backup.resolve("receipt.pub"), former.resolve("receipt.pub"));
    site.run(0, start);
  }

  private static Target labs(String patient) {
    return Targets.grant(patient, "sleep", "labs");
  }

  private void export(Receipt receipt) throws Exception {
    Files.write(site.file("gap.json"), client.receiptFile(receipt.id()).get());
  }

  private String confirming(Instant since, String... patients) throws Exception {
    StringBuilder rows = new StringBuilder("patient,app,scope,since\n");
    List.of(patients).forEach(patient -> rows.append(patient + ",sleep,labs," + since + "\n"));
    Files.writeString(site.file("export.csv"), rows);
    return "recover confirm export.csv --exported " + Instant.now();
  }

  private void recover(Path backup) throws Exception {
    new Recovery(site).loseEveryNode();
    site.run(0, "recover start --old-log-is-off " + backup);
    site.startNodes(FOUNDERS);
    openClient();
  }

  private List<Target> held() throws Exception {
    return client.holds(0, null).get().holds().stream().map(Hold::target).toList();
  }
}
