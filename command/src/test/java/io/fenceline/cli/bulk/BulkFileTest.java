package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BulkFileTest {
  private static final String PLAIN = "patient,app,scope\n007,sleep,labs\nzoë,steps,all\n";
  private static final Headings USUAL = new Headings(List.of(), List.of());
  private static final RowRules GRANTS = new RowRules(true, TargetKind.GRANTS, USUAL);
  private static final RowRules REVOKES = new RowRules(false, TargetKind.GRANTS, USUAL);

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
    String digest = check(PLAIN, REVOKES).digest();
    BulkFile file = check(text, REVOKES);
    assertThat(rows(file))
        .map(Row::target)
        .containsExactly(new Target("007", "sleep", "labs"), new Target("zoë", "steps", "all"));
    assertThat(file.digest()).isEqualTo(digest);
  }

  @Test
  void aListOfTheAffectedGivesExactlyItsNames() throws IOException {
    List<String> names =
        List.of("007", "197501011234", "=1+1", "'t Hart", "'007", "3 May", "#N/A", "zoë");
    StringBuilder list = new StringBuilder("\ufeffreceipt,patient,app,scope,status\r\n");
    names.forEach(name -> list.append("5,\"%s\",'1.0,labs,ended\r\n".formatted(TextMark.on(name))));

    assertThat(targets(list.toString(), REVOKES))
        .isEqualTo(names.stream().map(name -> new Target(name, "1.0", "labs")).toList());
  }

  @Test
  void aCellThatWasCopiedFromAListIsRefusedIfItCouldBeEitherName() throws IOException {
    assertThat(refusal("patient,app,scope\n'007,a,s\n", REVOKES)).contains("apostrophe", "'007");
    assertThat(targets("patient,app,scope\n't Hart,a,s\n", REVOKES))
        .containsExactly(new Target("'t Hart", "a", "s"));
    assertThat(targets("{\"patient\":\"'007\",\"app\":\"a\",\"scope\":\"s\"}", REVOKES))
        .containsExactly(new Target("'007", "a", "s"));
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
    assertThatThrownBy(() -> check(text, REVOKES)).hasMessageContaining("5 bad rows");
    assertThat(findings).map(Finding::line).containsExactly(1L, 2L, 5L, 6L, 7L, 8L, 9L);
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
    assertThatThrownBy(() -> check(text, GRANTS)).hasMessageContaining("4 bad rows");
    assertThat(findings).map(Finding::line).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void readsAnEpochInAnyFormatThatIsNotAmbiguous() throws IOException {
    String text = "patient,app,scope,epoch\na,b,c,\na,b,c,2.0\na,b,c,1.2E+01\n";
    assertThat(rows(check(text, GRANTS))).map(Row::epoch).containsExactly(0, 2, 12);
    assertThatThrownBy(() -> check(text + "a,b,c,1.000\na,b,c,1.25E+01", GRANTS))
        .hasMessageContaining("2 bad rows");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-07-31T12:00:00Z, 2027-07-31T12:00:00Z",
    "2027-07-31 12:00:00+00, 2027-07-31T12:00:00Z",
    "2027-07-31 12:00:00.25+05:30, 2027-07-31T06:30:00.25Z",
    "2027-07-31T12:00:00.1234567-0400, 2027-07-31T16:00:00.123456Z",
    "2027-07-31 12:00:00.0000000 +02:00, 2027-07-31T10:00:00Z",
    "2027-07-31 12:00 UTC, 2027-07-31T12:00:00Z",
    "2027-07-31t12:00:00z, 2027-07-31T12:00:00Z",
    "9999-12-31T23:59:59-05:00,",
    "infinity,"
  })
  void readsAnEndAsDatabasesWriteIt(String text, Instant expected) throws IOException {
    assertThat(rows(check("patient,app,scope,ends\na,b,c," + text, GRANTS)))
        .map(Row::ends)
        .containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-07-31",
        "2027-07-31 12:00:00",
        "01/02/2027 12:00Z",
        "2027-02-30T12:00:00Z",
        "2027-07-31 12:00:00 CST",
        "2027-07-31 12:00:00+02:00 UTC",
        "46599"
      })
  void anEndThatCouldBeAnotherTimeIsRefused(String text) {
    assertThat(refusal("patient,app,scope,ends\na,b,c," + text, GRANTS)).contains("line 2", text);
  }

  @Test
  void aColumnThatMightLimitAGrantIsRefusedUntilItIsExplained() throws IOException {
    String text = "patient,app,scope,Note,expires_at\na,b,c,rang,2040-01-01T00:00:00Z\n";
    assertThat(refusal(text, GRANTS)).contains("not understood: 'expires_at'.");
    assertThat(
            refusal("{\"patient\":\"a\",\"app\":\"b\",\"scope\":\"c\",\"active\":false}", GRANTS))
        .contains("not understood: 'active'.");
    Headings mapped = new Headings(List.of("ends=expires_at"), List.of());
    assertThat(rows(check(text, new RowRules(true, TargetKind.GRANTS, mapped))))
        .map(Row::ends)
        .containsExactly(Instant.parse("2040-01-01T00:00:00Z"));
  }

  @Test
  void aRowThatIsCutOffBeforeItsEndIsNotGrantedForEver() {
    assertThat(refusal("patient,app,scope,ends\na,b,c,\na,b,d", GRANTS))
        .contains("line 3", "cut off", "1 bad row");
  }

  @Test
  void textThatTheLogWouldRefuseIsFoundBeforeAnythingIsSent() {
    assertThat(refusal("{\"patient\":\"\\ud800\",\"app\":\"b\",\"scope\":\"c\"}", GRANTS))
        .contains("surrogate");
  }

  @Test
  void anEmptyCellNeverWidensARevoke() throws IOException {
    String text = "patient,app,scope\n,sleep,\nada,,\nben,sleep,\ncy,sleep,labs\n";
    assertThat(refusal(text, REVOKES))
        .containsSubsequence("line 2:", "line 3:", "line 4:", "3 bad");
    assertThat(refusal(text, whole("apps"))).containsSubsequence("line 3:", "line 4:", "line 5:");
    assertThat(refusal(text, whole("patients")))
        .containsSubsequence("line 2:", "line 4:", "line 5:");
    assertThat(refusal(text, whole("pairs"))).containsSubsequence("line 2:", "line 3:", "line 5:");
    assertThat(targets("patient,app,scope\n,sleep,\n", whole("apps")))
        .containsExactly(new Target("", "sleep", ""));
    assertThat(targets("patient,app,scope\nada,,\n", whole("patients")))
        .containsExactly(new Target("ada", "", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "Member No,App/m7,steps | 'Member No'",
        "Patient;Vendor;Access/m7;steps;labs | 'Vendor', 'Access'",
        "Application/Member No;App/m7;steps | 'Member No'",
        "{\"member\": \"m7\", \"app\": \"steps\"} | 'member'",
        "{\"patient\": \"m7\", \"client\": {\"app\": \"steps\"}} | 'client'",
        "{\"patient\": \"m7\", \"app\": \"steps\", \"scp\": null} | 'scp'",
      })
  void aHeadingThatIsNotUnderstoodIsNamedAndNeverWidensARevoke(String lines, String name) {
    String text = lines.replace('/', '\n');
    assertThat(refusal(text, REVOKES))
        .contains("not understood: " + name)
        .doesNotContain("--whole");
    for (String kind : List.of("patients", "apps", "pairs")) {
      assertThat(refusal(text, whole(kind))).contains("not understood: " + name);
    }
  }

  @Test
  void aColumnWithNoHeadingCountsOnlyIfItHoldsSomething() throws IOException {
    assertThat(refusal(",app\nm7,steps\n", whole("apps"))).contains("line 2", "'column 1'");
    assertThat(targets(",app,\n,steps,\n", whole("apps"))).hasSize(1);
  }

  @Test
  void aSecondTableBesideTheFirstIsNeverDropped() throws IOException {
    String text =
        """
        patient,app,scope,,,,
        al,steps,labs,,bo,sleep,all
        cy,steps,labs,, ,,
        patient,app,scope,,di,sleep,all
        ,,,,ed,sleep,all
        """;
    for (RowRules rules : List.of(REVOKES, GRANTS)) {
      assertThat(refusal(text, rules))
          .containsSubsequence("line 2:", "'column 5', 'column 6', 'column 7'", "3 bad rows");
      assertThat(findings).map(Finding::line).containsExactly(2L, 4L, 5L);
    }
    assertThat(targets("patient,app,scope,,\nal,steps,labs,,\n", REVOKES)).hasSize(1);
    var noted =
        new RowRules(false, TargetKind.GRANTS, new Headings(List.of(), List.of("column 4")));
    assertThat(targets("patient,app,scope,\nal,steps,labs,rang\n", noted)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Patient,Member No,Vendor,Access\nAda L.,m7,steps,labs\n",
        "Leavers\n\"MEMBER\nno\";vendor;Access \nm7;steps;labs\n",
        "{\"Member No\": \"m7\", \"vendor\": \"steps\", \"access\": \"labs\", \"app\": \"Steps!\"}"
      })
  void usersMapTheirOwnColumns(String text) throws IOException {
    List<String> columns = List.of("patient=Member No", "app=Vendor", "scope=Access");
    assertThat(
            targets(text, new RowRules(false, TargetKind.GRANTS, new Headings(columns, List.of()))))
        .containsExactly(new Target("m7", "steps", "labs"));
  }

  @Test
  void aWideRevokeTakesOtherColumnsOnceTheyAreSetAside() throws IOException {
    Headings headings = new Headings(List.of("patient=Member No"), List.of("note"));
    RowRules rules = new RowRules(false, TargetKind.PATIENTS, headings);
    assertThat(targets("Member No,Note\nm7,\"rang twice,\nand wrote, at length\"\n", rules))
        .containsExactly(new Target("m7", "", ""));
    assertThat(refusal("Member,App,Note\nm7,,\n", rules)).contains("--column", "'Member'");
    assertThatThrownBy(() -> new RowRules(false, TargetKind.APPS, headings))
        .hasMessageContaining("would disregard");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "al,steps,labs/bo,sleep,all/patient,app,scope/zed,steps,labs | 1 2",
        "Leavers,,/al,steps,/patient,app,scope/zed,steps,labs | 2",
        "al;sleep;all/patient,app,scope/zed,steps,labs | 1",
        "al, sleep, all/patient,app,scope/zed,steps,labs | 1",
        "patient,app,scope,note/al,steps,labs,\"/bo,sleep,all/cy,run,meds,\"/di,a,b, | 2 3 4",
        "note,patient,app,scope/\",al,steps,labs/\",bo,sleep,all | 2 3",
        "patient;note;app;scope/al;\"ask;steps;labs/bo;6 ft 2\";sleep;all | 2 3",
        "patient, app, scope, note/al, steps, labs, \"/bo, my app, all, \" | 2 3",
        "patient,app,scope,note/al,steps,labs,\"/bo,steps,,\" | 2 3",
        "patient,app,scope,\"/al,steps,labs,\"/bo,sleep,all, | 1 2",
        "patient,app,scope/al,steps,labs/app,patient,scope/sleep,bo,all | 3",
      })
  void aLineThatLooksLikeARowIsNeverPassedOver(String lines, String named) {
    for (String end : List.of("\n", "\r\n", "\r")) {
      String refusal = refusal(lines.replace("/", end), REVOKES);
      List<String> expected = List.of(named.split(" "));
      assertThat(refusal).contains(expected.size() + " bad row");
      expected.forEach(line -> assertThat(refusal).contains("line " + line + ": "));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Leavers, all sites, January 2027\npatient,app,scope\nal,steps,labs\n",
        "Patient\nExported:,2027-01-04,\n\npatient,app,scope\nal,steps,labs\n",
        "patient,app,scope,note\nal,steps,labs,\"rang,\nthen wrote, twice, and, at last, came\"\n",
        "note,patient,app,scope\n\"said \"\"stop\"\"\n\nand left\",al,steps,labs\n",
        "note,patient,app,scope\n\"rang us, wrote, came, left\nfor good, she said\",al,steps,labs\n",
      })
  void aRealTitleAndARealNoteStillWork(String text) throws IOException {
    assertThat(targets(text, REVOKES)).containsExactly(new Target("al", "steps", "labs"));
  }

  @Test
  void aListOfOneColumnTellsATitleFromARowOrAsks() throws IOException {
    assertThat(targets("Leavers in January\npatient\nzed\n", whole("patients"))).hasSize(1);
    assertThat(refusal("al\npatient\nzed\n", whole("patients"))).contains("line 1: it looks like");
    assertThat(refusal("Ada King\npatient\nZed Ray\n", whole("patients"))).contains("line 1: it");
    assertThat(refusal("Active Me\napp\nsteps\n", whole("apps"))).contains("--skip-lines 1");
    var skipping = new BulkFile.Source(directory.resolve("rows"), UTF_8, 1, whole("apps"));
    assertThat(rows(BulkFile.check(skipping, findings::add)))
        .containsExactly(new Row(3, new Target("", "steps", ""), 0, null));
  }

  @Test
  void refusesWhatItWouldHaveToGuess() throws IOException {
    assertThatThrownBy(() -> check("ada,sleep,labs\n", REVOKES))
        .hasMessageContaining("no header row");
    assertThatThrownBy(() -> check("patient,Patient ID,app,scope\n", REVOKES))
        .hasMessageContaining("two columns");
    Path wide = Files.writeString(directory.resolve("wide"), PLAIN, UTF_16);
    assertThatThrownBy(
            () -> BulkFile.check(new BulkFile.Source(wide, UTF_8, 0, REVOKES), findings::add))
        .hasMessageContaining("--encoding");
    assertThat(BulkFile.check(new BulkFile.Source(wide, UTF_16, 0, REVOKES), findings::add).rows())
        .isEqualTo(2);
  }

  @Test
  void aSecondHeaderRepeatsTheFirstOnlyIfItsUnreadColumnsDoToo() throws IOException {
    RowRules pairs =
        new RowRules(false, TargetKind.whole("pairs"), new Headings(List.of(), List.of("Note")));
    String first = "patient,app,Note\n" + "ada,sleep,phoned\n".repeat(30);
    assertThat(refusal(first + "patient,app,scope\nbo,sleep,meds\n", pairs))
        .contains("a header with other columns");
    assertThat(targets(first + "Patient ID,app,note\nbo,sleep,wrote\n", pairs)).hasSize(31);
  }

  @Test
  void sendsNothingThatWasNotChecked() throws IOException {
    BulkFile file = check(PLAIN, REVOKES);
    Files.writeString(directory.resolve("rows"), PLAIN.replace("007", "008"));
    List<Row> sent = new ArrayList<>();
    assertThatThrownBy(() -> file.forEachBatch((_, batch) -> sent.addAll(batch)))
        .hasMessageContaining("changed");
    assertThat(sent).isEmpty();
  }

  private BulkFile check(String text, RowRules rules) throws IOException {
    Path path = Files.writeString(directory.resolve("rows"), text);
    return BulkFile.check(new BulkFile.Source(path, UTF_8, 0, rules), findings::add);
  }

  static RowRules whole(String kind) {
    return new RowRules(false, TargetKind.whole(kind), USUAL);
  }

  /** All that the user is told of a file that must be refused. */
  private String refusal(String text, RowRules rules) {
    findings.clear();
    Throwable refusal = catchThrowable(() -> check(text, rules));
    assertThat(refusal).isInstanceOf(IllegalArgumentException.class);
    return findings + " " + refusal.getMessage();
  }

  private List<Target> targets(String text, RowRules rules) throws IOException {
    return rows(check(text, rules)).stream().map(Row::target).toList();
  }

  private static List<Row> rows(BulkFile file) throws IOException {
    List<Row> rows = new ArrayList<>();
    file.forEachBatch((_, batch) -> rows.addAll(batch));
    return rows;
  }
}
