package io.fenceline.fhir.jpa;

import static io.fenceline.fhir.jpa.CommitFaults.datedNow;
import static io.fenceline.fhir.jpa.CommitFaults.failToCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.ConsentInterceptor;
import io.fenceline.fhir.KeptDoubts;
import io.fenceline.fhir.Outcome;
import io.fenceline.harness.KnownBug;
import java.io.IOException;
import java.time.Instant;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.Consent.ConsentState;
import org.hl7.fhir.r4.model.DateTimeType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log without holds is refused. This server has started only since the log was away. */
@Tag(OnJpaStorage.WITHOUT_HOLDS)
class HapiWithoutHoldsIT extends OnJpaStorage {
  private static ConsentInterceptor interceptor;

  @BeforeAll
  static void startDuringAnOutage() throws Exception {
    proxy.hold();
    try {
      interceptor = new ConsentInterceptor(client, database);
    } finally {
      proxy.heal();
    }
  }

  @BeforeEach
  void grantThroughAnotherServer() throws IOException {
    interceptors.unregisterInterceptor(interceptor);
    try (FencelineClient other = FencelineClient.open(cluster.profile())) {
      var earlier = new ConsentInterceptor(other, database);
      interceptors.registerInterceptor(earlier);
      put(permit("a", APP));
      interceptors.unregisterInterceptor(earlier);
    }
    interceptors.registerInterceptor(interceptor);
  }

  @Test
  void noInterceptorStartsWhileTheLogAnswers() {
    assertThatThrownBy(() -> new ConsentInterceptor(client)).hasMessageContaining("fleet-upgraded");
    assertThatThrownBy(() -> new ConsentInterceptor(client, database))
        .hasMessageContaining("fleet-upgraded");
  }

  @Test
  void aWriteThatOnlyGivesIsRefused() {
    assertThatThrownBy(() -> put(permit("b", APP))).hasMessageContaining("fleet-upgraded");
    assertRefused(404, () -> consents.read(id("b"), new SystemRequestDetails()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"inactive", "deleted", "denial", "new denial", "cut short"})
  void aWithdrawalRevokesBeforeItsAnswer(String how) {
    switch (how) {
      case "inactive" -> put(withdrawal("a"));
      case "deleted" -> consents.delete(id("a"), new SystemRequestDetails());
      case "denial" -> put(denial("a", APP));
      case "new denial" -> put(datedNow(denial("b", APP)));
      default -> put(endingAt(time(Instant.now().minusSeconds(1))));
    }
    assertThat(liveApps()).isEmpty();
  }

  @Test
  void anEarlierEndTakesEffect() {
    put(endingAt(new DateTimeType("2035")));
    assertThat(state().ends()).isBefore("2036-01-03T00:00:00Z");
  }

  @Test
  void aWithdrawalWhoseCommitFailsLeavesTheTicket() {
    GrantState before = state();
    failToCommit(() -> put(withdrawal("a")));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  @KnownBug(name = "doubt-is-not-held-before-upgrade", failsWith = "the hold of a refused denial")
  void aRefusedDenialStopsAccess() {
    Consent denial = datedNow(denial("b", APP));
    denial.getProvision().addPurpose().setCode("HMARKT");
    assertThatThrownBy(() -> put(denial)).hasMessageContaining("purpose");
    assertThat(state().hold()).as("the hold of a refused denial").isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusedDenialIsNamedAndIsHeldOnceItCanBeUnlessItWasReplaced(boolean replaced) {
    String ticket = state().ticket();
    Consent denial = datedNow(denial("b", APP));
    denial.getProvision().addPurpose().setCode("HMARKT");
    assertThatThrownBy(() -> put(denial))
        .hasMessageContainingAll("purpose", "STAYS LIVE", "fleet-upgraded");
    if (replaced) {
      put(denial("b", APP).setStatus(ConsentState.INACTIVE));
    }
    new KeptDoubts(cluster.client()).hold(new Outcome() {});
    assertThat(state().hold() == null).isEqualTo(replaced);
    assertThat(state().ticket()).isEqualTo(ticket);
  }

  private Consent endingAt(DateTimeType end) {
    Consent consent = permit("a", APP);
    consent.getProvision().getPeriod().setEndElement(end);
    return consent;
  }
}
