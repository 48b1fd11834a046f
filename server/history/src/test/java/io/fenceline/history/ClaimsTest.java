package io.fenceline.history;

import static io.fenceline.history.Incident.BREACH;
import static io.fenceline.history.Script.SIGNER;
import static io.fenceline.history.Script.fence;
import static io.fenceline.history.Script.grant;
import static io.fenceline.history.Script.range;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.BundleText;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptHtml;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.ReceiptText;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The readable forms and the second verifier claim no more than the evidence shows. */
class ClaimsTest extends Nodes {
  private static final String WEAK = "not fully guarded";

  private final Script script = new Script();
  private final Incident incident = new Incident(script);

  @Test
  void everyFormNamesTheComponentsThatWereNotFullyGuarded() throws Exception {
    join("kernel-timer", "kernel-timer-observing", "kernel-timer-sinks-only", "receiver");
    join("self-reported", "receiver-gated");
    revoke();
    script.seal(range(1, 1).setBlockedAtHost(true));
    callTheRoll(RollCall.newBuilder());
    History history = open("n1");
    Bundle bundle = incident.export(history, BREACH);
    Receipt full = history.full(1, SIGNER).orElseThrow();

    for (String page :
        List.of(
            ReceiptText.render(full),
            ReceiptText.renderExceptions(full, null),
            ReceiptHtml.render(full),
            BundleText.render(bundle))) {
      assertThat(prose(page))
          .contains("only for guarded work", "4 components were " + WEAK)
          .containsSubsequence("worker-2", "observing", "worker-3", "no gate")
          .containsSubsequence("worker-4", "no gate", "worker-5", "trusted")
          .doesNotContain("No registered component read");
    }
    Files.write(temp.resolve("r.json"), ReceiptJson.write(full));
    Files.write(temp.resolve("b.bundle"), BundleFile.write(bundle));
    for (String file : List.of("r.json", "b.bundle")) {
      assertThat(SecondVerifier.run(temp, file))
          .startsWith("VERIFIED")
          .contains("guarded work", WEAK, "worker-2", "worker-3", "worker-4", "worker-5")
          .doesNotContain("worker-1", "worker-6");
    }
    assertThat(prose(ReceiptText.render(history.compact(1).orElseThrow())))
        .contains("only for guarded work", "does not show whether a component was observing");
  }

  @Test
  void theCompactFormShowsThatAComponentOnlyObserves() throws Exception {
    join("kernel-timer");
    revoke();
    join("kernel-timer-observing", "unencrypted-topic");
    revoke();
    script.seal(range(1, 2).setBlockedAtHost(true));
    History history = open("n1", script);
    Receipt compact = history.compact(2).orElseThrow();
    Receipt full = history.full(2, SIGNER).orElseThrow();
    String flag = "\"fully_guarded\":false";

    assertThat(List.of(compact, full.with(null, null), full.withoutNames()))
        .allSatisfy(each -> assertThat(jsonOf(each)).contains(flag));
    assertThat(prose(ReceiptText.render(compact))).contains(WEAK);
    assertThat(prose(ReceiptText.render(full))).contains("worker-3 (unencrypted topic)");
    assertThat(jsonOf(history.compact(1).orElseThrow())).doesNotContain("fully_guarded");
    assertThat(jsonOf(full)).as("what older verifiers get").doesNotContain("fully_guarded");
    byte[] forged = ("{\"fully_guarded\":true," + jsonOf(full).substring(1)).getBytes(UTF_8);
    assertThatThrownBy(() -> Script.VERIFIER.verify(forged)).hasMessageContaining("fully_guarded");
  }

  private static String jsonOf(Receipt receipt) {
    return new String(ReceiptJson.write(receipt), UTF_8);
  }

  @Test
  void aFleetWithTheDefaultsIsNotCalledWeak() throws Exception {
    join("kernel-timer");
    revoke();
    script.seal(range(1, 1).setBlockedAtHost(true));

    assertThat(prose(ReceiptText.render(open("n1", script).full(1, SIGNER).orElseThrow())))
        .contains("only for guarded work")
        .doesNotContain(WEAK, "observing");
  }

  @Test
  void aFrozenComponentsSilenceIsNotPutDownToItsHost() throws Exception {
    join("kernel-timer");
    revoke();
    script.seal(range(1, 1).setBlockedAtHost(true).addFenced(fence(1, 0, Cause.LEASE_EXPIRED)));
    callTheRoll(RollCall.newBuilder().addSilent(fence(1, 0, Cause.LEASE_EXPIRED)));
    History history = open("n1");
    Bundle bundle = incident.export(history, BREACH);
    Receipt full = history.full(1, SIGNER).orElseThrow();

    for (String page :
        List.of(
            ReceiptText.render(full, history.rollCall(1, SIGNER).orElseThrow()),
            BundleText.render(bundle))) {
      assertThat(prose(page))
          .contains("lease expired")
          .doesNotContain("with its host", "host silent", "No host reported");
    }
  }

  @Test
  void aSilentHostIsStillNamedAsTheCause() throws Exception {
    join("kernel-timer");
    revoke();
    script.seal(range(1, 1).setBlockedAtHost(true).addExpiredTables(1));
    callTheRoll(RollCall.newBuilder().addSilentTables(1));
    History history = open("n1");
    Bundle bundle = incident.export(history, BREACH);
    Receipt full = history.full(1, SIGNER).orElseThrow();

    assertThat(prose(ReceiptText.render(full, history.rollCall(1, SIGNER).orElseThrow())))
        .contains("silent, with its host", "No host reported");
    assertThat(BundleText.render(bundle)).contains("host silent");
  }

  @Test
  void aPendingReceiptDoesNotSayThatTheSilentHaveStopped() throws Exception {
    join("kernel-timer");
    revoke();
    callTheRoll(RollCall.newBuilder().addSilentTables(1));
    History history = open("n1", script);

    String page =
        ReceiptText.render(
            history.compact(1).orElseThrow(), history.rollCall(1, SIGNER).orElseThrow());

    assertThat(prose(page)).contains("pending").doesNotContain("has stopped", "Stopped, but");
  }

  private void join(String... enforcements) {
    for (String enforcement : enforcements) {
      script.enforcement = enforcement;
      script.change(1, 1, List.of());
    }
  }

  private void revoke() {
    incident.revoke("breach", List.of(grant("ann", "diary")));
  }

  private void callTheRoll(RollCall.Builder call) {
    incident.add(Event.newBuilder().setRollCall(call.setFirst(1).setLast(1)));
  }

  private static String prose(String page) {
    return page.replaceAll("\\s+", " ");
  }
}
