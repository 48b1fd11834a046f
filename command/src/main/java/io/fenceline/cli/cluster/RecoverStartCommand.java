package io.fenceline.cli.cluster;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Recover;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.local.FleetCredentials;
import io.fenceline.protocol.pb.RecoveryState;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "start",
    description = {
      "Founds the log again from a surviving node or a backup, with every grant held.",
      "Run it in the cluster's directory. Every token and credential is replaced."
    })
public final class RecoverStartCommand extends BaseCommand {
  private record Result(
      List<String> nodes,
      List<String> hosts,
      int grants,
      long keptThrough,
      @Time Instant from,
      @Time Instant until) {}

  @Parameters(
      paramLabel = "SOURCE",
      description = "A stopped node's 'data' directory, or a directory from 'fenceline backup'.")
  Path source = Path.of("");

  @Option(
      names = "--old-log-is-off",
      required = true,
      description =
          "Your word that no node of the lost log runs, or will run again. Receipts rest on it.")
  boolean oldLogIsOff;

  @Mixin final ArchiveOption archive = new ArchiveOption();
  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException {
    if (!oldLogIsOff) {
      throw new IllegalArgumentException("stop every node of the lost log first");
    }
    Instant off = Instant.now();
    ClusterFiles files = directory.open();
    Recover recover = Recover.run(files, source, off);
    FleetCredentials.Issued fleet =
        FleetCredentials.issueAgain(files, recover.hosts(), recover.records(), recover.withdrawn());
    files.finishRefounding();
    RecoveryState state = recover.state();
    Result result =
        new Result(
            recover.restore().nodes(),
            fleet.hosts(),
            state.getRecovered(),
            state.getKeptThrough(),
            Moment.instant(state.getStatement().getFromMicros()),
            Moment.instant(state.getStatement().getUntilMicros()));
    print(result, () -> describe(result));
    if (recover.restore().lost() != null) {
      note("A damaged disk had lost " + recover.restore().lost() + ". The rest is recovered.");
    }
    if (!fleet.unconfigured().isEmpty()) {
      note(
          "These hosts have their own agent.json, so copy their new files beside it: "
              + String.join(", ", fleet.unconfigured()));
    }
    if (!fleet.withdrawn().isEmpty()) {
      note("These were withdrawn, and get no credential: " + String.join(", ", fleet.withdrawn()));
    }
    RestoreCommand.nameDropped(recover.restore(), this::note);
    boolean findsArchive = archive.finds(recover.restore().archive(), source, this::note);
    return findsArchive && recover.restore().lost() == null && recover.restore().dropped().isEmpty()
        ? Exit.DONE
        : Exit.LOOK_AGAIN;
  }

  private String describe(Result result) {
    return """
    Recovered %,d grants, all held, and the receipts up to %d. The gap is from %s to %s.
    1. Copy each nodes/NAME in %s whole to its machine, and start them all.
    2. Copy each feeders/NAME, and each of the %,d hosts/NAME, and restart those programs.
    3. Run 'fenceline recover apply' with the tables that hosts save, and any later receipts.
    4. Issue new tokens, and trust each issuer of sign-ins again. Repeat what was set or
       declared in the gap: stores, components, the archive, hosts set aside and the bars of pools.
       Export the consents, and run 'fenceline recover confirm'.
    5. Give auditors and witnesses the new receipt.pub, which lists the nodes' new keys.
    """
        .formatted(
            result.grants(),
            result.keptThrough(),
            result.from(),
            result.until(),
            directory.path,
            result.hosts().size());
  }
}
