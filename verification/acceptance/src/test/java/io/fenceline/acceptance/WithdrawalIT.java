package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.ExpiredHost;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithdrawalIT extends OnSite {
  @Test
  void aTokenIsListedAsValidUntilItsLastRenewalEnds() throws Exception {
    String idle = site.ok("token issue idle --role audit --lifetime 1s").get("id").asText();
    // Release 0.2.0 recorded no end.
    Files.writeString(
        site.file(".fenceline/issued/000000000000000a.json"),
        """
        {"format":1,"id":"000000000000000a","kind":"token","name":"old","roles":["audit"],"issued":"2020-01-01T00:00:00Z"}
        """);
    site.ok("token issue kept --role audit --lifetime 10s --out kept");
    Instant firstEnd = Instant.now().plusSeconds(10);
    try (FencelineClient _ = FencelineClient.open(site.file("kept/client.json"))) {
      Wait.until("the first end", Site.PATIENCE, () -> Instant.now().isAfter(firstEnd));
      assertThat(site.run(0, "token list"))
          .containsPattern(idle + " .* expired")
          .containsPattern("kept .* valid")
          .containsPattern("old .* unknown +unknown");
    }
  }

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
    assertThat(site.run(4, "token withdraw " + mistyped))
        .contains("no record of that id")
        .doesNotContain("Withdrew");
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
