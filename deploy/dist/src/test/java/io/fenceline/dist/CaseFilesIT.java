package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

/** Both verifiers hold the files of a case against each other, and give the same answer. */
class CaseFilesIT extends OnLocalCluster {
  private record Row(String files, int status, String words) {}

  @Test
  void filesThatLeaveSomethingOutDoNotPassForTheCase() throws Exception {
    shell.ok("erasure declare lake --owner admin --within 1h");
    List<Instant> seams = new ArrayList<>();
    for (String patient : List.of("ann", "bob", "cy")) {
      shell.ok("grant --app lab --scope labs --patient " + patient);
      shell.ok("revoke --case B-1 --patient " + patient);
      shell.ok("erasure show --case B-1 --out " + patient + ".json");
      seams.add(Instant.now().truncatedTo(ChronoUnit.MILLIS));
    }
    shell.ok("bundle first --case B-1 --until " + seams.get(0));
    shell.ok("bundle middle --case B-1 --from " + seams.get(0) + " --until " + seams.get(1));
    shell.ok("bundle last --case B-1 --from " + seams.get(1));
    shell.ok("bundle all --case B-1");
    Files.delete(shell.file("all.erasure.json"));

    List<String> parts = List.of("first", "middle", "last");
    for (int i = 0; i < parts.size(); i++) {
      for (String name : List.of("part", "range")) {
        Files.copy(shell.file(parts.get(i)), shell.file(name + "-0000" + (i + 1) + ".bundle"));
      }
    }
    for (Row row :
        List.of(
            new Row("part-00001.bundle part-00002.bundle part-00003.bundle", 0, "VERIFIED"),
            new Row("part-00002.bundle part-00003.bundle", 1, "first part is missing"),
            new Row("part-00001.bundle part-00002.bundle", 1, "last part is missing"),
            new Row("part-00001.bundle", 1, "last part is missing"),
            new Row("range-00001.bundle range-00002.bundle", 0, "ONLY PART"))) {
      for (Shell.Result result :
          List.of(
              shell.fenceline("verify " + zipOf(row)),
              shell.fenceline("verify " + row.files),
              second(row))) {
        assertThat(result.status()).as(row.files).isEqualTo(row.status);
        assertThat(result.out()).as(row.files).contains(row.words);
      }
    }
    for (Row row :
        List.of(
            new Row("last first middle", 0, "VERIFIED"),
            new Row("first last", 1, "do not meet"),
            new Row("first all last", 0, "VERIFIED"),
            new Row("first middle", 0, "ONLY PART"),
            new Row("all cy.json", 0, "0 of 1 stores"),
            new Row("all ann.json", 1, "goes on to"),
            new Row("bob.json all", 1, "goes on to"),
            new Row("first ann.json", 0, "0 of 1 stores"))) {
      for (Shell.Result result : List.of(shell.fenceline("verify " + row.files), second(row))) {
        assertThat(result.status()).as(row.files).isEqualTo(row.status);
        assertThat(result.out()).as(row.files).contains(row.words);
      }
    }
  }

  private static String zipOf(Row row) throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(shell.file("parts.zip")))) {
      for (String part : row.files.split(" ", -1)) {
        zip.putNextEntry(new ZipEntry(part));
        Files.copy(shell.file(part), zip);
      }
    }
    return "parts.zip";
  }

  private static Shell.Result second(Row row) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of("node", Shell.HOME + "/receipt/verifier/verify.mjs", ".fenceline/receipt.pub"));
    command.addAll(List.of(row.files.split(" ")));
    return shell.run(command);
  }
}
