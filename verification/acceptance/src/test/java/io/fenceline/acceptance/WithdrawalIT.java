package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.ExpiredHost;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithdrawalIT extends OnSite {
  @Test
  void aWithdrawnHostAndTokenStayOutWhileOthersWork() throws Exception {
    site.addHost("stolen");
    Traffic traffic = trafficOn("h1");
    Guard guard = site.guard("stolen");
    Ticket ticket = grant("ada");
    assertThat(job(guard, ticket)).isEqualTo("RAN");
    String token = site.ok("token issue desk --role revoke --out desk").get("id").asText();
    grant("grace");
    site.ok("revoke --dir desk --patient grace");

    site.ok("credential withdraw " + site.ok("credential show stolen").get("id").asText());
    String mistyped = (token.startsWith("0") ? "1" : "0") + token.substring(1);
    assertThat(site.run(4, "token withdraw " + mistyped)).contains("no record of that id");
    assertThat(site.run(0, "token list")).containsPattern(token + " +desk +revoke .* valid");
    site.ok("token withdraw " + token);
    assertThat(site.run(0, "token list")).containsPattern(token + " .* withdrawn");
    assertThat(site.run(0, "credential list"))
        .containsPattern("stolen +host .* withdrawn")
        .containsPattern("n1 +node .* valid");
    site.process("stolen").awaitOutput("credential has been withdrawn");
    Receipt receipt = client.revoke(Targets.patient("patient-1")).await();
    assertThat(receipt.expiredHosts()).extracting(ExpiredHost::host).containsExactly("stolen");
    assertThat(job(guard, ticket)).isEqualTo("LEASE_EXPIRED");
    traffic.finish();

    // Withdrawals are in the snapshot.
    for (String node : FOUNDERS) {
      client.compact(node).get();
    }
    site.kill(FOUNDERS);
    site.startNodes(FOUNDERS);
    assertThat(site.run(1, "revoke --dir desk --patient ada")).contains("withdrawn");
    Child spare = site.fenceline("spare", "agent --standby --config " + Site.agentFile("stolen"));
    spare.awaitOutput("credential has been withdrawn");
    assertThat(spare.output()).doesNotContain("Ready");
    spare.close();
    assertThat(job(guard, ticket)).isEqualTo("LEASE_EXPIRED");

    Files.move(site.file(".fenceline/hosts/stolen"), site.file("withdrawn"));
    site.stop(List.of("stolen"));
    site.addHost("stolen");
    Wait.until("the host to work again", Site.PATIENCE, () -> job(guard, ticket).equals("RAN"));
  }
}
