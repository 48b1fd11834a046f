package io.fenceline.cli.local;

import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops what 'fenceline up' started. Its data stays.")
public final class DownCommand extends BaseCommand {
  private record Stopped(List<String> stopped, boolean deleted) {}

  @Option(
      names = "--delete",
      description = "Also delete its directory, with all keys and receipts.")
  boolean delete;

  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory.path);
    List<String> stopped = cluster.stop();
    if (delete) {
      cluster.delete();
    }
    print(
        new Stopped(stopped, delete),
        () ->
            (stopped.isEmpty() ? "Nothing was running" : "Stopped " + String.join(", ", stopped))
                + (delete ? ". Deleted " : ". The data stays in ")
                + directory.path);
    return Exit.DONE;
  }
}
