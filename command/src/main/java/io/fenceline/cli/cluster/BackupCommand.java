package io.fenceline.cli.cluster;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Backup;
import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Has a running log node write a backup on its own disk.")
public final class BackupCommand extends ClientCommand {
  @Parameters(paramLabel = "NODE", description = "The node's name.")
  String node = "";

  @Option(
      names = "--without-archive",
      description = "Leaves the archive's files out, for an archive that you back up yourself.")
  boolean withoutArchive;

  BackupCommand() {
    timeoutSeconds = 600;
  }

  @Override
  protected Exit run() throws IOException {
    Backup backup =
        FencelineClient.await(
            withoutArchive ? client().takeBackupWithoutArchive(node) : client().takeBackup(node));
    List<String> archived = Objects.requireNonNullElse(backup.archiveFiles(), List.of());
    print(
        Map.of("node", node, "directory", backup.directory(), "archive_files", archived),
        () ->
            "The backup is in %s on %s. Copy it somewhere else.".formatted(backup.directory(), node)
                + (archived.isEmpty()
                    ? ""
                    : "\nOlder receipts are only in the archive. Copy that too: the backup needs %d of its files, which %s/ARCHIVE lists."
                        .formatted(archived.size(), backup.directory())));
    if (backup.lost() != null) {
      note(
          "A damaged disk has lost "
              + backup.lost()
              + ". No running node has them, so the backup lacks them too. Keep your earlier backups.");
    }
    if (backup.archiveLoss() != null) {
      note("The backup is written, but " + backup.archiveLoss() + ". Put a copy back.");
    }
    boolean lacksArchive = !withoutArchive && !archived.isEmpty();
    if (lacksArchive && backup.archiveLoss() == null) {
      note(
          "The node did not copy all of the archive into the backup, as when it lacks the room or the time."
              + " Back the archive up yourself, and say so with --without-archive.");
    }
    return backup.lost() == null && backup.archiveLoss() == null && !lacksArchive
        ? Exit.DONE
        : Exit.LOOK_AGAIN;
  }
}
