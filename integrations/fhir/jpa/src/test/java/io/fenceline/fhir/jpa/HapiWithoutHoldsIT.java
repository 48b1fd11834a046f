package io.fenceline.fhir.jpa;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.Targets;
import io.fenceline.fhir.KeptDoubts;
import io.fenceline.fhir.Outcome;
import io.fenceline.harness.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.AbstractThrowableAssert;
import org.awaitility.Awaitility;
import org.hl7.fhir.r4.model.Consent;
import org.hl7.fhir.r4.model.Consent.ConsentState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the fleet is declared upgraded, a withdrawal revokes before its commit. */
@Tag(OnJpaStorage.WITHOUT_HOLDS)
class HapiWithoutHoldsIT extends CommitFaults {
  @ParameterizedTest
  @ValueSource(strings = {"inactive", "deleted", "denial", "new denial", "cut short"})
  void aWithdrawalRevokesBeforeItsCommit(String how) throws Exception {
    put(permit("a", APP));
    List<List<String>> liveAtCommit = new ArrayList<>();
    commitThen(() -> takeAway(how), () -> liveAtCommit.add(liveApps()));
    assertThat(liveAtCommit).containsExactly(List.of());
  }

  @Test
  void aFailedWithdrawalThatIsNotTakenBackLeavesLessAccessUntilTheConsentChanges()
      throws Exception {
    put(permit("a", APP));
    failToCommit(() -> {
      put(withdrawal("a"));
      put(permit("b", APP).setStatus(ConsentState.DRAFT));
    });
    assertThat(liveApps()).isEmpty();
    put(permit("a", APP).setLanguage("en"));
    assertThat(liveApps()).containsExactly(APP);
  }

  @Test
  @KnownBug(name = "failed-commit-still-revokes", failsWith = "the stored Consent's ticket")
  void aWithdrawalWhoseCommitFailsLeavesTheTicket() {
    put(permit("a", APP));
    String before = state().ticket();
    failToCommit(() -> put(withdrawal("a")));
    awaitRetractions();
    assertThat(state().ticket()).as("the stored Consent's ticket").isEqualTo(before);
  }

  @Test
  void aKilledDenialBarsNoPermit() {
    dieBeforeCommitting(() -> takeAway("new denial"));
    awaitRetractions();
    assertThatCode(() -> put(permit("a", APP)))
        .as("a permit that no stored Consent denies")
        .doesNotThrowAnyException();
  }

  @Test
  @KnownBug(name = "doubt-is-not-held-before-upgrade", failsWith = "grants under a refused denial")
  void aRefusedDenialStopsAccess() {
    refuseADenial();
    assertThat(usableApps()).as("grants under a refused denial").isEmpty();
  }

  @Test
  void aRefusedDenialSaysThatItsGrantStaysLive() {
    refuseADenial().hasMessageContainingAll("STAYS LIVE", "fleet-upgraded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusedDenialIsHeldOnceItCanBeUnlessItWasReplaced(boolean replaced) {
    refuseADenial();
    String ticket = state().ticket();
    if (replaced) {
      put(denial("b", APP).setStatus(ConsentState.INACTIVE));
    }
    new KeptDoubts(cluster.client()).hold(new Outcome() {});
    assertThat(usableApps()).hasSize(replaced ? 1 : 0);
    assertThat(state().ticket()).isEqualTo(ticket);
  }

  @Test
  void aRevokeThatArrivesAfterItsWriteWasTakenBackLeavesTheStoredConsentAGrant() {
    put(permit("a", APP));
    dieBeforeCommitting(() -> put(withdrawal("a")));
    Awaitility.await().atMost(PATIENCE).until(() -> !liveApps().isEmpty());
    var grant = Targets.grant(patient, APP, "patient/Observation.read");
    cluster.client().revoke(grant, patient, "(FHIR Consent)").await();
    Awaitility.await().atMost(PATIENCE).until(() -> !liveApps().isEmpty());
  }

  private AbstractThrowableAssert<?, ?> refuseADenial() {
    put(permit("a", APP));
    Consent denial = datedNow(denial("b", APP));
    denial.getProvision().addPurpose().setCode("HMARKT");
    return assertThatThrownBy(() -> put(denial)).hasMessageContaining("purpose");
  }
}
