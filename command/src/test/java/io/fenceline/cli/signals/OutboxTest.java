package io.fenceline.cli.signals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.nimbusds.jose.JWSObject;
import io.fenceline.client.Change;
import io.fenceline.client.Change.Kind;
import io.fenceline.client.ConfigFile;
import io.fenceline.client.Problem;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutboxTest {
  private static final String CLUSTER = "0123456789abcdef";
  private static final Receiver WARD = new Receiver("w", "ward", "w", "", false, null);

  @TempDir Path directory;
  private StateDirectory state;
  private Outbox outbox;

  @BeforeEach
  void open() throws IOException {
    state = new StateDirectory(directory);
    outbox = outboxOf(WARD);
  }

  @AfterEach
  void close() throws IOException {
    state.close();
  }

  @Test
  void aReceiversAppIsReadAsTheLogSpellsItOrIsRefused() throws IOException {
    assertThat(receiverOf("cafe\u0301").app()).isEqualTo("caf\u00e9");
    assertThatThrownBy(() -> receiverOf("ward ")).hasMessageContaining("white space");
  }

  private Receiver receiverOf(String app) throws IOException {
    Path file = directory.resolve("receiver.json");
    ConfigFile.write(file, Map.of("name", "w", "app", app, "audience", "w"));
    return ConfigFile.read(file, Receiver.KEYS, Receiver::of);
  }

  @Test
  void theCursorPassesNoEventThatIsNotAcknowledged() throws Exception {
    read(9, change(Kind.REVOKE, 1), change(Kind.END, 2), change(Kind.REVOKE, 3));
    outbox.settle(List.of(id(1), id(3), "unknown"), Map.of(id(2), "refused"));
    read(20);

    assertThat(state.cursor(WARD)).isEqualTo(CLUSTER + "-1");
    assertThat(offered()).containsExactly(id(2));
    outbox.settle(List.of(id(2)), Map.of());
    assertThat(state.cursor(WARD)).isEqualTo(CLUSTER + "-20");
  }

  @Test
  void onlyEventsWhoseOrderDoesNotMatterAreOfferedTogether() throws Exception {
    Change bar =
        new Change(
            Kind.REVOKE,
            6L,
            null,
            "ward",
            null,
            null,
            1,
            false,
            null,
            true,
            null,
            null,
            null,
            false);
    read(
        7,
        change(Kind.HOLD, 1),
        change(Kind.HOLD, 2),
        change(Kind.LIFT, 3),
        change(Kind.REVOKE, 4),
        change(Kind.END, 5),
        bar,
        change(Kind.REVOKE, 7));

    for (List<Integer> batch :
        List.of(List.of(1, 2), List.of(3), List.of(4, 5), List.of(6), List.of(7))) {
      assertThat(offered()).isEqualTo(batch.stream().map(OutboxTest::id).toList());
      outbox.settle(offered(), Map.of());
    }
  }

  @Test
  void onlyRevokesAndEndsLookLikeRevokes() {
    assertThat(Kind.values())
        .filteredOn(kind ->
            Signal.of(change(kind, 1), "ward", CLUSTER + "-1").type().equals(Signal.REVOKED))
        .containsExactly(Kind.REVOKE, Kind.END);
    assertThat(Kind.values())
        .extracting(kind -> Signal.of(change(kind, 1), "ward", CLUSTER + "-1").type())
        .hasSameElementsAs(Signal.typesFor(WARD));
  }

  @Test
  void aPatientWhoGrantedTheAppNothingIsNeverNamed() throws Exception {
    long afterGap = Receipt.IDS_SKIPPED_BY_RESTORE + 2;
    read(
        afterGap,
        ofStranger(Kind.REVOKE, 1),
        ofStranger(Kind.HOLD, 2),
        ofStranger(Kind.REVOKE, afterGap));

    assertThat(offered()).containsExactly(id(afterGap));
    assertThat(onlyPayload())
        .contains("urn:fenceline:event:unattributed")
        .doesNotContain("stranger");
  }

  @Test
  void aGapClosesTheLostHoldsAndThatOfTheRecoveryBefore() throws Exception {
    read(7, Change.gap(3L, null, null));

    assertThat(onlyPayload()).contains("\"closes\":3", "\"closes_after\":7");
  }

  private String onlyPayload() throws Exception {
    String token = Iterables.getOnlyElement(outbox.next(10, Duration.ZERO).tokens().values());
    return JWSObject.parse(token).getPayload().toString();
  }

  private static Change ofStranger(Kind kind, long id) {
    return new Change(
        kind, id, "stranger", "ward", null, null, 0, false, null, false, null, null, null, true);
  }

  @Test
  void anotherAppsEventIsNeverPassedOn() throws Exception {
    outbox = outboxOf(new Receiver("d", "diary", "d", "", false, null));
    read(1, change(Kind.REVOKE, 1));

    assertThat(outbox.next(10, Duration.ZERO).tokens()).isEmpty();
    assertThat(outbox.reading.isOn()).isTrue();
    assertThat(outbox.done()).isEmpty();
  }

  @Test
  void aReceiverOfRevokesAloneIsNotHeldUpByAHold() throws Exception {
    outbox = outboxOf(new Receiver("w", "ward", "w", "", true, null));
    read(2, change(Kind.HOLD, 1), change(Kind.REVOKE, 2));

    assertThat(offered()).containsExactly(id(2));
  }

  @Test
  void whatAStockReceiverCannotTakeIsListedBeforeItsCursorPasses() throws Exception {
    outbox = outboxOf(new Receiver("w", "ward", "w", "", true, null));
    Change ofApp =
        new Change(
            Kind.REVOKE,
            3L,
            null,
            "ward",
            null,
            null,
            9,
            false,
            null,
            false,
            null,
            null,
            null,
            false);
    Change old = Change.nameless(Kind.UNATTRIBUTED, 1L, null, null);
    Path untold = Files.createDirectory(directory.resolve("w.untold"));
    read(4, old, change(Kind.HOLD, 2), ofApp, change(Kind.REVOKE, 4));
    assertThat(outbox.done()).as("while they cannot be listed").isEmpty();
    Files.delete(untold);

    read(4, old, change(Kind.HOLD, 2), ofApp, change(Kind.REVOKE, 4));

    assertThat(Files.readAllLines(untold))
        .containsExactly(CLUSTER + "-1 unattributed", CLUSTER + "-2 hold", CLUSTER + "-3 revoke");
    assertThat(offered()).containsExactly(id(3), id(4));
  }

  @Test
  void aReceiverCountsAsToldOfNothingUntilItsAppIsKnownToExist() throws Exception {
    read(7);
    outbox = outboxOf(WARD);
    assertThat(outbox.done()).isEqualTo(CLUSTER + "-7");
    assertThat(state.cursor(WARD)).isEmpty();

    read(8, change(Kind.REVOKE, 8));
    outbox.settle(offered(), Map.of());
    outbox = outboxOf(WARD);
    read(9);

    assertThat(state.cursor(WARD)).isEqualTo(CLUSTER + "-9");
  }

  @Test
  void aFullWindowStopsTheReading() throws Exception {
    read(
        Outbox.PAGE,
        LongStream.rangeClosed(1, Outbox.PAGE)
            .mapToObj(id -> change(Kind.REVOKE, id))
            .toArray(Change[]::new));
    Thread reader =
        Thread.ofPlatform()
            .start(() -> {
              try {
                read(Outbox.PAGE + 1);
              } catch (InterruptedException e) {
                throw new AssertionError(e);
              }
            });
    Duration patience = Duration.ofMinutes(1);
    Wait.until("it waits", patience, () -> reader.getState() == Thread.State.WAITING);

    outbox.settle(List.of(id(1)), Map.of());
    assertThat(reader.join(patience)).isTrue();
  }

  @Test
  void aCursorFromAnUnknownHistoryGivesAGapAndThenEverything() throws Exception {
    read(5, change(Kind.REVOKE, 5));
    outbox.settle(offered(), Map.of());
    List<String> asked = new ArrayList<>();
    Follower follower =
        new Follower(
            outbox,
            after -> {
              asked.add(after);
              if (!after.isEmpty()) {
                throw Problem.Kind.GONE.because("the cursor is from another cluster");
              }
              return new Change.Page(List.of(change(Kind.REVOKE, 1)), CLUSTER + "-1", 0, false);
            });
    follower.step();
    follower.step();

    assertThat(asked).containsExactly(CLUSTER + "-5", "");
    assertThat(state.cursor(WARD)).isEqualTo(CLUSTER + "-5");
    assertThat(outbox.next(10, Duration.ZERO).tokens().values())
        .map(token -> JWSObject.parse(token).getPayload().toString())
        .singleElement()
        .asString()
        .contains("\"urn:fenceline:event:gap\":{\"cause\":\"unknown\"}");
    outbox.settle(offered(), Map.of());
    assertThat(offered()).containsExactly(id(1));
  }

  @Test
  void aReceiverCannotBeMovedToAnotherApp() {
    assertThatThrownBy(() -> outboxOf(new Receiver("w", "diary", "w", "", false, null)))
        .hasMessageContaining("followed another app");
  }

  @Test
  void aBadRegistrationIsRefusedByName() {
    Map.of(
            "'name':'../x','app':'a'", "'name' must",
            "'name':'x','app':''", "'app' must",
            "'name':'x','app':'a','after':'now'", "'after' must",
            "'name':'x','app':'a','push':'http://127.0.0.1/'", "'push' must be an https",
            "'name':'x','app':'a','authority':'a.pem'", "need 'push'",
            "'name':'x','app':'a'},{'audience':'b','name':'x','app':'b'", "two receivers")
        .forEach((fields, message) -> {
          String text =
              "{'version':1,'issuer':'https://127.0.0.1','receivers':[{'audience':'a',%s}]}"
                  .formatted(fields)
                  .replace('\'', '"');
          assertThatThrownBy(
                  () -> SignalsConfig.read(Files.writeString(directory.resolve("config"), text)))
              .hasMessageContaining(message);
        });
  }

  private Outbox outboxOf(Receiver receiver) throws IOException {
    return new Outbox(receiver, state.signer("https://127.0.0.1"), state);
  }

  private void read(long through, Change... events) throws InterruptedException {
    new Follower(outbox, _ -> new Change.Page(List.of(events), CLUSTER + "-" + through, 0, false))
        .step();
  }

  private List<String> offered() throws InterruptedException {
    return List.copyOf(outbox.next(10, Duration.ofMinutes(1)).tokens().keySet());
  }

  private static Change change(Kind kind, long id) {
    return new Change(
        kind, id, "p", "ward", null, null, 1, false, null, false, null, null, null, false);
  }

  private static String id(long receipt) {
    return "w." + CLUSTER + "-" + receipt;
  }
}
