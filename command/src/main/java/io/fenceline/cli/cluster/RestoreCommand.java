package io.fenceline.cli.cluster;

import io.fenceline.api.Restore;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Printable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Founds the cluster again from a backup, in the cluster's directory.",
      "Receipts are kept. Every grant, ticket, token and credential ends, since the backup cannot"
          + " know which were revoked or withdrawn later. To keep stored data, see 'recover'."
    })
public final class RestoreCommand extends BaseCommand {
  private record Result(List<String> nodes, Path replaced, @Nullable String lost) {}

  @Parameters(
      paramLabel = "BACKUP",
      description =
          "A directory from 'fenceline backup', or a surviving node's 'data', which is newer.")
  Path backup = Path.of("");

  @Mixin final ArchiveOption archive = new ArchiveOption();
  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException {
    Restore restore = Restore.run(directory.open(), backup);
    print(
        new Result(restore.nodes(), restore.replaced(), restore.lost()),
        () ->
            """
            Restored %s, with new keys. The former keys and hosts are in %s.
            1. On each node's machine, move the old data away. Copy each %s/nodes/NAME whole to
               its machine, and start them all.
            2. Issue a new credential for each host, and a new token for each caller. Trust each
               issuer of sign-ins again.
            3. On each host, stop the agent, remove its table and start it.
            4. Give 'revoke --evidence' any later receipts, which also places their bars again.
            5. Grant again from your record of consent.
            6. Give auditors and witnesses the new receipt.pub, which lists the nodes' new keys.
            """
                .formatted(String.join(", ", restore.nodes()), restore.replaced(), directory.path));
    if (restore.lost() != null) {
      note(
          "The backup was taken from a damaged disk, which had lost "
              + restore.lost()
              + ". The rest is restored.");
    }
    List<String> dropped = restore.dropped().stream().flatMap(RestoreCommand::describe).toList();
    for (String request : dropped) {
      note(
          Printable.of(
              "NOT RESTORED, since the node did not know whether it was accepted: "
                  + request
                  + ". Send it again."));
    }
    return archive.finds(restore.archive(), backup, this::note)
            && restore.lost() == null
            && dropped.isEmpty()
        ? Exit.DONE
        : Exit.LOOK_AGAIN;
  }

  /** Nothing for a request that only grants, since a restore ends every grant. */
  private static Stream<String> describe(Request request) {
    return switch (request.getKindCase()) {
      case LIFT -> request.getLift().getHoldsList().stream().map(id -> "the lift of hold " + id);
      case SETTING ->
          Stream.of(request.getSetting())
              .filter(set -> List.of(LogNode.ARCHIVE, LogNode.BACKUPS).contains(set.getKey()))
              .map(set -> "the setting '%s', as '%s'".formatted(set.getKey(), set.getValue()));
      case DECLARE -> Stream.of("a declaration of components");
      default -> Stream.empty();
    };
  }
}
