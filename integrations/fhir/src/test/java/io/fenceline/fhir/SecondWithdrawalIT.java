package io.fenceline.fhir;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.GrantState;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One Consent is replaced by a second, and that by a third. An export is from between the two. */
class SecondWithdrawalIT extends OnePatient {

  @Test
  void anOlderExportSettlesNoHoldThatHasGainedALaterCause() {
    GrantState before = holdForBothWithdrawals();
    load(withdrawal(1), permit(2));
    assertThat(usable()).isEmpty();
    load(withdrawal(1), withdrawal(2), permit(3));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void theNewestExportRevokesIfNothingReplacesTheSecond() {
    holdForBothWithdrawals();
    load(withdrawal(1), withdrawal(2));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  void theNewestExportNeedNotHaveTheFirstConsent() {
    holdForBothWithdrawals();
    load(withdrawal(2));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderExportRevokesNoGrantThatAnEarlierPermitStillGave(boolean lacksAPage) {
    load(permit(1));
    GrantState before = state();
    if (lacksAPage) {
      loadIncomplete(withdrawal(2));
      assertThat(usable()).isEmpty();
      assertThat(butForHolds(state())).isEqualTo(before);
    } else {
      loadPart(withdrawal(2));
      assertThat(state()).isEqualTo(before);
    }
    load(withdrawal(1), permit(2));
    load(withdrawal(1), withdrawal(2), permit(3));
    assertThat(state()).as("a grant that was given at all times").isEqualTo(before);
  }

  @Test
  void norOneThatIsHeldForTwoUnstampedWithdrawalsOnOnePage() {
    load(unstamped(permit(1)));
    GrantState before = state();
    var page = Samples.page("Consent", 3, unstamped(withdrawal(1)));
    page.withArrayProperty("entry").addObject().set("resource", unstamped(withdrawal(2)));
    page.withArrayProperty("link").addObject().put("relation", "next").put("url", "?page=2");
    loadPart(page);
    assertThat(usable()).isEmpty();
    load(unstamped(withdrawal(1)), unstamped(permit(2)));
    load(unstamped(withdrawal(1)), unstamped(withdrawal(2)), unstamped(permit(3)));
    assertThat(state()).as("a grant that was given at all times").isEqualTo(before);
  }

  @Test
  void aWholeExportRevokesIfTheSecondHasBeenDeletedSince() {
    holdForBothWithdrawals();
    Load.exportedAt(client, Instant.now(), withdrawal(1));
    assertThat(state()).as("a grant that nothing gives").isEqualTo(new GrantState(1, null));
  }

  /** The second withdrawal was written on 3 March at 9:00, and the export lacks its Consent. */
  @ParameterizedTest
  @CsvSource({
    // Whether Consents have meta, the Bundle's timestamp and lastUpdated, --exported, the epoch
    "true,,,,0",
    "true,2026-03-02T12:00:00Z,,,0",
    "true,2026-03-03T09:00:30Z,,,0",
    "true,2026-03-04T00:00:00Z,,,1",
    "true,,2026-03-04T00:00:00Z,,1",
    "true,2026-03-04T00:00:00Z,2026-03-02T12:00:00Z,,0",
    "true,2099-01-01T00:00:00Z,,,0",
    "true,yesterday,,,0",
    "true,,,2026-03-02T12:00:00Z,0",
    "true,,,2026-03-04T00:00:00Z,1",
    "true,2026-03-02T12:00:00Z,,now,0",
    "false,,,,0",
    "false,2026-03-04T00:00:00Z,,,0",
    "false,,,2026-03-04T00:00:00Z,0",
    "false,now,,,0",
    "false,,,now,1"
  })
  void onlyAnExportThatBeganLaterShowsThatNothingReplacesAConsentWhichItLacks(
      boolean stamped, String timestamp, String lastUpdated, String exported, int epoch) {
    load(stamped ? permit(1) : unstamped(permit(1)));
    JsonNode first = stamped ? withdrawal(1) : unstamped(withdrawal(1));
    loadIncomplete(first);
    loadIncomplete(stamped ? withdrawal(2) : unstamped(withdrawal(2)));
    String now = Instant.now().toString();
    ObjectNode page = Samples.page("Consent", 1, first);
    if (timestamp != null) {
      page.put("timestamp", timestamp.replace("now", now));
    }
    if (lastUpdated != null) {
      page.putObject("meta").put("lastUpdated", lastUpdated);
    }
    Load load =
        exported == null
            ? loadPart(page)
            : Load.exportedAt(client, Instant.parse(exported.replace("now", now)), page);
    assertThat(state().epoch()).isEqualTo(epoch);
    assertThat(usable()).isEmpty();
    assertThat(load.notes).hasSize(1 - epoch).allMatch(note -> note.contains("--exported"));
  }

  @Test
  void anExportFromBetweenTwoIncompleteLoadsSettlesNothing() {
    load(unstamped(permit(1)));
    loadIncomplete(unstamped(withdrawal(1)));
    Instant between = Instant.now();
    loadIncomplete(unstamped(withdrawal(2)));
    Load.exportedAt(client, between, unstamped(withdrawal(1)));
    assertThat(state().epoch()).isZero();
    assertThat(usable()).isEmpty();
  }

  @Test
  void anExportThatStillHasTheSecondPermitIsOlderWhateverTimeItClaims() {
    holdForBothWithdrawals();
    Load.exportedAt(client, Instant.now(), withdrawal(1), permit(2));
    assertThat(state().epoch()).isZero();
    assertThat(usable()).isEmpty();
  }

  @Test
  void anOlderExportThatEndsAnotherGrantOfTheSameConsentProvesNothingByThat() {
    load(unstamped(permit(1)));
    GrantState before = state();
    loadIncomplete(consent("c1", dated(1), "/provision/class/0/code='Goal'"));
    load(unstamped(permit(1)));
    load(unstamped(permit(1)));
    load(unstamped(permit(2)));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void anExportCannotHaveBegunInTheFuture() {
    assertThatThrownBy(() -> Load.exportedAt(client, Instant.now().plusSeconds(60), permit(1)))
        .hasMessageContaining("in the future");
    assertThat(live()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPlainFileThatHadTheSecondWithdrawalCountsAsIncomplete(boolean deleted) {
    load(permit(1));
    GrantState before = state();
    loadPart(deleted ? deletion(2) : withdrawal(2));
    load(withdrawal(1), permit(2));
    assertThat(usable()).isEmpty();
    loadPart(permit(3));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDenialInAnOlderExportEndsNoGrantThatIsHeldForALaterWithdrawal(boolean lacksAPage) {
    load(permit(2));
    GrantState before = state();
    loadPart(lacksAPage ? firstOfTwo(withdrawal(2)) : withdrawal(2));
    load(consent("no", dated(1), meta(1, 1), "/provision={'type':'deny'}"));
    assertThat(usable()).isEmpty();
    load(withdrawal(2), permit(3));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDenialFromAfterTheGrantWasMadeNeedsNoProof(boolean lacksAPage) {
    load(unstamped(permit(1)));
    JsonNode withdrawal = unstamped(withdrawal(1));
    loadPart(lacksAPage ? firstOfTwo(withdrawal) : withdrawal);
    String later = "/dateTime='" + Instant.now().plusSeconds(1) + "'";
    load(consent("no", later, "/provision={'type':'deny'}"));
    assertThat(state().epoch()).isPositive();
    assertThat(state()).returns(null, GrantState::ticket).returns(null, GrantState::hold);
  }

  @Test
  void onceAnExportHasBeenShownToBeNewerItsSuccessorsNeedNoTime() {
    load(unstamped(permit(1)));
    loadIncomplete(unstamped(withdrawal(1)));
    Load.exportedAt(client, Instant.now(), consent("other", "/provision/class/0/code='Goal'"));
    load(unstamped(permit(2)));
    assertThat(usable()).contains(diary);
    load(unstamped(withdrawal(2)));
    assertThat(state()).isEqualTo(new GrantState(2, null));
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "3,true", "1,false", "3,false"})
  void aDeletionThatStatesNoTimeIsReplacedByAnyConsentFromBeforeItsLoad(int day, boolean stamped) {
    load(stamped ? permit(2) : unstamped(permit(2)));
    GrantState before = state();
    loadPart(deletion(2));
    assertThat(usable()).isEmpty();
    load(consent("next", dated(day)));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsOneThatAnEarlierReleaseHasHeld(boolean isFromBefore) {
    load(permit(2));
    GrantState before = state();
    loadPart(deletion(2));
    var records = new RecordStore<>(client, "Patient/", PatientRecord.class, PatientRecord.EMPTY);
    var stored = records.read(List.of(patient)).get(0);
    Doubts doubts = stored.value().doubts();
    List<Pause> undated = doubts.pauses().stream().map(one -> one.dated(Instant.EPOCH)).toList();
    assertThat(undated).hasSize(1);
    records.write(
        List.of(RecordStore.update(stored, stored.value().with(doubts.withPauses(undated)))));
    if (isFromBefore) {
      load(consent("next", dated(1)));
      assertThat(state()).isEqualTo(before);
    } else {
      load(consent("next", "/dateTime='" + Instant.now().plusSeconds(2) + "'"));
      assertThat(state().ticket()).isNotNull().isNotEqualTo(before.ticket());
    }
  }

  @Test
  void aConsentFromAfterThatLoadGetsANewTicket() {
    load(permit(2));
    String deleted = state().ticket();
    loadPart(deletion(2));
    load(consent("next", now(), written(1)));
    assertThat(state().ticket()).isNotNull().isNotEqualTo(deleted);
  }

  @Test
  void aWholeExportRevokesAlthoughItHasNothingOfThePatient() {
    load(permit(1));
    ObjectNode page = deletion(1);
    page.putArray("link").addObject().put("relation", "next").put("url", "?page=2");
    loadPart(page);
    ObjectNode others = consent("other");
    others.putObject("patient").put("reference", "Patient/not-" + patient);
    Load.exportedAt(client, Instant.now(), others);
    assertThat(state()).as("her only grant").isEqualTo(new GrantState(1, null));
  }

  private ObjectNode deletion(int day) {
    ObjectNode bundle = History.bundle(List.of());
    ObjectNode request = bundle.withArrayProperty("entry").addObject().putObject("request");
    request.put("method", "DELETE").put("url", "Consent/c" + day + patient + "/_history/2");
    return bundle;
  }

  private static JsonNode unstamped(JsonNode consent) {
    return ((ObjectNode) consent).without("meta");
  }

  private GrantState holdForBothWithdrawals() {
    load(permit(1));
    GrantState before = state();
    loadIncomplete(withdrawal(1));
    loadIncomplete(withdrawal(2));
    assertThat(usable()).isEmpty();
    assertThat(butForHolds(state())).isEqualTo(before);
    return before;
  }

  private JsonNode permit(int day) {
    return consent("c" + day, dated(day), meta(1, day));
  }

  private JsonNode withdrawal(int day) {
    return consent("c" + day, dated(day), meta(2, day + 1), "/status='inactive'");
  }

  private static String dated(int day) {
    return "/dateTime='2026-03-0" + day + "T09:00:00Z'";
  }

  private static String meta(int number, int day) {
    return "/meta={'versionId':'" + number + "','lastUpdated':'2026-03-0" + day + "T09:00:00Z'}";
  }

  private static void loadIncomplete(JsonNode resource) {
    loadPart(firstOfTwo(resource));
  }

  private static JsonNode firstOfTwo(JsonNode resource) {
    var page = Samples.page("Consent", 2, resource);
    page.withArrayProperty("link").addObject().put("relation", "next").put("url", "?page=2");
    return page;
  }
}
