package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartIT extends OnSite {
  @Test
  void aRollingRestartWithNewSigningKeysRefusesNoValidJob() throws Exception {
    Traffic traffic = trafficOn("h1", "h2");
    site.ok("receipt export 1 --out old.json");
    site.ok("checkpoint kept.json");
    List<String> oldKeys = signingKeys();
    site.ok("key rotate");
    site.ok("log --check --config " + Site.nodeFile("n1"));
    site.ok("agent --check --config " + Site.agentFile("h1"));

    for (String node : FOUNDERS) {
      site.stop(List.of(node));
      traffic.awaitProgress();
      site.startNodes(List.of(node));
    }
    for (String host : List.of("h1", "h2")) {
      site.handOver(host);
      Wait.until(
          "both components", Site.PATIENCE, () -> client.status().get().countComponents() == 2);
      traffic.awaitProgress();
    }

    List<Receipt> receipts = traffic.finish();
    assertThat(receipts)
        .allMatch(r -> r.counts().total() == 2)
        .allMatch(r -> r.expiredHosts().isEmpty());
    assertServed(receipts, FOUNDERS);
    assertThat(signingKeys()).doesNotContainAnyElementsOf(oldKeys);
    site.ok("receipt export 1 --out new.json");
    site.ok("verify old.json new.json");
    site.ok("checkpoint kept.json");

    // Withdrawing the old keys disowns what they signed, and nothing else.
    List<String> lines = Files.readAllLines(site.file(".fenceline/receipt.pub"));
    oldKeys.forEach(key -> lines.add("withdrawn " + key));
    Files.write(site.file("strict.pub"), lines);
    assertThat(site.run(1, "verify old.json --key strict.pub")).contains("withdrawn");
    site.ok("verify new.json --key strict.pub");
  }

  @Test
  void receiptsOutliveALeadersCrashCompactionAndAFullCrash() throws Exception {
    Traffic traffic = trafficOn("h1");
    String away = Site.leader(client);
    site.kill(List.of(away));
    traffic.awaitProgress();
    site.ok("time confirm " + Instant.now());
    for (String node : FOUNDERS) {
      if (!node.equals(away)) {
        site.ok("node compact " + node);
      }
    }

    // What it missed is now in snapshots alone.
    site.startNodes(List.of(away));
    assertThat(site.process(away).output()).contains("loading", "snapshot_");
    List<Receipt> receipts = traffic.finish();
    assertServed(receipts, List.of(away));

    site.kill(FOUNDERS);
    site.startNodes(FOUNDERS);
    assertServed(receipts, FOUNDERS);
    int next = receipts.size() + 1;
    assertThat(site.ok("revoke --patient steady --no-wait").toString()).contains(":" + next);
    assertThat(site.ok("receipt wait " + next).get("state").asText()).isEqualTo("complete");
    assertThat(site.run(0, "receipt show --full 1")).contains("on-h1");
    site.ok("receipt export 1 --html --out page.html");
    assertThat(site.file("page.html")).content().contains("<html", "on-h1");
  }

  /** The key that each node signs with now, which is the second line of its endorsement. */
  private List<String> signingKeys() throws Exception {
    List<String> keys = new ArrayList<>();
    for (String node : FOUNDERS) {
      try (var only = site.client(List.of(node))) {
        keys.add(only.checkpoint().get().endorsement().lines().toList().get(1));
      }
    }
    return keys;
  }
}
