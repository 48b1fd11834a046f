package io.fenceline.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.UtcTimes;
import java.time.OffsetDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UtcTimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-31T09:08:07Z",
        "1999-12-31T23:59:59.5Z",
        "2028-02-29T00:00:00.012345678Z"
      })
  void thePlainFormIsReadAsTheJdkReadsIt(String text) {
    assertThat(UtcTimes.parse(text)).isEqualTo(OffsetDateTime.parse(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "2027-02-29T00:00:00Z",
        "2027-01-31T24:00:00Z",
        "2027-01-31T09:00:00+01:00",
        "2027-01-31T09:00:00.Z"
      })
  void anythingElseIsLeftToTheJdk(String text) {
    assertThat(UtcTimes.parse(text)).isNull();
  }
}
