package io.fenceline.api.endpoint;

import static io.fenceline.api.endpoint.RequestReader.Shape.GRANT_WITH_EPOCH;
import static io.fenceline.api.endpoint.RequestReader.Shape.TARGET;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestReaderTest {
  /** One char is one byte here, and a single quote stands for a double one. */
  private static final List<String> SEEDS =
      List.of(
          "{'patient':'p1','app':'a','scope':'s','epoch':3}",
          "{'targets':[{'patient':'p\303\251'},{'app':'\\u0041'},{'patient':'p','app':'a','scope':'s'}]}",
          "{'app':'a','from':'2027-01-01T00:00:00Z','after':7,'limit':10}",
          "{'targets':['/a','/b']}",
          "500ms");

  private static final List<String> PIECES =
      List.of(
          "'",
          "{",
          "}",
          "[",
          "]",
          ",",
          ":",
          "null",
          "-",
          "9999999999",
          "1e9",
          "\\",
          "\\ud800",
          "\0",
          "\300\257",
          "\340\201\201",
          "\355\240\200",
          "\360\237\230\200",
          "\357\273\277",
          "\377",
          "'app':'x',",
          "''");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'patient':'secret','app':null}              | 'app' must be text
          {'patient':'secret','app':'','scope':''}     | 'app' must be text, and not empty
          {'patient':'secret','scope':'s'}             | or both for all of their grants
          {'app':'a','scope':'s'}                      | or both for all of their grants
          {'Patient':'secret','app':'a'}               | unknown field 'Patient'
          {'secret-1':'a'}                             | unknown field;
          {'patient':'secret','patient':'secret'}      | 'patient' is given twice
          {'patient':12}                               | 'patient' must be text
          {'patient':'secret','epoch':1}               | unknown field 'epoch'
          {'patient':'secret\\ud800'}                  | surrogate
          {'patient':'secret\301\201'}                 | not valid UTF-8
          {'patient':secret}                           | line 1, column
          {'patient':'secret'} {}                      | more after
          {}                                           | for a grant
          []                                           | must be a JSON object
          """)
  void nothingWidensARevokeSilentlyAndNoErrorQuotesAPatient(String body, String cause) {
    assertThatThrownBy(() -> RequestReader.one(bytes(body), TARGET))
        .hasMessageContaining(cause)
        .hasMessageNotContaining("secret");
  }

  @Test
  void aBatchNamesItsBadItemAndHasALimit() {
    String good = "{'patient':'p','app':'a','scope':'s'}";
    String full = "{'grants':[" + String.join(",", Collections.nCopies(10_000, good));

    assertThat(RequestReader.batch(bytes(full + "]}"), "grants", GRANT_WITH_EPOCH)).hasSize(10_000);
    assertThatThrownBy(
            () -> RequestReader.batch(bytes(full + "," + good + "]}"), "grants", GRANT_WITH_EPOCH))
        .hasMessageContaining("at most 10000");
    assertThatThrownBy(() ->
            RequestReader.batch(
                bytes("{'grants':[" + good + ",{'epoch':-1}]}"), "grants", GRANT_WITH_EPOCH))
        .hasMessageStartingWith("item 2: 'epoch' must be");
  }

  @Test
  void mutatedBodiesAreRefusedOrReadFaithfully() throws IOException {
    Random random = new Random(1);
    int taken = 0;
    for (int round = 0; round < 40_000; round++) {
      StringBuilder body = new StringBuilder(SEEDS.get(random.nextInt(SEEDS.size())));
      for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
        int at = random.nextInt(body.length());
        String piece =
            random.nextBoolean()
                ? PIECES.get(random.nextInt(PIECES.size()))
                : "" + (char) random.nextInt(256);
        body.replace(at, at + random.nextInt(3), piece);
      }
      taken += RequestFuzzer.countReadings(bytes(body.toString()));
    }
    assertThat(taken)
        .as("enough mutants get past the syntax to test their meaning")
        .isGreaterThan(400);
  }

  private static byte[] bytes(String body) {
    return body.replace('\'', '"').getBytes(ISO_8859_1);
  }
}
