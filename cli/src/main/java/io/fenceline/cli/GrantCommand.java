package io.fenceline.cli;

import io.fenceline.cli.bulk.BulkFile;
import io.fenceline.cli.bulk.BulkGrant;
import io.fenceline.cli.bulk.Reach;
import io.fenceline.cli.bulk.Tally;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "grant",
    description = {
      "Grants an app access, and prints the ticket that work must carry.",
      "Granting what is granted changes nothing, so a file may safely be run again."
    })
final class GrantCommand extends TargetAction {
  @Option(
      names = "--epoch",
      paramLabel = "N",
      order = 10,
      description = "To grant again after a revoke, the epoch that the revoke left.")
  int epoch;

  @Override
  Exit runOne() throws IOException {
    if (file.dryRun) {
      throw new IllegalArgumentException("--dry-run needs --file");
    }
    Grant grant = new Grant(targetOptions.target(), epoch);
    try (FencelineClient client = connect()) {
      String ticket = FencelineClient.await(client.grant(grant));
      print(new GrantState(epoch, ticket), () -> ticket);
      return Exit.DONE;
    }
  }

  @Override
  Exit runFile(Path path) throws IOException {
    BulkFile rows = check(path, true, Reach.GRANTS);
    try (FencelineClient client = connect();
        Tally tally = tally(path, rows)) {
      BulkGrant grants = new BulkGrant(client, rows, tally);
      return finish(file.dryRun ? grants.rehearse() : grants.send());
    }
  }
}
