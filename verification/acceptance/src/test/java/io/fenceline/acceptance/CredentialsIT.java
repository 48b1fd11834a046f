package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import java.nio.file.Files;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Hosts enrol, renew and are copied, by the commands that the documents give. */
class CredentialsIT extends OnSite {
  private void copy(String from, String to) throws Exception {
    site.start("copy", List.of("cp", "-r", from, to)).finish();
    site.edit(to + "/agent.json", json -> json.put("directory", site.shared(to).toString()));
  }

  private CertificateTerms terms(String directory) throws Exception {
    return Credential.load(site.file(directory)).terms();
  }

  private void awaitStatus(String text) throws Exception {
    Wait.until(text, Site.PATIENCE, () -> client.status().get().toString().contains(text));
    assertThat(site.run(0, "status")).contains(text);
  }

  @Test
  void aHostEnrolsOnceWithNoAuthorityAndACopyOfItIsReported() throws Exception {
    Files.move(site.file(".fenceline/secrets"), site.file("offline"));
    site.ok("credential invite late --lifetime 1s");
    site.ok("credential invite h1");
    String home = ".fenceline/hosts/h1";
    site.ok("credential join h1.join --out " + home + " --shared " + site.shared("h1"));
    site.startAgent("h1");
    assertThat(site.run(1, "credential join h1.join --out again")).contains("has been used");
    Guard guard = site.guard("h1");
    Ticket ticket = grant("ada");
    Wait.until("a job", Site.PATIENCE, () -> job(guard, ticket).equals("RAN"));
    assertThat(site.run(1, "credential join late.join --out late")).contains("expired");
    assertThat(site.run(0, "status")).doesNotContain("two machines");

    copy(home, "twin");
    site.fenceline("twin", "agent --config twin/agent.json");
    awaitStatus("in use on two machines");
    String id = terms(home).identity().id();
    assertThat(site.run(0, "credential list")).containsPattern(id + " +h1 +host");
    assertThat(site.run(0, "credential withdraw " + id)).contains("(host h1)");
    site.process("h1").awaitOutput("credential has been withdrawn");
  }

  @Test
  void aPoolsHostsShareOneJoinFileUntilItIsWithdrawn() throws Exception {
    String invitation = site.run(0, "credential invite web --pool --lifetime 30d --json");
    site.ok("credential join web.join --out .fenceline/hosts/h1 --shared " + site.shared("h1"));
    site.ok("credential join web.join --out second");
    assertThat(terms("second").identity().name())
        .matches("web-[0-9a-f]{16}")
        .isNotEqualTo(terms(".fenceline/hosts/h1").identity().name());

    site.ok("token withdraw " + invitation.replaceAll("(?s).*\"id\":\"(\\w+).*", "$1"));
    site.ok("credential withdraw " + terms("second").identity().id());

    assertThat(site.run(1, "credential join web.join --out third")).contains("withdrawn");
    site.startAgent("h1");
    Guard guard = site.guard("h1");
    Ticket ticket = grant("ada");
    Wait.until("a job", Site.PATIENCE, () -> job(guard, ticket).equals("RAN"));
  }

  /** The renewal is one that its signer made just before, and that the log has never seen. */
  @Test
  void aHostGoesBackToItsFormerKeyIfTheSignerOfItsRenewalIsWithdrawn() throws Exception {
    String home = ".fenceline/hosts/h1";
    site.ok("credential issue h1 --lifetime 10s --shared " + site.shared("h1"));
    site.startAgent("h1");
    Wait.until("two renewals", Site.PATIENCE, () -> terms(home).generation() >= 2);
    site.process("h1").close();
    Credential last = Credential.load(site.file(home));
    assertThat(Credential.loadFormer(site.file(home)).terms().generation())
        .isEqualTo(last.terms().generation() - 1);
    Credential signer = Credential.load(site.file(".fenceline/nodes/n3/keys"));
    KeyPair keys = HostCertificates.newKeys();
    int unseen = last.terms().generation() + 1;
    ByteString chain =
        HostCertificates.issue(
            signer, last.identity(), unseen, keys.getPublic(), Instant.now(), Duration.ofDays(1));
    last.saveAsFormer(site.file(home));
    Credential.of(last.authority(), HostCertificates.readChain(chain), keys.getPrivate())
        .saveAsRenewal(site.file(home));
    String refusedKey = terms(home).key();
    site.ok("credential withdraw " + signer.id());

    site.startAgent("h1");

    Guard guard = site.guard("h1");
    Ticket ticket = grant("ada");
    Wait.until("a job", Site.PATIENCE, () -> job(guard, ticket).equals("RAN"));
    Wait.until("another renewal", Site.PATIENCE, () -> !terms(home).key().equals(refusedKey));
  }

  @Test
  void aHostRenewsUnderLoadAndAfterItsEndWhileAnOldCopyDies() throws Exception {
    String home = ".fenceline/hosts/h1";
    site.ok("credential issue h1 --lifetime 6s --shared " + site.shared("h1"));
    copy(home, "old");
    site.awaitHealthy(FOUNDERS);
    Wait.until(
        "its end", Site.PATIENCE, () -> Instant.now().isAfter(terms(home).ends().plusSeconds(2)));

    site.startAgent("h1");
    Traffic traffic = site.own(new Traffic(client, List.of(site.guard("h1"))));
    Child standby = site.fenceline("standby", "agent --standby --config " + Site.agentFile("h1"));
    standby.awaitOutput("Ready to take over");
    int generation = terms(home).generation();
    Wait.until("three renewals", Site.PATIENCE, () -> terms(home).generation() >= generation + 3);
    assertThat(terms(home).key()).isNotEqualTo(terms("old").key());
    assertThat(terms(home).identity()).isEqualTo(terms("old").identity());
    assertThat(site.run(0, "status")).doesNotContain("second copy");

    site.fenceline("old", "agent --config old/agent.json")
        .awaitOutput("another copy has renewed it");
    awaitStatus("a second copy of it was used");
    traffic.finish();
    assertThat(standby.process().isAlive()).isTrue();
  }
}
