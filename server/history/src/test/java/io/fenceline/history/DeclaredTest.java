package io.fenceline.history;

import static io.fenceline.history.Script.SIGNER;
import static io.fenceline.history.Script.VERIFIER;
import static io.fenceline.history.Script.grant;
import static io.fenceline.history.Script.range;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.protocol.pb.Declaration;
import io.fenceline.receipt.Absent;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.VerificationException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Declarations are part of the registry's versions, and a receipt shows those that its version
 * lacks.
 */
class DeclaredTest extends Nodes {
  private final Script script = new Script();
  private final Incident incident = new Incident(script);

  @Test
  void eachReceiptKeepsWhatItsOwnVersionLackedThroughChurnErasAndASnapshot() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Long> lacking = new HashMap<>();
    int caches = 0;
    for (int step = 0; step < 1_000; step++) {
      if (step % 150 == 10) {
        caches = step % 300 == 10 ? random.nextInt(5, 15) : 0;
        incident.declare(
            caches == 0
                ? new Declaration.Builder[0]
                : new Declaration.Builder[] {kind("cache", caches)});
      }
      script.change(
          1,
          random.nextInt(3),
          script.members.keySet().stream().filter(_ -> random.nextInt(15) == 0).toList());
      lacking.put(
          sealedRevoke(),
          Math.max(
              0,
              caches
                  - script.members.values().stream()
                      .filter(m -> m.kind().equals("cache"))
                      .count()));
    }
    open("n1", script).save(temp.resolve("snapshot")).get();
    History history = open("n2");
    history.load(temp.resolve("snapshot"));

    assertThat(lacking.values()).contains(0L, 1L, 2L);
    for (var expected : lacking.entrySet()) {
      Absent absent = history.compact(expected.getKey()).orElseThrow().absent();
      assertThat(absent == null ? 0L : absent.components()).isEqualTo(expected.getValue());
    }
    assertThat(history.roster().declared()).hasSize(1);
    script.assertHeldBy(history, 20);
  }

  @Test
  void withNothingRegisteredTheReceiptSaysWhatShouldHaveBeen() throws Exception {
    incident.declare(
        IntStream.range(0, 40)
            .mapToObj(i -> kind("kind-" + i, 2))
            .toArray(Declaration.Builder[]::new));
    long id = sealedRevoke();
    History history = open("n1", script);

    assertThat(ReceiptText.render(history.compact(id).orElseThrow()))
        .contains("declared components are absent", "80.", "kind-31", "more in the full receipt")
        .doesNotContain("nothing to stop", "kind-32");
    assertThat(ReceiptText.render(history.full(id, SIGNER).orElseThrow())).contains("kind-39");
  }

  @Test
  void aComponentThatIsDeclaredByNameAndByKindIsNotSaidToBeTwo() throws Exception {
    // As release 0.4.0 recorded them. Such receipts must never change.
    incident.declare(
        false, kind("cache", 1), Declaration.newBuilder().setName("the-cache").setCount(1));
    long id = sealedRevoke();
    Receipt receipt = open("n1", script).full(id, SIGNER).orElseThrow();
    Files.write(temp.resolve("r.json"), ReceiptJson.write(receipt));

    assertThat(ReceiptText.render(receipt).replaceAll("\\s+", " ")).contains("speak for: up to 2.");
    assertThat(SecondVerifier.run(temp, "r.json")).contains("declared components absent: up to 2");
  }

  @Test
  void norIsItCountedTwiceInTheSignedNumber() throws Exception {
    incident.declare(kind("cache", 1), Declaration.newBuilder().setName("the-cache").setCount(1));
    long id = sealedRevoke();
    Receipt receipt = open("n1", script).full(id, SIGNER).orElseThrow();

    assertThat(receipt.absent())
        .extracting(Absent::components)
        .as("the signed number")
        .isEqualTo(1);
    String good = new String(ReceiptJson.write(receipt), UTF_8);
    Files.writeString(temp.resolve("r.json"), good);
    assertThat(VERIFIER.verify(good.getBytes(UTF_8))).isEqualTo(receipt);
    assertThat(ReceiptText.render(receipt).replaceAll("\\s+", " ")).contains("for: at least 1.");
    assertThat(SecondVerifier.run(temp, "r.json")).contains("components absent: at least 1");
    assertThatBothRefuse(good.replace("\"format\":4", "\"format\":2"));
    assertThatBothRefuse(
        good.replace("\"absent\":{\"components\":1", "\"absent\":{\"components\":2"));
  }

  @Test
  void neitherVerifierLetsAnAbsenceOrACaseBeChanged() throws Exception {
    script.change(1, 1, List.of());
    incident.declare(kind("cache", 2), Declaration.newBuilder().setName("worker-1").setCount(1));
    long id = sealedRevoke();
    Receipt receipt = open("n1", script).full(id, SIGNER).orElseThrow();
    String good = new String(ReceiptJson.write(receipt), UTF_8);
    Files.writeString(temp.resolve("r.json"), good);
    assertThat(SecondVerifier.run(temp, "r.json"))
        .contains("VERIFIED", "declared components absent: 1");

    String unlisted = good.replaceFirst("\"absent\":.*?]},", "");
    for (String forged :
        List.of(
            unlisted,
            unlisted.replaceFirst("\"declared\":\\[.*?],", ""),
            unlisted.replace("\"count\":2", "\"count\":1"),
            good.replace("\"registered\":1", "\"registered\":0"),
            good.replace("\"case\":\"c-1\",", ""),
            good.replace("c-1", "c-2"))) {
      assertThatBothRefuse(forged);
    }
  }

  private void assertThatBothRefuse(String forged) throws Exception {
    assertThatThrownBy(() -> VERIFIER.verify(forged.getBytes(UTF_8)))
        .isInstanceOf(VerificationException.class);
    Files.writeString(temp.resolve("r.json"), forged);
    assertThat(SecondVerifier.run(temp, "r.json")).startsWith("REFUSED");
  }

  private long sealedRevoke() {
    long id = incident.revoke("c-1", List.of(grant("ann", "diary")));
    script.seal(range(id, id));
    return id;
  }

  private static Declaration.Builder kind(String kind, int count) {
    return Declaration.newBuilder().setKind(kind).setCount(count);
  }
}
