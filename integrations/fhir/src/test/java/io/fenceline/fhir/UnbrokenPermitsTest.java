package io.fenceline.fhir;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.client.Recovered;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an export confirms after a recovery. */
class UnbrokenPermitsTest {
  private static final Instant EXPORTED = Instant.parse("2026-09-01T00:00:00Z");
  private static final Instant CLOSED = Instant.parse("2026-08-01T00:00:00Z");
  private static final String V2 = "/meta={'versionId':'2','lastUpdated':'" + CLOSED + "'}";
  private static final String LATER = "/dateTime='2026-07-01T00:00:00Z'";
  private static final String DENY = "/provision={'type':'deny'}";
  private static final String OTHER = "/id='no'";

  private final JsonNode permit = Samples.consent(Samples.BOTH_NAMES);

  @Test
  void aDenialUnderTheAppsOtherNameConfirmsNothing() {
    JsonNode denial =
        Samples.consent(
            OTHER, LATER, "/provision/type='deny'", "/provision/period", Samples.BY_REFERENCE);
    assertThat(rows(permit, denial)).singleElement().returns(null, Recovered.Standing::since);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inactive", "draft", "entered-in-error"})
  void aGrantHasStoodOnlySinceItsDenialWasClosed(String status) {
    JsonNode closed = Samples.consent(OTHER, LATER, DENY, V2, "/status='" + status + "'");
    assertThat(rows(permit, closed)).singleElement().returns(CLOSED, Recovered.Standing::since);
  }

  @Test
  void aGrantEndsWithTheExceptionThatSparesIt() {
    Instant end = Instant.parse("2030-01-01T00:00:00Z");
    JsonNode optOut =
        Samples.consent(OTHER, LATER, Samples.OPT_OUT, "/provision/period/end='" + end + "'");
    assertThat(rows(permit, optOut)).map(Recovered.Standing::ends).containsExactly(end, end);
  }

  @Test
  void anExportThatLacksAPageIsRefused() {
    assertThatThrownBy(() -> rows(Samples.page("Consent", 2, permit)))
        .hasMessageContaining("page is missing");
  }

  private static List<Recovered.Standing> rows(JsonNode... export) {
    ConsentBatch batch = new ConsentBatch(Clock.fixed(EXPORTED, ZoneOffset.UTC), new Outcome() {});
    List.of(export).forEach(one -> batch.add("here", one));
    return batch.standing(EXPORTED).toList();
  }
}
