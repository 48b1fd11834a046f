package io.fenceline.cli.grants;

import io.fenceline.cli.common.SheetOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A bulk file, and how to treat it. */
final class FileOptions {
  @Option(
      names = "--file",
      paramLabel = "FILE",
      order = 20,
      description = "Take the grants from CSV with a header row, or from JSON Lines.")
  @Nullable Path path;

  @Mixin final SheetOptions reading = new SheetOptions();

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
