package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class VerifierTest {
  private static void assertRefused(String json, String reason) {
    assertThatThrownBy(() -> Example.VERIFIER.verify(json.getBytes(UTF_8)))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void theExampleVerifiesInAnyLayout() throws Exception {
    Receipt receipt =
        Example.VERIFIER.verify(
            Example.replaced("step-counter", "st\\u0065p-counter").getBytes(UTF_8));
    assertThat(receipt.counts()).isEqualTo(new Counts(6, 3, 3, 0, 0));
    assertThat(
            Example.VERIFIER.verify(
                Example.edited(r -> r.set("format", r.remove("format"))).getBytes(UTF_8)))
        .isEqualTo(receipt);
  }

  @Test
  void aPlainMapperWritesAndReadsTheSameForm() throws Exception {
    byte[] json = Example.MAPPER.writeValueAsBytes(Example.receipt());
    assertThat(Example.VERIFIER.verify(json))
        .isEqualTo(Example.MAPPER.readValue(json, Receipt.class));
  }

  @Test
  void changingDroppingOrAddingAnythingFails() {
    assertThat(Forgeries.all())
        .hasSizeGreaterThan(1_000)
        .allSatisfy(forged ->
            assertThat(catchThrowable(() -> Example.VERIFIER.verify(forged)))
                .isInstanceOf(VerificationException.class));
  }

  @Test
  void theReasonNamesWhatIsWrong() {
    assertRefused(
        Example.replaced("portal", "admin"), "the revoke as stated is not in the signed log");
    assertRefused(
        Example.edited(r -> r.withArray("components").remove(0)), "this list of components is not");
    assertRefused(Example.replaced("\"barred\"", "\"exited\""), "the seal as stated is not");
    assertRefused(
        Example.edited(r -> ((ObjectNode) r.at("/components/1")).put("outcome", "acknowledged")),
        "/components/1/outcome was changed: the signed log gives \"fenced\"");
    assertRefused(Example.replaced("04.000000Z", "03.000000Z"), "/last_stale was changed");
    assertRefused(Example.edited(r -> r.put("note", 1)), "/note is no part of the format");
    assertRefused(Example.edited(r -> r.remove("requester")), "requester is missing");
    assertRefused(Example.edited(r -> r.remove("proof")), "only the full form");
    assertRefused(Example.edited(r -> r.put("format", 6).put("new", 1)), "receipt format 6");
    assertRefused(Example.edited(r -> r.put("format", 2)), "/format was changed");
    assertRefused(Example.edited(r -> r.put("format", 2).put("ended", 1)), "the revoke as stated");
    assertRefused(Example.edited(r -> r.put("\u001b[2J", 1)), "<U+001B>[2J");
    assertRefused("", "no format number");
    assertRefused("[".repeat(100_000), "not JSON");
  }

  @Test
  void anotherClustersKeyOfTheSameNameProvesNothing() {
    Verifier other = new Verifier(SigningKey.generate("example").publicKey());
    assertThatThrownBy(() -> other.verify(Example.JSON.getBytes(UTF_8)))
        .hasMessageContaining("not endorsed by the cluster key");
  }

  @Test
  void aSealOfOtherRevokesFromTheSameLogProvesNothing() throws Exception {
    SigningKey cluster = SigningKey.generate("test");
    Verifier verifier = new Verifier(cluster.publicKey());
    assertThat(verifier.verify(signed(cluster.newSigner("n1", 1), 2)).id()).isEqualTo(2);
    assertThatThrownBy(() -> verifier.verify(signed(cluster.newSigner("n1", 1), 3)))
        .hasMessageContaining("for other revokes");
  }

  @Test
  void receiptsOutliveARotationUnlessTheirKeyIsWithdrawn() throws Exception {
    SigningKey cluster = SigningKey.parse(SigningKey.generate("test").secretText());
    Signer old = Signer.parse(cluster.newSigner("n1", 1).secretText());
    Signer fresh = cluster.newSigner("n1", 1);
    Verifier trusting = new Verifier(cluster.publicKey());
    Verifier wary = Verifier.parse(cluster.publicKey() + "\nwithdrawn " + old.publicKey() + "\n");

    assertThat(trusting.verify(signed(old, 2)).isComplete()).isTrue();
    assertThat(wary.verify(signed(fresh, 2)).isComplete()).isTrue();
    assertThatThrownBy(() -> wary.verify(signed(old, 2)))
        .hasMessageContaining("has been withdrawn");
  }

  @Test
  void aSigningKeyCannotEndorseAnother() {
    SigningKey cluster = SigningKey.generate("test");
    SigningKey stolen =
        SigningKey.parse(cluster.newSigner("n1", 1).secretText().split("\n\n", 2)[0]);
    assertThatThrownBy(
            () -> new Verifier(cluster.publicKey()).verify(signed(stolen.newSigner("n1", 1), 2)))
        .hasMessageContaining("not endorsed");
  }

  /** A log of the example's revoke, an empty registry, and the seal of one position. */
  private static byte[] signed(Signer signer, long sealed) {
    Revoke revoke = Example.receipt().revoke();
    byte[] salt = new byte[Leaves.SALT_BYTES];
    Seal seal =
        new Seal(sealed, sealed, revoke.accepted(), List.of(), List.of(), false, null, List.of());
    Merkle.Subtrees tree =
        MerkleTest.treeOf(
            List.of(
                Leaves.revoke(revoke, salt),
                Leaves.registry(revoke.registryVersion(), Roster.EMPTY),
                Leaves.seal(seal)));
    IntFunction<Proof.Inclusion> leaf =
        i ->
            new Proof.Inclusion(
                i, Merkle.inclusionPath(tree, i, 3).stream().map(Encodings::base64).toList());
    String checkpoint =
        signer.sign(new Checkpoint("test", 3, Encodings.base64(Merkle.root(tree, 3))));
    Proof proof =
        new Proof(
            Encodings.base64(salt),
            seal,
            null,
            leaf.apply(0),
            leaf.apply(1),
            leaf.apply(2),
            checkpoint,
            signer.endorsement());
    return ReceiptJson.write(
        Receipt.of(revoke, seal.at(), Outcomes.Summary.allPending(Roster.EMPTY))
            .with(List.of(), proof));
  }
}
