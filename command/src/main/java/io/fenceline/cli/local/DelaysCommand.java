package io.fenceline.cli.local;

import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "delays",
    hidden = true,
    description =
        "Delays the traffic between the sites of 'fenceline up --sites', which starts it.")
public final class DelaysCommand extends BaseCommand {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "delays.json.")
  Path file = Path.of("");

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Delays.read(file).start();
    new CountDownLatch(1).await();
    return Exit.DONE;
  }
}
