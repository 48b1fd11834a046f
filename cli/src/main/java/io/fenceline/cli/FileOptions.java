package io.fenceline.cli;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A bulk file, and how to treat it. */
final class FileOptions {
  @Option(
      names = "--file",
      paramLabel = "FILE",
      order = 20,
      description = "Take the grants from CSV with a header row, or from JSON Lines.")
  @Nullable Path path;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      order = 21,
      description = "The file's encoding. Default: ${DEFAULT-VALUE}.")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--column",
      paramLabel = "PART=HEADING",
      order = 22,
      description = "Which heading or key holds a part, as in --column 'patient=Patient MRN'.")
  List<String> columns = new ArrayList<>();

  @Option(
      names = "--ignore",
      paramLabel = "HEADING",
      order = 23,
      description = "A heading or key that says nothing about which grants are meant.")
  List<String> ignored = new ArrayList<>();

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      order = 24,
      description = "Pass over the first lines, if a title there could be taken for a row.")
  int skipLines;

  @Option(
      names = "--dry-run",
      order = 25,
      description = "Check the input and count its grants, but change nothing.")
  boolean dryRun;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      order = 26,
      description = "Write what became of each row to this CSV file.")
  @Nullable Path report;
}
