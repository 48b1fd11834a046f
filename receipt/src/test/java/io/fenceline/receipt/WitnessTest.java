package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.receipt.Checkpoint.Signed;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The answers that C2SP tlog-witness prescribes. */
class WitnessTest {
  private static final Instant NOW = Instant.parse("2027-01-15T08:00:00Z");
  private static final Merkle.Subtrees TRUE = tree(-1);
  private static final Merkle.Subtrees FORKED = tree(3);

  private final SigningKey cluster = SigningKey.generate("test");
  private final Signer n1 = cluster.newSigner("n1", 2);
  private final Signer n2 = cluster.newSigner("n2", 2);
  private final SigningKey key = SigningKey.generate("w");
  private String saved = "";
  private boolean diskFull;
  private Witness witness = start(List.of());

  private static Merkle.Subtrees tree(int rewritten) {
    return MerkleTest.treeOf(
        IntStream.range(0, 20)
            .mapToObj(i -> Merkle.leaf((i == rewritten ? "x" : "" + i).getBytes(UTF_8)))
            .toList());
  }

  private Witness start(List<VerifierKey> plainKeys) {
    Witness.Store store =
        text -> {
          if (diskFull) {
            throw new IOException("no space");
          }
          saved = text;
        };
    return new Witness(
        key, new Verifier(cluster.publicKey()), plainKeys, saved, store, InstantSource.fixed(NOW));
  }

  private Signed signed(String origin, Merkle.Subtrees tree, long size) {
    Checkpoint log = new Checkpoint(origin, size, Encodings.base64(Merkle.root(tree, size)));
    return new Signed(n1.sign(log), n1.endorsement())
        .with(new Signed(n2.sign(log), n2.endorsement()));
  }

  private Witness.Answer add(String origin, Merkle.Subtrees tree, long old, long size)
      throws IOException {
    List<String> proof =
        old == 0 || old > size
            ? List.of()
            : Merkle.consistencyPath(tree, old, size).stream().map(Encodings::base64).toList();
    Signed signed = signed(origin, tree, size);
    return witness.add(Witness.request(old, proof, signed.checkpoint()), signed.endorsement());
  }

  private int status(Merkle.Subtrees tree, long old, long size) throws IOException {
    return add("fenceline/1", tree, old, size).status();
  }

  @Test
  void itCosignsOnlyAHistoryThatGrowsEvenAfterARestart() throws Exception {
    String line = add("fenceline/1", TRUE, 0, 5).body();
    Verifier strict = new Verifier(cluster.publicKey()).requiring(key.publicKey().asWitness());
    assertThat(strict.signatures(signed("fenceline/1", TRUE, 5).withCosignatures(line)).witnesses())
        .containsExactly(new Signatures.Cosignature("w", NOW));

    witness = start(List.of());
    assertThat(add("fenceline/1", FORKED, 0, 9)).isEqualTo(new Witness.Answer(409, "5\n"));
    assertThat(status(FORKED, 5, 5)).isEqualTo(422);
    assertThat(status(FORKED, 5, 9)).isEqualTo(422);
    assertThat(add("fenceline/2", FORKED, 0, 9).status()).isEqualTo(409);
    assertThat(add("fenceline/2", FORKED, 5, 9).status()).isEqualTo(422);
    assertThat(status(TRUE, 5, 4)).isEqualTo(400);
    assertThat(status(TRUE, 5, 5)).isEqualTo(200);
    assertThat(add("fenceline/2", TRUE, 5, 20).status()).isEqualTo(200);
  }

  @Test
  void itAnswersOnlyOnceItHasSaved() throws Exception {
    diskFull = true;
    assertThatThrownBy(() -> status(TRUE, 0, 5)).isInstanceOf(IOException.class);
    diskFull = false;
    assertThat(status(TRUE, 0, 6)).isEqualTo(200);
    saved = saved.replace("\n6\n", "\n5\n");
    assertThatThrownBy(() -> start(List.of())).hasMessageContaining("damaged");
  }

  @Test
  void oneStolenKeyCannotLeadItAstray() throws Exception {
    Checkpoint log = signed("fenceline/1", FORKED, 9).unverified();
    String request = Witness.request(0, List.of(), n1.sign(log));
    assertThat(witness.add(request, n1.endorsement()).status()).isEqualTo(403);
    assertThat(witness.add(request, null).status()).isEqualTo(403);
    assertThat(add("example.com/log", TRUE, 0, 5).status()).isEqualTo(404);
    assertThat(saved).isEmpty();

    witness = start(List.of(n1.publicKey()));
    assertThat(witness.add(request.replace("\n9\n", "\n8\n"), null).status()).isEqualTo(403);
    assertThat(witness.add(request, null).status()).isEqualTo(200);
  }

  @Test
  void malformedRequestsAreRefused() throws Exception {
    Signed signed = signed("fenceline/1", TRUE, 5);
    String hash = signed.unverified().root() + "\n";
    for (String start :
        List.of("", "old 00\n\n", "old 0\n", "old 0\n!\n\n", "old 1\n" + hash.repeat(64) + "\n")) {
      assertThat(witness.add(start + signed.checkpoint(), signed.endorsement()).status())
          .isEqualTo(400);
    }
    assertThat(
            witness
                .add("old 0\n" + hash + "\n" + signed.checkpoint(), signed.endorsement())
                .status())
        .isEqualTo(422);
    assertThat(saved).isEmpty();
  }

  /** A public witness's key, and what another one signed for Android's binary transparency log. */
  @Test
  void itReadsWhatPublicWitnessesWrite() {
    String published = "remora.n621.de+da77ade7+BOvN63jn/bLvkieywe8R6UYAtVtNbZpXh34x7onlmtw2";
    assertThat(VerifierKey.parseWitness(published)).hasToString(published);

    byte[] x509 =
        Base64.getDecoder().decode("MCowBQYDK2VwAyEApTPPKyRu6Q3PoMkeY+/sNni0biF4vnVTYRHbVNA31mY=");
    VerifierKey other = new VerifierKey("w", Arrays.copyOfRange(x509, 12, 44)).asWitness();
    byte[] signed =
        Base64.getDecoder()
            .decode(
                "r0xBJQAAAABnkyoLuHgN5KlIUUpZV9hulwsFcgqV5v1CyeIhBZWdkfOJT0ims1LqbYygO5MEl91CGha5sP79K57P7lIGrz7Qtx8eBw==");
    // Its name is not known, and the signature does not cover the id that follows from the name.
    System.arraycopy(HexFormat.of().parseHex(other.id()), 0, signed, 0, 4);
    String note =
        "developers.google.com/android/binary_transparency/google1p/0\n5\n"
            + "xqaCEZhTGZUuKNA7MpSyxe1WXiiESB2p+crAyzM+Vxo=\n\n\u2014 w "
            + Encodings.base64(signed)
            + "\n";
    assertThat(Note.parse(note).cosignedAt(other)).contains(Instant.ofEpochSecond(0x67932a0b));
    assertThat(Note.parse(note.replace("\n5\n", "\n6\n")).cosignedAt(other)).isEmpty();
  }
}
