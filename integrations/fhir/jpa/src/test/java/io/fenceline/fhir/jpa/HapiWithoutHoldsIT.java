package io.fenceline.fhir.jpa;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.harness.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.AbstractThrowableAssert;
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
  @KnownBug(name = "killed-denial-stays", failsWith = "a permit that no stored Consent denies")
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

  private AbstractThrowableAssert<?, ?> refuseADenial() {
    put(permit("a", APP));
    Consent denial = datedNow(denial("b", APP));
    denial.getProvision().addPurpose().setCode("HMARKT");
    return assertThatThrownBy(() -> put(denial)).hasMessageContaining("purpose");
  }
}
