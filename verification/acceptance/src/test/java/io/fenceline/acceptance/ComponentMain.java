package io.fenceline.acceptance;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.nio.file.Path;
import java.time.Duration;

/** A component that, given a ticket, begins an effect and ignores every request to end it. */
public final class ComponentMain {
  private ComponentMain() {}

  public static void main(String[] args) throws Exception {
    try (Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), args[1], "importer", "test"))) {
      IO.println("leased: " + guard.awaitLease(Duration.ofMinutes(1)));
      guard.run(Ticket.parse(IO.readln()), _ -> IO.readln("inside the effect"));
    }
  }
}
