package io.fenceline.cli.grants;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.HistoryGap;
import io.fenceline.fhir.ConsentBatch;
import io.fenceline.fhir.RestoreGap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "consent",
    description = {
      "Grants and revokes as FHIR R4 Consent resources say.",
      "Each one that cannot be represented is named, and the others are applied."
    })
public final class ConsentCommand extends ClientCommand {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..*",
      description = "NDJSON, one resource, or a Bundle.")
  List<Path> files = List.of();

  @Option(
      names = "--dry-run",
      order = 1,
      description = "List every revoke that would be made, and change nothing.")
  boolean dryRun;

  /**
   * Renews grants whose ends were set by other means. It is off because old files would undo an end
   * that was brought forward since. Turn it on for a fresh export. See journal/cutting.md.
   */
  @Option(
      names = "--extend",
      order = 2,
      description =
          "Move ends later even if it is not known that the files are newer than those ends.")
  boolean extend;

  // It applies in one run what would only be named. It is off because an old Consent would then end
  // a newer grant for good. Use it on files known to be newest. See journal/consent-versions.md.
  @Option(
      names = "--overrule",
      order = 3,
      description =
          "Take the files as newer than the grants, versions and pages that they cannot be ordered against.")
  boolean overrule;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      order = 4,
      description = "The time zone of dates without a time. Default: this machine's.")
  ZoneId zone = ZoneId.systemDefault();

  @Option(
      names = "--accept-gap",
      order = 5,
      description =
          "In place of files: let Consents from before a restore grant again. It needs the role admin.")
  boolean acceptGap;

  @Override
  protected Exit run() throws IOException {
    if (acceptGap ? !files.isEmpty() || dryRun : files.isEmpty()) {
      throw new IllegalArgumentException("give either files of Consents, or --accept-gap alone");
    }
    return acceptGap ? acceptGap() : load();
  }

  private Exit acceptGap() throws IOException {
    HistoryGap gap =
        RestoreGap.accept(client())
            .orElseThrow(() -> new IllegalStateException("this cluster has never been restored"));
    print(
        gap,
        () ->
            "Consents now grant again, though revokes from %s until %s may be missing."
                .formatted(gap.from() == null ? "the backup" : gap.from(), gap.until()));
    return Exit.DONE;
  }

  private Exit load() throws IOException {
    ConsentReport report = new ConsentReport(dryRun, this::note);
    ConsentBatch batch = new ConsentBatch(Clock.system(zone), report);
    long resources = 0;
    for (Path file : files) {
      resources += ConsentFile.read(file, batch::add);
    }
    if (resources == 0) {
      throw new IllegalArgumentException("the files hold no resource");
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      batch.apply(client(), dryRun, extend, overrule, threads);
    }
    ConsentReport.Result result = report.finish();
    print(result, result::describe);
    return result.notApplied() == 0 ? Exit.DONE : Exit.LOOK_AGAIN;
  }
}
