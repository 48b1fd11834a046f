package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.ServerConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** One node of three is gone for good, so the log stops whenever another does. */
class LostMinorityIT extends OnSite {
  private static final List<String> N1 = List.of("n1");
  private static final List<String> N2 = List.of("n2");
  private static final List<String> BOTH = List.of("n1", "n2");

  private static final Pattern HELLO = Pattern.compile("kind=\"hello\".*} [1-9]");

  private final List<Receipt> receipts = new ArrayList<>();

  @Test
  void onlyAPowerCutNeedsAnOperator() throws Exception {
    site.awaitHealthy(FOUNDERS);
    site.kill(List.of("n3"));
    revoke();

    site.kill(N1);
    startAndRevoke(N1);

    site.stop(N2);
    site.loseMemory(N2);
    startAndRevoke(N2);

    site.kill(BOTH);
    startAndRevoke(BOTH);

    site.kill(BOTH);
    site.loseMemory(BOTH);
    site.launch(BOTH);
    Wait.until(
        "the status to name the command",
        Site.PATIENCE,
        () -> client.status().get().toString().contains("fenceline node trust"));
    assertThat(site.run(1, "status")).contains("nothing shows that its disk", "hear from n3");
    String trust = "node trust --config " + Site.nodeFile("n1");
    assertThat(site.run(1, trust)).contains("is lost", "--accept-risk");
    assertThat(client.status().get().leader()).isNull();

    site.ok(trust + " --accept-risk");
    site.awaitHealthy(BOTH);
    revoke();
    assertServed(receipts, BOTH);
  }

  @Test
  void aHostThatHasHeardOfALostRevokeKeepsAnOldDiskFromBeingTrusted() throws Exception {
    site.awaitHealthy(FOUNDERS);
    revoke();
    assertServed(receipts, BOTH);
    site.stop(N2);
    site.stop(N1);
    FileUtils.copyDirectory(site.data("n1").toFile(), site.file("copy").toFile());
    site.startNodes(N1);
    revoke();
    site.addHost("h1");
    // An agent says that it serves before it has heard from any node, so wait for a lease.
    site.guard("h1");

    site.kill(List.of("n1", "n3"));
    Files.move(site.data("n1"), site.file("lost"));
    Files.move(site.file("copy"), site.data("n1"));
    site.loseMemory(BOTH);
    site.launch(BOTH);
    FencelineClient n1 = site.own(site.client(N1));
    Wait.until(
        "the status to name the command",
        Site.PATIENCE,
        () -> n1.status().get().toString().contains("fenceline node trust"));
    Wait.until(
        "the agent to dial", Site.PATIENCE, () -> HELLO.matcher(n1.metrics("n1").get()).find());

    assertThat(site.run(1, "node trust --accept-risk --config " + Site.nodeFile("n1")))
        .contains("h1 has heard of accepted entries");
  }

  /** The copy has the mark too, as an image of the machine would. No node saw n1 after it. */
  @Test
  void aHostThatHasHeardOfALostRevokeKeepsAnOldImageFromVoting() throws Exception {
    site.awaitHealthy(FOUNDERS);
    revoke();
    assertServed(receipts, BOTH);
    site.kill(BOTH);
    Path mark = ServerConfig.read(site.file(Site.nodeFile("n1"))).restartMark();
    byte[] memory = Files.readAllBytes(mark);
    FileUtils.copyDirectory(site.data("n1").toFile(), site.file("copy").toFile());
    site.startNodes(N1);
    revoke();
    site.addHost("h1");
    site.guard("h1");
    site.kill(List.of("n1", "n3"));
    Files.move(site.data("n1"), site.file("lost"));
    Files.move(site.file("copy"), site.data("n1"));
    Files.write(mark, memory);
    site.launch(BOTH);

    FencelineClient n1 = site.own(site.client(N1));
    Wait.until(
        "the status to name the host",
        Site.PATIENCE,
        () -> n1.status().get().toString().contains("h1 has heard of accepted entries"));
    site.startNodes(List.of("n3"));
    site.awaitHealthy(FOUNDERS);
    assertServed(receipts, BOTH);
  }

  private void startAndRevoke(List<String> nodes) throws Exception {
    site.startNodes(nodes);
    revoke();
    Wait.until(
        "both nodes to be well",
        Site.PATIENCE,
        () ->
            client.status().get().nodes().stream()
                    .filter(node -> node.reachable() && node.trouble() == null)
                    .count()
                == 2);
  }

  private void revoke() {
    receipts.add(client.revoke(Targets.patient("p" + receipts.size())).await());
  }
}
