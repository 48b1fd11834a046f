package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Hold;
import io.fenceline.client.Targets;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.Limits;
import io.fenceline.receipt.Target;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a file takes away ends or is named, and what it only repeats changes nothing. */
class WithdrawnAccessIT extends OnePatient {
  private static final String DENY = "/provision={'type':'deny'}";
  private static final String INACTIVE = "/status='inactive'";
  private static final String OPEN = "/provision/period";
  private static final String ACTOR = "/provision/actor/0/reference=";
  private static final String V1 = "/meta={'versionId':'1','lastUpdated':'2026-03-01T09:00:01Z'}";
  private static final Instant END = Instant.parse("2035-01-01T00:00:00Z");
  private static final String ENDS = "/provision/period/end='2035-01-01T00:00:00Z'";

  @Test
  void anEarlierEndReachesAGrantThatWasMadeAgainAndAnUnchangedOneDoesNot() {
    load(consent("a", V1));
    GrantState again = revokeAndGrantAgain();
    assertThat(load(consent("a", written(2))).notes).isEmpty();
    assertThat(state()).isEqualTo(again);
    assertThat(load(consent("a", written(3), ENDS)).notes).isEmpty();
    assertThat(state()).isEqualTo(new GrantState(1, again.ticket(), END));
  }

  @ParameterizedTest
  @ValueSource(strings = {INACTIVE, ENDS, DENY})
  void aChangeWithoutMetaIsNamedBesideAGrantThatWasMadeAgainUntilItOverrules(String change) {
    load(consent("a", V1));
    GrantState again = revokeAndGrantAgain();
    for (int run = 0; run < 2; run++) {
      assertThat(load(consent("a", change)).notes).anyMatch(note -> note.contains("STAYS LIVE"));
    }
    assertThat(butForHolds(state())).isEqualTo(again);
    assertThat(usable()).hasSize(change.equals(ENDS) ? 1 : 0);
    Load.overruling(client, consent("a", change));
    assertThat(state()).isNotEqualTo(again).returns(null, GrantState::hold);
  }

  @Test
  void aNewerDraftEndsAGrantThatWasMadeAgain() {
    load(consent("a", V1));
    revokeAndGrantAgain();
    load(consent("a", written(2), "/status='draft'"));
    assertThat(live()).isEmpty();
  }

  @Test
  void aWithdrawalIsNewIfAVersionInTheSameRunGaveTheGrantAgain() {
    load(consent("a", V1, INACTIVE));
    grant(diary);
    load(consent("a", written(2)), consent("a", written(3), INACTIVE));
    assertThat(live()).isEmpty();
  }

  @Test
  void aWithdrawalAfterVersionsThatWereNeverLoadedIsNamedAndTheNextVersionIsNot() {
    load(consent("a", V1, INACTIVE));
    grant(diary);
    assertThat(load(consent("a", written(2), INACTIVE)).notes).isEmpty();
    assertThat(load(consent("a", written(4), INACTIVE)).notes).hasSize(1);
    assertThat(live()).containsExactly(diary);
  }

  @Test
  void aConsentThatHasRunOutEndsNoNewerGrantHoweverOftenItIsStoredAgain() {
    String soon = "/provision/period/end='" + Instant.now().plusSeconds(2) + "'";
    load(consent("a", V1, soon));
    Awaitility.await().until(() -> state().epoch() == 1);
    GrantState newer = grant(diary);
    JsonNode second = consent("a", written(2), soon);
    JsonNode third = consent("a", written(3), soon);
    for (JsonNode touched : List.of(second, second, third, second)) {
      assertThat(load(touched).notes).isEmpty();
      assertThat(state()).isEqualTo(newer);
    }
  }

  @Test
  void aDenialWithoutADateIsNotDecidedAgainWhenItIsStoredAgain() {
    load(consent("no", V1, DENY, "/dateTime"));
    load(consent("yes", "/dateTime='2026-06-01'"));
    GrantState newer = state();
    assertThat(load(consent("no", written(2), DENY, "/dateTime")).notes).isEmpty();
    assertThat(load(consent("no", written(4), DENY, "/dateTime")).notes).hasSize(1);
    assertThat(state()).isEqualTo(newer).extracting(GrantState::ticket).isNotNull();
  }

  @Test
  void aVersionThatTurnsIntoADenialUnderItsOldDateIsNamedBesideALaterPermit() {
    JsonNode later = consent("b", "/dateTime='2026-06-01'");
    load(consent("a", V1), later);
    assertThat(load(consent("a", written(2), DENY), later).notes)
        .singleElement()
        .asString()
        .contains("STAYS LIVE");
  }

  @Test
  void aDisputedEndIsNotDecidedByStoringItAgain() {
    GrantState made = grant(diary);
    assertThat(load(consent("a", V1)).notes).hasSize(1);
    JsonNode touched = consent("a", written(2));
    for (int run = 0; run < 2; run++) {
      assertThat(load(touched).notes).hasSize(1);
      assertThat(state()).isEqualTo(made);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSharedGrantTakesTheEndOfTheConsentThatRemainsOrIsNamed(boolean withMeta) {
    grant(diary);
    load(consent("open", V1, OPEN), consent("short", V1, ENDS));
    JsonNode withdrawal =
        withMeta ? consent("open", written(2), INACTIVE) : consent("open", INACTIVE);
    for (int run = 0; run < 2; run++) {
      assertThat(load(withdrawal, consent("short", V1, ENDS)).notes).hasSize(withMeta ? 0 : 1);
      assertThat(state().ends()).isEqualTo(withMeta ? END : null);
    }
  }

  @Test
  void aDenialCoversBothNamesOfAnAppEvenAfterThePermitThatGaveThemIsGone() {
    String both = ACTOR + "{'reference':'Organization/7','identifier':{'value':'diary'}}";
    JsonNode byReference = consent("b", V1, ACTOR + "{'reference':'Organization/7'}");
    load(consent("a", V1, both), byReference);
    assertThat(live()).hasSize(2);
    load(consent("no", now(), "/provision/type='deny'", OPEN, "/provision/class"));
    assertThat(live()).isEmpty();
    load(consent("a", written(2), both, INACTIVE), byReference);
    assertThat(live()).isEmpty();
  }

  @Test
  void aWithdrawalNamesItsGrantUnderThePatientsOtherSpelling() {
    grant(Targets.grant("Patient/" + patient, diary.app(), diary.scope()));
    assertThat(load(consent("a", written(2), INACTIVE)).notes)
        .singleElement()
        .asString()
        .contains("Patient/");
  }

  @Test
  void aHoldKeepsAConsentWaitingAndIsNoWithdrawalAndStopsNone() {
    long hold = client.hold(Targets.patient(patient), "case-9", "a doubt").join().id();
    assertThat(load(consent("a", V1)).notes).anyMatch(note -> note.contains("case-9"));
    assertThat(live()).isEmpty();
    client.lift(hold, "").join();
    assertThat(load(consent("a", V1)).notes).isEmpty();
    assertThat(state().ticket()).isNotNull();
    client.hold(Targets.patient(patient), "case-9", "again").join();
    load(consent("a", written(2), INACTIVE));
    assertThat(live()).isEmpty();
  }

  @Test
  void aRunThatFailsLeavesItsDoubtsToTheNext() {
    grant(Targets.grant(patient, "sleep-log", "labs"));
    JsonNode denial = consent("no", now(), "/provision/type='deny'", OPEN, "/provision/class");
    loadAndFail(denial);
    assertThat(load(denial).notes).singleElement().asString().contains("never granted");
    assertThat(load(denial).notes).isEmpty();
  }

  @Test
  void aDeletionThatLosesOnlyByItsNumberIsNamedUntilItOverrules() {
    load(consent("a", V1.replace("'1'", "'5'")));
    ObjectNode history = JsonNodeFactory.instance.objectNode().put("resourceType", "Bundle");
    ArrayNode entries = history.putArray("entry");
    String url = "Consent/a" + patient + "/_history/2";
    entries.addObject().putObject("request").put("method", "DELETE").put("url", url);
    entries.addObject().set("resource", consent("a", written(1)));
    assertThat(load(history).notes).singleElement().asString().contains("ENDS NOTHING");
    assertThat(Load.overruling(client, history).notes).isEmpty();
    assertThat(live()).isEmpty();
  }

  @Test
  void anOptOutKeepsOnlyTheGrantsThatRead() {
    for (String rights : List.of("write", "cruds", "*", "rs")) {
      grant(Targets.grant(patient, "diary", "patient/Observation." + rights));
    }
    String optOut =
        "/policyRule={'coding':[{'system':'http://terminology.hl7.org/CodeSystem/v3-ActCode','code':'OPTOUT'}]}";
    load(consent("a", now(), optOut));
    assertThat(live())
        .map(Target::scope)
        .containsExactlyInAnyOrder(diary.scope(), "patient/Observation.rs");
  }

  /** Each page is its links, as in "self next previous", with - for none. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2 -,9 - -",
        "1 2 -,8 9 -,9 - 8",
        "2 - 1",
        "1 2 -,2 3 1,4 - 3",
        "1 2 -,3 4 2,4 - 3",
        "1 2 -,3 - 2",
      })
  void anExportThatLacksAPageEndsNothing(String pages) {
    load(consent("a", V1));
    assertThat(load(pagesWithAWithdrawal(pages)).notes).isNotEmpty();
    assertThat(usable()).isEmpty();
    assertThat(live()).containsExactly(diary);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 - -",
        "1 2 -,2 - -",
        "1 2 -,b - a",
        "a 2 -,b 3 1,c - 2",
        "1 2 -,2 3 1,3 - 2,9 - -"
      })
  void wholeExportsEndTheGrant(String pages) {
    load(consent("a", V1));
    assertThat(loadPart(pagesWithAWithdrawal(pages)).notes).isEmpty();
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  void anExportWithFewerEntriesThanItsTotalEndsNothing() {
    load(consent("a", V1));
    JsonNode[] pages = pagesWithAWithdrawal("1 2 -,c - b");
    ((ObjectNode) pages[0]).put("total", 3);
    load(pages);
    assertThat(live()).containsExactly(diary);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neitherIncludedResourcesNorARepeatedPageMakeUpForAMissingPage(boolean included) {
    load(consent("a", V1));
    JsonNode[] pages = pagesWithAWithdrawal(included ? "1 2 -,c - b" : "1 2 -,c - b,c - b");
    ObjectNode first = ((ObjectNode) pages[0]).put("total", 3);
    if (included) {
      ObjectNode entry = first.withArrayProperty("entry").addObject();
      entry.putObject("search").put("mode", "include");
      entry.putObject("resource").put("resourceType", "Patient");
    }
    load(pages);
    assertThat(live()).containsExactly(diary);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPermitThatRacesAnothersWithdrawalEndsUpWithItsGrant(boolean whole) {
    load(consent("c0", V1));
    for (int round = 0; round < 200; round++) {
      JsonNode withdrawal = consent("c" + round, written(2), INACTIVE);
      JsonNode next = consent("c" + (round + 1), whole ? written(1) : V1);
      CompletableFuture<?> other =
          CompletableFuture.supplyAsync(() -> whole ? load(withdrawal) : loadPart(withdrawal));
      LockSupport.parkNanos(round % 40 * 500_000L);
      load(next);
      other.join();
      assertThat(usable()).as("round %d", round).containsExactly(diary);
    }
  }

  @Test
  void correctingAWithdrawalsDateEndsNoGrantThatWasMadeAfterThatDate() {
    load(consent("a", V1));
    load(consent("a", written(2), INACTIVE));
    GrantState newer = grant(diary);
    load(consent("a", written(3), INACTIVE, "/dateTime='2026-06-01T09:00:00Z'"));
    assertThat(butForHolds(state())).isEqualTo(newer);
    assertThat(usable()).isEmpty();
    load(consent("a", now(), written(4), INACTIVE));
    assertThat(live()).isEmpty();
  }

  @Test
  void closingAConsentThatHadRunOutIsNamedBesideALaterGrantAndEndsNothing() {
    String over = "/provision/period/end='2026-06-01T00:00:00Z'";
    load(consent("a", V1, over));
    GrantState newer = grant(diary);
    assertThat(load(consent("a", written(2), over, INACTIVE)).notes)
        .anyMatch(note -> note.contains("STAYS LIVE"));
    assertThat(state()).isEqualTo(newer);
  }

  @Test
  void aDenialThatIsFirstSeenInALaterVersionIsNamedIfItLosesByItsDate() {
    JsonNode permit = consent("b", "/dateTime='2026-06-01T09:00:00Z'");
    assertThat(load(permit, consent("a", written(2), DENY)).notes)
        .anyMatch(note -> note.contains("STAYS LIVE"));
  }

  @Test
  void aDenialThatIsRefusedStillStopsTheAccessThatItCovers() {
    load(consent("yes"));
    assertThat(load(consent("no", now(), DENY, "/provision/purpose=[{}]")).notes).hasSize(1);
    assertThat(usable()).as("grants under a refused denial").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawn", "deleted", "permitted later", "released", "lifted"})
  void aRefusedDenialHoldsOnlyWhatItMayCoverAndCostsNoTicket(String then) {
    Target other = Targets.grant(patient, "coach", "labs");
    grant(other);
    JsonNode lapsing = consent("no", V1, "/provision/type='deny'");
    load(lapsing);
    assertThat(load(consent("yes", V1)).holds).hasSize(1);
    GrantState held = state();
    assertThat(load(lapsing).holds).hasSize(1);
    assertThat(state()).isEqualTo(held);
    assertThat(usable()).containsExactly(other);
    switch (then) {
      case "withdrawn" -> load(consent("no", written(2), DENY, INACTIVE));
      case "deleted" -> {
        ObjectNode history = JsonNodeFactory.instance.objectNode().put("resourceType", "Bundle");
        ObjectNode request = history.putArray("entry").addObject().putObject("request");
        request.put("method", "DELETE").put("url", "Consent/no" + patient + "/_history/2");
        load(history);
      }
      case "permitted later" -> load(consent("later", now(), written(1)));
      case "released" -> Load.with(client, Set.of(ConsentBatch.Option.RELEASE), lapsing);
      default -> await(client.lift(Objects.requireNonNull(held.hold()).id(), ""));
    }
    assertThat(load(lapsing).holds).isEmpty();
    assertThat(state()).isEqualTo(butForHolds(held)).extracting(GrantState::ticket).isNotNull();
  }

  @Test
  void aDenialOfOneTypeHoldsAWiderGrantUntilThatIsReplaced() {
    Target wide = Targets.grant(patient, "diary", "patient/*.read");
    grant(wide);
    load(consent("no", now(), "/provision/type='deny'", OPEN));
    load(consent("unrelated", V1, INACTIVE));
    assertThat(live()).containsExactly(wide);
    assertThat(usable()).isEmpty();
    client.revoke(wide).await();
    assertThat(grant(wide).hold()).isNull();
  }

  @Test
  void afterARecoveryAnotherConsentOfThePatientEndsNoGrantAndAWithdrawalStillDoes() {
    load(consent("a", V1));
    GrantState before = state();
    var records = new RecordStore<>(client, "Patient/", PatientRecord.class, PatientRecord.EMPTY);
    var stored = records.read(List.of(patient)).get(0);
    records.write(List.of(RecordStore.update(stored, stored.value().afterRestore(Instant.now()))));
    load(consent("b", V1, "/provision/class/0/code='Goal'"));
    assertThat(state()).isEqualTo(before);
    load(consent("a", written(2), INACTIVE));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  void aBarStopsNoWithdrawalInTheSameFile() {
    load(consent("a", V1));
    await(client.revokeAndBar(patient, "case-7", "a breach", patient));
    JsonNode barred =
        consent(
            "b",
            ACTOR + "{'identifier':{'value':'" + patient + "'}}",
            "/dateTime='" + Instant.now().plusSeconds(1) + "'",
            "/meta={'lastUpdated':'" + Instant.now().plusSeconds(1) + "'}");
    Instant after = Instant.now().plusSeconds(1);
    Awaitility.await().forever().until(() -> Instant.now().isAfter(after));
    JsonNode goals = consent("c", V1, "/provision/class/0/code='Goal'");
    assertThat(load(barred, consent("a", written(2), INACTIVE), goals).notes)
        .singleElement()
        .asString()
        .contains("case-7");
    assertThat(live()).map(Target::scope).containsExactly("patient/Goal.read");
  }

  @Test
  void aWithdrawalWhoseHoldIsRefusedRevokes() {
    load(consent("a", V1));
    Target other = Targets.grant(patient, "coach", "labs");
    Stream.generate(
            () -> client.beginHold(other, "case-8", "to fill the room", "" + UUID.randomUUID()))
        .limit(1_000)
        .toList()
        .forEach(FencelineClient::await);
    for (int i = 0; i < Limits.CONNECTORS_HOLDS_PER_GRANT; i++) {
      await(client.beginHold(diary, Hold.IN_DOUBT, "to fill a kept place", patient + i));
    }
    assertThat(loadPart(consent("a", written(2), INACTIVE)).holds).isEmpty();
    assertThat(butForHolds(state())).isEqualTo(new GrantState(1, null));
    assertThat(await(client.holdsOf(patient)))
        .hasSize(1_000 + Limits.CONNECTORS_HOLDS_PER_GRANT)
        .allMatch(hold -> hold.reason().startsWith("to fill"));
  }

  @Test
  void aWithdrawalThatCannotBeOrderedStillStopsAccess() {
    grant(diary);
    assertThat(load(consent("a", INACTIVE)).notes).hasSize(1);
    assertThat(usable()).as("grants under a withdrawal").isEmpty();
    assertThat(state().epoch()).isZero();
  }

  @Test
  void aReplacementInALaterRunKeepsTheGrantsTickets() {
    load(consent("a", V1));
    GrantState before = state();
    for (int run = 0; run < 2; run++) {
      loadPart(consent("a", written(2), INACTIVE));
      assertThat(live()).isEmpty();
    }
    loadPart(consent("b", V1));
    assertThat(live()).containsExactly(diary);
    assertThat(state()).as("the replaced Consent's grant").isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a later consent", "a later version", "a denial", "the whole export", "a lift"})
  void nothingButAReplacementKeepsAWithdrawnGrantsTickets(String next) {
    load(consent("a", V1));
    JsonNode withdrawal = consent("a", written(2), INACTIVE);
    loadPart(withdrawal);
    switch (next) {
      case "a later consent" -> loadPart(consent("b", now(), written(1)));
      case "a later version" -> loadPart(consent("a", written(3)));
      case "a denial" -> loadPart(consent("no", now(), DENY));
      case "the whole export" -> load(withdrawal);
      default -> {
        await(client.lift(Objects.requireNonNull(state().hold()).id(), ""));
        loadPart(withdrawal);
      }
    }
    // A denial revokes the grant, and then its whole patient.
    int revokes = next.equals("a denial") ? 2 : 1;
    assertThat(state()).returns(revokes, GrantState::epoch).returns(null, GrantState::hold);
    assertThat(live()).hasSize(next.contains("later") ? 1 : 0);
  }

  @Test
  void aRestampedCopyThatWasNeverLoadedUndoesNoRevoke() throws InterruptedException {
    grant(diary);
    client.revoke(diary).await();
    Thread.sleep(500);
    JsonNode stamped = consent("old", now());
    for (int run = 0; run < 2; run++) {
      Load load = load(stamped);
      assertThat(live()).as("grants from a restamped copy").isEmpty();
      assertThat(load.notes).singleElement().asString().contains("meta.lastUpdated");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPermitThatIsShownToBeNewUndoesARevokeAndKeepsItsGrant(boolean byMeta)
      throws InterruptedException {
    client.revoke(diary).await();
    Thread.sleep(500);
    String dated = now();
    JsonNode bare = consent("new", dated);
    assertThat(load(bare).notes).hasSize(1);
    Load shown = byMeta ? load(consent("new", dated, written(1))) : Load.overruling(client, bare);
    assertThat(shown.notes).isEmpty();
    GrantState given = state();
    assertThat(load(bare).notes).isEmpty();
    assertThat(state()).isEqualTo(given).extracting(GrantState::ticket).isNotNull();
  }

  @Test
  void aHigherNumberStillUndoesARevokeIfItsFirstRunStoppedBeforeTheGrant() throws Exception {
    load(consent("a", "/meta={'versionId':'1'}"));
    client.revoke(diary).await();
    Thread.sleep(500);
    JsonNode second = consent("a", now(), "/meta={'versionId':'2'}");
    // A run says what it refuses once it has stored the record, and before it grants.
    JsonNode refused =
        consent("b", V1, "/provision/class/0/code='Goal'", "/provision/period/end='2020-01-01'");
    grant(Targets.grant(patient, "diary", "patient/Goal.read"));
    loadAndFail(second, refused);
    assertThat(state().ticket()).isNull();
    assertThat(load(second).notes).isEmpty();
    assertThat(state().ticket()).isNotNull();

    client.revoke(diary).await();
    Thread.sleep(500);
    load(consent("a", now(), "/meta={'versionId':'2'}"));
    assertThat(state().ticket()).as("after a restamped copy of that version").isNull();
  }

  @Test
  void aRestampedCopyThatWasNeverLoadedUndoesNoDenial() {
    load(consent("no", DENY));
    load(consent("old", now()));
    assertThat(usable()).as("grants from a restamped copy").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"before a denial", "after its own denial", "after its own withdrawal"})
  void aPermitThatWinsOnlyByItsDateIsHeldUntilItOverrules(String when) {
    JsonNode stamped = consent("a", now());
    if (when.startsWith("before")) {
      load(consent("b", V1), stamped);
      assertThat(load(consent("no", DENY)).holds).hasSize(1);
    } else {
      load(consent("a", when.endsWith("denial") ? DENY : INACTIVE));
    }
    for (int run = 0; run < 2; run++) {
      assertThat(load(stamped).holds).hasSize(1);
      assertThat(usable()).isEmpty();
    }
    GrantState held = state();
    Load.overruling(client, stamped);
    assertThat(load(consent("a", now())).holds).isEmpty();
    assertThat(state()).isEqualTo(butForHolds(held)).extracting(GrantState::ticket).isNotNull();
  }

  @Test
  @KnownBug(name = "new-consent-meets-held-withdrawal", failsWith = "a portal's new consent")
  void aPortalsConsentSoonAfterAWithdrawalIsGrantedAtItsFirstTry() {
    load(consent("a", V1));
    loadPart(consent("a", written(2), INACTIVE));
    assertThatCode(() -> grant(diary)).as("a portal's new consent").doesNotThrowAnyException();
  }

  @Test
  void oneThatNamesTheHoldWhichItsLookupShowedIsGrantedAndOutlastsThatWithdrawal() {
    load(consent("a", V1));
    String withdrawn = state().ticket();
    JsonNode withdrawal = consent("a", written(2), INACTIVE);
    loadPart(withdrawal);
    GrantState anew = await(client.grantState(Grant.asOf(diary, state())));
    assertThat(anew.ticket()).isNotNull().isNotEqualTo(withdrawn);
    loadPart(withdrawal);
    load(withdrawal);
    assertThat(state()).isEqualTo(new GrantState(1, anew.ticket()));
  }

  @ParameterizedTest
  @CsvSource({
    "patient,Consent", "app,Consent", "grant,Consent", "held grant,Consent",
    "patient,portal", "app,portal", "grant,portal", "held grant,portal"
  })
  void aLoadThatStallsEndsNoGrantThatIsGivenAfterItWasRunAgain(String of, String by) {
    load(consent("a", V1));
    JsonNode taking =
        switch (of) {
          case "patient" -> consent("no", now(), written(1), DENY);
          case "app" ->
              consent("no", now(), written(1), "/provision/type='deny'", OPEN, "/provision/class");
          default -> consent("a", written(2), INACTIVE);
        };
    if (of.equals("held grant")) {
      loadPart(taking);
    }
    List<GrantState> newer = new ArrayList<>();
    loadStalling(
        taking,
        () -> {
          load(taking);
          assertThat(live()).isEmpty();
          if (by.equals("portal")) {
            grant(diary);
          } else {
            load(consent("b", now(), written(1)));
          }
          newer.add(state());
        });
    assertThat(newer).containsExactly(state());
    assertThat(usable()).containsExactly(diary);
  }

  @Test
  void aGrantThatSlipsInBeforeADenialsRevokeIsHeldAndKeepsItsTicket() {
    load(consent("a", V1));
    Target coach = Targets.grant(patient, "coach", "labs");
    loadStalling(consent("no", "/dateTime='2026-06-01'", DENY), () -> grant(coach));
    assertThat(usable()).isEmpty();
    assertThat(live()).containsExactly(coach);
  }

  @Test
  void aLoadThatStallsAndDiesHoldsNoNewerGrant() {
    load(consent("a", V1));
    JsonNode withdrawal = consent("a", written(2), INACTIVE);
    Outcome dying =
        new Stall(
            () -> {
              load(withdrawal);
              grant(diary);
            }) {
          @Override
          public void holdAccepted(long id) {
            throw new IllegalStateException("the run fails");
          }
        };
    assertThatThrownBy(() -> loadStalling(withdrawal, Set.of(), dying)).hasMessage("the run fails");
    assertThat(usable()).as("the newer consent's grant").containsExactly(diary);
  }

  private static class Stall implements Outcome {
    private final AtomicBoolean stalled = new AtomicBoolean();
    private final Runnable meanwhile;

    Stall(Runnable meanwhile) {
      this.meanwhile = meanwhile;
    }

    @Override
    public void unmet(Unmet unmet) {
      if (!stalled.getAndSet(true)) {
        meanwhile.run();
      }
    }
  }

  private void loadStalling(JsonNode resource, Runnable meanwhile) {
    loadStalling(resource, Set.of(ConsentBatch.Option.WHOLE), new Stall(meanwhile));
  }

  /**
   * A run names a dispute between storing its records and revoking, and this one stalls there. It
   * also withdraws another patient's grant, so that no other run sends the same batch.
   */
  private void loadStalling(JsonNode resource, Set<ConsentBatch.Option> options, Outcome stall) {
    String other = "other-" + patient;
    ObjectNode permit = consent("x", V1, "/provision/class/0/code='Goal'");
    ObjectNode withdrawal = consent("x", written(2), INACTIVE, "/provision/class/0/code='Goal'");
    ObjectNode disputed = consent("y", INACTIVE);
    for (ObjectNode one : List.of(permit, withdrawal, disputed)) {
      one.putObject("patient").put("reference", "Patient/" + other);
    }
    load(permit);
    grant(Targets.grant(other, diary.app(), diary.scope()));
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), stall);
    List.of(resource, withdrawal, disputed).forEach(one -> batch.add("here", one));
    batch.apply(client, options, Runnable::run);
  }

  /** The run fails when it first has something to say. */
  private static void loadAndFail(JsonNode... resources) {
    Outcome failing =
        new Outcome() {
          @Override
          public void unmet(Unmet unmet) {
            throw new IllegalStateException("the run fails");
          }
        };
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), failing);
    List.of(resources).forEach(resource -> batch.add("here", resource));
    assertThatThrownBy(() -> batch.apply(client, Set.of(ConsentBatch.Option.WHOLE), Runnable::run))
        .hasMessage("the run fails");
  }

  private JsonNode[] pagesWithAWithdrawal(String pages) {
    JsonNode withdrawal =
        consent("a", "/meta={'versionId':'2','lastUpdated':'2026-03-02T09:00:00Z'}", INACTIVE);
    List<String> relations = List.of("self", "next", "previous");
    return List.of(pages.split(",", -1)).stream()
        .map(page -> {
          ObjectNode bundle = JsonNodeFactory.instance.objectNode().put("resourceType", "Bundle");
          bundle
              .put("type", "searchset")
              .putArray("entry")
              .addObject()
              .set(
                  "resource",
                  pages.startsWith(page)
                      ? withdrawal
                      : consent("on" + page.charAt(0), V1, INACTIVE));
          bundle.put("timestamp", "2026-03-03T09:00:00Z");
          ArrayNode links = bundle.putArray("link");
          String[] urls = page.split(" ", -1);
          for (int i = 0; i < urls.length; i++) {
            if (!urls[i].equals("-")) {
              links.addObject().put("relation", relations.get(i)).put("url", urls[i]);
            }
          }
          return bundle;
        })
        .toArray(JsonNode[]::new);
  }

  private GrantState revokeAndGrantAgain() {
    client.revoke(diary).await();
    return grant(diary);
  }
}
