package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Seeded mutation of each parser's input. {@code -Dfuzz.rounds=N} runs it for longer. */
class FuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 5_000);

  private final Random random = new Random(1);

  @Test
  void aMangledReceiptIsRefusedOrSaysTheSame() {
    Receipt original = Example.receipt();
    byte[] json = ReceiptJson.write(original);
    for (int i = 0; i < ROUNDS; i++) {
      byte[] mangled = Forgeries.mangled(json, random);
      try {
        assertThat(Example.VERIFIER.verify(mangled)).isEqualTo(original);
        assertThat(ReceiptJson.tree(mangled)).isEqualTo(Example.tree());
      } catch (VerificationException e) {
        assertThat(e.getMessage()).isNotBlank().doesNotContainPattern("\\p{Cc}");
      }
    }
  }

  @Test
  void whateverCanBeReadCanBeRendered() {
    fuzz(
        Example.JSON,
        text -> {
          Receipt receipt = ReceiptJson.read(text.getBytes(UTF_8));
          assertThat(ReceiptText.render(receipt)).doesNotContainPattern("[\\p{Cc}&&[^\n]]");
          assertThat(ReceiptHtml.render(receipt)).endsWith("</html>\n");
        });
  }

  @Test
  void mangledKeysAreRefusedOrAreTheSameKeys() {
    SigningKey cluster = SigningKey.generate("fuzz");
    Signer signer = cluster.newSigner("n1", 1);
    fuzz(Example.KEY, text -> assertThat(VerifierKey.parse(text)).hasToString(Example.KEY.strip()));
    fuzz(Example.KEY + "withdrawn " + signer.publicKey(), Verifier::parse);
    fuzz(
        cluster.secretText(),
        text -> assertThat(SigningKey.parse(text).secretText()).isEqualTo(cluster.secretText()));
    fuzz(
        signer.secretText(),
        text ->
            assertThat(Signer.parse(text).publicKey()).hasToString(signer.publicKey().toString()));
  }

  @Test
  void aMangledCheckpointIsRefusedOrReadExactly() {
    fuzz(
        Note.parse(Example.receipt().proof().checkpoint()).text(),
        text -> assertThat(Checkpoint.parse(text).text()).isEqualTo(text));
  }

  /** Any exception but the documented one fails the test. */
  private void fuzz(String original, Consumer<String> parser) {
    int refused = 0;
    for (int i = 0; i < ROUNDS; i++) {
      try {
        parser.accept(new String(Forgeries.mangled(original.getBytes(UTF_8), random), UTF_8));
      } catch (IllegalArgumentException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
