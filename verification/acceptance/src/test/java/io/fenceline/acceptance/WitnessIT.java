package io.fenceline.acceptance;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.cli.witness.WitnessClient;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.KnownBug;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Witness;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An auditor's witness beside a real cluster. */
class WitnessIT extends OnSite {
  private final String address = "127.0.0.1:" + FreePorts.one();
  private final String witness = " --witness http://" + address;
  private final String start = "witness w --key .fenceline/receipt.pub --listen " + address;

  private Child startWitness(String options) throws Exception {
    Child child = site.fenceline("witness", start + options);
    child.awaitOutput("The witness listens");
    return child;
  }

  private long revoke(String patient) {
    return client.revoke(Targets.patient(patient)).await().id();
  }

  @Test
  void aWitnessedReceiptVerifiesAndAForkedHistoryGetsNoCosignature() throws Exception {
    Child running = startWitness("");
    assertThat(site.run(2, start)).contains("another witness is running");
    Recovery recovery = new Recovery(site);
    revoke("ada");
    Path backup = recovery.backUp();
    revoke("bob");

    site.kill(List.of("n3"));
    site.ok("receipt export 2 --out plain.json");
    site.ok("receipt export 2 --out seen.json" + witness);
    assertThat(site.run(0, "verify seen.json --witness-key w/witness.pub"))
        .containsPattern("Signers: (n1, n2|n2, n1) \\(2 needed\\), and witnessed by witness at");
    assertThat(site.run(1, "verify plain.json --witness-key w/witness.pub"))
        .contains("not cosigned by the witness");

    // The operator, with every key, makes the second revoke vanish.
    running.close();
    startWitness("");
    recovery.restore(backup);
    openClient();
    for (int i = 0; i < 5; i++) {
      revoke("other" + i);
    }
    assertThat(site.run(1, "receipt export 1" + witness)).contains("history has FORKED");
    assertThat(site.file("receipt-1.json")).doesNotExist();
  }

  @Test
  @KnownBug(name = "busy-witness-cosigns-no-bundle", failsWith = "the bundle's command")
  void aBundleIsCosignedAlthoughOthersKeepShowingTheWitnessNewerCheckpoints() throws Exception {
    startWitness("");
    site.ok("grant --patient ada --app tracker --scope labs");
    site.ok("revoke --patient ada --app tracker --scope labs --case breach");
    HttpServer front =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::overtake);
    front.start();
    try {
      String busy = " --witness http://127.0.0.1:" + front.getAddress().getPort();
      Child command = site.fenceline("bundle", "bundle breach.bundle --case breach" + busy);
      command.process().waitFor();
      assertThat(command.output()).containsAnyOf("Saved", "kept showing the witness");

      assertThat(site.file("breach.bundle")).as("the bundle's command").exists();
    } finally {
      front.stop(0);
    }
  }

  /**
   * Has the witness cosign a newer checkpoint, and gives the answer that an older one then gets.
   */
  private void overtake(HttpExchange exchange) throws IOException {
    revoke("other");
    Checkpoint.Signed newer = await(client.checkpoint());
    long size = newer.unverified().size();
    new WitnessClient(URI.create("http://" + address))
        .cosign(newer, from -> await(client.consistency(from, size)).path());
    try (exchange) {
      exchange.sendResponseHeaders(Witness.CONFLICT, 0);
      exchange.getResponseBody().write((size + "\n").getBytes(UTF_8));
    }
  }

  @Test
  void goReadsTheNotesAndTheProofAndIsServedAsAPlainClient() throws Exception {
    site.awaitHealthy(FOUNDERS);
    StringBuilder keys = new StringBuilder();
    site.ok("key list").forEach(key -> keys.append(" --log-key ").append(key.asText()));
    startWitness(keys.toString());
    revoke("ada");
    site.ok("checkpoint old.json" + witness);
    for (int i = 0; i < 7; i++) {
      revoke("other" + i);
    }
    Checkpoint.Signed older =
        ApiProtocol.decode(Files.readAllBytes(site.file("old.json")), Checkpoint.Signed.class);
    Checkpoint.Signed newer = client.checkpoint().get();
    Files.write(site.file("new.json"), ApiProtocol.encode(newer));
    Files.write(
        site.file("proof.json"),
        ApiProtocol.encode(
            client.consistency(older.unverified().size(), newer.unverified().size()).get()));

    String command =
        "env GO111MODULE=off GOPATH=/usr/share/gocode GOCACHE=%s go run %s .fenceline/receipt.pub old.json new.json proof.json http://%s"
            .formatted(
                site.file("go"),
                Site.HOME.resolve("verification/acceptance/src/test/go/tlogcheck.go"),
                address);
    Child go = site.start("go", List.of(command.split(" ")));
    go.finish();
    assertThat(go.output().lines())
        .containsExactly(
            "2 signatures hold; 1 other",
            "2 signatures hold; 0 other",
            "the tree has grown",
            "the witness answers 200",
            "2 signatures hold; 1 other");
  }
}
