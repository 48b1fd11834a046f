package io.fenceline.cli.grants;

import io.fenceline.cli.bulk.BulkFile;
import io.fenceline.cli.bulk.BulkSummary;
import io.fenceline.cli.bulk.RowReport;
import io.fenceline.cli.bulk.TargetKind;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TargetOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;

/** A command that acts on one target, or on a file of them. */
abstract class TargetCommand extends ClientCommand {
  private static final List<String> FILE_ONLY =
      List.of(
          "--encoding",
          "--column",
          "--ignore",
          "--skip-lines",
          "--report",
          "--whole",
          "--again",
          "--progress");
  private static final List<String> SINGLE_ONLY =
      List.of("--patient", "--app", "--scope", "--epoch", "--key", "--no-wait");

  @Mixin final TargetOptions targetOptions = new TargetOptions();
  @Mixin final FileOptions file = new FileOptions();

  abstract Exit runOne() throws IOException;

  abstract Exit runFile(Path path) throws IOException;

  @Override
  protected Exit run() throws IOException {
    Path path = file.path;
    for (String option : path == null ? FILE_ONLY : SINGLE_ONLY) {
      if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new IllegalArgumentException(
            option + (path == null ? " needs --file" : " does not go with --file"));
      }
    }
    if (path == null && !targetOptions.isGiven()) {
      throw new IllegalArgumentException("give --patient, --app and --scope, or --file");
    }
    return path == null ? runOne() : runFile(path);
  }

  final BulkFile check(Path path, boolean granting, TargetKind reach) throws IOException {
    return file.reading.check(path, granting, reach, this::note);
  }

  final RowReport rowReport(Path path, BulkFile rows) throws IOException {
    if (file.report != null && Files.exists(file.report) && Files.isSameFile(file.report, path)) {
      throw new IllegalArgumentException("--report would overwrite the file that is being read");
    }
    return new RowReport(rows.rows(), file.report, this::note);
  }

  /** Call it once the report is closed, which may fail too. */
  final Exit finish(BulkSummary outcome) {
    print(outcome, outcome::describe);
    return outcome.needsAttention() ? Exit.LOOK_AGAIN : Exit.DONE;
  }
}
