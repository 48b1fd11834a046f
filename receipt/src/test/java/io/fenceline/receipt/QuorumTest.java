package io.fenceline.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.receipt.Checkpoint.Signed;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who must have signed a receipt, in both verifiers. */
class QuorumTest {
  private static final Receipt RECEIPT = Example.receipt();
  private static final Checkpoint LOG = RECEIPT.proof().signed().unverified();

  private final SigningKey cluster = SigningKey.generate("test");
  private final Signer n1 = cluster.newSigner("n1", 2);
  private final Signer n2 = cluster.newSigner("n2", 2);
  private final SigningKey witness = SigningKey.generate("witness.example/w1");
  private String keyFile = cluster.publicKey() + "\n";

  @TempDir Path temp;

  private static Signed by(Signer signer) {
    return new Signed(signer.sign(LOG), signer.endorsement());
  }

  private static byte[] file(Signed signed) {
    return ReceiptJson.write(RECEIPT.with(RECEIPT.components(), RECEIPT.proof().with(signed)));
  }

  private void assertVerified(Signed signed, String signers) throws Exception {
    Verifier verifier = Verifier.parse(keyFile);
    assertThat(verifier.verify(file(signed)).id()).isEqualTo(RECEIPT.id());
    assertThat(verifier.signatures(signed).describe()).contains(signers);
    assertThat(SecondVerifierTest.run(temp, keyFile, List.of(file(signed))).get(0))
        .startsWith("VERIFIED")
        .contains(signers);
  }

  private void assertRefused(Signed signed, String reason) throws Exception {
    assertThatThrownBy(() -> Verifier.parse(keyFile).verify(file(signed)))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(reason);
    assertThat(SecondVerifierTest.run(temp, keyFile, List.of(file(signed))).get(0))
        .startsWith("REFUSED");
  }

  @Test
  void aKeyFileMayBeSavedAsOnWindows() throws Exception {
    keyFile = "\ufeff" + cluster.publicKey() + "\r\n";
    assertVerified(by(n1).with(by(n2)), "n1, n2 (2 needed)");
  }

  @Test
  void aMajorityMakesAProofAcrossARotation() throws Exception {
    assertVerified(by(n1).with(by(n2)), "n1, n2 (2 needed)");
    assertVerified(by(n2).with(by(cluster.newSigner("n3", 2))), "n2, n3 (2 needed)");
  }

  @Test
  void nothingThatOneNodeHoldsMakesAProof() throws Exception {
    assertRefused(by(n1), "signed by n1, but a proof needs 2");
    assertRefused(by(n1).with(by(n1)), "n1 is counted twice");
    assertRefused(by(n1).with(by(cluster.newSigner("n1", 2))), "n1 is counted twice");
    assertRefused(
        new Signed(n1.sign(LOG), n1.endorsement() + n2.endorsement()), "signature does not hold");
    assertRefused(
        new Signed(n1.sign(LOG), n1.endorsement().replace("quorum 2", "quorum 1")), "not endorsed");
    SigningKey stolen = SigningKey.parse(n1.secretText().split("\n\n", 2)[0]);
    assertRefused(by(n1).with(by(stolen.newSigner("n2", 2))), "not endorsed");

    Checkpoint other = new Checkpoint(LOG.origin(), LOG.size() + 1, LOG.root());
    assertRefused(
        by(n1).with(new Signed(n2.sign(other), n2.endorsement())), "signature does not hold");
  }

  @Test
  void twoOfFiveAreAMinority() throws Exception {
    Signed two = by(cluster.newSigner("n1", 3)).with(by(cluster.newSigner("n2", 3)));
    assertRefused(two, "a proof needs 3");
    assertVerified(two.with(by(cluster.newSigner("n3", 3))), "(3 needed)");
  }

  @Test
  void aWithdrawnKeyDoesNotCount() throws Exception {
    keyFile += "withdrawn " + n2.publicKey() + "\n";
    assertRefused(by(n1).with(by(n2)), "has been withdrawn");
  }

  @Test
  void theClustersKeyMakesNoProofUnderAFileThatListsTheSigners() throws Exception {
    keyFile = listing(n1, n2);
    assertVerified(by(n1).with(by(n2)), "n1, n2 (2 needed)");

    assertRefused(by(cluster.newSigner("n1", 1)), "does not list");
    assertRefused(
        by(cluster.newSigner("n1", 2)).with(by(cluster.newSigner("n2", 2))), "does not list");
    assertRefused(by(n1).with(by(cluster.newSigner("n2", 2))), "does not list");
  }

  @Test
  void norDoesItWithOneNodesKey() throws Exception {
    keyFile = listing(n1, n2);
    String key = n1.publicKey().toString();

    assertRefused(endorsedAs("v2\n" + key + "\nnode n1\nquorum 1\n"), "another node or quorum");
    assertRefused(endorsedAs("v1\n" + key + "\n"), "another node or quorum");
    Signed asSecond = endorsedAs("v2\n" + key + "\nnode n2\nquorum 2\n");
    assertRefused(by(n1).with(asSecond), "another node or quorum");

    keyFile += "signer " + key + "\n";
    assertRefused(endorsedAs("v1\n" + key + "\n"), "another node or quorum");
  }

  @Test
  void aListThatHasLostItsSignersBelievesNobody() throws Exception {
    keyFile += "format 2\n";
    assertRefused(by(n1).with(by(n2)), "does not list");
  }

  @Test
  void aKeyWhoseTermsWereNotRecordedHasThoseOfItsEndorsement() throws Exception {
    keyFile = KeyFile.parse(listing(n1)).listing(n2.publicKey()).toString();
    assertVerified(by(n1).with(by(n2)), "n1, n2 (2 needed)");
    assertRefused(by(n2), "a proof needs 2");

    keyFile = KeyFile.parse(Example.KEY).listing(RECEIPT.proof().endorsement()).toString();
    assertVerified(RECEIPT.proof().signed(), "one key would be enough to forge it");
  }

  @Test
  void anOldFileSaysWhatItRestsOnAndKeepsItsWithdrawalsWhenANewOneIsAdded() throws Exception {
    Signer n3 = cluster.newSigner("n3", 2);
    keyFile += "withdrawn " + n2.publicKey() + "\n";
    assertVerified(by(n1).with(by(n3)), "the key file lists no signers");

    keyFile += "\ufeff" + listing(n1, n2, n3).replace("\n", " \r\n\r\n");
    assertVerified(by(n1).with(by(n3)), "n1, n3 (2 needed)");
    assertRefused(by(n1).with(by(n2)), "has been withdrawn");
    assertRefused(by(cluster.newSigner("n1", 1)), "does not list");
  }

  @Test
  void neitherVerifierTakesAKeyFileThatItCannotWhollyUnderstand() throws Exception {
    String signer = "signer " + n1.publicKey();
    Map<String, String> reasons =
        Map.of(
            "format 3",
            "later format",
            signer + " node n1 quorum 1",
            "two nodes or quorums",
            signer + " node n1",
            "signer KEY node N quorum Q",
            "w\0i\0",
            "UTF-16",
            witness.publicKey().toString(),
            "cluster");
    for (var each : reasons.entrySet()) {
      String file = listing(n1, n2) + each.getKey();
      assertThatThrownBy(() -> Verifier.parse(file)).hasMessageContaining(each.getValue());
      assertThat(SecondVerifierTest.complaintAbout(temp, file)).contains(each.getValue());
    }
  }

  private String listing(Signer... signers) {
    KeyFile file = new KeyFile(cluster.publicKey());
    for (Signer signer : signers) {
      file = file.listing(signer.endorsement());
    }
    return file.toString();
  }

  /** What the thief of the cluster's key and of n1's can make. */
  private Signed endorsedAs(String terms) {
    return new Signed(n1.sign(LOG), Note.sign("fenceline signing key " + terms, cluster));
  }

  @Test
  void aWitnessCanBeRequired() throws Exception {
    Signed signed = by(n1).with(by(n2));
    Instant time = Instant.parse("2027-01-15T08:00:00Z");
    Signed cosigned = signed.withCosignatures(Note.cosignature(LOG.text(), witness, time));
    assertVerified(cosigned, "n1, n2");

    keyFile += "witness " + witness.publicKey().asWitness() + "\n";
    assertVerified(cosigned, "witnessed by witness.example/w1");
    assertRefused(signed, "not cosigned by the witness witness.example/w1");
    assertRefused(
        signed.withCosignatures(Note.cosignature("other\n", witness, time)), "not cosigned");
    SigningKey namesake = SigningKey.generate("witness.example/w1");
    assertRefused(
        signed.withCosignatures(Note.cosignature(LOG.text(), namesake, time)), "not cosigned");
    assertRefused(
        by(n1).withCosignatures(Note.cosignature(LOG.text(), witness, time)), "a proof needs 2");
  }

  @Test
  void aReceiptFromBeforeQuorumsVerifiesAndSaysWhatItRestsOn() throws Exception {
    keyFile = Example.KEY;
    assertVerified(RECEIPT.proof().signed(), "one key would be enough to forge it");
  }
}
