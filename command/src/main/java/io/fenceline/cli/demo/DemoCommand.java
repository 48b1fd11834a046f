package io.fenceline.cli.demo;

import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import java.util.function.Consumer;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = {
      "Shows it all on a small fleet of real processes, and cleans up.",
      "It revokes while a worker is paused, and again while a host is cut off."
    })
public final class DemoCommand extends BaseCommand {
  @Override
  protected Exit run() throws Exception {
    Consumer<String> output = json ? this::note : spec.commandLine().getOut()::println;
    Demo.Result result = Demo.run(output);
    print(result, () -> "Everything is cleaned up. 'fenceline up' starts a cluster that stays.");
    return Exit.DONE;
  }
}
