package io.fenceline.cli.grants;

import io.fenceline.cli.bulk.BulkFile;
import io.fenceline.cli.bulk.BulkGrant;
import io.fenceline.cli.bulk.BulkSummary;
import io.fenceline.cli.bulk.RowReport;
import io.fenceline.cli.bulk.TargetKind;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.receipt.Printable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "grant",
    description = {
      "Grants an app access, and prints the ticket that work must carry.",
      "Granting what is granted changes nothing, so a file may safely be run again."
    })
public final class GrantCommand extends TargetCommand {
  @Option(
      names = "--epoch",
      paramLabel = "N",
      order = 10,
      description = "To grant again after a revoke, the epoch that the revoke left.")
  int epoch;

  @Option(
      names = "--ends",
      paramLabel = "TIME",
      order = 11,
      description = "When the log is to revoke it, such as 2027-01-31T09:00:00Z.")
  @Nullable Instant ends;

  @Option(
      names = "--extends",
      paramLabel = "TIME",
      order = 12,
      description = "To move a live grant's end later, or remove it: its present end.")
  @Nullable Instant extended;

  @Option(
      names = "--after",
      paramLabel = "HOLD",
      order = 13,
      description = "For a consent that was given after a withdrawal, the hold of that withdrawal.")
  long after;

  /**
   * Renews many grants from one file. It is off because an old file would undo an end that was
   * brought forward since. Turn it on for a fresh export. See journal/cutting.md.
   */
  @Option(
      names = "--extend",
      order = 27,
      description = "Let a file move live grants' ends later. It must be newer than those ends.")
  boolean extend;

  /**
   * Sets a file's ends anew. It is off because a repeat would undo the ends that were moved since.
   */
  @Option(
      names = "--again",
      order = 28,
      description = "Set every row's end, even if an earlier run of these rows has set it.")
  boolean again;

  @Override
  Exit runOne() throws IOException {
    if (file.dryRun || extend || again) {
      throw new IllegalArgumentException(
          (extend ? "--extend" : again ? "--again" : "--dry-run") + " needs --file");
    }
    Grant grant = new Grant(targetOptions.target(), epoch, ends, extended, after);
    GrantState state = FencelineClient.await(client().grantState(grant));
    print(state, () -> String.valueOf(state.ticket()));
    if (state.hold() != null) {
      note(Printable.of("The ticket does not work while " + state.hold().describe() + " is open."));
    }
    if (state.ends() != null && (ends == null || state.ends().plusMillis(1).isBefore(ends))) {
      note("It still ends at %s. To change that, add --extends %<s".formatted(state.ends()));
      return Exit.LOOK_AGAIN;
    }
    return state.hold() == null ? Exit.DONE : Exit.LOOK_AGAIN;
  }

  @Override
  Exit runFile(Path path) throws IOException {
    if (ends != null || extended != null) {
      throw new IllegalArgumentException("a file gives its ends in the column 'ends'");
    }
    if (after != 0) {
      throw new IllegalArgumentException("--after is for one grant, and not for a file");
    }
    BulkFile rows = check(path, true, TargetKind.GRANTS);
    FencelineClient client = client();
    BulkSummary outcome;
    try (RowReport rowReport = rowReport(path, rows)) {
      BulkGrant grants = new BulkGrant(client, rows, rowReport, extend);
      outcome = file.dryRun ? grants.dryRun() : grants.send(again);
    }
    return finish(outcome);
  }
}
