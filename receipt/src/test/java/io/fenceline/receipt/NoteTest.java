package io.fenceline.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoteTest {
  @Test
  void theExampleOfC2spSignedNote() {
    VerifierKey key =
        VerifierKey.parse("example.com/foo+530d903a+AekyeRrm56hApGFkyQR4ZCbV54Id2LKaANYcrnKv3U2k");
    String note =
        "This is an example message.\n\n\u2014 example.com/foo Uw2QOkn8srV1yJGh2VYRlL1Tnagv1YEq6TfXppzi2ONncAlTgK7Ztg1ERYNZXsYjOBH3mFXmRKuwHjG1Yu72IneyaQM=\n";
    assertThat(Note.parse(note).isSignedBy(key)).isTrue();
    assertThat(Note.parse(note.replace("message", "massage")).isSignedBy(key)).isFalse();
  }

  /** From the documentation of golang.org/x/mod/sumdb/note, where the format comes from. */
  @Test
  void theSigningExampleOfGo() {
    SigningKey key =
        SigningKey.parse(
            "PRIVATE+KEY+PeterNeumann+c74f20a3+AYEKFALVFGyNhPJEMzD1QIDr+Y7hfZx09iUvxdXHKDFz\nPeterNeumann+c74f20a3+ARpc2QcUPDhMQegwxbzhKqiBfsVkmqq/LDE4izWy10TW\n");
    String text =
        "If you think cryptography is the answer to your problem,\nthen you don't know what your problem is.\n";
    assertThat(Note.sign(text, key))
        .isEqualTo(
            text
                + "\n\u2014 PeterNeumann x08go/ZJkuBS9UG/SffcvIAQxVBtiFupLLr8pAcElZInNIuGUgYN1FFYC2pZSNXgKvqfqdngotpRZb6KE6RyyBwJnAM=\n");
  }

  @Test
  void signaturesByUnknownKeysAreIgnoredAndAFalseOneByTheKnownKeyIsNot() {
    SigningKey key = SigningKey.generate("log");
    String own = signatureLine("text\n", key);
    String sameName = signatureLine("text\n", SigningKey.generate("log"));
    String sameId = own.replace(" log ", " other ");
    String long5kB = "\u2014 witness.example/w " + "A".repeat(6_800) + "\n";
    for (String other : List.of(sameName, sameId, long5kB, long5kB.repeat(15))) {
      assertThat(Note.parse("text\n\n" + own + other).isSignedBy(key.publicKey())).isTrue();
      assertThat(Note.parse("text\n\n" + other + own).isSignedBy(key.publicKey())).isTrue();
      assertThat(Note.parse("text\n\n" + other).isSignedBy(key.publicKey())).isFalse();
    }
    String forOtherText = signatureLine("other\n", key);
    assertThat(Note.parse("text\n\n" + own + forOtherText).isSignedBy(key.publicKey())).isFalse();
    for (String malformed :
        List.of("more text\n", "\u2014 w AAAA\n", "\u2014 a+b AAAAAAA=\n", sameName.repeat(100))) {
      assertThatThrownBy(() -> Note.parse("text\n\n" + own + malformed))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void aKeptCheckpointMayCarryAWitnessesSignature() throws Exception {
    Proof proof = Example.receipt().proof();
    String text = Note.parse(proof.checkpoint()).text();
    String cosigned = proof.checkpoint() + signatureLine(text, SigningKey.generate("witness"));

    assertThat(Example.VERIFIER.verify(new Checkpoint.Signed(cosigned, proof.endorsement())))
        .isEqualTo(Checkpoint.parse(text));
  }

  private static String signatureLine(String text, SigningKey key) {
    return Note.sign(text, key).substring(text.length() + 1);
  }

  @Test
  void theFirstVectorOfRfc8032() {
    HexFormat hex = HexFormat.of();
    VerifierKey publicKey =
        new VerifierKey(
            "rfc",
            hex.parseHex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"));
    byte[] signature =
        new SigningKey(
                hex.parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"),
                publicKey)
            .sign(new byte[0]);
    assertThat(hex.formatHex(signature))
        .isEqualTo(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e065224901555fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
    assertThat(publicKey.verifies(new byte[0], signature)).isTrue();
  }

  @Test
  void aPrivateKeyGivenForAPublicOneIsNotEchoed() {
    String secret = SigningKey.generate("test").secretText();
    assertThatThrownBy(() -> VerifierKey.parse(secret))
        .hasMessage("not a public key: expected name+id+key");
  }
}
