package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.CommitWindow;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The guard's part in commits to one server, where another process has the connection. */
public final class RemoteCommit {
  /** To run as the transaction begins. Any commit then fails until the window is opened. */
  public static final String FORBID_COMMIT = GuardedCommit.forbid(1);

  /** To run first. Its last result has the durability in column 1, and the time in column 4. */
  public static final String OPEN_WINDOW = GuardedCommit.OPEN_WINDOW;

  /** The SQL states with which the commit has surely not happened, because it came late. */
  public static final Set<String> LATE = GuardedCommit.LATE;

  /** To run if the commit failed with state 22023. The window can then be opened again. */
  public static final String REOPEN = CommitWindow.REOPEN;

  /** An open permit, and the text to send under it as one simple-protocol message. */
  public record Permitted(Permit permit, String sql) {}

  private final Guard guard;
  private final ReceiverClock clock;

  public RemoteCommit(Guard guard) {
    this.guard = guard;
    clock = new ReceiverClock(guard);
  }

  /**
   * Checks the tickets. Null means that the window must be opened again.
   *
   * @param attempt how often this transaction has been told so
   */
  public @Nullable Permitted begin(
      List<Ticket> tickets, String durability, long openedMillis, int attempt)
      throws Refused, InterruptedException {
    if (!durability.matches("[a-z_]+")) {
      throw new IllegalArgumentException("the durability must be a value of synchronous_commit");
    }
    if (GuardedCommit.isLeasedByServersClock(clock, openedMillis)) {
      String sql = GuardedCommit.message(openedMillis, durability);
      return new Permitted(guard.begin(tickets, CommitWindow.OPTIONS), sql);
    }
    GuardedCommit.requirePossible(guard, tickets);
    ReceiverClock.requireWithinTimeout(System.nanoTime() - attempt * ReceiverClock.RETRY.toNanos());
    Thread.sleep(ReceiverClock.RETRY.toMillis());
    return null;
  }
}
