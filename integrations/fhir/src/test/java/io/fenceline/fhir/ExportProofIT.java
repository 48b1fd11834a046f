package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.ConsentBatch.Option;
import io.fenceline.harness.KnownBug;
import io.fenceline.receipt.Target;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an export proves by what it has, and by what it lacks. Days count from 1 March. */
class ExportProofIT extends OnePatient {
  private static final GrantState REVOKED = new GrantState(1, null);
  private static final String GOALS = "/provision/class/0/code='Goal'";
  private static final String OTHER_REFERENCE =
      "/provision/actor/0/reference/reference='Organization/8'";

  @ParameterizedTest
  @ValueSource(strings = {"repeats an entry", "began earlier", "has no time"})
  void aSearchThatRanWhileAConsentWasReplacedCostsNoTicket(String how) {
    load(permit(1));
    GrantState before = state();
    JsonNode other = consent("other", dated(1), meta(1, 1), GOALS);
    ObjectNode first = link(Samples.page("Consent", 2, other), "next", "Consent?page=2");
    ObjectNode second =
        link(Samples.page("Consent?page=2", 2, withdrawal(1)), "previous", "Consent");
    if (how.equals("repeats an entry")) {
      second.put("total", 3).withArrayProperty("entry").addObject().set("resource", other);
    }
    if (!how.equals("has no time")) {
      String began = day(how.equals("began earlier") ? 2 : 3).minusSeconds(10).toString();
      first.put("timestamp", began);
      second.put("timestamp", began);
    }
    for (int run = 0; run < 2; run++) {
      loadPart(first, second);
      assertThat(usable()).doesNotContain(diary);
    }
    load(permit(1), other);
    load(withdrawal(1), permit(2), other);
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void aWithdrawalDuringAnExportIsRevokedByTheNextOne() {
    load(permit(1));
    Load.exportedAt(client, day(2).minusSeconds(10), withdrawal(1));
    assertThat(state().epoch()).isZero();
    assertThat(usable()).isEmpty();
    Load.exportedAt(client, day(3), withdrawal(1));
    assertThat(state()).isEqualTo(REVOKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSearchForOnePatientRevokesNothingOfAnother(boolean saidToBeWhole) {
    load(permit(1));
    GrantState before = state();
    ObjectNode moved = consent("c1", dated(1), meta(2, 2));
    moved.putObject("patient").put("reference", "Patient/not-" + patient);
    Load.with(
        client,
        saidToBeWhole ? Set.of(Option.WHOLE) : Set.of(),
        Samples.page("Consent?patient=not-" + patient, 1, moved));
    assertThat(usable()).isEmpty();
    loadPart(Samples.page("Consent?patient=" + patient, 1, permit(2)));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWithdrawalBesideAVanishedConsentStopsAccessAndTheNextExportRevokes(boolean timed) {
    export(timed, 1, permit(1));
    export(timed, 2, permit(2));
    for (int run = 0; run < 2; run++) {
      assertThat(export(timed, 3, withdrawal(2)).notes).contains(Absences.MISSED);
      assertThat(usable()).isEmpty();
      assertThat(state().epoch()).isZero();
    }
    export(timed, 1, permit(1));
    assertThat(usable()).as("after an old export").isEmpty();
    export(true, 4, withdrawal(2));
    assertThat(state()).isEqualTo(REVOKED);
    export(timed, 1, permit(1));
    assertThat(state()).isEqualTo(REVOKED);
  }

  @Test
  void aConsentThatExportsSkipKeepsItsTicket() {
    export(true, 2, withdrawal(1), permit(2));
    GrantState before = state();
    for (int day = 3; day < 6; day++) {
      export(true, day, withdrawal(1));
      assertThat(usable()).isEmpty();
    }
    export(true, 6, withdrawal(1), permit(2));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOperatorDecidesAboutAConsentThatHasOnlyVanished(boolean stands) {
    export(true, 1, permit(1));
    GrantState before = state();
    JsonNode other = consent("other", dated(2), meta(1, 2), GOALS);
    export(true, 2, other);
    assertThat(usable()).doesNotContain(diary);
    Load.with(client, Set.of(stands ? Option.RELEASE : Option.OVERRULE), other);
    export(true, 3, other);
    assertThat(state()).isEqualTo(stands ? before : REVOKED);
  }

  @Test
  void aVanishedConsentLetsNoGrantOutlastItsShorterSuccessor() {
    Instant end = Instant.parse("2035-01-01T00:00:00Z");
    JsonNode shorter = consent("c2", dated(2), meta(1, 2), "/provision/period/end='" + end + "'");
    export(true, 1, permit(1));
    export(true, 2, shorter);
    assertThat(usable()).isEmpty();
    Load.overruling(client, shorter);
    assertThat(usable()).containsExactly(diary);
    assertThat(state().ends()).isEqualTo(end);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherTenantsExportSettlesNoHold(boolean sworn) {
    load(permit(1));
    GrantState before = state();
    loadPart(withdrawal(1));
    ObjectNode others = consent("north", dated(4), meta(1, 4));
    others.putObject("patient").put("reference", "Patient/not-" + patient);
    if (sworn) {
      Load.exportedAt(client, day(5), others);
    } else {
      loadPart(Samples.page("north/Consent", 1, others).put("timestamp", day(5).toString()));
    }
    load(withdrawal(1), permit(2));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void aPermitThatAWholeExportLackedIsNamedUntilANewerOneHasIt() {
    load(permit(1));
    load(withdrawal(1));
    JsonNode older = consent("older", dated(1), meta(1, 1));
    assertThat(load(older).notes).contains(Absences.GONE);
    assertThat(state()).isEqualTo(REVOKED);
    load(withdrawal(1), older);
    assertThat(usable()).containsExactly(diary);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 70})
  void anExportWithALaterStampMustBeginAMinuteAfterTheWithdrawal(int seconds) {
    load(permit(1));
    loadPart(withdrawal(1));
    Load.exportedAt(
        client, day(2).plusSeconds(seconds), consent("other", dated(3), meta(1, 3), GOALS));
    assertThat(state().epoch()).isEqualTo(seconds > 60 ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 15})
  void aBundlesOwnTimeSettlesAnUnstampedWithdrawalOnlyLongAfterItsLoad(int hours) {
    load(consent("a"));
    loadPart(
        link(
            Samples.page("Consent", 2, consent("a", "/status='inactive'")),
            "next",
            "Consent?page=2"));
    var records = PatientRecord.store(client);
    var stored = records.read(List.of(patient)).get(0);
    Instant loaded = Instant.now().minus(Duration.ofHours(hours));
    Doubts doubts = stored.value().doubts();
    List<Pause> earlier = doubts.pauses().stream().map(one -> one.dated(loaded)).toList();
    records.write(
        List.of(RecordStore.update(stored, stored.value().with(doubts.withPauses(earlier)))));
    loadPart(
        Samples.page("Consent", 1, consent("other", GOALS))
            .put("timestamp", Instant.now().toString()));
    assertThat(state().epoch()).isEqualTo(hours > 14 ? 1 : 0);
  }

  @Test
  void aPatientCanConsentAnewWhileHerConsentIsMissed() {
    export(true, 1, permit(1));
    export(true, 3, withdrawal(2));
    loadPart(consent("anew", now(), written(1)));
    assertThat(usable()).containsExactly(diary);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderExportGivesNoWithdrawnGrantAgainByAConsentThatWasDeleted(boolean timed) {
    export(timed, 1, permit(1));
    export(timed, 4, withdrawal(1), withdrawal(3));
    assertThat(export(timed, 2, withdrawal(1), permit(2)).notes).contains(Absences.GONE);
    assertThat(state()).isEqualTo(REVOKED);
    export(timed, 5, withdrawal(1), withdrawal(3));
    assertThat(state()).isEqualTo(REVOKED);
    export(timed, 6, withdrawal(1), withdrawal(3), permit(2));
    assertThat(usable()).as("once a newer export has that Consent").containsExactly(diary);
  }

  @Test
  void aFastClockDoesNotMakeAnExportNewerThanAWithdrawal() {
    load(permit(1));
    GrantState before = state();
    String recently =
        "/meta={'versionId':'2','lastUpdated':'" + Instant.now().minusSeconds(200) + "'}";
    JsonNode closed = consent("c1", dated(1), recently, "/status='inactive'");
    loadPart(link(Samples.page("Consent", 2, closed), "next", "Consent?page=2"));
    Load.exportedAt(client, Instant.now(), consent("other", dated(1), meta(1, 1), GOALS));
    load(closed, permit(2));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void aWholeExportRevokesWhatAnUndatedDeletionInAPartLeftHeld() {
    load(permit(1));
    ObjectNode deletion = History.bundle(List.of());
    deletion
        .withArrayProperty("entry")
        .addObject()
        .putObject("request")
        .put("method", "DELETE")
        .put("url", "Consent/c1" + patient);
    loadPart(deletion);
    assertThat(state().epoch()).isZero();
    Load.exportedAt(client, Instant.now(), consent("other", GOALS));
    assertThat(state()).isEqualTo(REVOKED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawal", "denial", "withdrawal, of one name"})
  void aNameThatWasCorrectedOnlyHoldsTheOtherApp(String how) {
    Target coach = new Target(patient, "Organization/7", diary.scope());
    GrantState made = grant(coach);
    String named = how.endsWith("name") ? dated(1) : OTHER_REFERENCE;
    load(consent("a", written(1), Samples.BOTH_NAMES));
    load(consent("a", written(2), named));
    assertThat(usable()).containsExactlyInAnyOrder(coach, diary);
    JsonNode ending =
        how.equals("denial")
            ? consent("a", written(3), now(), named, "/provision/type='deny'", "/provision/period")
            : consent("a", written(3), named, "/status='inactive'");
    load(ending);
    load(ending);
    assertThat(usable()).isEmpty();
    Load.with(client, Set.of(Option.WHOLE, Option.RELEASE), ending);
    assertThat(await(client.lookUp(coach))).isEqualTo(made);
  }

  @ParameterizedTest
  @ValueSource(strings = {"with the last", "before the last", "before the first"})
  void replacementsThatNoLoadShowedActiveCostNoTicket(String when) {
    load(permit(1));
    GrantState before = state();
    if (when.equals("before the first")) {
      loadPart(withdrawal(3), withdrawal(2));
    }
    loadPart(withdrawal(1));
    if (when.equals("before the last")) {
      loadPart(withdrawal(3), withdrawal(2));
    }
    assertThat(usable()).isEmpty();
    loadPart(withdrawal(3), withdrawal(2), permit(4));
    assertThat(state()).isEqualTo(before);
  }

  /** The files are the same as those of a patient who withdrew, and consented anew the next day. */
  @Test
  @KnownBug(
      name = "unseen-replacement-costs-held-ticket",
      failsWith = "the ticket that never lapsed")
  void evenIfTheReplacementWasDeletedBeforeAnyLoadShowedIt() {
    load(permit(1));
    GrantState before = state();
    loadPart(withdrawal(1));
    load(withdrawal(1), permit(3));
    assertThat(state()).as("the ticket that never lapsed").isEqualTo(before);
  }

  @Test
  @KnownBug(name = "deleted-last-consent-stays-live", failsWith = "the deleted Consent's grant")
  void anExportWithNoTimeMissesAPatientsOnlyConsent() {
    JsonNode other = strangers("other", dated(1), meta(1, 1));
    load(permit(1), other);
    load(other, strangers("newer", dated(3), meta(1, 3)));
    assertThat(usable()).as("the deleted Consent's grant").isEmpty();
  }

  @Test
  void aWithdrawalBesideAMissingPageHoldsWhatOnlyAnOlderPermitGives() {
    load(permit(1));
    GrantState before = state();
    loadPart(link(Samples.page("Consent", 2, withdrawal(2)), "next", "Consent?page=2"));
    assertThat(usable()).isEmpty();
    load(permit(1));
    assertThat(usable()).as("after an older export").isEmpty();
    load(permit(1), withdrawal(2));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsentAfterTheEndOfAHeldChainGetsANewTicket(boolean isBroken) {
    load(permit(1));
    loadPart(withdrawal(1));
    if (!isBroken) {
      loadPart(withdrawal(2));
    }
    loadPart(withdrawal(4), permit(5));
    assertThat(state().epoch()).isEqualTo(1);
    assertThat(usable()).containsExactly(diary);
  }

  @Test
  void aLaterConsentBesideAMissingPageLeavesTheHoldToTheRest() {
    load(permit(1));
    GrantState before = state();
    loadPart(withdrawal(1));
    loadPart(link(Samples.page("Consent", 3, permit(3)), "next", "Consent?page=2"));
    assertThat(usable()).isEmpty();
    load(withdrawal(1), withdrawal(2), permit(3));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnseenConsentThatChangedDuringAnExportMayHaveBeenTheReplacement(boolean wasSeen) {
    ObjectNode first = strangers("c2", dated(2), meta(1, 2));
    load(wasSeen ? new JsonNode[] {permit(1), first} : new JsonNode[] {permit(1)});
    ObjectNode corrected = strangers("c2", dated(2), meta(2, 4));
    Load.exportedAt(client, day(3), withdrawal(1), corrected);
    assertThat(usable()).isEmpty();
    assertThat(state().epoch()).isEqualTo(wasSeen ? 1 : 0);
    Load.exportedAt(client, day(5), withdrawal(1), corrected);
    assertThat(state()).isEqualTo(REVOKED);
  }

  @Test
  void aWithdrawalDuringAnExportHoldsWhatAnOlderPermitInItGivesUntilTheNext() {
    load(permit(1));
    GrantState before = state();
    for (int run = 0; run < 2; run++) {
      Load.exportedAt(client, day(3).minusSeconds(10), permit(1), withdrawal(2));
      assertThat(usable()).isEmpty();
    }
    Load.exportedAt(client, day(4), permit(1), withdrawal(2));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPatientsOnlyConsentIsMissedByAnExportThatHasNothingOfHers(boolean wasDeleted) {
    JsonNode other = strangers("other", dated(1), meta(1, 1));
    load(permit(1), other);
    GrantState before = state();
    Load.exportedAt(client, day(1).minusSeconds(10), other);
    Load.exportedAt(client, day(2), strangers("tenant", dated(1), meta(1, 1)));
    assertThat(usable()).as("after an older export, and another tenant's").containsExactly(diary);
    assertThat(Load.exportedAt(client, day(2), other).holds)
        .anyMatch(one -> one.grant().equals(diary));
    Load.exportedAt(client, day(3), other);
    assertThat(usable()).isEmpty();
    assertThat(state().epoch()).isZero();
    if (wasDeleted) {
      client.revoke(diary).await();
      Load.exportedAt(client, day(1).plusSeconds(10), permit(1), other);
      assertThat(usable()).isEmpty();
    } else {
      Load.exportedAt(client, day(4), permit(1), other);
      assertThat(state()).isEqualTo(before);
      Load.exportedAt(client, day(5), other);
      assertThat(usable()).as("once it is missed again").isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 59})
  void anExportThatLacksMostPatientsHoldsNoneOfThem(int left) {
    List<JsonNode> all = new ArrayList<>();
    for (int i = 0; i < 120; i++) {
      all.add(strangers("n" + (1_000 + i), dated(1), meta(1, 1)));
    }
    load(all.toArray(JsonNode[]::new));
    Load load = Load.exportedAt(client, day(2), all.subList(0, left).toArray(JsonNode[]::new));
    assertThat(load.holds)
        .filteredOn(one -> one.grant().patient().endsWith(patient))
        .hasSize(left == 60 ? 60 : 0);
    assertThat(load.notes).isEqualTo(left == 60 ? List.of() : List.of(Roster.LACKS_MOST));
  }

  private ObjectNode strangers(String id, String... changes) {
    ObjectNode consent = consent(id, changes);
    consent.putObject("patient").put("reference", "Patient/" + id + patient);
    return consent;
  }

  /** Another patient's Consent is written on each day, as on any busy server. */
  private Load export(boolean timed, int day, JsonNode... consents) {
    ObjectNode bundle = History.bundle(List.of());
    ObjectNode others = consent("others" + day, dated(day), meta(1, day));
    others.putObject("patient").put("reference", "Patient/" + day + patient);
    bundle.withArrayProperty("entry").addObject().set("resource", others);
    for (JsonNode consent : consents) {
      bundle.withArrayProperty("entry").addObject().set("resource", consent);
    }
    return timed ? Load.exportedAt(client, day(day).plusSeconds(3_600), bundle) : load(bundle);
  }

  private JsonNode permit(int day) {
    return consent("c" + day, dated(day), meta(1, day));
  }

  /** It is written on the day after its permit. */
  private JsonNode withdrawal(int day) {
    return consent("c" + day, dated(day), meta(2, day + 1), "/status='inactive'");
  }

  private static ObjectNode link(ObjectNode page, String relation, String to) {
    page.withArrayProperty("link")
        .addObject()
        .put("relation", relation)
        .put("url", "https://fhir.example/R4/" + to);
    return page;
  }

  private static Instant day(int day) {
    return Instant.parse("2026-02-28T09:00:00Z").plus(Duration.ofDays(day));
  }

  private static String dated(int day) {
    return "/dateTime='" + day(day) + "'";
  }

  private static String meta(int number, int day) {
    return "/meta={'versionId':'" + number + "','lastUpdated':'" + day(day) + "'}";
  }
}
