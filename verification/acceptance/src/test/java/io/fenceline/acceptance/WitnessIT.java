package io.fenceline.acceptance;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.cli.witness.WitnessClient;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.Witness;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An auditor's witness beside a real cluster. */
class WitnessIT extends OnSite {
  private final String address = "127.0.0.1:" + FreePorts.one();
  private final String witness = " --witness http://" + address;
  private final String start = "witness w --key .fenceline/receipt.pub --listen " + address;
  private long overtakenAt;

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
  void aBundleIsCosignedAlthoughOthersKeepShowingTheWitnessNewerCheckpoints() throws Exception {
    startWitness("");
    site.ok("grant --patient ada --app tracker --scope labs");
    site.ok("revoke --patient ada --app tracker --scope labs --case breach");
    HttpServer front =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()),
            0,
            "/",
            this::overtake);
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

    Files.writeString(
        site.file("trusted.txt"),
        Files.readString(site.file(".fenceline/receipt.pub"))
            + "witness "
            + Files.readString(site.file("w/witness.pub")));
    Bundle bundle = BundleFile.read(Files.readAllBytes(site.file("breach.bundle")));
    assertBothVerifiersSay(0, "witnessed by witness", bundle);
    Bundle.Later later = requireNonNull(bundle.header().later());
    ConsistencyProof proof = later.consistency();
    var wrong =
        new ConsistencyProof(
            proof.from(),
            proof.to(),
            Collections.nCopies(proof.path().size(), "A".repeat(43) + "="));
    assertBothVerifiersSay(1, "does not extend", bundle.witnessedIn(later.signed(), wrong));
    Checkpoint.Signed unseen = await(client.checkpoint());
    ConsistencyProof toUnseen = await(client.consistency(proof.from(), unseen.unverified().size()));
    assertBothVerifiersSay(1, "not cosigned", bundle.witnessedIn(unseen, toUnseen));
  }

  private void assertBothVerifiersSay(int status, String words, Bundle bundle) throws Exception {
    Files.write(site.file("shown.bundle"), BundleFile.write(bundle));
    assertThat(site.run(status, "verify shown.bundle --key trusted.txt")).contains(words);
    String verifier = Site.HOME.resolve("receipt/verifier/verify.mjs").toString();
    Child node = site.start("node", List.of("node", verifier, "trusted.txt", "shown.bundle"));
    assertThat(node.process().waitFor()).isEqualTo(status);
    assertThat(node.output()).contains(words);
  }

  /**
   * Passes a request on. If history has grown, as it does with each export of a bundle, another
   * caller first shows the witness a newer checkpoint.
   */
  private void overtake(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    long shown = Long.parseLong(body.substring(body.indexOf("\n\n") + 2).lines().toList().get(1));
    if (shown > overtakenAt) {
      await(client.rollCall(revoke("other")));
      Checkpoint.Signed newer = await(client.checkpoint());
      overtakenAt = newer.unverified().size();
      new WitnessClient(URI.create("http://" + address))
          .cosign(newer, from -> await(client.consistency(from, overtakenAt)).path());
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + exchange.getRequestURI()))
            .header(
                Witness.ENDORSEMENT_HEADER,
                exchange.getRequestHeaders().getFirst(Witness.ENDORSEMENT_HEADER))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (exchange;
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var answer = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
      exchange.sendResponseHeaders(answer.statusCode(), 0);
      exchange.getResponseBody().write(answer.body());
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
