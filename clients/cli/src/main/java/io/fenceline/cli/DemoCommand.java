package io.fenceline.cli;

import io.fenceline.cli.demo.Demo;
import java.util.function.Consumer;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = {
      "Shows it all on a small fleet of real processes, and cleans up.",
      "It revokes while a worker is paused, and again while a host is cut off."
    })
final class DemoCommand extends Action {
  @Override
  Exit run() throws Exception {
    Consumer<String> narrator = json ? this::note : spec.commandLine().getOut()::println;
    Demo.Result result = Demo.run(narrator);
    print(result, () -> "Everything is cleaned up. 'fenceline up' starts a cluster that stays.");
    return Exit.DONE;
  }
}
