package io.fenceline.fhir.jpa;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import ca.uhn.fhir.rest.server.exceptions.ForbiddenOperationException;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.fhir.ConsentInterceptor;
import io.fenceline.harness.Threads;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.sql.DataSource;
import org.awaitility.Awaitility;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.Consent.ConsentState;
import org.hl7.fhir.r4.model.DateTimeType;
import org.hl7.fhir.r4.model.IdType;
import org.hl7.fhir.r4.model.Patient;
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

/** The grants come to follow what HAPI has committed, whatever fails around the commit. */
abstract class CommitFaults extends OnJpaStorage {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  /** A try that was under way gives up after 5 s, two sweeps take 2 s, and the next try has 5 s. */
  private static final Duration RETRY_LIMIT = Duration.ofSeconds(12);

  private static ConsentInterceptor interceptor;

  @BeforeAll
  static void intercept() {
    interceptor = new ConsentInterceptor(client, database);
    interceptors.registerInterceptor(interceptor);
  }

  @Test
  void aGrantWaitsForItsCommit() throws Exception {
    failToCommit(() -> put(permit("a", APP)));
    put(denial("other", APP).setDateTimeElement(new DateTimeType("2020")));
    assertThat(liveApps()).isEmpty();
    awaitRetractions();
    assertThat(liveApps()).isEmpty();
    put(permit("a", APP));
    assertThat(liveApps()).containsExactly(APP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inactive", "deleted", "denial", "new denial", "cut short"})
  void aConsentWhoseWithdrawalFailsToCommitGetsItsGrantAgain(String how) throws Exception {
    put(permit("a", APP));
    Instant ends = state().ends();
    failToCommit(() -> takeAway(how));
    awaitGrant();
    assertThat(state().ends()).isEqualTo(ends);
    takeAway(how);
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void anEarlierEndThatFailsToCommitIsTakenBack() throws Exception {
    put(permit("a", APP));
    GrantState before = state();
    Consent shorter = permit("a", APP);
    shorter.getProvision().getPeriod().setEndElement(new DateTimeType("2035"));
    failToCommit(() -> put(shorter));
    Awaitility.await().atMost(PATIENCE).until(() -> state().equals(before));
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawn", "shortened", "withdrawn twice"})
  void aWriteThatIsTakenBackKeepsTheEndThatOthersHadSet(String how) throws Exception {
    put(endless());
    Instant portals = grantByOtherMeans(Instant.parse("2036-01-01T00:00:00Z")).ends();
    switch (how) {
      case "withdrawn" -> failToCommit(() -> put(withdrawal("a")));
      case "shortened" -> failToCommit(() -> put(endingIn("2034")));
      default -> failTwiceInARow(() -> put(withdrawal("a")));
    }
    awaitRetractions();
    assertThat(liveApps()).containsExactly(APP);
    assertThat(state().ends()).isEqualTo(portals);
  }

  @Test
  void aFailedTransactionIsTakenBackThoughOneOfItsConsentsIsWrittenAgain() throws Exception {
    put(permit("a", APP));
    put(permit("b", APP));
    Runnable report =
        reportingLater(() -> {
          put(withdrawal("a"));
          put(withdrawal("b"));
        });
    put(withdrawal("b"));
    report.run();
    awaitRetractions();
    assertThat(liveApps()).containsExactly(APP);
  }

  @Test
  void aPermitWhoseServerDiedBeforeItsCommitKeepsNoGrantFromItsWithdrawal() throws Exception {
    put(permit("a", APP));
    put(permit("a", APP).setStatus(ConsentState.DRAFT));
    Instant drafted = Instant.now();
    Awaitility.await().until(() -> Instant.now().isAfter(drafted.plusSeconds(1)));
    DateTimeType now = time(Instant.now());
    dieBeforeCommitting(() -> put(permit("b", APP).setDateTimeElement(now)));
    put(permit("c", APP).setDateTimeElement(now));
    assertThat(liveApps()).containsExactly(APP);
    put(withdrawal("c").setDateTimeElement(now));
    assertThat(liveApps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterEndThatIsSentLateCountsUnlessOthersHaveSetOneSince(boolean setSince) throws Exception {
    put(endingIn("2037"));
    Instant portals = grantByOtherMeans(Instant.parse("2036-01-01T00:00:00Z")).ends();
    proxy.hold();
    try {
      dieAfterCommitting(() -> put(endingIn("2039")));
      if (setSince) {
        portals = grantByOtherMeans(Instant.parse("2035-01-01T00:00:00Z")).ends();
      }
    } finally {
      proxy.heal();
    }
    awaitEmptyOutbox();
    if (setSince) {
      assertThat(state().ends()).isEqualTo(portals);
    } else {
      assertThat(state().ends()).isAfter("2039-12-30T00:00:00Z");
    }
  }

  @Test
  void aTransactionThatStaysOpenAfterItFailedHoldsUpNoGrant() throws Exception {
    String other = "p" + UUID.randomUUID();
    put(new Patient().setActive(true).setId(other));
    Consent stuck = withdrawal("stuck").setPatient(new Reference("Patient/" + other));
    put(stuck.copy().setStatus(ConsentState.ACTIVE));
    Callable<Object> dying =
        () -> {
          dieAfterCommitting(() -> put(permit("a", APP)));
          return "";
        };
    Callable<Object> waiting = Executors.callable(this::awaitGrant);
    List<Future<Object>> granted = new ArrayList<>();
    commitThen(
        () -> put(stuck),
        () -> {
          ownCallbacks()
              .forEach(one -> one.afterCompletion(TransactionSynchronization.STATUS_UNKNOWN));
          Awaitility.await().atMost(PATIENCE).until(CommitFaults::isOutboxWaiting);
          assertThat(Threads.submit(dying)).succeedsWithin(PATIENCE);
          granted.add(Threads.submit(waiting));
          Awaitility.await().atMost(PATIENCE).until(granted.get(0)::isDone);
        });
    granted.get(0).get();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a revoke", "a draft", "a second try"})
  void takingBackAFailedWithdrawalUndoesNothingElse(String other) throws Exception {
    put(permit("a", APP));
    List<String> liveMeanwhile = new ArrayList<>();
    switch (other) {
      case "a revoke" -> {
        cluster.client().revoke(Targets.patient(patient)).await();
        failToCommit(() -> put(withdrawal("a")));
      }
      case "a draft" -> {
        put(permit("a", APP).setStatus(ConsentState.DRAFT));
        failToCommit(() -> put(withdrawal("a")));
      }
      default -> {
        failToCommit(() -> put(withdrawal("a")));
        commitThen(
            () -> put(withdrawal("a")),
            () -> {
              CompletableFuture.runAsync(this::awaitRetractions).join();
              liveMeanwhile.addAll(usableApps());
            });
      }
    }
    awaitRetractions();
    assertThat(liveMeanwhile).isEmpty();
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void aWithdrawalWhoseCommitLandsAfterItWasReportedAsFailedIsNotTakenBack() throws Exception {
    put(permit("a", APP));
    int revokedAt = state().epoch() + 1;
    List<String> liveMeanwhile = new ArrayList<>();
    commitThen(
        () -> put(withdrawal("a")),
        () -> {
          ownCallbacks()
              .forEach(one -> one.afterCompletion(TransactionSynchronization.STATUS_UNKNOWN));
          Awaitility.await()
              .atMost(PATIENCE)
              .until(() -> isOutboxWaiting() || !usableApps().isEmpty());
          liveMeanwhile.addAll(usableApps());
        });
    awaitRetractions();
    assertThat(liveMeanwhile).isEmpty();
    assertThat(state()).isEqualTo(new GrantState(revokedAt, null));
  }

  @Test
  void aConsentWhoseServerDiedAfterItsCommitGetsItsGrant() throws Exception {
    dieAfterCommitting(() -> put(permit("a", APP)));
    awaitGrant();
  }

  @Test
  void aTransactionThatTakesManyRowsOfTheOutboxIsSentWhole() throws Exception {
    List<Consent> many = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      Consent one = permit("a", APP);
      var app = one.getProvision().getActorFirstRep().getReference().setReference(null);
      app.getIdentifier().setValue(UUID.randomUUID().toString());
      one.setId(id(i + "-"));
      many.add(one);
    }
    proxy.hold();
    try {
      dieAfterCommitting(() -> many.forEach(OnJpaStorage::put));
      assertThat(outboxRows()).isGreaterThan(1);
    } finally {
      proxy.heal();
    }
    awaitEmptyOutbox();
    assertThat(liveApps()).hasSize(300).isEqualTo(usableApps());
  }

  @ParameterizedTest
  @ValueSource(strings = {"inactive", "denial"})
  void aWithdrawalThatIsSentLateEndsNoGrantThatWasMadeSince(String how) throws Exception {
    put(endless());
    cluster.client().revoke(Targets.patient(patient)).await();
    GrantState newer;
    proxy.hold();
    try {
      dieAfterCommitting(() -> takeAway(how));
      Instant stored = Instant.now();
      Awaitility.await().until(() -> Instant.now().isAfter(stored.plusSeconds(1)));
      newer = grantByOtherMeans(null);
    } finally {
      proxy.heal();
    }
    awaitEmptyOutbox();
    assertThat(state()).isEqualTo(newer);
  }

  @Test
  void aWithdrawalThatTheLogDidNotTakeIsNotStored() throws Exception {
    put(permit("a", APP));
    proxy.hold();
    try {
      assertRefused(503, () -> put(withdrawal("a")));
    } finally {
      proxy.heal();
    }
    assertThat(consents.read(id("a"), new SystemRequestDetails()).getStatus())
        .isEqualTo(ConsentState.ACTIVE);
    put(withdrawal("a"));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void aConsentWhoseGrantFailedAfterItsCommitGetsItLater() throws Exception {
    try {
      assertRefused(503, () -> commitThen(() -> put(permit("a", APP)), proxy::hold));
    } finally {
      proxy.heal();
    }
    assertThat(consents.read(id("a"), new SystemRequestDetails()).getStatus())
        .isEqualTo(ConsentState.ACTIVE);
    awaitGrant();
  }

  /** Spring then calls the interceptor only after the commit. */
  @Test
  void aConsentThatIsWrittenAsItsTransactionCommitsGetsItsGrantLater() throws Exception {
    TransactionSynchronization writing =
        new TransactionSynchronization() {
          @Override
          public void beforeCommit(boolean readOnly) {
            put(permit("a", APP));
            proxy.hold();
          }
        };
    try {
      assertRefused(503, () -> inTransaction(() -> {}, writing));
    } finally {
      proxy.heal();
    }
    awaitGrant();
  }

  @Test
  void aLaterEndThatIsWrittenAsItsTransactionCommitsIsSetLater() throws Exception {
    put(endingIn("2037"));
    grantByOtherMeans(Instant.parse("2036-01-01T00:00:00Z"));
    TransactionSynchronization writing =
        new TransactionSynchronization() {
          @Override
          public void beforeCommit(boolean readOnly) {
            put(endingIn("2039"));
            proxy.hold();
          }
        };
    try {
      assertRefused(503, () -> inTransaction(() -> {}, writing));
    } finally {
      proxy.heal();
    }
    awaitEmptyOutbox();
    assertThat(state().ends()).isAfter("2039-12-30T00:00:00Z");
  }

  @Test
  void aGrantThatIsMadeLateUndoesNoRevoke() throws Exception {
    try {
      Consent wide = permit("b", APP).setProvision(permit("b", APP).getProvision().setClass_(null));
      Runnable both =
          () -> {
            put(wide);
            put(permit("a", APP));
          };
      assertRefused(503, () -> commitThen(both, proxy::hold));
      cluster.client().revoke(Targets.grant(patient, APP, "patient/Observation.read")).await();
    } finally {
      proxy.heal();
    }
    Awaitility.await().atMost(Duration.ofSeconds(60)).until(() -> !liveApps().isEmpty());
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  /** The REST server gives every request an id, which HAPI keeps in {@code meta.source}. */
  @Test
  void savingAConsentAgainGivesAGrantThatItNeverGot() throws Exception {
    SystemRequestDetails request = new SystemRequestDetails();
    request.setRequestId("first");
    unseen(() -> consents.update(permit("a", APP), request));
    assertThat(liveApps()).isEmpty();
    put(permit("a", APP));
    assertThat(liveApps()).containsExactly(APP);
  }

  @Test
  void anInterceptorThatHasOnlyAClientSendsWhatIsOwedOnceAnythingIsRead() throws Exception {
    proxy.hold();
    try (FencelineClient own = FencelineClient.open(cluster.profile())) {
      dieAfterCommitting(() -> put(permit("a", APP)));
      assertThat(liveApps()).isEmpty();
      Runnable read =
          () ->
              daos.getResourceDao("Patient").read(new IdType(patient), new SystemRequestDetails());
      through(new ConsentInterceptor(own), read);
      awaitGrant();
    } finally {
      proxy.heal();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"draft", "denied"})
  void aKilledReplacementOfAConsentThatGaveNothingKeepsNoGrant(String old) throws Exception {
    put(permit("old", APP).setDateTimeElement(new DateTimeType("2020")));
    if (old.equals("denied")) {
      put(denial("d", APP).setDateTimeElement(new DateTimeType("2021")));
    } else {
      put(permit("old", APP).setStatus(ConsentState.DRAFT));
    }
    dieBeforeCommitting(() -> {
      put(withdrawal("old"));
      put(datedNow(permit("killed", APP)));
    });
    put(datedNow(permit("a", APP)));
    assertThat(liveApps()).containsExactly(APP);
    put(withdrawal("a"));
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void aKilledReplacementKeepsTheGrantOnlyUntilTheStoredConsentsEnd() throws Exception {
    put(endingIn("2035"));
    GrantState before = state();
    dieBeforeCommitting(() -> {
      put(withdrawal("a"));
      put(permit("killed", APP));
    });
    put(datedNow(permit("longer", APP)));
    assertThat(state().ends()).isAfter(before.ends());
    put(withdrawal("longer"));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void aKilledDenialGivesWayToALaterPermit() throws Exception {
    put(permit("a", APP));
    dieBeforeCommitting(() -> takeAway("new denial"));
    put(datedNow(permit("a", APP)));
    assertThat(liveApps()).containsExactly(APP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawn", "shortened"})
  void aKilledWriteKeepsTheEndThatOthersHadSet(String how) throws Exception {
    put(endless());
    Instant portals = grantByOtherMeans(Instant.parse("2036-01-01T00:00:00Z")).ends();
    dieBeforeCommitting(() -> put(how.equals("withdrawn") ? withdrawal("a") : endingIn("2034")));
    put(endless().setLanguage("en"));
    assertThat(state().ends()).isEqualTo(portals);
    put(datedNow(endingIn("2039")));
    assertThat(state().ends()).isAfter("2039-12-30T00:00:00Z");
  }

  @Test
  void anEndThatPassesAfterAFailedWriteEndsItsOwnGrantAndNoOther() throws Exception {
    Consent other = permit("b", APP);
    var app = other.getProvision().getActorFirstRep().getReference().setReference(null);
    app.getIdentifier().setValue("other");
    put(other.copy());
    put(endless());
    Instant ends = Instant.now().plusSeconds(4);
    grantByOtherMeans(ends);
    Runnable report =
        reportingLater(() -> {
          put(withdrawal("a"));
          put(other.copy().setStatus(ConsentState.INACTIVE));
        });
    Awaitility.await().atMost(PATIENCE).until(() -> Instant.now().isAfter(ends.plusSeconds(1)));
    report.run();
    awaitRetractions();
    assertThat(liveApps()).containsExactly("other");
    put(endless().setLanguage("en"));
    assertThat(liveApps()).containsExactly("other");
    put(datedNow(endless()));
    assertThat(liveApps()).containsExactlyInAnyOrder(APP, "other");
    assertThat(state().ends()).isNull();
  }

  @Test
  void aCommittedDenialLeavesNoEndBehind() throws Exception {
    put(endless());
    grantByOtherMeans(Instant.parse("2036-01-01T00:00:00Z"));
    takeAway("new denial");
    consents.delete(id("b"), new SystemRequestDetails());
    assertThat(liveApps()).containsExactly(APP);
    assertThat(state().ends()).isNull();
  }

  /** Those of the live grants that no hold covers. */
  List<String> usableApps() {
    return await(cluster.client().grantsOf(Targets.patient(patient))).stream()
        .filter(grant -> grant.live() && grant.hold() == null)
        .map(grant -> grant.target().app())
        .toList();
  }

  private void awaitGrant() {
    Awaitility.await("the grants of a stored Consent")
        .atMost(RETRY_LIMIT)
        .until(() -> usableApps().equals(List.of(APP)));
  }

  /**
   * Fails two more writes in turn, so that a whole sweep has passed when the second is taken back.
   */
  void awaitRetractions() {
    String other = "p" + UUID.randomUUID();
    put(new Patient().setActive(true).setId(other));
    Consent permit =
        permit(other.substring(0, 9), APP).setPatient(new Reference("Patient/" + other));
    put(permit.copy());
    var grant = Targets.grant(other, APP, "patient/Observation.read");
    for (int i = 0; i < 2; i++) {
      failToCommit(() -> put(permit.copy().setStatus(ConsentState.INACTIVE)));
      Awaitility.await()
          .atMost(PATIENCE)
          .until(
              () -> await(cluster.client().lookUp(grant)),
              now -> now.ticket() != null && now.hold() == null);
    }
  }

  private Consent endless() {
    Consent consent = permit("a", APP);
    consent.getProvision().setPeriod(null);
    return consent;
  }

  Consent endingIn(String time) {
    Consent consent = permit("a", APP);
    consent.getProvision().getPeriod().setEndElement(new DateTimeType(time));
    return consent;
  }

  static Consent datedNow(Consent consent) {
    return consent.setDateTimeElement(time(Instant.now()));
  }

  /** As a server's death does just before its commit, so that nothing takes the writes back. */
  static void dieBeforeCommitting(Runnable writes) {
    var unused = reportingLater(writes);
  }

  /** The first failure is swept while the second try is on record, and has yet to fail. */
  private void failTwiceInARow(Runnable writes) {
    Runnable first = reportingLater(writes);
    Runnable second = reportingLater(writes);
    first.run();
    awaitRetractions();
    second.run();
  }

  /** The commit fails, and the interceptor hears of it only when the result is run. */
  static Runnable reportingLater(Runnable writes) {
    List<TransactionSynchronization> deaf = new ArrayList<>();
    new TransactionTemplate(hapi.getBean(PlatformTransactionManager.class))
        .executeWithoutResult(status -> {
          writes.run();
          ownCallbacks().forEach(one -> one.beforeCommit(false));
          deaf.addAll(ownCallbacks());
          var others = new ArrayList<>(TransactionSynchronizationManager.getSynchronizations());
          others.removeAll(deaf);
          deaf.forEach(TransactionSynchronization::beforeCompletion);
          TransactionSynchronizationManager.clearSynchronization();
          TransactionSynchronizationManager.initSynchronization();
          others.forEach(TransactionSynchronizationManager::registerSynchronization);
          status.setRollbackOnly();
        });
    return () ->
        deaf.forEach(one -> one.afterCompletion(TransactionSynchronization.STATUS_ROLLED_BACK));
  }

  private static List<TransactionSynchronization> ownCallbacks() {
    return TransactionSynchronizationManager.getSynchronizations().stream()
        .filter(one -> one.getClass().getName().startsWith("io.fenceline.fhir.Pending"))
        .toList();
  }

  private static boolean isOutboxWaiting() {
    String waiting =
        "SELECT 1 FROM INFORMATION_SCHEMA.SESSIONS"
            + " WHERE EXECUTING_STATEMENT LIKE 'INSERT INTO %FENCELINE_OUTBOX%'";
    return !new JdbcTemplate(hapi.getBean(DataSource.class)).queryForList(waiting).isEmpty();
  }

  void takeAway(String how) {
    switch (how) {
      case "inactive" -> put(withdrawal("a"));
      case "deleted" -> consents.delete(id("a"), new SystemRequestDetails());
      case "denial" -> put(denial("a", APP));
      case "new denial" -> put(denial("b", APP).setDateTimeElement(time(Instant.now())));
      default -> {
        Consent cutShort = permit("a", APP);
        cutShort.getProvision().getPeriod().setEndElement(time(Instant.now().minusSeconds(1)));
        put(cutShort);
      }
    }
  }

  static void awaitEmptyOutbox() {
    Awaitility.await("an empty outbox").atMost(PATIENCE).until(() -> outboxRows() == 0);
  }

  private static int outboxRows() {
    var jdbc = new JdbcTemplate(hapi.getBean(DataSource.class));
    return jdbc.queryForList("SELECT PART_NO FROM FENCELINE_OUTBOX WHERE PART_NO >= 0").size();
  }

  /** As a server's death does just after its commit. The usual interceptor is its successor. */
  static void dieAfterCommitting(Runnable writes) throws IOException {
    try (FencelineClient mortal = FencelineClient.open(cluster.profile())) {
      var doomed = new ConsentInterceptor(mortal, database);
      assertThatThrownBy(() -> through(doomed, () -> commitThen(writes, mortal::close)))
          .hasMessageContaining("closed");
    }
  }

  static void unseen(Runnable writes) {
    interceptors.unregisterInterceptor(interceptor);
    try {
      writes.run();
    } finally {
      interceptors.registerInterceptor(interceptor);
    }
  }

  static void through(ConsentInterceptor other, Runnable writes) {
    interceptors.unregisterInterceptor(interceptor);
    interceptors.registerInterceptor(other);
    try {
      writes.run();
    } finally {
      interceptors.unregisterInterceptor(other);
      interceptors.registerInterceptor(interceptor);
    }
  }

  /** The task runs when the interceptor has checked the writes, and the commit is certain. */
  static void commitThen(Runnable writes, Runnable task) {
    inTransaction(
        writes,
        new TransactionSynchronization() {
          @Override
          public void beforeCompletion() {
            task.run();
          }
        });
  }

  static void failToCommit(Runnable writes) {
    TransactionSynchronization failing =
        new TransactionSynchronization() {
          @Override
          public void beforeCommit(boolean readOnly) {
            throw new ForbiddenOperationException("the commit fails");
          }
        };
    assertRefused(403, () -> inTransaction(writes, failing));
  }

  private static void inTransaction(Runnable writes, TransactionSynchronization last) {
    new TransactionTemplate(hapi.getBean(PlatformTransactionManager.class))
        .executeWithoutResult(status -> {
          writes.run();
          TransactionSynchronizationManager.registerSynchronization(last);
        });
  }
}
