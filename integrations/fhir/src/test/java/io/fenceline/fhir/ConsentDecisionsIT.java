package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Consents against decisions that were made by other means, and versions that cannot be ordered.
 */
class ConsentDecisionsIT extends OnePatient {
  private static final String ACTOR = "/provision/actor/0/reference";
  private static final String DENY = "/provision={'type':'deny'}";
  private static final String INACTIVE = "/status='inactive'";
  private static final String V1 = "/meta={'versionId':'1','lastUpdated':'2026-03-01T09:00:01Z'}";
  private static final String V2 = "/meta={'versionId':'2','lastUpdated':'2026-04-01T09:00:00Z'}";

  @Test
  void aConsentThatRanOutLongAgoLeavesThePresentGrantAndItsTicket() {
    JsonNode old = consent("old", "/provision/period/end='2020'", "/dateTime='2019'");
    await(client.grant(new Grant(diary, 0)));
    assertThat(load(old).notes).singleElement().asString().contains("live from another source");
    load(consent("new", now()));
    GrantState present = state();
    assertThat(load(old, consent("older", INACTIVE)).notes).isEmpty();
    assertThat(state()).isEqualTo(present).extracting(GrantState::epoch).isEqualTo(0);
  }

  @Test
  void aConsentThatWasCutShortEndsAGrantFromBeforeItsRecord() {
    await(client.grant(new Grant(diary, 0)));
    load(consent("a", writtenNow(), "/provision/period/end='2026-03-15'"));
    assertThat(live()).isEmpty();
  }

  @Test
  void aNewDateAloneUndoesNoRevoke() throws InterruptedException {
    load(consent("bare"), consent("stamped", V1));
    client.revoke(Targets.patient(patient)).await();
    Thread.sleep(500);
    String now = "/dateTime='" + Instant.now() + "'";
    for (JsonNode copy :
        List.of(consent("bare", now), consent("stamped", V1, now), consent("unseen", V1, now))) {
      assertThat(load(copy).notes).singleElement().asString().contains("last revoke");
      assertThat(live()).isEmpty();
    }
    load(consent("stamped", now, "/meta={'versionId':'2'}"));
    assertThat(live()).containsExactly(diary);
  }

  @Test
  void aPermitFromTheFutureBeatsNoDenialAndCanBeCorrected() {
    assertThat(load(consent("no", DENY), consent("yes", "/dateTime='2062'")).notes)
        .singleElement()
        .asString()
        .contains("Consent.dateTime", "future");
    assertThat(live()).isEmpty();
    load(consent("yes", "/dateTime='2026-06'"));
    assertThat(live()).containsExactly(diary);
  }

  @Test
  void aDenialOrAWithdrawalEndsNoGrantThatWasMadeAfterIt() {
    await(client.grant(new Grant(diary, 0)));
    JsonNode[] both = {consent("no", DENY, now()), consent("gone", INACTIVE)};
    assertThat(load(both).revokes).containsValues(1);
    await(client.grant(new Grant(diary, state().epoch())));
    assertThat(load(both).notes).singleElement().asString().contains("made later");
    load(consent("unseen", DENY, V2), consent("unseen2", INACTIVE, V2));
    assertThat(live()).containsExactly(diary);
  }

  @ParameterizedTest
  @ValueSource(strings = {DENY, INACTIVE, "/provision/period/end='2039'"})
  void anOldRecordIsNamedOnEveryRunAndLeavesANewerGrantUntilItOverrules(String change) {
    await(client.grant(new Grant(diary, 0)));
    GrantState made = state();
    String imported = writtenNow().replace("'2'", "'1'");
    for (JsonNode old :
        List.of(
            consent("a", change),
            consent("b", change, V2),
            consent("c", change, imported),
            consent("d", change, "/dateTime"))) {
      for (boolean dryRun : List.of(true, false, false)) {
        assertThat(Load.of(client, dryRun, old).notes)
            .singleElement()
            .asString()
            .contains("STAYS LIVE");
      }
    }
    assertThat(butForHolds(state())).isEqualTo(made);
    assertThat(usable()).hasSize(change.contains("period") ? 1 : 0);
    assertThat(Load.overruling(client, consent("a", change)).notes).isEmpty();
    assertThat(state()).isNotEqualTo(made).returns(null, GrantState::hold);
  }

  @Test
  void aWithdrawalCountsFromTheVersionThatMadeItAndADenialFromItsDate() {
    await(client.grant(new Grant(diary, 0)));
    String touched = writtenNow().replace("'2'", "'3'");
    JsonNode[] history = {
      consent("a", V1), consent("a", V2, INACTIVE), consent("a", touched, INACTIVE)
    };
    for (int run = 0; run < 2; run++) {
      assertThat(load(history).notes).singleElement().asString().contains("STAYS LIVE");
      assertThat(load(consent("no", touched, DENY)).notes)
          .singleElement()
          .asString()
          .contains("STAYS LIVE");
    }
    assertThat(load(history[2]).notes).singleElement().asString().contains("STAYS LIVE");
    assertThat(live()).containsExactly(diary);
    assertThat(load(consent("b", writtenNow(), INACTIVE)).notes).isEmpty();
    assertThat(live()).isEmpty();
  }

  @Test
  void aWithdrawalWithoutMetaIsDecidedByAnExportWithIt() {
    await(client.grant(new Grant(diary, 0)));
    assertThat(load(consent("a", INACTIVE)).notes).hasSize(1);
    assertThat(load(consent("a", INACTIVE, writtenNow())).notes).isEmpty();
    assertThat(live()).isEmpty();
  }

  @Test
  void aDenialThatIsDatedOnlyByItsYearOrSecondEndsAnEarlierGrantOfThatTime() {
    await(client.grant(new Grant(diary, 0)));
    load(consent("a", DENY, "/dateTime='" + Instant.now().truncatedTo(ChronoUnit.SECONDS) + "'"));
    assertThat(live()).isEmpty();
    await(client.grant(new Grant(diary, state().epoch())));
    Instant written = Instant.now().plusSeconds(1);
    String year = "/dateTime='" + written.atZone(ZoneOffset.UTC).getYear() + "'";
    load(consent("b", DENY, year, "/meta={'lastUpdated':'" + written + "'}"));
    assertThat(live()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {DENY, INACTIVE})
  void aRestampedRestrictionEndsNoLaterGrantUntilItsMetaShowsItToBeNew(String change) {
    load(consent("a", change));
    await(client.grant(new Grant(diary, state().epoch())));
    assertThat(load(consent("a", change, now())).notes).isNotEmpty();
    assertThat(live()).containsExactly(diary);
    assertThat(load(consent("a", change, now(), writtenNow())).notes).isEmpty();
    assertThat(live()).isEmpty();
  }

  @Test
  void aRestampedPermitUndoesNoWithdrawalUntilItsMetaShowsItToBeNew() {
    load(consent("a"));
    load(consent("a", INACTIVE));
    assertThat(load(consent("a", now())).notes).containsExactly(Plan.RESTAMPED);
    assertThat(live()).isEmpty();
    assertThat(load(consent("a", now(), writtenNow())).notes).isEmpty();
    assertThat(live()).containsExactly(diary);
  }

  @Test
  void denyingEveryoneButOneAppEndsAllElseWhateverItsOrigin() {
    Target kept = Targets.grant(patient, "diary", "patient/Observation.rs");
    for (Target grant :
        List.of(
            kept, Targets.grant(patient, "coach", "labs"), Targets.grant(patient, "diary", "x"))) {
      await(client.grant(new Grant(grant, 0)));
    }
    ObjectNode consent = consent("a", now());
    JsonNode permit = consent.get("provision");
    consent.putObject("provision").put("type", "deny").putArray("provision").add(permit);
    assertThat(load(consent).notes).isEmpty();
    assertThat(live()).containsExactlyInAnyOrder(diary, kept);
  }

  @Test
  void aDenialReachesAnAppUnderEachOfItsNamesOrSaysThatItMayNot() {
    for (String app : List.of("Organization/d", "Organization/d/_history/1", "diary", "coach")) {
      await(client.grant(Grant.of(patient, app, "labs")));
    }
    String actor = "/provision/actor/0/reference=";
    String both =
        actor + "{'reference':'Organization/d/_history/3','identifier':{'value':'diary'}}";
    String deny = "/provision/type='deny'";
    assertThat(load(consent("a", now(), deny, "/provision/period", "/provision/class", both)).notes)
        .isEmpty();
    assertThat(live()).map(Target::app).containsExactly("coach");
    JsonNode missing =
        consent("b", deny, "/provision/period", actor + "{'reference':'Device/coach'}");
    for (int run = 0; run < 2; run++) {
      assertThat(load(missing).notes).singleElement().asString().contains("ends nothing");
    }
    await(client.grant(Grant.of("Patient/" + patient, "coach", "labs")));
    assertThat(load(consent("c", DENY, now())).notes)
        .singleElement()
        .asString()
        .contains("Patient/");
  }

  @Test
  void versionsThatCannotBeOrderedGiveOnlyWhatBothGive() {
    assertThat(load(consent("a", INACTIVE), consent("a")).notes)
        .singleElement()
        .asString()
        .contains("meta.versionId");
    assertThat(live()).isEmpty();
    load(consent("b", V2));
    ObjectNode bundle = JsonNodeFactory.instance.objectNode().put("resourceType", "Bundle");
    ObjectNode request = bundle.putArray("entry").addObject().putObject("request");
    request.put("method", "DELETE").put("url", "Consent?patient=" + patient);
    assertThat(load(bundle).notes).singleElement().asString().contains("entry.request.url");
    request.put("method", "PATCH").put("url", "Consent/b" + patient);
    assertThat(load(bundle).notes).singleElement().asString().contains("entry.request.method");
    assertThat(live()).containsExactly(diary);
    request.put("method", "DELETE");
    load(bundle);
    assertThat(live()).isEmpty();
  }

  @Test
  void aLaterVersionThatNamesAnotherPatientEndsTheFirstOnesGrant() {
    load(consent("a"));
    ObjectNode corrected = consent("a", "/dateTime='2026-04'");
    corrected.putObject("patient").put("reference", "Patient/other" + patient);
    assertThat(load(corrected).grants).hasValue(1);
    assertThat(live()).isEmpty();
  }

  @Test
  void aPatientWhoseRecordIsFullGetsNoGrantButIsStillRevokedForGood() {
    load(consent("a", V1));
    List<JsonNode> many = new ArrayList<>(List.of(consent("a", V2, INACTIVE)));
    for (int i = 0; i < 3_000; i++) {
      many.add(consent(UUID.randomUUID().toString(), "/provision/class/0/code='Condition'"));
    }
    assertThat(load(many.toArray(JsonNode[]::new)).notes)
        .singleElement()
        .asString()
        .contains("more Consents");
    assertThat(live()).isEmpty();
    load(consent("a", V1));
    assertThat(live()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDenialByReferenceMeetsAPermitByIdentifierInEitherOrder(boolean denialFirst) {
    String[] denying = {
      "/provision/type='deny'", "/provision/period", ACTOR + "={'reference':'Device/diary'}"
    };
    JsonNode denial = consent("no", denying);
    JsonNode permit = consent("yes", V1);
    load(denialFirst ? denial : permit);
    assertThat(load(denialFirst ? permit : denial).notes).as("a like name").hasSize(1);
    load(consent("yes", V2, ACTOR + "/reference='Device/diary'"));
    assertThat(live()).isEmpty();
  }

  @Test
  void aPermitThatComesBetweenAWithdrawalsRecordAndItsRevokeIsGrantedAgain() {
    load(consent("a", V1));
    // The run reports the versions that cannot be ordered just before it revokes.
    Outcome interleaving =
        new Outcome() {
          @Override
          public void unmet(Unmet unmet) {
            load(consent("b", written(1)));
          }
        };
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), interleaving);
    batch.add("here", consent("a", V2, INACTIVE));
    batch.add("here", consent("a", V2));
    batch.apply(client, Set.of(ConsentBatch.Option.WHOLE), Runnable::run);
    assertThat(state().epoch()).isOne();
    assertThat(live()).containsExactly(diary);
  }

  @Test
  void aWithdrawalThatTwoRunsSendEndsNoGrantThatWasMadeBetweenThem() {
    load(consent("a", V1));
    List<String> newer = new ArrayList<>();
    Outcome interleaving =
        new Outcome() {
          @Override
          public void unmet(Unmet unmet) {
            load(consent("a", V2, INACTIVE));
            newer.add(await(client.grant(new Grant(diary, 1))));
          }
        };
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), interleaving);
    batch.add("here", consent("a", V2, INACTIVE));
    batch.add("here", consent("a", V2));
    batch.apply(client, Set.of(ConsentBatch.Option.WHOLE), Runnable::run);
    assertThat(newer).containsExactly(state().ticket());
  }

  @Test
  void anEntryThatTheServerRefusedGivesNothing() {
    ObjectNode bundle = JsonNodeFactory.instance.objectNode().put("resourceType", "Bundle");
    ObjectNode entry = bundle.putArray("entry").addObject().set("resource", consent("a"));
    entry.putObject("response").put("status", "422 Unprocessable Entity");
    assertThat(load(bundle).notes).singleElement().asString().contains("response.status");
    assertThat(live()).isEmpty();
  }

  @Test
  void aSummaryOrAMistypedCopyEndsNothing() {
    load(consent("a", V1));
    String subsetted = "/meta/tag=[{'code':'SUBSETTED'}]";
    assertThat(load(consent("a", V2, subsetted), consent("a", V1, "/provision/clas=[]")).notes)
        .hasSize(2);
    assertThat(state().epoch()).isZero();
  }

  @Test
  void aRenewalAfterTheEndGrantsAgainUnlessSomeoneElseSetThatEnd() {
    load(consent("a", V1, "/provision/period/end='" + Instant.now().plusSeconds(2) + "'"));
    Awaitility.await().until(() -> state().epoch() == 1);
    assertThat(load(consent("a", V2)).notes).isEmpty();
    assertThat(live()).containsExactly(diary);

    await(client.grant(new Grant(diary, 1).until(Instant.now().plusSeconds(2))));
    assertThat(load(consent("a", V2)).notes).isNotEmpty();
    Awaitility.await().until(() -> state().epoch() == 2);
    assertThat(load(consent("a", V2)).notes).singleElement().asString().contains("last revoke");
    assertThat(live()).isEmpty();
  }

  private static String writtenNow() {
    return "/meta={'versionId':'2','lastUpdated':'" + Instant.now() + "'}";
  }
}
