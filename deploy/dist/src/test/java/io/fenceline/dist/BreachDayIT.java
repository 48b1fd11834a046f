package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.testkit.DocExamples;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of affected.md on three nodes, and the proof of a case too large for one bundle. */
class BreachDayIT {
  private static final int LARGE_CASE = 210_000;

  private static Shell shell;
  private static List<String> said;

  @BeforeAll
  static void doTheDay(@TempDir Path directory) throws Exception {
    shell = Shell.in(directory);
    Stream<String> rows =
        IntStream.range(0, 60_000).mapToObj(i -> "patient-" + i / 2 + ",diary,scope-" + i % 2);
    Stream<String> odd = Stream.of("patient,app,scope", "007,diary,labs", "patient-1,ward,labs");
    Files.write(shell.file("grants.csv"), Stream.concat(odd, rows).toList());
    shell.ok("up --port 0");
    shell.ok("grant --file grants.csv --timeout 60");
    shell.ok("revoke --patient patient-0");
    List<String> steps = DocExamples.blocks(Shell.HOME.resolve("docs/affected.md"), "sh");
    said = List.of(sh(steps.get(0)), sh(steps.get(1)), sh(steps.get(2)));
  }

  @AfterAll
  static void stop() throws Exception {
    shell.ok("down --delete");
  }

  @Test
  void theListIsWhatTheRevokeEndedAndItVerifies() throws Exception {
    String found = "59,999 grants of 30,000 patients";
    assertThat(said.get(0)).contains("The app has " + found);
    assertThat(said.get(1)).contains("which ended " + found, "is exact", "notify.csv.proof");
    assertThat(said.get(2)).contains("VERIFIED notify.csv", found, "(2 needed)");
    assertThat(Files.readAllLines(shell.file("notify.csv")))
        .hasSize(60_000)
        .contains("\"3\",\"'007\",\"diary\",\"labs\",\"ended\"")
        .noneMatch(line -> line.contains("\"patient-0\"") || line.contains("ward"));
    assertThat(shell.ok("verify notify.csv notify.csv.proof --json").json().at("/list/patients"))
        .hasToString("30000");
    assertThat(second("notify.csv").expect(0).out())
        .contains("case 2027-014", "ended these 59999 grants, which is their signed count");
    JsonNode held = shell.ok("affected --receipt 2 --out held.csv --json").json();
    assertThat(second("held.csv").expect(0).out()).contains("hold 2 stopped these 59999 grants");
    assertThat(held.at("/of/kind").asText()).isEqualTo("hold");
    assertThat(held.get("grants").asInt()).isEqualTo(59_999);
    shell.fenceline("affected --receipt 3 --out notify.csv").expect(2);
  }

  @Test
  void aCopyVerifiesOnlyWhileItHasTheSameRows() throws Exception {
    assertThat(edited("s/\"//g; s/\\r//").expect(0).out()).contains("VERIFIED");
    assertThat(edited("/\"patient-7\"/d").expect(1).out())
        .contains("59999 rows, and this one 59997");
    assertThat(edited("s/\"patient-7\"/\"patient-07\"/").expect(1).out()).contains("was changed");
    assertThat(edited("s/,/;/g").expect(1).out()).contains("saved from a spreadsheet");
    shell.ok("affected --app ward --out preview.csv");
    assertThat(shell.fenceline("verify preview.csv").expect(1).out()).contains("there is no");
    assertThat(second("preview.csv").expect(1).out()).contains("has no proof");
  }

  @Test
  void oneCommandProvesACaseThatIsTooLargeForOneBundle() throws Exception {
    Stream<String> rows = IntStream.range(0, LARGE_CASE).mapToObj(i -> "stranger-" + i);
    Files.write(shell.file("large.csv"), Stream.concat(Stream.of("patient"), rows).toList());
    shell.fenceline("revoke --file large.csv --whole patients --case large --timeout 60").expect(4);

    int parts =
        shell.ok("bundle all.bundle --case large --timeout 90 --json").json().get("parts").asInt();

    assertThat(parts).isGreaterThan(3);
    assertThat(shell.ok("verify all.bundle --rows large.csv --whole patients").out())
        .contains("all 210,000 revokes", "each of your 210,000 rows")
        .doesNotContain("\" until", "ONLY PART");
    assertThat(shell.fenceline("verify " + without(2)).expect(1).out()).contains("was dropped");
    JsonNode shortened = shell.fenceline("verify --json " + without(parts)).expect(1).json();
    assertThat(shortened.get("verified").asBoolean()).isFalse();
    assertThat(shortened.get("reason").asText()).contains("last part is missing");
    assertThat(shell.fenceline("verify " + without(1)).expect(1).out())
        .contains("first part is missing")
        .doesNotContain("none was dropped");
  }

  private static String without(int part) throws IOException {
    Path copy = Files.copy(shell.file("all.bundle"), shell.file("without-" + part + ".zip"));
    try (FileSystem zip = FileSystems.newFileSystem(copy)) {
      Files.delete(zip.getPath("part-%05d.bundle".formatted(part)));
    }
    return copy.getFileName().toString();
  }

  private static Shell.Result edited(String script) throws Exception {
    sh("sed '" + script + "' notify.csv > copy.csv; cp notify.csv.proof copy.csv.proof");
    Shell.Result first = shell.fenceline("verify copy.csv");
    second("copy.csv").expect(first.status());
    return first;
  }

  private static Shell.Result second(String file) throws Exception {
    String verifier = Shell.HOME + "/receipt/verifier/verify.mjs";
    return shell.run(List.of("node", verifier, ".fenceline/receipt.pub", file));
  }

  private static String sh(String script) throws IOException, InterruptedException {
    String path = "PATH=" + shell.launcher().getParent() + ":$PATH\n";
    return shell.run(List.of("bash", "-euc", path + script)).expect(0).out();
  }
}
