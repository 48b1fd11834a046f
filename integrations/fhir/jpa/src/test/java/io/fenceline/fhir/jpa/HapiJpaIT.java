package io.fenceline.fhir.jpa;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.interceptor.api.IAnonymousInterceptor;
import ca.uhn.fhir.interceptor.api.Pointcut;
import ca.uhn.fhir.jpa.api.dao.DaoRegistry;
import ca.uhn.fhir.jpa.api.dao.IFhirSystemDao;
import ca.uhn.fhir.jpa.api.model.ExpungeOptions;
import ca.uhn.fhir.jpa.delete.ThreadSafeResourceDeleterSvc;
import ca.uhn.fhir.jpa.interceptor.CascadingDeleteInterceptor;
import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import ca.uhn.fhir.rest.server.exceptions.BaseServerResponseException;
import ca.uhn.fhir.rest.server.exceptions.ForbiddenOperationException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.fhir.ConsentBatch;
import io.fenceline.fhir.ConsentInterceptor;
import io.fenceline.fhir.Outcome;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.awaitility.Awaitility;
import org.hl7.fhir.r4.model.Bundle;
import org.hl7.fhir.r4.model.Bundle.HTTPVerb;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.Consent.ConsentState;
import org.hl7.fhir.r4.model.DateTimeType;
import org.hl7.fhir.r4.model.IdType;
import org.hl7.fhir.r4.model.InstantType;
import org.hl7.fhir.r4.model.Meta;
import org.hl7.fhir.r4.model.Organization;
import org.hl7.fhir.r4.model.Patient;
import org.hl7.fhir.r4.model.Provenance;
import org.hl7.fhir.r4.model.Reference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Each test writes one patient's Consents to HAPI's JPA storage. */
class HapiJpaIT extends OnJpaStorage {
  /** {@link HapiCommitsIT} uses the other constructor. */
  @BeforeAll
  static void intercept() {
    interceptors.registerInterceptor(new ConsentInterceptor(client));
  }

  @Test
  void theClientOpensAndReadsReceiptsWithHapisOwnJackson() throws Exception {
    assertThat(new ObjectMapper().version().getMinorVersion()).isEqualTo(17);
    try (FencelineClient opened = FencelineClient.open(profileFile)) {
      assertThat(opened.revoke(Targets.patient(patient)).await().target())
          .isEqualTo(Targets.patient(patient));
    }
  }

  @Test
  void aDenialThroughConditionalReferencesEndsTheGrant() throws Exception {
    await(client.grant(Grant.of(patient, APP, "labs")));
    Consent denial = denial("a", "Organization?identifier=urn:apps|d");
    denial.getPatient().setReference("Patient?identifier=urn:mrn|" + patient);
    commit(
        add(new Bundle(), denial.setDateTimeElement(new DateTimeType(Instant.now().toString()))));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void anOldRecordThatIsImportedEndsNoNewerGrantButAnUpdateDoes() throws Exception {
    await(client.grant(Grant.of(patient, APP, "patient/Observation.read")));
    GrantState before = state();
    assertRefused(422, () -> put(denial("a", APP)));
    assertRefused(422, () -> put(withdrawal("a")));
    assertRefused(422, () -> put(permit("a", APP)));
    Consent endless = permit("a", APP);
    endless.getProvision().setPeriod(null);
    put(endless);
    assertThat(state()).isEqualTo(before);
    put(withdrawal("a"));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void placeholdersAreResolvedInANewConsentAndInAnUpdate() throws Exception {
    Bundle permitting = withPlaceholders(permit("a", "urn:uuid:app"));
    permitting.getEntry().get(2).getRequest().setMethod(HTTPVerb.POST).setUrl("Consent");
    String id = commit(permitting).getEntry().get(2).getResponse().getLocation();
    assertThat(liveApps()).containsExactly(APP);
    Consent denial = denial("a", "urn:uuid:app");
    denial.setId(new IdType(id).toUnqualifiedVersionless());
    commit(withPlaceholders(denial));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void anAppThatTheTransactionCreatesIsGrantedUnderItsNewId() throws Exception {
    Bundle bundle = add(new Bundle(), permit("a", "urn:uuid:new"));
    var entry = bundle.addEntry().setFullUrl("urn:uuid:new");
    entry.setResource(new Organization().setName("New"));
    entry.getRequest().setMethod(HTTPVerb.POST).setUrl("Organization");
    String location = commit(bundle).getEntry().get(1).getResponse().getLocation();
    assertThat(liveApps())
        .containsExactly(new IdType(location).toUnqualifiedVersionless().getValue());
  }

  @Test
  void aWriteThatHapiRefusesRevokesNothing() throws Exception {
    put(permit("a", APP));
    GrantState before = state();
    Consent dangling = withdrawal("a").addPerformer(new Reference("Practitioner/nobody"));
    assertRefused(400, () -> put(dangling));
    Bundle withBadEntry = add(new Bundle(), withdrawal("a"));
    add(
        withBadEntry,
        new Patient().setManagingOrganization(new Reference("Organization/none")).setId("x"));
    assertRefused(400, () -> commit(withBadEntry));
    assertRefused(409, () -> put(withdrawal("a").setId("Consent/a" + patient + "/_history/7")));

    IAnonymousInterceptor veto =
        (pointcut, parameters) -> {
          throw new ForbiddenOperationException("no");
        };
    interceptors.registerAnonymousInterceptor(Pointcut.STORAGE_PRECOMMIT_RESOURCE_UPDATED, veto);
    interceptors.registerAnonymousInterceptor(Pointcut.STORAGE_PRECOMMIT_RESOURCE_DELETED, veto);
    try {
      assertRefused(403, () -> put(withdrawal("a")));
      assertRefused(403, () -> deleteByPatient());
    } finally {
      interceptors.unregisterInterceptor(veto);
    }
    put(new Provenance().addTarget(new Reference("Consent/a" + patient)).setId(patient));
    assertRefused(409, () -> consents.delete(id("a"), new SystemRequestDetails()));
    assertThat(state()).isEqualTo(before).extracting(GrantState::ticket).isNotNull();
  }

  @Test
  void aWriteThatTheDatabaseRefusesRevokesNothing() throws Exception {
    put(permit("a", APP));
    GrantState before = state();
    var jdbc = new JdbcTemplate(hapi.getBean(DataSource.class));
    jdbc.execute("ALTER TABLE HFJ_RES_VER ADD CONSTRAINT frozen CHECK (RES_VER < 2) NOCHECK");
    try {
      assertThatThrownBy(() -> put(withdrawal("a"))).hasStackTraceContaining("FROZEN");
    } finally {
      jdbc.execute("ALTER TABLE HFJ_RES_VER DROP CONSTRAINT frozen");
    }
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void aConsentThatIsRefusedRollsBackItsWholeTransaction() throws Exception {
    put(permit("a", APP));
    GrantState before = state();
    Consent limited = permit("b", APP);
    limited.getProvision().addPurpose().setCode("ETREAT");
    assertRefused(422, () -> commit(add(add(new Bundle(), withdrawal("a")), limited)));
    assertThat(state()).isEqualTo(before);
    assertThat(consents.read(id("a"), new SystemRequestDetails()).getStatus())
        .isEqualTo(ConsentState.ACTIVE);
  }

  @Test
  void aGrantLivesWhileAnyConsentGivesIt() throws Exception {
    put(permit("a", APP));
    GrantState before = state();
    commit(add(add(new Bundle(), withdrawal("a")), permit("b", APP)));
    put(permit("c", APP));
    consents.delete(id("b"), new SystemRequestDetails());
    assertThat(state()).isEqualTo(before);
    consents.delete(id("a"), new SystemRequestDetails());
    deleteByPatient();
    assertThat(liveApps()).isEmpty();
    put(permit("c", APP).setDateTimeElement(new DateTimeType(Instant.now().toString())));
    assertThat(liveApps()).containsExactly(APP);
  }

  @Test
  void anExportFromBeforeAWithdrawalRevivesNothing() throws Exception {
    put(permit("a", APP));
    String exported =
        hapi.getBean(FhirContext.class)
            .newJsonParser()
            .encodeResourceToString(consents.read(id("a"), new SystemRequestDetails()));
    put(withdrawal("a"));
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), new Outcome() {});
    batch.add("export", new ObjectMapper().readTree(exported));
    batch.apply(client, Set.of(ConsentBatch.Option.WHOLE), Runnable::run);
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void expungingHidesNoDeletionAndNoLaterWrite() throws Exception {
    put(permit("a", APP));
    String atOnce = "Consent?_expunge=true&patient=Patient/" + patient;
    assertRefused(422, () -> consents.deleteByUrl(atOnce, new SystemRequestDetails()));
    DaoRegistry daos = hapi.getBean(DaoRegistry.class);
    var cascading = new SystemRequestDetails();
    cascading.addParameter("_cascade", new String[] {"delete"});
    String owner = "Patient?_expunge=true&_id=" + patient;
    assertRefused(422, () -> daos.getResourceDao("Patient").deleteByUrl(owner, cascading));
    var everything = new ExpungeOptions().setExpungeEverything(true);
    assertRefused(422, () -> daos.getSystemDao().expunge(everything, new SystemRequestDetails()));
    daos.getResourceDao("Observation")
        .deleteByUrl("Observation?_expunge=true&code=none", new SystemRequestDetails());
    consents.delete(id("a"), new SystemRequestDetails());
    var all = new ExpungeOptions().setExpungeDeletedResources(true).setExpungeOldVersions(true);
    consents.expunge(id("a"), all, new SystemRequestDetails());
    assertRefused(409, () -> put(denial("a", APP)));
  }

  @Test
  void afterRacingWritesTheGrantIsWhatTheStoredVersionGives() throws Exception {
    put(permit("a", APP));
    for (int round = 0; round < 10; round++) {
      IntStream.range(round, round + 4).parallel().forEach(this::race);
      Consent stored = consents.read(id("a"), new SystemRequestDetails());
      assertThat(liveApps())
          .isEqualTo(stored.getStatus() == ConsentState.ACTIVE ? List.of(APP) : List.of());
    }
  }

  @Test
  void aCascadeWithinATransactionEndsTheGrant() throws Exception {
    put(permit("a", APP));
    var cascades =
        new CascadingDeleteInterceptor(
            hapi.getBean(FhirContext.class),
            daos,
            interceptors,
            hapi.getBean(ThreadSafeResourceDeleterSvc.class));
    var request = new SystemRequestDetails();
    request.addParameter("_cascade", new String[] {"delete"});
    Bundle bundle = new Bundle().setType(Bundle.BundleType.TRANSACTION);
    bundle.addEntry().getRequest().setMethod(HTTPVerb.DELETE).setUrl("Patient/" + patient);
    @SuppressWarnings("unchecked")
    IFhirSystemDao<Bundle, ?> system = daos.getSystemDao();
    interceptors.registerInterceptor(cascades);
    try {
      system.transaction(request, bundle);
    } finally {
      interceptors.unregisterInterceptor(cascades);
    }
    assertRefused(410, () -> consents.read(id("a"), new SystemRequestDetails()));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void savingAConsentThatHasRunOutEndsNoNewerGrant() throws Exception {
    Consent old = permit("a", APP);
    old.getProvision().getPeriod().setEndElement(time(Instant.now().plusSeconds(3)));
    put(old.copy());
    Awaitility.await().until(() -> state().ticket() == null);
    GrantState newer = grantByOtherMeans(null);
    put(old.copy());
    put(old.copy().setLanguage("en"));
    assertThat(state()).isEqualTo(newer);
  }

  @Test
  void closingAConsentThatHasRunOutEndsNoNewerGrant() throws Exception {
    Consent old = permit("a", APP);
    old.getProvision().getPeriod().setEndElement(time(Instant.now().plusSeconds(3)));
    put(old.copy());
    Awaitility.await().until(() -> state().ticket() == null);
    GrantState newer = grantByOtherMeans(null);
    put(old.copy().setStatus(ConsentState.INACTIVE));
    consents.delete(id("a"), new SystemRequestDetails());
    assertThat(state()).isEqualTo(newer);
  }

  @Test
  void savingADenialWithoutADateEndsNoLaterPermitsGrant() throws Exception {
    put(denial("a", APP).setDateTimeElement(null));
    put(permit("b", APP).setDateTimeElement(time(Instant.now())));
    GrantState newer = state();
    put(denial("a", APP).setDateTimeElement(null));
    put(denial("a", APP).setDateTimeElement(null).setLanguage("en"));
    assertThat(state()).isEqualTo(newer).extracting(GrantState::ticket).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpdateIntoADenialOutlastsEveryEarlierPermit(boolean wasProposed) throws Exception {
    put(wasProposed ? denial("a", APP).setStatus(ConsentState.PROPOSED) : permit("a", APP));
    put(permit("b", APP).setDateTimeElement(new DateTimeType("2026-06-01")));
    put(denial("a", APP));
    assertThat(liveApps()).isEmpty();
    put(denial("a", APP).setLanguage("en"));
    assertThat(liveApps()).isEmpty();
    put(permit("c", APP).setDateTimeElement(time(Instant.now())));
    assertThat(liveApps()).containsExactly(APP);
  }

  @Test
  void anOldPermitUnderANewIdUndoesNoWithdrawalButAnImportInAnyOrderWorks() throws Exception {
    put(withdrawal("imported"));
    put(permit("a", APP));
    put(withdrawal("a"));
    assertRefused(422, () -> put(permit("copy", APP)));
    consents.delete(id("a"), new SystemRequestDetails());
    assertRefused(422, () -> put(permit("copy", APP)));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void anEarlierEndAndADraftReachAGrantThatWasMadeAgain() throws Exception {
    put(permit("a", APP));
    client.revoke(Targets.patient(patient)).await();
    grantByOtherMeans(null);
    Instant end = Instant.parse("2035-01-01T00:00:00Z");
    Consent shorter = permit("a", APP);
    shorter.getProvision().getPeriod().setEndElement(time(end));
    put(shorter.copy());
    assertThat(state().ends()).isEqualTo(end);
    put(shorter.copy().setStatus(ConsentState.DRAFT));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void takingAnotherTypeOutPutsOffNoEnd() throws Exception {
    Consent wider = permit("a", APP);
    wider.getProvision().addClass_(wider.getProvision().getClass_FirstRep().copy().setCode("Goal"));
    put(wider);
    GrantState shortened = grantByOtherMeans(Instant.parse("2035-01-01T00:00:00Z"));
    put(permit("a", APP));
    assertThat(state()).isEqualTo(shortened);
  }

  @Test
  void anInterceptorOfNegativeOrderRefusesADeletionBeforeItRevokes() throws Exception {
    put(permit("a", APP));
    IAnonymousInterceptor veto =
        (pointcut, parameters) -> {
          throw new ForbiddenOperationException("no");
        };
    interceptors.registerAnonymousInterceptor(
        Pointcut.STORAGE_PRECOMMIT_RESOURCE_DELETED, -100, veto);
    try {
      assertRefused(403, () -> deleteByPatient());
    } finally {
      interceptors.unregisterInterceptor(veto);
    }
    assertThat(liveApps()).containsExactly(APP);
  }

  @Test
  void aWriteOverrulesNoVersionWithAHigherNumber() throws Exception {
    put(permit("a", APP));
    Consent later = permit("a", APP);
    later.getMeta().setVersionId("5").setLastUpdatedElement(InstantType.now());
    String exported = hapi.getBean(FhirContext.class).newJsonParser().encodeResourceToString(later);
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), new Outcome() {});
    batch.add("export", new ObjectMapper().readTree(exported));
    batch.apply(client, Set.of(ConsentBatch.Option.WHOLE), Runnable::run);
    assertRefused(409, () -> put(withdrawal("a")));
  }

  @Test
  void aTagOnAnOldVersionChangesNothing() throws Exception {
    put(withdrawal("a"));
    put(permit("a", APP).setDateTimeElement(time(Instant.now())));
    GrantState before = state();
    Meta tag = new Meta().addTag("urn:tags", "seen", null);
    for (int i = 0; i < 2; i++) {
      consents.metaAddOperation(id("a").withVersion("1"), tag, new SystemRequestDetails());
    }
    assertThat(state()).isEqualTo(before).extracting(GrantState::ticket).isNotNull();
  }

  @Test
  void anOldPermitUndoesNoWithdrawalByAnEndInThePast() throws Exception {
    put(permit("a", APP));
    Consent cutShort = permit("a", APP);
    cutShort.getProvision().getPeriod().setEndElement(time(Instant.now().minusSeconds(1)));
    put(cutShort);
    assertRefused(422, () -> put(permit("a", APP)));
    assertThat(liveApps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "copy"})
  void anOldPermitUndoesNoWithdrawalWhileAShorterOneIsLive(String name) throws Exception {
    put(permit("a", APP));
    put(withdrawal("a"));
    Consent brief = permit("b", APP).setDateTimeElement(time(Instant.now()));
    brief.getProvision().getPeriod().setEndElement(time(Instant.now().plusSeconds(3_600)));
    put(brief);
    GrantState before = state();
    assertRefused(422, () -> put(permit(name, APP)));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void anotherWriteDuringTheCommitOfAReplacementEndsNothing() throws Exception {
    put(permit("a", APP));
    GrantState before = state();
    Consent other = permit("other", APP);
    other.getProvision().getClass_FirstRep().setCode("Condition");
    replaceThen(() -> CompletableFuture.runAsync(() -> put(other)).join());
    assertThat(state()).isEqualTo(before);
    put(withdrawal("b"));
    assertThat(state().ticket()).isNull();
  }

  @Test
  void deletingAnEarlierConsentDuringAReplacementEndsNothing() throws Exception {
    put(permit("first", APP));
    commit(add(add(new Bundle(), withdrawal("first")), permit("a", APP)));
    GrantState before = state();
    Runnable tidy = () -> consents.delete(id("first"), new SystemRequestDetails());
    replaceThen(() -> CompletableFuture.runAsync(tidy).join());
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void anOldCopyUndoesNoReplacementByAShorterConsent() throws Exception {
    put(permit("a", APP));
    Consent brief = permit("b", APP).setDateTimeElement(time(Instant.now()));
    brief.getProvision().getPeriod().setEndElement(time(Instant.now().plusSeconds(3_600)));
    commit(add(add(new Bundle(), withdrawal("a")), brief));
    assertRefused(422, () -> put(permit("copy", APP)));
  }

  @Test
  void aReplacementThatWasRolledBackKeepsNoGrantFromItsWithdrawal() throws Exception {
    put(permit("a", APP));
    Runnable fail =
        () -> {
          throw new ForbiddenOperationException("the commit fails");
        };
    assertRefused(403, () -> replaceThen(fail));
    put(withdrawal("a"));
    assertThat(liveApps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyDenialOfARefusedTransactionIsHeld(boolean bothUnreadable) throws Exception {
    put(new Organization().setActive(true).setId("Organization/coach"));
    put(permit("a", APP));
    put(permit("b", "Organization/coach"));
    Consent second = denial("d", "Organization/coach");
    Bundle both =
        add(
            add(new Bundle(), forMarketing(denial("c", APP))),
            bothUnreadable ? forMarketing(second) : second);
    assertRefused(422, () -> commit(both));
    assertThat(liveApps()).hasSize(2).allMatch(app -> app.endsWith("(held)"));
  }

  @Test
  void anOptOutWithAnExceptionIsHeldWithItsRefusedTransaction() throws Exception {
    put(new Organization().setActive(true).setId("Organization/coach"));
    put(permit("b", "Organization/coach"));
    Consent optOut = permit("d", APP);
    optOut
        .getPolicyRule()
        .getCodingFirstRep()
        .setSystem("http://terminology.hl7.org/CodeSystem/v3-ActCode")
        .setCode("OPTOUT");
    Bundle both = add(add(new Bundle(), forMarketing(denial("c", APP))), optOut);
    assertRefused(422, () -> commit(both));
    assertThat(liveApps()).containsExactly("Organization/coach (held)");
  }

  @Test
  void onlyAVersionThatDecidesSomethingLiftsARefusedDenialsHold() throws Exception {
    put(permit("a", APP));
    assertRefused(422, () -> put(forMarketing(denial("a", APP))));
    put(permit("a", APP).setLanguage("en"));
    put(permit("a", APP).setLanguage("de"));
    assertThat(liveApps()).containsExactly(APP + " (held)");
    put(permit("a", APP).setDateTimeElement(time(Instant.now())));
    assertThat(liveApps()).containsExactly(APP);
  }

  @Test
  void aWithdrawalThatCannotBeReadHoldsAGrantByOtherMeans() throws Exception {
    grantByOtherMeans(null);
    put(forMarketing(withdrawal("a")));
    assertThat(liveApps()).containsExactly(APP + " (held)");
  }

  @Test
  void aPermitUnderAHoldIsNotStored() throws Exception {
    await(cluster.client().hold(Targets.patient(patient), "case-3", "a doubt"));
    assertRefused(422, () -> put(permit("a", APP)));
    assertRefused(404, () -> consents.read(id("a"), new SystemRequestDetails()));
  }

  @Test
  void aPermitWhoseCommitMeetsAHoldIsGrantedAfterTheLift() throws Exception {
    List<Long> holds = new ArrayList<>();
    TransactionSynchronization holding =
        new TransactionSynchronization() {
          @Override
          public void beforeCommit(boolean readOnly) {
            holds.add(
                await(cluster.client().hold(Targets.patient(patient), "case-4", "a doubt")).id());
          }
        };
    assertRefused(
        503,
        () ->
            new TransactionTemplate(hapi.getBean(PlatformTransactionManager.class))
                .executeWithoutResult(status -> {
                  put(permit("a", APP));
                  TransactionSynchronizationManager.registerSynchronization(holding);
                }));
    put(withdrawal("unrelated"));
    // The outbox first sends an entry in its second sweep.
    Thread.sleep(3_000);
    await(cluster.client().lift(holds.get(0), ""));
    Awaitility.await().until(() -> liveApps().equals(List.of(APP)));
  }

  private static Consent forMarketing(Consent consent) {
    consent.getProvision().addPurpose().setCode("HMARKT");
    return consent;
  }

  /** Replaces a by b, and runs a task once that has been checked and before HAPI commits. */
  private void replaceThen(Runnable task) {
    new TransactionTemplate(hapi.getBean(PlatformTransactionManager.class))
        .executeWithoutResult(status -> {
          put(withdrawal("a"));
          put(permit("b", APP));
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void beforeCommit(boolean readOnly) {
                  task.run();
                }
              });
        });
  }

  @Test
  void generatedHistoriesLeaveNothingWithdrawnLiveAndEndNoNewerGrant() throws Exception {
    int histories = Integer.getInteger("histories", 120);
    List<Callable<MixedHistory>> runs = new ArrayList<>();
    for (int i = 0; i < histories; i++) {
      String name = patient + "-" + i;
      Consent sample = permit("a", APP).setPatient(new Reference("Patient/" + name));
      var grant = Targets.grant(name, APP, "patient/Observation.read");
      var random =
          new Random(new SplittableRandom(Long.getLong("seed", 1) * 100_000 + i).nextLong());
      runs.add(() -> {
        put(new Patient().setActive(true).setId(name));
        var history = new MixedHistory(cluster.client(), consents, sample, grant, random);
        for (int step = 0; step < 12; step++) {
          history.step();
        }
        return history;
      });
    }
    ExecutorService threads = Executors.newFixedThreadPool(4);
    Map<String, Integer> checked = new TreeMap<>();
    List<String> broken = new ArrayList<>();
    for (Future<MixedHistory> run : threads.invokeAll(runs)) {
      try {
        run.get().checked.forEach((rule, count) -> checked.merge(rule, count, Integer::sum));
      } catch (ExecutionException failure) {
        broken.add(String.valueOf(failure.getCause()));
      }
    }
    threads.shutdown();
    assertThat(broken).as("%d broken histories", broken.size()).isEmpty();
    assertThat(checked)
        .hasSize(6)
        .allSatisfy((rule, n) -> assertThat(n).isGreaterThan(histories / 20));
  }

  private void race(int turn) {
    try {
      put(
          turn % 2 == 0
              ? withdrawal("a")
              : permit("a", APP).setDateTimeElement(new DateTimeType(Instant.now().toString())));
    } catch (BaseServerResponseException lost) {
      assertThat(lost.getStatusCode()).as(lost.getMessage()).isIn(409, 422);
    }
  }

  /** The patient and the app exist, and the Consent reaches them through conditional creates. */
  private Bundle withPlaceholders(Consent consent) {
    Bundle bundle = new Bundle();
    var person =
        bundle.addEntry().setFullUrl("urn:uuid:person").setResource(new Patient().setActive(true));
    person
        .getRequest()
        .setMethod(HTTPVerb.POST)
        .setUrl("Patient")
        .setIfNoneExist("Patient?identifier=urn:mrn|" + patient);
    var app =
        bundle
            .addEntry()
            .setFullUrl("urn:uuid:app")
            .setResource(new Organization().setActive(true));
    app.getRequest()
        .setMethod(HTTPVerb.POST)
        .setUrl("Organization")
        .setIfNoneExist("Organization?identifier=urn:apps|d");
    consent.getPatient().setReference("urn:uuid:person");
    return add(bundle, consent);
  }

  private void deleteByPatient() {
    consents.deleteByUrl("Consent?patient=Patient/" + patient, new SystemRequestDetails());
  }
}
