package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A part of an export, a wrong clock, a second name or passing time frees nothing and loses
 * nothing.
 */
class IncompleteKnowledgeIT extends OnePatient {
  private static final String DENY = "/provision={'type':'deny'}";
  private static final String INACTIVE = "/status='inactive'";
  private static final String OPEN = "/provision/period";
  private static final String GOALS = "/provision/class/0/code='Goal'";
  private static final String PURPOSE = "/provision/purpose=[{'code':'HMARKT'}]";
  private static final String V1 = "/meta={'versionId':'1','lastUpdated':'2026-03-01T09:00:01Z'}";
  private static final Instant END = Instant.parse("2035-01-01T00:00:00Z");

  private final Target portals = new Target(patient, "diary", "patient/Observation.rs");

  @ParameterizedTest
  @CsvSource({
    "Consent,200",
    "Consent?ct=9,1",
    "Consent?_count=9&status=inactive,1",
    "Consent/a/_history,1",
    "Consent/_history?_since=2026,1",
    "Consent?_offset=20,1"
  })
  void aPartOfAnExportCostsNoTicket(String link, int total) {
    load(consent("a", V1));
    GrantState before = state();
    loadPart(Samples.page(link, total, consent("a", written(2), INACTIVE)));
    assertThat(usable()).isEmpty();
    loadPart(consent("b", V1));
    assertThat(state()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Consent", "Consent?_count=50&patient=1", "Consent/_history", "_history"})
  void aWholeSearchStillRevokesAtOnce(String link) {
    load(consent("a", V1));
    loadPart(Samples.page(link, 1, consent("a", written(2), INACTIVE)));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGrantWaitsForItsMissingPageWhateverElseIsLoaded(boolean replaced) {
    load(consent("a", V1));
    GrantState before = state();
    JsonNode withdrawal = consent("a", written(2), INACTIVE);
    load(firstOfTwoPages(withdrawal));
    loadPart(consent("c", V1, GOALS));
    load(consent("c", V1, GOALS));
    assertThat(usable()).doesNotContain(diary);
    load(withdrawal, replaced ? consent("b", V1) : consent("c", V1, GOALS));
    assertThat(state()).isEqualTo(replaced ? before : new GrantState(1, null));
  }

  @Test
  void aDenialIsLiftedOnlyOnceNoPageIsMissing() {
    load(consent("yes", V1), consent("no", V1, DENY));
    JsonNode closed = consent("no", written(2), DENY, INACTIVE);
    assertThat(load(firstOfTwoPages(closed)).notes)
        .anyMatch(note -> note.contains("page is missing"));
    load(consent("yes", V1));
    assertThat(live()).isEmpty();
    load(closed);
    assertThat(usable()).containsExactly(diary);
  }

  @Test
  void aStampThatIsAheadEndsOnlyWhatItsVersionLeavesOut() {
    load(consent("a", V1));
    GrantState before = state();
    assertThat(load(consent("a", ahead(2))).notes).hasSize(1);
    assertThat(state()).isEqualTo(before);
    load(consent("a", ahead(3), GOALS));
    assertThat(live()).isEmpty();
  }

  @Test
  void aReplacementWhoseStampIsAheadKeepsTheTicket() {
    load(consent("a", V1));
    GrantState before = state();
    load(consent("a", ahead(2), INACTIVE), consent("b", ahead(1)));
    assertThat(usable()).isEmpty();
    load(consent("b", written(1)));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void whatOnlyAnExceptionSparesEndsWithIt() {
    grant(portals);
    load(consent("old", V1));
    load(consent("out", now(), written(1), Samples.OPT_OUT, until(END)));
    assertThat(Load.live(client, List.of(patient)))
        .containsEntry(diary, END)
        .containsEntry(portals, END);
    load(consent("out", written(2), "/status='draft'"));
    assertThat(Load.live(client, List.of(patient)).values()).containsExactly(END, END);
  }

  @Test
  void aSparedGrantFollowsARenewalAndGetsItsOwnEndBack() {
    Instant own = END.plusSeconds(200);
    GrantState made = await(client.grantState(new Grant(portals, 0).until(own)));
    String dated = now();
    load(consent("out", dated, written(1), Samples.OPT_OUT, until(END)));
    load(consent("out", dated, written(2), Samples.OPT_OUT, until(END.plusSeconds(100))));
    assertThat(await(client.lookUp(portals)).ends()).isEqualTo(END.plusSeconds(100));
    load(consent("out", dated, written(3), Samples.OPT_OUT, OPEN));
    assertThat(await(client.lookUp(portals))).isEqualTo(made);
  }

  @Test
  void anOptOutIsNoNewDenialOnceItsExceptionHasRunOut() {
    JsonNode optOut = consent("out", V1, Samples.OPT_OUT, until(Instant.now().plusSeconds(3)));
    load(optOut);
    Target coach = new Target(patient, "coach", "labs");
    grant(coach);
    Awaitility.await()
        .until(() ->
            state().ticket() == null
                && !Instant.now()
                    .isBefore(Instant.parse(optOut.at("/provision/period/end").asText())));
    load(optOut);
    assertThat(usable()).containsExactly(coach);
    Load.overruling(client, optOut);
    assertThat(usable()).containsExactly(coach);
  }

  @ParameterizedTest
  @CsvSource({"Diary,read", "Organization/diary,read", "diary,rs"})
  void aWithdrawalNamesAGrantThatIsSpeltAlike(String app, String rights) {
    grant(new Target(patient, app, "patient/Observation." + rights));
    JsonNode withdrawal = consent("a", written(2), INACTIVE);
    for (int run = 0; run < 2; run++) {
      assertThat(load(withdrawal).notes).singleElement().asString().contains("STAYS LIVE");
    }
  }

  @Test
  void aWithdrawalReachesItsAppsOtherNameUnlessItIsReplaced() {
    Target other = new Target(patient, "Organization/7", diary.scope());
    GrantState made = grant(other);
    loadPart(consent("a", written(2), Samples.BOTH_NAMES, INACTIVE));
    assertThat(usable()).isEmpty();
    loadPart(consent("b", V1, Samples.BOTH_NAMES));
    assertThat(await(client.lookUp(other))).isEqualTo(made);
    load(consent("b", written(2), Samples.BOTH_NAMES, INACTIVE));
    assertThat(live()).isEmpty();
  }

  @Test
  void aNewIdentifierEndsNoGrantUnderTheReferenceThatIsStillPermitted() {
    Target other = new Target(patient, "Organization/7", diary.scope());
    GrantState made = grant(other);
    load(consent("a", written(1), now(), Samples.BOTH_NAMES));
    load(
        consent(
            "a",
            written(2),
            now(),
            Samples.BOTH_NAMES,
            "/provision/actor/0/reference/identifier/value='diary2'"));
    assertThat(live()).hasSize(2).doesNotContain(diary);
    assertThat(await(client.lookUp(other))).isEqualTo(made);
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawal", "denial", "withdrawal, out of order"})
  void aConsentThatWasEnteredInErrorLinksNoTwoApps(String how) {
    Target other = new Target(patient, "Organization/7", diary.scope());
    GrantState made = grant(other);
    JsonNode mistake = consent("a", written(1), now(), Samples.BOTH_NAMES);
    JsonNode struck = consent("a", written(2), Samples.BOTH_NAMES, "/status='entered-in-error'");
    (how.endsWith("order") ? List.of(struck, mistake) : List.of(mistake, struck))
        .forEach(OnePatient::load);
    load(consent("b", written(1), now()));
    assertThat(usable()).contains(diary);
    load(
        how.equals("denial")
            ? consent("b", written(2), now(), "/provision/type='deny'", OPEN, "/provision/class")
            : consent("b", written(2), INACTIVE));
    assertThat(live()).containsExactly(other);
    assertThat(await(client.lookUp(other))).isEqualTo(made);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "another"})
  void namesThatAValidVersionGivesTooStayLinked(String id) {
    grant(new Target(patient, "Organization/7", "labs"));
    load(
        consent("a", written(2), Samples.BOTH_NAMES, "/status='entered-in-error'"),
        consent(id, written(3), Samples.BOTH_NAMES, INACTIVE));
    load(consent("no", written(1), now(), "/provision/type='deny'", OPEN, "/provision/class"));
    assertThat(live()).isEmpty();
  }

  @Test
  void aRefusedDenialHoldsItsAppUnderBothNames() {
    load(consent("yes", V1, Samples.BOTH_NAMES));
    load(consent("no", now(), "/provision/type='deny'", OPEN, Samples.BY_REFERENCE, PURPOSE));
    assertThat(live()).containsExactly(diary);
    assertThat(usable()).isEmpty();
  }

  @Test
  void aRefusedWithdrawalHoldsOnlyWhatNoConsentGives() {
    grant(portals);
    load(consent("yes", V1, "/dateTime"), consent("a", written(2), INACTIVE, PURPOSE));
    assertThat(live()).hasSize(2);
    assertThat(usable()).containsExactly(diary);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsentThatARecoveryRemembersKeepsNoWithdrawnGrantUsable(boolean stands) {
    load(consent("one", V1), consent("two", V1));
    GrantState before = state();
    recover(client, patient);
    JsonNode narrowed = consent("two", written(2), GOALS);
    loadPart(narrowed);
    assertThat(usable()).doesNotContain(diary);
    load(narrowed, stands ? consent("one", V1) : narrowed);
    assertThat(state()).isEqualTo(stands ? before : new GrantState(1, null));
  }

  @Test
  void aConsentThatARecoveryRemembersKeepsItsEndUntilAWholeExportLacksIt() {
    load(consent("standing", V1, OPEN));
    GrantState before = state();
    recover(client, patient);
    JsonNode visit = consent("visit", now(), written(1), until(END));
    assertThat(loadPart(visit).notes).hasSize(1);
    assertThat(state()).isEqualTo(before);
    load(visit);
    assertThat(state().ends()).isEqualTo(END);
    loadPart(consent("visit", written(2), until(END.minusSeconds(1))));
    assertThat(state().ends()).isEqualTo(END.minusSeconds(1));
  }

  @Test
  void aNewDenialIsNamedIfItLosesToAPermitThatWasWrittenBeforeIt() {
    load(consent("yes", now(), written(1)));
    String slow = "/dateTime='" + Instant.now().minusSeconds(60) + "'";
    assertThat(load(consent("no", slow, written(1), DENY)).notes)
        .singleElement()
        .asString()
        .contains("STAYS LIVE");
  }

  @Test
  void anOptOutThatIsStampedAheadKeepsItsExceptionsTicket() {
    load(consent("a", written(1), Samples.OPT_OUT));
    String ticket = state().ticket();
    load(consent("a", aheadAs(2), Samples.OPT_OUT));
    assertThat(state().ticket()).isNotNull().isEqualTo(ticket);
  }

  @Test
  void aReplacementThatIsStampedAheadKeepsTheTicketUnderTheOtherName() {
    Target other = new Target(patient, "Organization/7", diary.scope());
    String ticket = grant(other).ticket();
    load(consent("a", written(1), Samples.BOTH_NAMES));
    load(
        consent("a", written(2), Samples.BOTH_NAMES, INACTIVE),
        consent("b", aheadAs(1), Samples.BOTH_NAMES));
    assertThat(await(client.lookUp(other)).ticket()).isEqualTo(ticket);
    assertThat(usable()).isEmpty();
  }

  @Test
  void aSearchByPostIsNoWholeExport() {
    load(consent("a", V1));
    loadPart(Samples.page("Consent/_search", 1, consent("a", written(2), INACTIVE)));
    assertThat(state().epoch()).isZero();
    assertThat(usable()).isEmpty();
  }

  @Test
  void theLatestOptOutSaysHowLongAGrantIsSpared() {
    Target spared = new Target(patient, diary.app(), "patient/Observation.rs");
    grant(spared);
    for (String year : List.of("2045", "2047")) {
      Instant end = Instant.parse(year + "-01-01T00:00:00Z");
      load(consent(year, now(), written(1), Samples.OPT_OUT, until(end)));
      assertThat(await(client.lookUp(spared)).ends()).isEqualTo(end);
    }
  }

  @Test
  void aRefusedWithdrawalHoldsNoGrantThatWasRevokedAndMadeAgainSince() {
    client.revoke(diary).await();
    grant(diary);
    load(
        consent(
            "a",
            "/meta={'versionId':'2','lastUpdated':'2020-02-01T00:00:00Z'}",
            INACTIVE,
            PURPOSE));
    assertThat(usable()).containsExactly(diary);
  }

  @Test
  void namesThatOnlyADenialGivesAreLinkedToo() {
    grant(new Target(patient, "Organization/7", diary.scope()));
    String deny = "/provision/type='deny'";
    load(consent("a", now(), written(1), deny, OPEN, GOALS, Samples.BOTH_NAMES));
    load(consent("b", now(), written(1), deny, OPEN));
    assertThat(live()).isEmpty();
  }

  @Test
  void aWholeExportRevokesWhatADeletionLeftHeldForAMissingPage() {
    load(consent("a", V1));
    var page = (ObjectNode) firstOfTwoPages(consent("b", V1, GOALS));
    page.withArrayProperty("entry")
        .addObject()
        .putObject("request")
        .put("method", "DELETE")
        .put("url", "Consent/a" + patient);
    loadPart(page);
    assertThat(usable()).doesNotContain(diary);
    Load.exportedAt(client, Instant.now(), consent("b", V1, GOALS));
    assertThat(live()).as("a deleted Consent's grants").doesNotContain(diary);
  }

  @Test
  void aDeletedConsentsGrantOutlastsAnExportFromBeforeThatConsent() {
    GrantState before = deleteOnAnIncompletePage();
    load(consent("b", V1, GOALS));
    assertThat(usable()).doesNotContain(diary);
    load(consent("b", V1, GOALS), consent("successor", V1));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void aDeletedConsentsGrantOutlastsAnExportThatStillHasThatConsent() {
    GrantState before = deleteOnAnIncompletePage();
    load(consent("a", V1), consent("b", V1, GOALS));
    load(consent("b", V1, GOALS), consent("successor", V1));
    assertThat(state()).as("a replaced Consent's grant").isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawal", "draft", "denial", "withdrawal in a file"})
  void anOlderExportSettlesNoHold(String how) {
    JsonNode[] older = {consent("former", V1, INACTIVE), consent("a", V1)};
    load(older);
    GrantState before = state();
    JsonNode taking = takingAway(how);
    loadPart(how.endsWith("file") ? taking : firstOfTwoPages(taking));
    load(older);
    load(older[0]);
    assertThat(state().epoch()).isEqualTo(before.epoch());
    assertThat(usable()).isEmpty();
    load(older[0], older[1], taking);
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  void aLaterWithdrawalSettlesTheHoldForAnEarlierOne() {
    load(consent("a", V1));
    loadPart(firstOfTwoPages(consent("a", V1.replace("'1'", "'2'"), INACTIVE)));
    load(consent("successor", written(2), INACTIVE));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  void aHoldForADenialThatIsClosedLaterGivesWayToAWithdrawal() {
    load(consent("a", "/meta={'versionId':'1'}"));
    loadPart(firstOfTwoPages(takingAway("denial")));
    JsonNode withdrawal = consent("a", "/meta={'versionId':'2'}", INACTIVE);
    assertThat(load(withdrawal).notes).singleElement().asString().contains("STAYS HELD");
    assertThat(state().epoch()).isZero();
    assertThat(usable()).isEmpty();
    load(withdrawal, consent("no", written(2), DENY, INACTIVE));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawal", "draft", "denial"})
  void anOlderExportSettlesNoHoldOfAnEarlierRelease(String how) {
    JsonNode[] older = {consent("former", V1, INACTIVE), consent("a", V1)};
    load(older);
    JsonNode taking = takingAway(how);
    loadPart(firstOfTwoPages(taking));
    forgetWhatTheHoldsAreFor();
    load(older);
    assertThat(state().epoch()).isZero();
    assertThat(usable()).isEmpty();
    load(older[0], older[1], taking);
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  void norDoesOneWhoseConsentsHaveNoTimeOfWriting() {
    String first = "/meta={'versionId':'1'}";
    JsonNode[] older = {consent("0-former", first, INACTIVE), consent("a", first)};
    load(older);
    loadPart(firstOfTwoPages(consent("a", "/meta={'versionId':'2'}", INACTIVE)));
    forgetWhatTheHoldsAreFor();
    load(older);
    assertThat(state().epoch()).as("the held grant's epoch").isZero();
  }

  @Test
  void aHoldOfAnEarlierReleaseCountsFromWhenThisOneFirstSeesIt() {
    deleteOnAnIncompletePage();
    forgetWhatTheHoldsAreFor();
    Load.exportedAt(client, Instant.now(), consent("b", V1, GOALS));
    assertThat(state().epoch()).isZero();
    Load.exportedAt(client, Instant.now(), consent("b", V1, GOALS));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  /** Leaves the patient's record as release 0.5.0 writes it. */
  private void forgetWhatTheHoldsAreFor() {
    var records = new RecordStore<>(client, "Patient/", PatientRecord.class, PatientRecord.EMPTY);
    var stored = records.read(List.of(patient)).get(0);
    Doubts doubts = stored.value().doubts();
    List<Pause> nameless =
        doubts.pauses().stream()
            .map(one ->
                new Pause(
                    one.kind(),
                    one.grant(),
                    one.epoch(),
                    "",
                    Instant.EPOCH,
                    one.key(),
                    one.stage()))
            .toList();
    assertThat(nameless).hasSize(1);
    PatientRecord unmarked = stored.value().fromAPart(stored.value().consents().keySet(), false);
    records.write(List.of(RecordStore.update(stored, unmarked.with(doubts.withPauses(nameless)))));
  }

  private JsonNode takingAway(String how) {
    return switch (how) {
      case "draft" -> consent("a", written(2), "/status='draft'");
      case "denial" -> consent("no", now(), written(1), DENY);
      default -> consent("a", written(2), INACTIVE);
    };
  }

  private GrantState deleteOnAnIncompletePage() {
    load(consent("a", V1), consent("b", V1, GOALS));
    GrantState before = state();
    var page = (ObjectNode) firstOfTwoPages(consent("b", V1, GOALS));
    page.withArrayProperty("entry")
        .addObject()
        .putObject("request")
        .put("method", "DELETE")
        .put("url", "Consent/a" + patient + "/_history/2");
    loadPart(page);
    return before;
  }

  private static String aheadAs(int number) {
    return "/meta={'versionId':'%d','lastUpdated':'%s'}"
        .formatted(number, Instant.now().plusSeconds(3_600));
  }

  private static JsonNode firstOfTwoPages(JsonNode resource) {
    var page = Samples.page("Consent", 2, resource);
    page.withArrayProperty("link").addObject().put("relation", "next").put("url", "?page=2");
    return page;
  }

  private static String until(Instant end) {
    return "/provision/period/end='" + end + "'";
  }

  private static String ahead(int number) {
    return "/meta={'versionId':'%d','lastUpdated':'%s'}"
        .formatted(number, Instant.now().plusSeconds(600));
  }
}
