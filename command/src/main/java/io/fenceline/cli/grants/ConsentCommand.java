package io.fenceline.cli.grants;

import static io.fenceline.fhir.ConsentBatch.Option.DRY_RUN;
import static io.fenceline.fhir.ConsentBatch.Option.EXTEND;
import static io.fenceline.fhir.ConsentBatch.Option.OVERRULE;
import static io.fenceline.fhir.ConsentBatch.Option.RELEASE;
import static io.fenceline.fhir.ConsentBatch.Option.WHOLE;
import static java.util.stream.Collectors.toSet;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.fhir.ConsentBatch;
import io.fenceline.fhir.HoldsRequired;
import io.fenceline.fhir.KeptDoubts;
import io.fenceline.fhir.RestoreGap;
import io.fenceline.fhir.SharedZone;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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

  // It gives each withdrawal its revoke at once. It is off because a replacement in a later
  // file would then cost the grant its tickets. Use it on whole exports. See
  // journal/doubts-become-holds.md.
  @Option(
      names = "--whole",
      order = 4,
      description = "Take the files as a whole export, and revoke at once what they withdraw.")
  boolean whole;

  @Option(
      names = "--exported",
      paramLabel = "TIME",
      order = 5,
      description = "When the export began. Default: the earliest time in its Bundles.")
  @Nullable Instant exported;

  @Option(
      names = "--release",
      order = 6,
      description =
          "Let the grants stand that these Consents leave in doubt, and lift their holds.")
  boolean release;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      order = 7,
      description =
          "The time zone of dates without a time. Default: that of the cluster's first reader of Consents.")
  @Nullable ZoneId zone;

  @Option(
      names = "--accept-gap",
      order = 8,
      description =
          "In place of files: let Consents from before a restore grant again. It needs the role admin.")
  boolean acceptGap;

  @Override
  protected Exit run() throws IOException {
    if (acceptGap ? !files.isEmpty() || dryRun : files.isEmpty()) {
      throw new IllegalArgumentException("give either files of Consents, or --accept-gap alone");
    }
    if (overrule && release) {
      throw new IllegalArgumentException(
          "--overrule and --release decide a doubt in opposite ways");
    }
    return acceptGap ? acceptGap() : load();
  }

  /** For a command whose token need not have a connector's roles. */
  static void holdKeptDoubts(FencelineClient client, Consumer<Object> notes) {
    try {
      new KeptDoubts(client).hold(new ConsentReport(client, false, notes));
    } catch (FencelineException refusal) {
      if (!refusal.problem().is(Problem.Kind.FORBIDDEN)) {
        throw refusal;
      }
      notes.accept(
          "any grants that Consents have left in doubt STAY LIVE until the next load;"
              + " to hold them now, repeat this with the roles grant, revoke and audit as well");
    }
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

  private Set<ConsentBatch.Option> options() {
    Map<ConsentBatch.Option, Boolean> flags =
        Map.of(DRY_RUN, dryRun, EXTEND, extend, OVERRULE, overrule, WHOLE, whole, RELEASE, release);
    return flags.entrySet().stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .collect(toSet());
  }

  /** Nothing but proof or a person ends such a hold, so none may be forgotten. */
  private void nameHeldWithdrawals() throws IOException {
    long count = 0;
    for (Long after = 0L; after != null; ) {
      Hold.Page page = FencelineClient.await(client().holds(after, Hold.WITHDRAWN));
      count += page.holds().size();
      after = page.next();
    }
    if (count > 0) {
      note(
          ("withdrawn grants that are held and NOT YET PURGED: %,d; load a whole export with --whole and --exported,"
                  + " or see 'fenceline hold list' and use 'fenceline hold revoke'")
              .formatted(count));
    }
  }

  private Exit load() throws IOException {
    HoldsRequired.check(client());
    ConsentReport report = new ConsentReport(client(), dryRun, this::note);
    ZoneId used = zone == null ? SharedZone.of(client()) : zone;
    ConsentBatch batch = new ConsentBatch(Clock.system(used), report);
    if (exported != null) {
      batch.exportedAt(exported);
    }
    long resources = 0;
    for (Path file : files) {
      resources += ConsentFile.read(file, batch::add);
    }
    if (resources == 0) {
      throw new IllegalArgumentException("the files hold no resource");
    }
    if (zone == null && !dryRun && !SharedZone.settle(client()).equals(used)) {
      throw new IllegalStateException(
          "another reader has just given the cluster its time zone, so nothing was sent; run this again");
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      batch.apply(client(), options(), threads);
    }
    if (!dryRun) {
      new KeptDoubts(client()).hold(report);
      nameHeldWithdrawals();
    }
    ConsentReport.Result result = report.finish();
    print(result, result::describe);
    return result.notApplied() == 0 ? Exit.DONE : Exit.LOOK_AGAIN;
  }
}
