package io.fenceline.fhir.jpa;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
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
}
