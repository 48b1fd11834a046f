package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Role;
import io.fenceline.api.Token;
import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.protocol.Credential;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SignatureException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestoreIT extends OnSite {
  private static final Target ADA = Targets.grant("ada", "sleep", "labs");

  @Test
  void aRestoreKeepsReceiptsAndBringsBackNoTicket() throws Exception {
    Traffic traffic = trafficOn("h1");
    Guard guard = site.guard("h1");
    Ticket revokedLater = grant("ada");
    Ticket neverRevoked = grant("bob");
    List<Receipt> backedUp = traffic.receipts();
    site.ok("checkpoint before.json");
    Path backup = new Recovery(site).backUp();
    traffic.finish();
    Receipt lost = client.revoke(ADA).await();
    site.ok("receipt export " + lost.id() + " --out lost.json");
    site.ok("checkpoint after.json");

    new Recovery(site).restore(backup);
    openClient();
    assertServed(backedUp, FOUNDERS);
    site.ok("verify lost.json");
    site.ok("checkpoint before.json");
    site.run(1, "checkpoint after.json");
    assertThatThrownBy(() -> grant("ada")).hasMessageContaining("epoch");
    GrantState state = client.lookUp(ADA).get();
    assertThat(state.ticket()).isNull();

    site.stop(List.of("h1"));
    site.addHost("h1");
    site.process("h1").awaitOutput("To move the host, stop its agent and remove the table");
    Wait.until("the lease to end", Site.PATIENCE, () -> !job(guard, neverRevoked).equals("RAN"));
    assertThat(job(guard, revokedLater)).isEqualTo("REVOKED");

    site.stop(List.of("h1"));
    Files.delete(site.shared("h1").resolve("table"));
    site.startAgent("h1");
    assertThat(guard.awaitLease(Site.PATIENCE)).isTrue();
    Ticket fresh = Ticket.parse(client.grant(new Grant(ADA, state.epoch())).get());
    assertThat(job(guard, fresh)).isEqualTo("RAN");
    for (Ticket old : List.of(revokedLater, neverRevoked)) {
      assertThat(guard.isForeign(old)).isTrue();
      assertThatThrownBy(() -> job(guard, old)).isInstanceOf(IllegalArgumentException.class);
    }
    Receipt next = client.revoke(ADA).await();
    assertThat(next.id()).isGreaterThan(lost.id());
    assertServed(List.of(next), FOUNDERS);
    assertThat(site.run(1, "receipt show " + lost.id())).contains("no receipt " + lost.id());
    assertThat(job(guard, fresh)).isEqualTo("REVOKED");
    assertThat(client.completion(next.id(), next.id()).get().complete()).isTrue();
    assertThatThrownBy(() -> client.completion(lost.id(), lost.id()).get())
        .hasMessageContaining("no receipt");
    assertThatThrownBy(() -> client.completion(1, next.id()).get())
        .hasMessageContaining("skipped ids");
  }

  @Test
  void aReceiptThatWasPendingInTheBackupComesBackAsItWasSignedOrElseIsMarked() throws Exception {
    site.addHost("h1");
    assertThat(job(site.guard("h1"), grant("ada"))).isEqualTo("RAN");
    site.awaitHealthy(FOUNDERS);
    site.process("h1").signal("STOP");
    long id = client.revoke(ADA).accepted().get().first();
    Path backup = Files.move(Path.of(client.backUp("n2").get()), site.file("backup"));
    Receipt signed = client.completeReceipt(id).get();
    assertThat(backup.resolve("seals")).isNotEmptyFile();

    Recovery recovery = new Recovery(site);
    recovery.restore(backup);
    openClient();
    assertThat(client.completeReceipt(id).get()).isEqualTo(signed);
    assertServed(List.of(signed), FOUNDERS);

    // Release 0.1.0 wrote no seals.
    Files.delete(backup.resolve("seals"));
    Path sums = backup.resolve("SHA256SUMS");
    Files.write(sums, Files.readAllLines(sums).stream().filter(l -> !l.endsWith("seals")).toList());
    recovery.restore(backup);
    openClient();
    assertThat(client.completeReceipt(id).get().restored()).isTrue();
    assertThat(client.revoke(ADA).await().restored()).isNull();
    assertThat(site.run(0, "receipt show " + id)).contains("closed after a restore");
    site.ok("receipt export " + id + " --out marked.json");
    String marked = Files.readString(site.file("marked.json"));
    Files.writeString(
        site.file("unmarked.json"), marked.replaceAll(",\\s*\"restored\" ?: ?true", ""));
    site.ok("verify marked.json");
    site.run(1, "verify unmarked.json");
    String verifier = Path.of("../../receipt/verifier/verify.mjs").toAbsolutePath().toString();
    Child second =
        site.start(
            "node",
            List.of("node", verifier, ".fenceline/receipt.pub", "marked.json", "unmarked.json"));
    second.awaitOutput("REFUSED unmarked.json");
    assertThat(second.output()).containsPattern("VERIFIED marked.json.*closed after a restore");
  }

  @Test
  void noRestoreBringsBackWhatWasWithdrawn() throws Exception {
    Recovery recovery = new Recovery(site);
    Path backup = recovery.backUp();
    recovery.restore(backup);
    openClient();
    long firstId = client.revoke(ADA).await().id();
    site.ok("credential issue stolen --shared " + site.shared("stolen"));
    Credential stolen = Credential.load(site.file(".fenceline/hosts/stolen"));
    site.ok("credential withdraw " + stolen.id());
    Token token = ClusterFiles.open(site.file(".fenceline")).issueToken("desk", Set.of(Role.ADMIN));
    site.ok("token withdraw " + token.id());
    Path tokenKey = site.file(".fenceline/nodes/n1/keys/token.key");
    String formerKey = Files.readString(tokenKey);

    recovery.prepare(backup);
    String newKey = Files.readString(tokenKey);
    Files.writeString(tokenKey, formerKey);
    Child mixed = site.fenceline("mixed", "log --config " + Site.nodeFile("n1"));
    mixed.awaitOutput("was restored with other keys");
    Files.writeString(tokenKey, newKey);
    site.startNodes(FOUNDERS);
    openClient();
    assertThat(client.revoke(ADA).await().id()).isNotEqualTo(firstId);

    Files.writeString(site.file(".fenceline/admin.token"), token.text());
    assertThat(site.run(1, "revoke --patient ada")).contains("belongs to another cluster");
    for (String node : FOUNDERS) {
      Credential trusting = Credential.load(site.file(Site.nodeFile(node)).resolveSibling("keys"));
      assertThatThrownBy(() -> stolen.certificate().verify(trusting.authority().getPublicKey()))
          .isInstanceOf(SignatureException.class);
    }
  }
}
