package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkFileTest {
  private static final String PLAIN = "patient,app,scope\n007,sleep,labs\nzoë,steps,all\n";

  @TempDir Path directory;
  private final List<Finding> findings = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        PLAIN,
        "\ufeffPatient ID;App ID;Scope\r\n007;sleep;labs\r\nzoë;steps;all",
        "scope\tnote\tapplication\tpatient\nlabs\ta, b\tsleep\t007\nall\t\tsteps\tzoë\n",
        "Breach list,,\n,,\npatient,app,scope\n 007\u00a0, \"sleep\" ,labs\n,,\nzoë,steps,all,,\n",
        "sep=;\npatient;app;scope\n007;sleep;labs\npatient;app;scope\nzoë;steps;all\n",
        """
        {"patient": "007", "app": "sleep", "scope": "labs", "note": [1]}

        {"Patient_ID": "zoë", "app": "steps", "scope": "all", "epoch": null}
        """
      })
  void readsTheSameRowsHoweverTheyAreSaved(String text) throws IOException {
    String digest = check(PLAIN, RowRules.REVOKES).digest();
    BulkFile file = check(text, RowRules.REVOKES);
    assertThat(rows(file))
        .map(Row::target)
        .containsExactly(new Target("007", "sleep", "labs"), new Target("zoë", "steps", "all"));
    assertThat(file.digest()).isEqualTo(digest);
  }

  @Test
  void namesEveryBadRowByTheLineItStartsOn() {
    String text =
        """
        Title
        patient,app,scope,note
        a,sleep,labs,"two
        lines"
        1.23457E+11,sleep,labs,
        b,,labs,
        c,sleep,labs,note,more
        #N/A,sleep,labs,
        d,sleep,"labs
        e,sleep,labs,
        """;
    assertThatThrownBy(() -> check(text, RowRules.REVOKES)).hasMessageContaining("5 bad rows");
    assertThat(findings).map(Finding::line).containsExactly(1L, 5L, 6L, 7L, 8L, 9L);
  }

  @Test
  void aBadJsonLineHidesNoOther() {
    String text =
        """
        {"patient": "a", "app": "sleep"
        {"patient": 1.5, "app": "sleep", "scope": "labs"}
        {"patient": "a", "patient": "b", "app": "sleep", "scope": "labs"}
        {"patient": "a", "app": "sleep", "scope": "labs", "epoch": -1}
        """;
    assertThatThrownBy(() -> check(text, RowRules.GRANTS)).hasMessageContaining("4 bad rows");
    assertThat(findings).map(Finding::line).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void readsAnEpochInAnyFormatThatIsNotAmbiguous() throws IOException {
    String text = "patient,app,scope,epoch\na,b,c,\na,b,c,2.0\na,b,c,1.2E+01\n";
    assertThat(rows(check(text, RowRules.GRANTS))).map(Row::epoch).containsExactly(0, 2, 12);
    assertThatThrownBy(() -> check(text + "a,b,c,1.000\na,b,c,1.25E+01", RowRules.GRANTS))
        .hasMessageContaining("2 bad rows");
  }

  @Test
  void emptyCellsWidenARevokeOnlyWhenAsked() throws IOException {
    String text = "patient,app,scope\n,sleep,\nada,,\n";
    assertThatThrownBy(() -> check(text, RowRules.REVOKES)).hasMessageContaining("2 bad rows");
    assertThat(findings).allMatch(finding -> finding.message().contains("--whole"));
    assertThat(rows(check(text, RowRules.WHOLE_REVOKES)))
        .map(Row::target)
        .containsExactly(new Target("", "sleep", ""), new Target("ada", "", ""));
  }

  @Test
  void refusesWhatItWouldHaveToGuess() throws IOException {
    assertThatThrownBy(() -> check("ada,sleep,labs\n", RowRules.REVOKES))
        .hasMessageContaining("no header row");
    assertThatThrownBy(() -> check("patient,Patient ID,app,scope\n", RowRules.REVOKES))
        .hasMessageContaining("two columns");
    Path wide = Files.writeString(directory.resolve("wide"), PLAIN, UTF_16);
    assertThatThrownBy(() -> BulkFile.check(wide, UTF_8, RowRules.REVOKES, findings::add))
        .hasMessageContaining("--encoding");
    assertThat(BulkFile.check(wide, UTF_16, RowRules.REVOKES, findings::add).rows()).isEqualTo(2);
  }

  @Test
  void sendsNothingThatWasNotChecked() throws IOException {
    BulkFile file = check(PLAIN, RowRules.REVOKES);
    Files.writeString(directory.resolve("rows"), PLAIN.replace("007", "008"));
    List<Row> sent = new ArrayList<>();
    assertThatThrownBy(() -> file.forEachBatch((_, batch) -> sent.addAll(batch)))
        .hasMessageContaining("changed");
    assertThat(sent).isEmpty();
  }

  private BulkFile check(String text, RowRules rules) throws IOException {
    Path path = Files.writeString(directory.resolve("rows"), text);
    return BulkFile.check(path, UTF_8, rules, findings::add);
  }

  private static List<Row> rows(BulkFile file) throws IOException {
    List<Row> rows = new ArrayList<>();
    file.forEachBatch((_, batch) -> rows.addAll(batch));
    return rows;
  }
}
