package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Range;
import io.fenceline.base.Texts;
import io.fenceline.cli.bulk.BulkConfirm;
import io.fenceline.cli.bulk.BulkFile;
import io.fenceline.cli.bulk.BulkSummary;
import io.fenceline.cli.bulk.RowReport;
import io.fenceline.cli.cluster.RecoverStartCommand;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.SheetOptions;
import io.fenceline.cli.grants.RecoveredGrants.Shown;
import io.fenceline.client.Grant;
import io.fenceline.client.Recovered;
import io.fenceline.client.Targets;
import io.fenceline.fhir.SharedZone;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = "Recovers a log that has lost its majority, so that stored data works again.",
    subcommands = {
      RecoverStartCommand.class,
      RecoverCommands.Apply.class,
      RecoverCommands.Confirm.class,
      RecoverCommands.Progress.class,
      RecoverCommands.Finish.class,
      LostRowsCommand.class,
      RecoverCommands.ForgetGap.class
    })
public final class RecoverCommands {
  private RecoverCommands() {}

  private abstract static class Step extends ClientCommand {
    final Recovered state() throws IOException {
      return await(client().recovery())
          .orElseThrow(() -> new IllegalStateException("this cluster has not been recovered"));
    }
  }

  @Command(name = "status", description = "Shows the gap, and how many grants are still held.")
  static final class Progress extends Step {
    @Override
    protected Exit run() throws IOException {
      Recovered state = state();
      print(
          state,
          () ->
              "Recovery %d has a gap from %s to %s. Of %,d grants, %,d are unconfirmed.%s"
                  .formatted(
                      state.recovery().id(),
                      state.recovery().from(),
                      state.recovery().until(),
                      state.recovered(),
                      state.unconfirmed(),
                      nextStep(state)));
      return Exit.DONE;
    }

    private static String nextStep(Recovered state) {
      if (!state.open()) {
        return "\nNothing is granted or confirmed until 'fenceline recover apply' has run.";
      }
      return state.keepsGap()
          ? "\nData from the gap is kept until 'fenceline recover forget-gap' has run."
          : "";
    }
  }

  @Command(
      name = "forget-gap",
      description = {
        "Lets the numbers of ended grants be used again, so that hosts' tables stop growing.",
        "Any data that still has a ticket from the gap may then be purged."
      })
  static final class ForgetGap extends Step {
    @Option(
        names = "--imported",
        required = true,
        description =
            "Your word that the data which you need from the gap has been imported again.")
    boolean imported;

    @Override
    protected Exit run() throws IOException {
      var _ = state();
      print(
          await(client().forgetGap()).orElseThrow(), () -> "Data from the gap may now be purged.");
      return Exit.DONE;
    }
  }

  @Command(
      name = "apply",
      description = {
        "Applies the revokes, holds and bars that are known of the gap, and then lets the log grant.",
        "It only takes access away, and may be run again with what turns up later."
      })
  static final class Apply extends Step {
    private record Result(Replay.Result receipts, GapTables.Result tables) {}

    @Option(
        names = "--table",
        paramLabel = "FILE",
        arity = "1..*",
        description = "Files 'lost-table-*', which agents save in their host directories.")
    List<Path> tables = new ArrayList<>();

    @Option(
        names = "--evidence",
        paramLabel = "FILE",
        arity = "1..*",
        description = "Exported receipts and bundles.")
    List<Path> evidence = new ArrayList<>();

    @Option(
        names = "--app",
        paramLabel = "NAME",
        description =
            "An app that your own records show as revoked in the gap. It may be repeated.")
    List<String> apps = new ArrayList<>();

    @Option(names = "--no-table", description = "Your word that no host's table has survived.")
    boolean noTable;

    @Option(names = "--dry-run", description = "Count what would be done, and change nothing.")
    boolean dryRun;

    @Override
    protected Exit run() throws IOException {
      if (tables.isEmpty() != noTable) {
        throw new IllegalArgumentException(
            "give either --table, or --no-table if none has survived");
      }
      Recovered state = state();
      GapTables saved = new GapTables(client(), state, tables, dryRun, this::note);
      Replay replay = new Replay(client(), directory.layout(), evidence, this::note);
      Result result = new Result(replay.run(dryRun), saved.apply());
      boolean allMatched = revokeApps(state);
      while (!dryRun && !state.open()) {
        state = await(client().openRecovery()).orElseThrow();
      }
      print(
          result,
          () ->
              result.receipts().describe()
                  + "\n"
                  + result.tables().describe()
                  + (dryRun ? "" : "\nThe log now grants, and takes confirmations."));
      return !result.receipts().needsAttention() && allMatched ? Exit.DONE : Exit.LOOK_AGAIN;
    }

    /**
     * Ends their recovered grants one by one, since a revoke of the whole app would also end what
     * was given since, and overtake tickets from the gap. Returns whether each had any.
     */
    private boolean revokeApps(Recovered state) throws IOException {
      RecoveredGrants grants = new RecoveredGrants(client(), state);
      int lastGap = state.lostClusters().size() - 1;
      boolean allMatched = true;
      for (String app : apps) {
        int ended = grants.revokeUnder(Map.of(Targets.app(Texts.canonical(app)), lastGap), dryRun);
        allMatched &= ended > 0;
        note(
            Printable.of(
                ended == 0
                    ? "app '%s' has no recovered grant that is live: check the spelling"
                        .formatted(app)
                    : "%s %,d recovered grants of app '%s'"
                        .formatted(dryRun ? "this would revoke" : "this revoked", ended, app)));
      }
      return allMatched;
    }
  }

  @Command(
      name = "confirm",
      description = {
        "Frees the recovered grants that an export shows to have stood since before the gap.",
        "Their old tickets work again. If it is interrupted, run it again."
      })
  static final class Confirm extends Step {
    /** What an export shows against a grant that is confirmed. */
    private record Doubt(String evidence, String shows, String remedy) {}

    private static final Doubt BREAK =
        new Doubt("since-", "a break", "there was none, and otherwise revoke it");
    private static final Doubt EARLIER_END =
        new Doubt(
            "ends-",
            "an earlier end",
            "it has been extended, and otherwise revoke it, or lift the hold and grant it with that end");

    private static final Doubt LATER_END =
        new Doubt(
            "extended-",
            "a later end",
            "it was extended to that, which is now its end, and otherwise first revoke it or grant it with its true end");

    @Parameters(
        paramLabel = "FILE",
        arity = "1..*",
        description = "CSV or JSON Lines with patient, app, scope, since, and perhaps ends.")
    List<Path> files = List.of();

    @Option(
        names = "--consents",
        description = "The files are a whole export of FHIR R4 Consents instead.")
    boolean consents;

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "The time zone of Consents' dates without a time. Default: as for 'consent'.")
    @Nullable ZoneId zone;

    @Option(
        names = "--exported",
        required = true,
        paramLabel = "TIME",
        description = "When the export began, which must be after 'recover start'.")
    Instant exported = Instant.EPOCH;

    @Mixin final SheetOptions reading = new SheetOptions();

    @Option(
        names = "--dry-run",
        order = 25,
        description = "Count the outcomes, and change nothing.")
    boolean dryRun;

    @Option(
        names = "--report",
        paramLabel = "FILE",
        order = 26,
        description = "Write what became of each row to this new CSV file.")
    @Nullable Path report;

    @Override
    protected Exit run() throws IOException {
      if (report != null && Files.exists(report)) {
        throw new IllegalArgumentException(report + " exists; name a new file for the report");
      }
      if (!consents && files.size() > 1) {
        throw new IllegalArgumentException("give one file of rows at a time");
      }
      var _ = state();
      if (!consents) {
        return confirm(files.getFirst());
      }
      Path rows = Files.createTempFile("fenceline-export", ".jsonl");
      try {
        new ConsentExport(this::note)
            .write(files, exported, zone == null ? SharedZone.of(client()) : zone, rows);
        return confirm(rows);
      } finally {
        Files.delete(rows);
      }
    }

    private Exit confirm(Path file) throws IOException {
      BulkFile rows = reading.checkExport(file, this::note);
      RecoveredGrants grants = new RecoveredGrants(client(), state());
      // A Consent counts from its last write, and an ordinary write after the gap is no break.
      List<Range<Instant>> doubtful =
          grants.gaps().stream()
              .map(gap -> consents ? gap : Range.greaterThan(gap.lowerEndpoint()))
              .toList();
      BulkConfirm.Result result;
      boolean held;
      try (RowReport rowReport = new RowReport(rows.rows(), report, this::note)) {
        BulkConfirm run = new BulkConfirm(client(), rows, rowReport, exported, dryRun);
        held = holdAndExtend(grants, run.lostExtensions(doubtful.getLast().lowerEndpoint()));
        result = run.run(doubtful);
      }
      Map<Target, Instant> contradicted = grants.eachByItsGeneration(result.contradicted());
      try {
        held |= !holdAgain(grants, contradicted, BREAK).isEmpty();
      } finally {
        held |= !holdAgain(grants, result.doubtedEnds(), EARLIER_END).isEmpty();
      }
      BulkSummary summary = result.summary();
      int left = state().unconfirmed();
      print(
          summary,
          () -> summary.describe() + "The recovery still holds %,d grants.".formatted(left));
      return held || summary.needsAttention() ? Exit.LOOK_AGAIN : Exit.DONE;
    }

    /**
     * The gap may have extended these, or the export may be wrong. The old end would revoke them
     * and the new one would lengthen access, so they get the new one under a hold.
     */
    private boolean holdAndExtend(RecoveredGrants grants, List<Grant> extensions)
        throws IOException {
      Map<Target, Instant> ends = new LinkedHashMap<>();
      extensions.forEach(one -> ends.put(one.target(), one.ends()));
      Set<Target> held = holdAgain(grants, ends, LATER_END);
      if (!dryRun) {
        grants.extend(extensions.stream().filter(one -> held.contains(one.target())).toList());
      }
      return !held.isEmpty();
    }

    /** Returns those that are held. A hold that the operator has lifted is not placed again. */
    private Set<Target> holdAgain(RecoveredGrants grants, Map<Target, Instant> times, Doubt doubt)
        throws IOException {
      if (times.isEmpty()) {
        return Set.of();
      }
      List<Shown> shown =
          times.entrySet().stream()
              .map(each ->
                  new Shown(each.getKey(), doubt.evidence() + each.getValue().toEpochMilli()))
              .toList();
      List<Shown> held =
          dryRun
              ? shown
              : grants.hold(shown, "a later export shows " + doubt.shows(), grants.earlierRuns());
      for (Shown one : held) {
        Target target = one.target();
        note(
            Printable.of(
                "patient '%s', app '%s', scope '%s' was confirmed, but this export shows %s at %s, so it %s HELD for %s; lift that hold if %s"
                    .formatted(
                        target.patient(),
                        target.app(),
                        target.scope(),
                        doubt.shows(),
                        times.get(target),
                        dryRun ? "would be" : "is",
                        grants.caseReference(),
                        doubt.remedy())));
      }
      return held.stream().map(Shown::target).collect(toSet());
    }
  }

  @Command(
      name = "finish",
      description = "Lists the grants that were never confirmed, or revokes them.")
  static final class Finish extends Step {
    @Option(
        names = "--revoke",
        description = "Revoke them, so that they can be granted anew. Their data is then purged.")
    boolean revoke;

    @Override
    protected Exit run() throws IOException {
      RecoveredGrants grants = new RecoveredGrants(client(), state());
      for (Recovered.Page page : grants.pages(true)) {
        if (revoke) {
          grants.revokeUnconfirmed(page.grants());
        }
        for (Recovered.Item grant : page.grants()) {
          Target target = grant.target();
          print(
              target,
              () -> Printable.of(String.join(" ", target.patient(), target.app(), target.scope())));
        }
      }
      int left = state().unconfirmed();
      note("The recovery still holds %,d grants.".formatted(left));
      return left == 0 ? Exit.DONE : Exit.LOOK_AGAIN;
    }
  }
}
