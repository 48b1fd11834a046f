package io.fenceline.cli.cluster;

import static java.util.function.Predicate.not;

import io.fenceline.api.Restore;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.history.ArchivedFile;
import io.fenceline.log.ArchiveList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Founds the cluster again from a backup, in the cluster's directory.",
      "Receipts are kept. Every grant, ticket, token and credential ends, since the backup cannot"
          + " know which were revoked or withdrawn later. To keep stored data, see 'recover'."
    })
public final class RestoreCommand extends BaseCommand {
  @Parameters(
      paramLabel = "BACKUP",
      description =
          "A directory from 'fenceline backup', or a surviving node's 'data', which is newer.")
  Path backup = Path.of("");

  @Option(
      names = "--archive",
      split = ",",
      paramLabel = "DIR",
      description = "Where this machine finds the archive's files. Default: where they were.")
  List<Path> archive = List.of();

  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException {
    Restore restore = Restore.run(directory.open(), backup);
    print(
        restore,
        () ->
            """
            Restored %s, with new keys. The former keys and hosts are in %s.
            1. On each node's machine, move the old data away. Copy each %s/nodes/NAME whole to
               its machine, and start them all.
            2. Issue a new credential for each host, and a new token for each caller.
            3. On each host, stop the agent, remove its table and start it.
            4. Give 'revoke --evidence' any later receipts, which also places their bars again.
            5. Grant again from your record of consent.
            """
                .formatted(String.join(", ", restore.nodes()), restore.replaced(), directory.path));
    if (restore.lost() != null) {
      note(
          "The backup was taken from a damaged disk, which had lost "
              + restore.lost()
              + ". The rest is restored.");
    }
    return findsArchive(ArchiveList.read(backup)) && restore.lost() == null
        ? Exit.DONE
        : Exit.LOOK_AGAIN;
  }

  /** A missing file must not keep a cluster down, since it can be put back at any time. */
  private boolean findsArchive(ArchiveList needed) {
    List<Path> places =
        archive.isEmpty() ? needed.directories().stream().map(Path::of).toList() : archive;
    List<ArchivedFile> missing = needed.missingFrom(places);
    for (ArchivedFile file : missing) {
      note("Missing: " + file.describe());
    }
    if (!missing.isEmpty()) {
      Path own = ArchiveList.copiesIn(backup);
      Path copies = Files.isDirectory(own) ? own : ArchiveList.copiesIn(backup.resolve(".."));
      long held =
          missing.stream().filter(not(needed.missingFrom(List.of(copies))::contains)).count();
      note(
          "This machine finds no such files in %s. The nodes cannot serve those receipts until the files are in %s. %s"
              .formatted(
                  places,
                  needed.directories(),
                  held == 0
                      ? "The backup does not hold them."
                      : "Copy them there from %s, which holds %d of those %d."
                          .formatted(copies, held, missing.size())));
    }
    Optional<String> unsound = needed.describeUnsound();
    unsound.ifPresent(files -> note("When the backup was taken, " + files + "."));
    return missing.isEmpty() && unsound.isEmpty();
  }
}
