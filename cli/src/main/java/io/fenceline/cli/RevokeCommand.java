package io.fenceline.cli;

import io.fenceline.cli.bulk.BulkFile;
import io.fenceline.cli.bulk.BulkRevoke;
import io.fenceline.cli.bulk.Progress;
import io.fenceline.cli.bulk.Reach;
import io.fenceline.cli.bulk.Standing;
import io.fenceline.cli.bulk.Tally;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "revoke",
    description = {
      "Revokes access, waits until every component is accounted for, and prints the receipt.",
      "--patient alone revokes all of a patient's grants, and --app alone all grants to an app."
    })
final class RevokeCommand extends TargetAction {
  @Option(
      names = "--key",
      paramLabel = "TEXT",
      order = 10,
      description = "An idempotency key: the same key gives the first receipt again.")
  @Nullable String key;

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
      description = "Do not resume an unfinished run: revoke every row anew.")
  boolean again;

  @Option(
      names = "--progress",
      paramLabel = "FILE",
      order = 29,
      description = "Where an unfinished run notes what it has done. Default: beside the file.")
  @Nullable Path progressFile;

  @Override
  Exit runOne() throws IOException {
    Target target = targetOptions.target();
    try (FencelineClient client = connect()) {
      Revocation<Receipt> revocation =
          key == null ? client.revoke(target) : client.revoke(target, key);
      Accepted accepted = FencelineClient.await(revocation.accepted());
      boolean repeated = key != null && accepted.repeated();
      if (repeated) {
        note("This key had been used, so nothing more was revoked. Here is the first receipt.");
      }
      Receipt receipt =
          noWait ? FencelineClient.await(client.receipt(accepted.first())) : revocation.await();
      print(receipt, () -> ReceiptText.render(receipt));
      if (!receipt.known()) {
        note("This matches nothing that was ever granted: check the spelling.");
      }
      boolean grantedAgain = repeated && isGranted(client, target);
      if (grantedAgain) {
        note("It has been GRANTED AGAIN since. To revoke it now, give another key or none.");
      }
      return receipt.known() && !grantedAgain ? Exit.DONE : Exit.LOOK_AGAIN;
    }
  }

  private static boolean isGranted(FencelineClient client, Target target) {
    return FencelineClient.await(Standing.of(client, List.of(target))).contains(Standing.GRANTED);
  }

  @Override
  Exit runFile(Path path) throws IOException {
    BulkFile rows = check(path, false, whole == null ? Reach.GRANTS : Reach.whole(whole));
    Path notes = progressFile == null ? Path.of(path + ".progress") : progressFile;
    try (FencelineClient client = connect();
        Tally tally = tally(path, rows)) {
      BulkRevoke revokes = new BulkRevoke(client, rows, tally);
      if (file.dryRun) {
        return finish(revokes.rehearse());
      }
      try (Progress progress = Progress.open(notes, rows, revokes.clusterName(), again)) {
        Exit exit = finish(revokes.send(progress));
        progress.finish();
        return exit;
      }
    }
  }
}
