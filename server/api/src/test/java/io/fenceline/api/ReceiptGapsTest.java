package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.fenceline.agent.Agent;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.harness.KnownBug;
import io.fenceline.history.History;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.pb.Manifest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.BundleVerifier;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Manifest.Selection;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.Verifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a receipt or a bundle may leave out. */
@Timeout(120)
class ReceiptGapsTest {
  private Cluster cluster;
  private FencelineClient client;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 3);
    client = cluster.client(cluster.files.profile());
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aReceiptSaysThatASilentHostsOpenWorkIsNotKnown() throws Exception {
    Agent agent = cluster.startAgent("host");
    Guard guard = cluster.openGuards("host", "cache", "ops", List.of("cache-1")).getFirst();
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("ada", "steps", "labs"))));

    try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
      agent.halt();
      Receipt receipt = client.revoke(Targets.patient("ada")).await();

      assertThat(ReceiptText.render(receipt).replaceAll("\\s+", " "))
          .contains("Work may also have been open on a host whose lease expired");
    }
  }

  @Test
  @KnownBug(name = "hand-over-leaves-components-out", failsWith = "components in the receipt")
  void aComponentIsListedWhileItsHostIsBetweenTwoAgents() throws Exception {
    Agent agent = cluster.startAgent("host");
    cluster.openGuards("host", "cache", "ops", List.of("cache-1"));
    assertThat(client.revoke(Targets.patient("ada")).await().counts().total()).isOne();

    agent.close();
    Receipt between = client.revoke(Targets.patient("bob")).await();

    assertThat(between.counts().total()).as("components in the receipt").isOne();
  }

  @Test
  @KnownBug(name = "one-node-can-shorten-a-bundle", failsWith = "the refusal of a short bundle")
  void oneNodeCannotLeaveARevokeOutOfABundle() throws Exception {
    long first = client.revoke(Targets.patient("ada"), "one", "breach").await().id();
    long last = client.revoke(Targets.patient("bob"), "two", "breach").await().id();
    Selection breach = new Selection("breach", null, null);
    var verifier =
        new BundleVerifier(Verifier.parse(Files.readString(cluster.files.publicKeyFile())));
    assertThat(verifier.verify(await(client.bundleFile(breach))).summary().revokes()).isEqualTo(2);

    LogNode liar = (LogNode) cluster.servers.get("n1").service();
    History history = liar.history();
    history.called(last).join();
    Evidence less = history.evidence(breach, first, Long.MAX_VALUE).orElseThrow();
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setCaseReference("breach")
            .setThrough(last)
            .setRequester("auditor")
            .setContents(
                ByteString.copyFrom(Base64.getDecoder().decode(less.examine().contents())));
    long event =
        liar.submit(Request.newBuilder().setManifest(manifest).build(), "").join().getEvent();
    history.held(event).join();
    Bundle own =
        history.bundle(
            less, less.examine(), event, NodeKeys.read(cluster.files.config("n1").keys()).signer());
    Checkpoint.Signed signed =
        own.signed().with(liar.askPeersToSign(own.signed().unverified()).getFirst().join());
    byte[] file = BundleFile.write(own.with(signed, null));

    assertThat(catchThrowable(() -> verifier.verify(file)))
        .as("the refusal of a short bundle")
        .isNotNull();
  }
}
