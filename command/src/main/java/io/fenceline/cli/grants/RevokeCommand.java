package io.fenceline.cli.grants;

import static io.fenceline.cli.bulk.BulkSummary.liveGrants;
import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.api.Tokens;
import io.fenceline.base.Texts;
import io.fenceline.cli.bulk.BulkFile;
import io.fenceline.cli.bulk.BulkRevoke;
import io.fenceline.cli.bulk.BulkSummary;
import io.fenceline.cli.bulk.OtherSpelling;
import io.fenceline.cli.bulk.OverlappingScopes;
import io.fenceline.cli.bulk.ProgressFile;
import io.fenceline.cli.bulk.RowReport;
import io.fenceline.cli.bulk.SentBatches;
import io.fenceline.cli.bulk.TargetKind;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.LiveAgain;
import io.fenceline.client.Preview;
import io.fenceline.client.Recovered;
import io.fenceline.client.Revocation;
import io.fenceline.client.Status;
import io.fenceline.client.StillLive;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "revoke",
    description = {
      "Revokes access, waits until every component is accounted for, and prints the receipt.",
      "--patient with --app revokes every scope that the patient gave the app. --patient alone"
          + " revokes all of a patient's grants, and --app alone all grants to an app."
    })
public final class RevokeCommand extends TargetCommand {
  /** A log that is slow to answer reads must not hold up a revoke. */
  private static final int ASKING_SECONDS = 5;

  private static final List<String> ALWAYS_ALLOWED =
      List.of("--json", "--dir", "--profile", "--timeout");

  @Option(
      names = "--key",
      paramLabel = "TEXT",
      order = 10,
      description = "An idempotency key: the same key gives the first receipt again.")
  @Nullable String key;

  @Option(
      names = "--case",
      paramLabel = "TEXT",
      order = 9,
      description = "File it under this case, for 'fenceline bundle'.")
  @Nullable String caseReference;

  /**
   * Saves the wait for the receipt, which is a lease's length if a host is silent. It is off
   * because access may not have stopped yet at the return. Use it in a script that awaits the
   * receipt later. See journal/cutting.md.
   */
  @Option(names = "--no-wait", order = 11, description = "Return once the revoke is accepted.")
  boolean noWait;

  @Option(
      names = "--whole",
      paramLabel = "patients|apps|pairs",
      // Without its value it is refused with the choices, which says more than picocli would.
      arity = "0..1",
      order = 27,
      description =
          "Each row is a whole patient, a whole app, or a patient and an app in all scopes.")
  @Nullable String whole;

  @Option(
      names = "--again",
      order = 28,
      description = "Revoke every row anew, even if an earlier run of these rows has revoked it.")
  boolean again;

  @Option(
      names = "--progress",
      paramLabel = "FILE",
      order = 29,
      description = "Where an unfinished run notes what it has done. Default: beside the file.")
  @Nullable Path progressFile;

  @Option(
      names = "--evidence",
      paramLabel = "FILE",
      arity = "1..*",
      order = 30,
      description = "Exported receipts or bundles: send again the revokes that a restore dropped.")
  List<Path> evidence = List.of();

  @Option(
      names = "--bar",
      paramLabel = "REASON",
      order = 12,
      description =
          "With --app and --case: also refuse the app new grants, until 'fenceline hold lift'.")
  @Nullable String bar;

  @Override
  protected Exit run() throws IOException {
    if (bar != null) {
      return revokeAndBar(bar);
    }
    if (evidence.isEmpty()) {
      return super.run();
    }
    allowOnly("--evidence", "--dry-run");
    Replay.Result result =
        new Replay(client(), directory.layout(), evidence, this::note).run(file.dryRun);
    print(result, result::describe);
    return result.needsAttention() ? Exit.LOOK_AGAIN : Exit.DONE;
  }

  private void allowOnly(String... options) {
    for (var option : spec.commandLine().getParseResult().matchedOptions()) {
      String name = option.longestName();
      if (!ALWAYS_ALLOWED.contains(name) && !List.of(options).contains(name)) {
        throw new IllegalArgumentException(name + " does not go with " + options[0]);
      }
    }
  }

  private Exit revokeAndBar(String reason) throws IOException {
    allowOnly("--bar", "--app", "--case", "--key");
    String app = targetOptions.target().app();
    if (app.isEmpty() || caseReference == null) {
      throw new IllegalArgumentException("--bar needs --app and --case");
    }
    FencelineClient client = client();
    if (holdsInstead(client, targetOptions.target())) {
      return Exit.LOOK_AGAIN;
    }
    Receipt receipt = await(client.revokeAndBar(app, caseReference, reason, keyOrNew(key)));
    print(receipt, () -> text(client, receipt, null));
    return receipt.known() && receipt.absent() == null ? Exit.DONE : Exit.LOOK_AGAIN;
  }

  /**
   * While a recovery's gap has data, an app's revoke purges that too, which is wrong if it only
   * repeats one from the gap. A hold stops the app by the same deadline, and leaves the choice.
   */
  private boolean holdsInstead(FencelineClient client, Target target) {
    if (!target.patient().isEmpty()) {
      return false;
    }
    Receipt hold;
    try {
      Recovered recovery =
          await(client.recovery().completeOnTimeout(Optional.empty(), ASKING_SECONDS, SECONDS))
              .orElse(null);
      if (recovery == null || !recovery.open() || !recovery.keepsGap()) {
        return false;
      }
      String reference =
          requireNonNullElse(caseReference, Recovered.caseOf(recovery.recovery().id()));
      hold =
          await(
              client.hold(
                  target,
                  reference,
                  "its revoke may repeat one from the gap",
                  UUID.randomUUID().toString()));
    } catch (FencelineException cannotTell) {
      // Nothing may keep a breached app from being stopped.
      return false;
    }
    print(hold, () -> text(client, hold, null));
    note(
        ("The app is stopped by hold %1$d, and NOT YET REVOKED, since that would also purge its data from"
                + " the recovery's gap. If this revoke is new, run 'fenceline hold revoke %1$d%2$s'. If it"
                + " repeats one from the gap, use 'fenceline recover apply --app', and then lift the hold.")
            .formatted(hold.id(), bar == null ? "" : " --bar"));
    return true;
  }

  static String keyOrNew(@Nullable String key) {
    return key == null ? UUID.randomUUID().toString() : key;
  }

  @Override
  Exit runOne() throws IOException {
    Target target = targetOptions.target();
    if (!file.dryRun && holdsInstead(client(), target)) {
      return Exit.LOOK_AGAIN;
    }
    boolean inOrder = file.dryRun ? dryRun(client(), target) : revoke(client(), target);
    boolean alone = leavesNothingAlike(client(), target, this::note);
    return inOrder && alone ? Exit.DONE : Exit.LOOK_AGAIN;
  }

  private boolean dryRun(FencelineClient client, Target target) {
    Preview preview = await(client.preview(List.of(target)));
    print(
        preview,
        () -> "Dry run: nothing was changed.\nThis would end " + liveGrants(preview.ended()) + ".");
    preview.endedNothing().forEach(missed -> note(nothingEnded(missed.known())));
    return preview.ended() > 0;
  }

  private boolean revoke(FencelineClient client, Target target) {
    Revocation<Receipt> revocation = client.revoke(target, keyOrNew(key), caseReference);
    Accepted accepted = await(revocation.accepted());
    if (key != null && accepted.repeated()) {
      note("This key had been used, so nothing more was revoked. Here is the first receipt.");
    }
    Receipt receipt = noWait ? await(client.receipt(accepted.first())) : revocation.await();
    print(receipt, () -> text(client, receipt, null));
    boolean endedNothing = !receipt.known() || !accepted.endedNothing().isEmpty();
    if (endedNothing) {
      note(nothingEnded(receipt.known()));
    }
    for (LiveAgain live : accepted.liveAgain()) {
      note(
          "It has been GRANTED AGAIN since, and covers %s. To revoke that, give another key or none."
              .formatted(liveGrants(live.grants())));
    }
    return !endedNothing && accepted.liveAgain().isEmpty() && receipt.absent() == null;
  }

  private static String nothingEnded(boolean known) {
    return (known
            ? "This covers no live grant: all that it names was revoked before."
            : "This matches nothing that was ever granted: check the spelling.")
        + " 'fenceline grants --patient ID' lists what a patient has granted.";
  }

  /** For a revoke that has no acceptance to say what it left live. */
  static boolean leavesNothing(FencelineClient client, Receipt receipt, Consumer<Object> notes) {
    boolean endedNothing = Objects.requireNonNullElse(receipt.ended(), 0) == 0;
    if (endedNothing) {
      notes.accept(nothingEnded(receipt.known()));
    }
    if (receipt.withholdsNames()) {
      notes.accept(
          "Could not look for live grants that this misses: the hold is another token's. Run it"
              + " again with a token that also has the role audit.");
      return false;
    }
    return looksClear(client, receipt.target(), true, notes)
        && !endedNothing
        && receipt.absent() == null;
  }

  static boolean leavesNothingAlike(FencelineClient client, Target target, Consumer<Object> notes) {
    return looksClear(client, target, false, notes);
  }

  private static boolean looksClear(
      FencelineClient client, Target target, boolean itselfToo, Consumer<Object> notes) {
    try {
      Preview now = await(client.preview(List.of(target)));
      now.stillLive().forEach(live -> notes.accept("Note: " + warning(target, live) + "."));
      boolean liveAgain = itselfToo && now.ended() > 0;
      if (liveAgain) {
        notes.accept(
            "It has been GRANTED AGAIN since, and covers %s. To end that, use 'fenceline revoke'."
                .formatted(liveGrants(now.ended())));
      }
      return now.stillLive().isEmpty() && !liveAgain;
    } catch (FencelineException e) {
      // The result above stands, so this must not end as a request whose outcome is unknown.
      notes.accept("Could not look for live grants that this misses: " + e.getMessage());
      return false;
    }
  }

  private static String warning(Target asked, StillLive live) {
    Target other = live.target();
    return other.scope().equals(Texts.canonicalScope(asked.scope()))
        ? OtherSpelling.warning(other, live.grants())
        : OverlappingScopes.warning(other);
  }

  @Override
  Exit runFile(Path path) throws IOException {
    BulkFile rows = check(path, false, whole == null ? TargetKind.GRANTS : TargetKind.whole(whole));
    Path notes = progressFile == null ? Path.of(path + ".progress") : progressFile;
    FencelineClient client = client();
    if (caseReference != null) {
      Texts.checkName("the case", caseReference);
    }
    if (file.dryRun) {
      BulkSummary preview;
      try (RowReport rowReport = rowReport(path, rows)) {
        preview = new BulkRevoke(client, rows, rowReport).dryRun();
      }
      return finish(preview);
    }
    // A restored cluster has another name than its original.
    Status status = await(client.status());
    try (ProgressFile progress =
        ProgressFile.open(notes, rows, status.cluster(), caseReference, again)) {
      String sender = Tokens.nameIn(profile().token());
      SentBatches sent = new SentBatches(client, progress, status, sender, caseReference);
      BulkSummary outcome;
      try (RowReport rowReport = rowReport(path, rows, progress)) {
        outcome = new BulkRevoke(client, rows, rowReport).send(progress, sent);
      }
      // The run stays unfinished until nothing is left that could fail, and have it repeated.
      Exit exit = finish(outcome);
      if (!spec.commandLine().getOut().checkError()) {
        progress.finish();
      }
      return exit;
    }
  }

  private RowReport rowReport(Path path, BulkFile rows, ProgressFile progress) throws IOException {
    try {
      return rowReport(path, rows);
    } catch (IOException | RuntimeException refused) {
      progress.discardIfUnused();
      throw refused;
    }
  }
}
