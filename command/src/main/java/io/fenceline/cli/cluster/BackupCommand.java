package io.fenceline.cli.cluster;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Backup;
import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--to",
      paramLabel = "DIR",
      description =
          "Backup storage that every node mounts. Nodes drop old history once it is there too.")
  @Nullable String storage;

  BackupCommand() {
    timeoutSeconds = 600;
  }

  @Override
  protected Exit run() throws IOException {
    if (storage != null && withoutArchive) {
      throw new IllegalArgumentException("--to always takes the archive's files too");
    }
    Backup backup = FencelineClient.await(take(client()));
    List<String> archived = Objects.requireNonNullElse(backup.archiveFiles(), List.of());
    print(
        Map.of("node", node, "directory", backup.directory(), "archive_files", archived),
        () ->
            "The backup is in %s on %s.%s"
                    .formatted(
                        backup.directory(), node, storage == null ? " Copy it somewhere else." : "")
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
      note(
          "The backup is written, but "
              + backup.archiveLoss()
              + ". Put a copy back, or mount the earlier backup storage that has one and repeat 'backup --to'.");
    }
    boolean lacksArchive = !withoutArchive && !archived.isEmpty();
    if (lacksArchive && backup.archiveLoss() == null) {
      note(
          storage != null
              ? "Those files could not be copied there. 'fenceline archive' shows why."
              : "The node did not copy all of the archive into the backup, as when it lacks the room or the time."
                  + " Use --to, which has no such limits.");
    }
    return backup.lost() == null && backup.archiveLoss() == null && !lacksArchive
        ? Exit.DONE
        : Exit.LOOK_AGAIN;
  }

  private CompletableFuture<Backup> take(FencelineClient client) {
    if (storage != null) {
      return client.takeBackupTo(node, storage);
    }
    return withoutArchive ? client.takeBackupWithoutArchive(node) : client.takeBackup(node);
  }
}
