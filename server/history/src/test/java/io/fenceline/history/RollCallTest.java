package io.fenceline.history;

import static io.fenceline.history.Script.SIGNER;
import static io.fenceline.history.Script.VERIFIER;
import static io.fenceline.history.Script.fence;
import static io.fenceline.history.Script.range;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.protocol.pb.Event;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.Counts;
import io.fenceline.receipt.ExpiredHost;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hosts 1 to 3 have two components each. Revokes 1 to 3 are accepted, and not yet sealed. */
class RollCallTest {
  @TempDir Path temp;
  private final Script script = new Script();
  private History history;

  @BeforeEach
  void start() throws Exception {
    history = History.open(temp.resolve("one"), "n1", Throwable::printStackTrace);
    for (int table = 1; table <= 3; table++) {
      script.change(table, 2, List.of());
    }
    script.revoke(Collections.nCopies(3, Script.grant("ann", "diary")));
    catchUp();
  }

  @AfterEach
  void stop() {
    history.close();
  }

  @Test
  void componentsThatWereNotAskedAreBlockedAndNeverAcknowledged() throws Exception {
    seal();

    Receipt receipt = verified(1);
    assertThat(receipt.format()).isEqualTo(2);
    assertThat(receipt.counts()).isEqualTo(new Counts(6, 0, 6, 0, 5));
    assertThat(receipt.fenced()).extracting(Component::cause).containsExactly(Cause.EXITED);
    assertThat(receipt.isAbridged()).isFalse();
    assertThat(receipt.components()).filteredOn(c -> c.cause() == Cause.BLOCKED_AT_HOST).hasSize(5);
    assertThat(history.compact(1)).contains(receipt.with(null, null));
  }

  @Test
  void theRollCallFollowsWithoutChangingTheReceiptAndOutlivesASnapshot() throws Exception {
    seal();
    Receipt before = history.compact(3).orElseThrow();
    CompletableFuture<Void> called = history.called(3);
    assertThat(history.rollCall(3, SIGNER)).isEmpty();
    assertThat(called).isNotDone();

    callTheRoll();
    called.get(10, TimeUnit.SECONDS);
    history.save(temp.resolve("snapshot")).get();
    history.close();
    history = History.open(temp.resolve("two"), "n2", Throwable::printStackTrace);
    history.load(temp.resolve("snapshot"));

    assertThat(history.compact(3)).contains(before);
    assertThat(verifiedRollCall(1).counts()).isEqualTo(new RollCall.Counts(6, 3, 3));
    RollCall third = verifiedRollCall(3);
    assertThat(third.counts()).isEqualTo(new RollCall.Counts(6, 2, 4));
    assertThat(third.silent())
        .extracting(Component::cause)
        .containsExactly(Cause.EXITED, Cause.BARRED);
    assertThat(third.silentHosts()).containsExactly(new ExpiredHost("host-3", 3, 2));
    assertThat(ReceiptText.render(before, third)).contains("All 6 stopped; 2 confirmed; 4 silent.");
  }

  @Test
  void aSilentHostsComponentsAreNamedAndEachRowSaysWhetherItAnswered() throws Exception {
    seal();
    callTheRoll();
    Receipt full = verified(3);
    RollCall call = verifiedRollCall(3);

    List<String> rows = ReceiptText.render(full, call).lines().toList();
    assertThat(rows).filteredOn(row -> row.contains("  answered  ")).hasSize(2);
    assertThat(rows)
        .filteredOn(row -> row.matches(".*  silent, with its host  .*host-3.*"))
        .hasSize(2);
    String exceptions = ReceiptText.renderExceptions(full, call);
    assertThat(exceptions).contains("silent: exited").doesNotContain("  answered  ");
    assertThat(full.components())
        .filteredOn(c -> c.host().equals("host-3"))
        .hasSize(2)
        .allMatch(c -> exceptions.contains("  " + c.name() + "  "));
  }

  @Test
  void bothVerifiersRefuseWhateverWasChanged() throws Exception {
    seal();
    callTheRoll();
    String receipt = new String(ReceiptJson.write(verified(3)), UTF_8);
    String call = new String(ReceiptJson.write(verifiedRollCall(3)), UTF_8);
    assertThat(secondVerifier(receipt, call))
        .startsWith("VERIFIED")
        .contains("2 confirmed; 4 silent");

    List<String> forgedCalls =
        List.of(
            changed(call, "\"confirmed\":2", "\"confirmed\":3"),
            changed(call, "\"silent_tables\":[3]", "\"silent_tables\":[]"),
            changed(call, "\"barred\"", "\"exited\""),
            changed(call, "\"after\":2", "\"after\":3"),
            changed(call, "\"host-3\"", "\"host-4\""),
            changed(call, "\"id\":3", "\"id\":3,\"note\":1"),
            new String(ReceiptJson.write(verifiedRollCall(1)), UTF_8));
    for (String forged : forgedCalls) {
      assertThatThrownBy(() -> VERIFIER.verifyRollCall(forged.getBytes(UTF_8), verified(3)))
          .isInstanceOf(VerificationException.class);
      assertThat(secondVerifier(receipt, forged)).startsWith("REFUSED");
    }
    List<String> forgedReceipts =
        List.of(
            changed(receipt, ",\"blocked_at_host\":true", ""),
            changed(receipt, "\"blocked_at_host\":true", "\"blocked_at_host\":false"),
            changed(receipt, "\"fenced\",\"cause\":\"blocked_at_host\"", "\"acknowledged\""),
            changed(receipt, "\"blocked\":5", "\"blocked\":4"),
            changed(receipt, "\"format\":2", "\"format\":1"));
    for (String forged : forgedReceipts) {
      assertThatThrownBy(() -> VERIFIER.verify(forged.getBytes(UTF_8)))
          .isInstanceOf(VerificationException.class);
      assertThat(secondVerifier(forged, call)).startsWith("REFUSED");
    }
  }

  @Test
  void aWaitForAnyOfSeveralReceiptsEndsWithTheFirstSeal() throws Exception {
    CompletableFuture<Void> run = history.anyCompletion(new TreeSet<>(List.of(1L, 2L, 3L)));
    CompletableFuture<Void> others = history.anyCompletion(new TreeSet<>(List.of(1L, 3L, 4L)));

    script.seal(range(2, 2));
    catchUp();

    run.get(10, TimeUnit.SECONDS);
    assertThat(others).isNotDone();
    assertThat(history.complete(List.of(1L, 2L, 3L, 4L)))
        .extracting(Receipt::id)
        .containsExactly(2L);
    script.seal(range(3, 3));
    catchUp();
    others.get(10, TimeUnit.SECONDS);
  }

  private void seal() throws Exception {
    script.seal(range(1, 3).setBlockedAtHost(true).addFenced(fence(1, 0, Cause.EXITED)));
    catchUp();
  }

  /** Component 1 has exited, 2 saw only revokes 1 and 2, and host 3 said nothing. */
  private void callTheRoll() throws Exception {
    var call = io.fenceline.protocol.pb.RollCall.newBuilder().setFirst(1).setLast(3);
    call.addSilent(fence(2, 2, Cause.BARRED))
        .addSilent(fence(1, 0, Cause.EXITED))
        .addSilentTables(3);
    script.events.add(
        Event.newBuilder().setNumber(script.events.size() + 1).setRollCall(call).build());
    catchUp();
  }

  private void catchUp() throws Exception {
    history.append(script.events);
    history.held(script.events.size()).get();
  }

  private Receipt verified(long id) throws VerificationException {
    return VERIFIER.verify(ReceiptJson.write(history.full(id, SIGNER).orElseThrow()));
  }

  private RollCall verifiedRollCall(long id) throws VerificationException {
    byte[] file = ReceiptJson.write(history.rollCall(id, SIGNER).orElseThrow());
    return VERIFIER.verifyRollCall(file, verified(id));
  }

  private static String changed(String json, String from, String to) {
    assertThat(json).contains(from);
    return json.replace(from, to);
  }

  private String secondVerifier(String receipt, String rollCall) throws IOException {
    Files.writeString(temp.resolve("r.json"), receipt);
    Files.writeString(temp.resolve("r.roll-call"), rollCall);
    return SecondVerifier.run(temp, "r.json");
  }
}
