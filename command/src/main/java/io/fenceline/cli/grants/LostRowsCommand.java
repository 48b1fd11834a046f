package io.fenceline.cli.grants;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.local.AgentConfig;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "lost",
    description = {
      "On a host, prints the lines of a file that have a ticket from a recovery's gap.",
      "No guard reads or purges such data, so import it again and delete it."
    })
final class LostRowsCommand extends BaseCommand {
  private static final Pattern TICKET = Pattern.compile("fl1_[A-Za-z0-9_-]{32}");
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Parameters(
      paramLabel = "FILE",
      description = "Any text with tickets in it, such as rows' keys and tickets.")
  Path file = Path.of("");

  @Option(
      names = "--shared",
      paramLabel = "DIR",
      description = "Where guards find the agent. Default: ${DEFAULT-VALUE}.")
  Path shared = Path.of(AgentConfig.USUAL_DIRECTORY);

  @Override
  protected Exit run() throws IOException, InterruptedException {
    GuardOptions options =
        GuardOptions.of(shared, "recover-lost", "command", "operator")
            .withEnforcement(Enforcement.RECEIVER)
            .withoutInterception();
    // This reader replaces bytes that are not UTF-8, and a ticket has none.
    try (var lines = new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8));
        Guard guard = Guard.open(options)) {
      requireLease(guard);
      List<String> lost = lines.lines().filter(line -> hasLost(line, guard)).toList();
      requireLease(guard);
      print(Map.of("lost", lost), () -> String.join("\n", lost));
      return lost.isEmpty() ? Exit.DONE : Exit.LOOK_AGAIN;
    }
  }

  private static boolean hasLost(String line, Guard guard) {
    return TICKET
        .matcher(line)
        .results()
        .map(found -> Ticket.parse(found.group()))
        .anyMatch(guard::isForeign);
  }

  /** Without one, the table may not hold the recovery, and would call nothing lost. */
  private void requireLease(Guard guard) throws InterruptedException {
    if (!guard.awaitLease(PATIENCE)) {
      throw new IllegalStateException("the agent in " + shared + " gave no lease");
    }
  }
}
