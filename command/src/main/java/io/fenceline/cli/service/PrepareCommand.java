package io.fenceline.cli.service;

import io.fenceline.api.LeaderRehearsal;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The training run for the JVM's ahead-of-time cache, which the launcher records. */
@Command(
    name = "prepare",
    description = {
      "Makes a cache of classes, with which log nodes on this machine start sooner.",
      "A node that lacks it makes it after its first minute."
    })
public final class PrepareCommand extends BaseCommand {
  @Override
  protected Exit run() throws IOException {
    LeaderRehearsal.run(FreePorts::one, true);
    return Exit.DONE;
  }
}
