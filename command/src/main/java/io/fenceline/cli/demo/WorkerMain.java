package io.fenceline.cli.demo;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** A component of the demo. It answers each line of its input with one line. */
public final class WorkerMain {
  static final String AWAIT_LEASE = "await-lease";
  static final String READY = "ready";
  static final String RAN = "ran";

  private WorkerMain() {}

  /** Takes the host's directory, and the component's name and kind. */
  public static void main(String[] args) throws IOException, InterruptedException {
    try (Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), args[1], args[2], "demo"))) {
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        if (line.equals(AWAIT_LEASE)) {
          IO.println(guard.awaitLease(Duration.ofSeconds(30)) ? READY : "got no lease");
        } else {
          runJob(guard, Ticket.parse(line));
        }
      }
    }
  }

  private static void runJob(Guard guard, Ticket ticket) {
    try {
      guard.run(ticket, _ -> IO.println(RAN));
    } catch (Refused refused) {
      IO.println(refusal(refused.reason()));
    }
  }

  static String refusal(Refused.Reason reason) {
    return "refused: " + reason.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
