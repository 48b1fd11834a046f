package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.history.History;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.pb.Manifest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.BundleText;
import io.fenceline.receipt.BundleVerifier;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Manifest.Selection;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.Tally;
import io.fenceline.receipt.Verifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node, played by the test, tries to leave the second revoke of a case out of its bundle. */
@Timeout(120)
class BundleTallyTest {
  private static final Selection BREACH = new Selection("breach", null, null);
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static Cluster cluster;
  private static FencelineClient client;
  private static BundleVerifier verifier;
  private static LogNode liar;
  private static Signer liarsKey;
  private static Receipt first;
  private static Receipt last;

  /** A bundle of the first revoke alone, whose manifest was logged as that event. */
  private record Shortened(Bundle bundle, Tally tally, long event) {}

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 3);
    client = cluster.client(cluster.files.profile());
    verifier = new BundleVerifier(Verifier.parse(Files.readString(cluster.files.publicKeyFile())));
    liar = (LogNode) cluster.servers.get("n1").service();
    liarsKey = NodeKeys.read(cluster.files.config("n1").keys()).signer();
    first = client.revoke(Targets.patient("ada"), "one", "breach").await();
    last = client.revoke(Targets.patient("bob"), "two", "breach").await();
    liar.history().called(last.id()).join();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void anHonestBundleIsWholeUpToItsExport() throws Exception {
    Bundle bundle = verifier.verify(await(client.bundleFile(BREACH)));

    assertThat(bundle.summary().revokes()).isEqualTo(2);
    assertThat(bundle.tally().orElseThrow().unverified().until())
        .isEqualTo(bundle.header().manifest().at().earliest());
    assertThat(words(bundle)).contains("Each signer has counted").doesNotContain("LEFT ONE OUT");
  }

  @Test
  void noOtherNodeSignsTheTallyOfAShortBundle() {
    Shortened less = shortened(last.id());

    assertNobodySigns(less.tally(), less.event());
  }

  @Test
  void aShortBundleIsRefusedWithTheLiarsOwnTally() {
    Shortened less = shortened(last.id());
    String note = liarsKey.sign(less.tally()).note();
    Bundle forged = less.bundle().with(new Tally.Signed(cosigned(less.bundle()), note));

    assertThatThrownBy(() -> verifier.verify(BundleFile.write(forged)))
        .hasMessageContaining("the tally is not signed");
  }

  @Test
  void aShortBundleIsRefusedWithoutATally() {
    Bundle less = shortened(last.id()).bundle();
    byte[] file = BundleFile.write(less.with(cosigned(less), null));

    assertThatThrownBy(() -> verifier.verify(file)).hasMessageContaining("tally was removed");
  }

  @Test
  void aBundleThatStopsEarlyIsSignedOnlyUpToTheRevokeThatItLacks() {
    Shortened early = shortened(first.id());
    Tally truth = early.tally();
    assertThat(truth.until()).isEqualTo(last.accepted().earliest());

    assertThat(liar.askPeersToSign(truth, early.event()))
        .hasSize(2)
        .allSatisfy(answer -> assertThat(answer).succeedsWithin(PATIENCE));
    assertNobodySigns(
        new Tally(truth.checkpoint(), truth.manifestLeaf(), last.accepted().latest().plusMillis(1)),
        early.event());
  }

  @Test
  void aTrueManifestsCountIsNotSignedForAnotherManifest() {
    Shortened early = shortened(first.id());
    Tally untrue = shortened(last.id()).tally();

    assertNobodySigns(
        new Tally(untrue.checkpoint(), untrue.manifestLeaf(), early.tally().until()),
        early.event());
  }

  private static void assertNobodySigns(Tally tally, long event) {
    assertThat(liar.askPeersToSign(tally, event))
        .hasSize(2)
        .allSatisfy(answer ->
            assertThat(answer)
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withMessageContaining("does not vouch"));
  }

  private static Shortened shortened(long claimedThrough) {
    History history = liar.history();
    Evidence less = history.evidence(BREACH, first.id(), Long.MAX_VALUE).orElseThrow();
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setCaseReference("breach")
            .setThrough(claimedThrough)
            .setRequester("auditor")
            .setContents(
                ByteString.copyFrom(Base64.getDecoder().decode(less.examine().contents())));
    long event =
        liar.submit(Request.newBuilder().setManifest(manifest).build(), "").join().getEvent();
    history.held(event).join();
    Bundle own = history.bundle(less, less.examine(), event, liarsKey);
    return new Shortened(own, history.tally(own.signed().unverified(), event), event);
  }

  private static Checkpoint.Signed cosigned(Bundle own) {
    return own.signed().with(liar.askPeersToSign(own.signed().unverified()).getFirst().join());
  }

  private static String words(Bundle bundle) {
    return BundleText.render(bundle).replaceAll("\\s+", " ");
  }
}
