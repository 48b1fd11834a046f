package io.fenceline.fhir.jpa;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.parser.IParser;
import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.ConsentBatch;
import io.fenceline.fhir.ConsentInterceptor;
import io.fenceline.fhir.Outcome;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.awaitility.Awaitility;
import org.h2.jdbcx.JdbcConnectionPool;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.Consent.ConsentState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.jdbc.core.JdbcTemplate;

/** A withdrawal holds its grants before its commit, and revokes them only after it. */
class HapiCommitsIT extends CommitFaults {
  private static final ObjectMapper JSON = new ObjectMapper();

  @ParameterizedTest
  @ValueSource(strings = {"inactive", "deleted", "denial", "new denial", "cut short"})
  void aWithdrawalStopsAccessBeforeItsCommitAndRevokesBeforeItsAnswer(String how) {
    put(permit("a", APP));
    List<List<String>> usableAtCommit = new ArrayList<>();
    commitThen(() -> takeAway(how), () -> usableAtCommit.add(usableApps()));
    assertThat(usableAtCommit).containsExactly(List.of());
    assertThat(state()).returns(null, GrantState::ticket).returns(null, GrantState::hold);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWithdrawalWhoseCommitFailsLeavesTheGrant(boolean withADraft) {
    put(permit("a", APP));
    GrantState before = state();
    failToCommit(() -> {
      put(withdrawal("a"));
      if (withADraft) {
        put(permit("b", APP).setStatus(ConsentState.DRAFT));
      }
    });
    awaitState(before);
  }

  @Test
  void norDoesOneOfAPatientWhoseRecordHasNoRoomForIt() {
    put(permit("a", APP));
    GrantState before = state();
    fillTheRecord();
    List<List<String>> usable = new ArrayList<>();
    failToCommit(() -> put(withdrawal("a")));
    awaitState(before);
    dieBeforeCommitting(() -> put(withdrawal("a")));
    awaitState(before);
    commitThen(() -> put(withdrawal("a")), () -> usable.add(usableApps()));
    assertThat(usable).containsExactly(List.of());
    assertThat(state()).returns(null, GrantState::ticket).returns(null, GrantState::hold);
  }

  /** Loads withdrawn Consents in ever smaller batches, until the log has no room for one more. */
  private void fillTheRecord() {
    Consent filler = withdrawal("filler");
    filler.getProvision().getClass_FirstRep().setCode("Condition");
    IParser json = FhirContext.forR4Cached().newJsonParser();
    for (int size = 1_024; size > 0; ) {
      List<String> notes = new CopyOnWriteArrayList<>();
      ConsentBatch batch =
          new ConsentBatch(
              Clock.systemUTC(),
              new Outcome() {
                @Override
                public void unmet(Unmet unmet) {
                  notes.add(unmet.why());
                }
              });
      for (int i = 0; i < size; i++) {
        String text = json.encodeResourceToString(filler.setId(UUID.randomUUID().toString()));
        batch.add("filler", assertDoesNotThrow(() -> JSON.readTree(text)));
      }
      batch.apply(cluster.client(), Set.of(), Runnable::run);
      size /= notes.stream().anyMatch(note -> note.contains("more Consents")) ? 2 : 1;
    }
  }

  @Test
  void aKilledDenialBarsNoStoredConsentAndEndsNoGrantFromElsewhere() {
    put(permit("a", APP));
    GrantState before = state();
    Grant elsewhere = Grant.of(patient, APP, "labs");
    GrantState made = await(cluster.client().grantState(elsewhere));
    dieBeforeCommitting(() -> takeAway("denial"));
    dieBeforeCommitting(() -> takeAway("new denial"));
    put(permit("a", APP).setLanguage("en"));
    awaitState(before);
    Awaitility.await()
        .atMost(PATIENCE)
        .until(() -> await(cluster.client().lookUp(elsewhere.target())), made::equals);
  }

  @Test
  void twoOpenWritesThatEachTakeOnePermitAwayHoldTheGrant() {
    put(permit("a", APP));
    put(permit("b", APP));
    List<List<String>> usable = new ArrayList<>();
    commitThen(
        () -> put(withdrawal("a")),
        () -> {
          usable.add(usableApps());
          CompletableFuture.runAsync(() -> put(withdrawal("b"))).join();
          usable.add(usableApps());
        });
    assertThat(usable).containsExactly(List.of(APP), List.of());
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void aStoredWithdrawalWhoseServerDiedStaysHeldAndIsNotUndoneByTheNextPermit() throws Exception {
    put(permit("a", APP));
    String old = state().ticket();
    proxy.hold();
    try (FencelineClient own = FencelineClient.open(cluster.profile())) {
      dieAfterCommitting(() -> put(withdrawal("a")));
      assertThat(usableApps()).isEmpty();
      through(new ConsentInterceptor(own, database), () -> put(datedNow(permit("a", APP))));
      assertThat(state().ticket()).isNotNull().isNotEqualTo(old);
    } finally {
      proxy.heal();
    }
  }

  @Test
  void anotherWriteDuringAReplacementEndsNothingThoughTheLogHasMissedAVersion() {
    put(permit("a", APP));
    GrantState before = state();
    unseen(() -> put(permit("a", APP).setLanguage("en")));
    Consent other = permit("other", APP);
    other.getProvision().getClass_FirstRep().setCode("Condition");
    commitThen(
        () -> {
          put(withdrawal("a"));
          put(permit("b", APP));
        },
        () -> CompletableFuture.runAsync(() -> put(other)).join());
    assertThat(liveApps()).containsExactly(APP, APP);
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void noConsentIsStoredUntilTheOutboxHasItsTable() throws Exception {
    var jdbc = new JdbcTemplate(hapi.getBean(DataSource.class));
    try (FencelineClient own = FencelineClient.open(cluster.profile())) {
      var finding = new ConsentInterceptor(own);
      jdbc.execute("ALTER TABLE FENCELINE_OUTBOX RENAME COLUMN CONTENT TO OTHER");
      try {
        assertThatThrownBy(() -> through(finding, () -> put(permit("a", APP))))
            .hasMessageContaining("CREATE TABLE FENCELINE_OUTBOX");
        assertRefused(503, () -> through(finding, () -> put(denial("a", APP))));
        assertRefused(404, () -> consents.read(id("a"), new SystemRequestDetails()));
      } finally {
        jdbc.execute("ALTER TABLE FENCELINE_OUTBOX RENAME COLUMN OTHER TO CONTENT");
      }
      through(finding, () -> put(permit("a", APP)));
      assertThat(liveApps()).containsExactly(APP);
    }
  }

  @Test
  void aFailedWithdrawalKeepsItsTicketsThoughTheOutboxIsSlowToStart() throws Exception {
    put(permit("a", APP));
    GrantState before = state();
    var pool = (JdbcConnectionPool) hapi.getBean(DataSource.class);
    int size = pool.getMaxConnections();
    Runnable starved =
        () -> {
          pool.setMaxConnections(1);
          CompletableFuture.delayedExecutor(6, TimeUnit.SECONDS)
              .execute(() -> pool.setMaxConnections(size));
          put(withdrawal("a"));
        };
    try (FencelineClient own = FencelineClient.open(cluster.profile())) {
      through(new ConsentInterceptor(own), () -> failToCommit(starved));
      awaitState(before);
    }
  }

  private void awaitState(GrantState expected) {
    Awaitility.await("the stored Consent's grant")
        .atMost(PATIENCE)
        .until(this::state, expected::equals);
  }
}
