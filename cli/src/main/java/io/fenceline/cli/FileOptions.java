package io.fenceline.cli;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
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
      names = "--dry-run",
      order = 22,
      description = "Check the file and look its grants up, but change nothing.")
  boolean dryRun;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      order = 23,
      description = "Write what became of each row to this CSV file.")
  @Nullable Path report;
}
