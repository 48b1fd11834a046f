package io.fenceline.fhir;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.GrantState;
import io.fenceline.harness.KnownBug;
import org.junit.jupiter.api.Test;

/** One Consent is replaced by a second, and that by a third. An export is from between the two. */
class SecondWithdrawalIT extends OnePatient {

  @Test
  void anOlderExportSettlesNoHoldThatHasGainedALaterCause() {
    GrantState before = holdForBothWithdrawals();
    load(withdrawal(1), permit(2));
    assertThat(usable()).isEmpty();
    load(withdrawal(1), withdrawal(2), permit(3));
    assertThat(state()).isEqualTo(before);
  }

  @Test
  void theNewestExportRevokesIfNothingReplacesTheSecond() {
    holdForBothWithdrawals();
    load(withdrawal(1), withdrawal(2));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  void theNewestExportNeedNotHaveTheFirstConsent() {
    holdForBothWithdrawals();
    load(withdrawal(2));
    assertThat(state()).isEqualTo(new GrantState(1, null));
  }

  @Test
  @KnownBug(
      name = "second-withdrawal-falls-to-older-export",
      failsWith = "a grant that was given at all times")
  void anOlderExportRevokesNoGrantThatWasNotHeldYet() {
    load(permit(1));
    GrantState before = state();
    loadIncomplete(withdrawal(2));
    assertThat(state()).isEqualTo(before);
    load(withdrawal(1), permit(2));
    load(withdrawal(1), withdrawal(2), permit(3));
    assertThat(state()).as("a grant that was given at all times").isEqualTo(before);
  }

  @Test
  @KnownBug(
      name = "second-withdrawal-falls-to-older-export",
      failsWith = "a grant that was given at all times")
  void norOneThatIsHeldForTwoUnstampedWithdrawalsOnOnePage() {
    load(unstamped(permit(1)));
    GrantState before = state();
    var page = Samples.page("Consent", 3, unstamped(withdrawal(1)));
    page.withArrayProperty("entry").addObject().set("resource", unstamped(withdrawal(2)));
    page.withArrayProperty("link").addObject().put("relation", "next").put("url", "?page=2");
    loadPart(page);
    assertThat(usable()).isEmpty();
    load(unstamped(withdrawal(1)), unstamped(permit(2)));
    load(unstamped(withdrawal(1)), unstamped(withdrawal(2)), unstamped(permit(3)));
    assertThat(state()).as("a grant that was given at all times").isEqualTo(before);
  }

  @Test
  @KnownBug(
      name = "deletion-on-incomplete-page-stays-held",
      failsWith = "a grant that nothing gives")
  void aWholeExportRevokesIfTheSecondHasBeenDeletedSince() {
    holdForBothWithdrawals();
    load(withdrawal(1));
    assertThat(state()).as("a grant that nothing gives").isEqualTo(new GrantState(1, null));
  }

  private static JsonNode unstamped(JsonNode consent) {
    return ((ObjectNode) consent).without("meta");
  }

  private GrantState holdForBothWithdrawals() {
    load(permit(1));
    GrantState before = state();
    loadIncomplete(withdrawal(1));
    loadIncomplete(withdrawal(2));
    assertThat(usable()).isEmpty();
    assertThat(butForHolds(state())).isEqualTo(before);
    return before;
  }

  private JsonNode permit(int day) {
    return consent("c" + day, dated(day), meta(1, day));
  }

  private JsonNode withdrawal(int day) {
    return consent("c" + day, dated(day), meta(2, day + 1), "/status='inactive'");
  }

  private static String dated(int day) {
    return "/dateTime='2026-03-0" + day + "T09:00:00Z'";
  }

  private static String meta(int number, int day) {
    return "/meta={'versionId':'" + number + "','lastUpdated':'2026-03-0" + day + "T09:00:00Z'}";
  }

  private static void loadIncomplete(JsonNode resource) {
    var page = Samples.page("Consent", 2, resource);
    page.withArrayProperty("link").addObject().put("relation", "next").put("url", "?page=2");
    loadPart(page);
  }
}
