package io.fenceline.cli.evidence;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Archive;
import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "archive", description = "Shows or sets where old history is moved to.")
public final class ArchiveCommand extends ClientCommand {
  /**
   * Keeps old history out of the nodes' snapshots. It is off because it needs two directories that
   * all nodes share. Set it before the history outgrows the nodes' disks. See
   * journal/history-archive.md.
   */
  @Option(
      names = "--set",
      split = ",",
      paramLabel = "DIR",
      description = "Absolute paths that are the same on every log node.")
  List<String> directories = List.of();

  @Override
  protected Exit run() throws IOException {
    if (!directories.isEmpty()) {
      FencelineClient.await(client().setArchive(directories));
    }
    Archive archive = FencelineClient.await(client().archive());
    print(archive, () -> describe(archive));
    return archive.trouble().isEmpty() ? Exit.DONE : Exit.REFUSED;
  }

  private static String describe(Archive archive) {
    String where =
        archive.directories().isEmpty()
            ? "No archive is set, so all history stays on the log nodes until 'backup --to' holds it."
            : "Old history moves to " + String.join(" and ", archive.directories());
    return where
        + archive.trouble().stream().map(t -> "\nTrouble: " + t).collect(Collectors.joining());
  }
}
