package io.fenceline.cli.cluster;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Status;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "time",
    description = "Ends a doubt about the time.",
    subcommands = TimeCommands.Confirm.class)
public final class TimeCommands {
  private TimeCommands() {}

  static String describe(Status status, Status.TimeInDoubt doubt) {
    return "The TIME IS IN DOUBT: the clocks read %s, and the log has measured %s to %s. %s"
        .formatted(
            doubt.clocks().truncatedTo(ChronoUnit.SECONDS),
            doubt.least().truncatedTo(ChronoUnit.SECONDS),
            doubt.most().truncatedTo(ChronoUnit.SECONDS),
            takesHolds(status)
                ? "Ends are only held, up to %,d so far.".formatted(doubt.heldEnds())
                : "The log takes no holds, so ALL WORK STOPS at the first end that may have come.");
  }

  private static boolean takesHolds(Status status) {
    return status.holds() != null && status.holds().stage().equals("on");
  }

  @Command(
      name = "confirm",
      description = {
        "Tells the log that its clocks are right. It then revokes the grants that it holds at ends which have come, and that cannot be undone.",
        "It is refused if the clocks are over a minute from the time that you give."
      })
  static final class Confirm extends ClientCommand {
    @SuppressWarnings("NullAway.Init")
    @Parameters(
        paramLabel = "TIME",
        description =
            "The true time, such as 2027-01-10T09:30:00Z. Read it from a clock that does not follow the nodes' time server.")
    Instant time;

    @Option(names = "--dry-run", description = "Only say how many grants it would revoke.")
    boolean dryRun;

    @Override
    protected Exit run() throws IOException {
      Status status = await(client().status());
      Status.TimeInDoubt doubt = status.timeInDoubt();
      long held = doubt == null ? 0 : doubt.heldEnds();
      note(doubt == null ? "The time is not in doubt." : describe(status, doubt));
      boolean uncounted = doubt != null && !takesHolds(status);
      long most = uncounted ? status.grants() : held;
      note(
          uncounted
              ? "Confirming it revokes every grant whose end has come by those clocks, out of %,d that are live."
                  .formatted(most)
              : "Confirming it revokes up to %,d grants, which are held at their ends."
                  .formatted(most));
      if (!dryRun) {
        await(client().confirmTime(time));
      }
      print(
          Map.of("confirmed", !dryRun, "held_ends", held, "revokes_at_most", most),
          () -> dryRun ? "Nothing was changed." : "The time is confirmed.");
      return Exit.DONE;
    }
  }
}
