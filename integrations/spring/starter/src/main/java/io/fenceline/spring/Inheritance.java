package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the tickets for a row or a message that does not state its own. */
final class Inheritance {
  private Inheritance() {}

  /** Returns null if they would have to be guessed. */
  static @Nullable List<Ticket> find(List<Ticket> has) {
    Work work = Work.orNull();
    return work != null ? work.inherited(has) : Tickets.withCurrent(has);
  }

  /**
   * Returns at least one ticket.
   *
   * @param what names the data, without showing it
   * @param remedy how the application states the tickets
   */
  static List<Ticket> require(List<Ticket> has, String what, String remedy) {
    List<Ticket> tickets = find(has);
    if (tickets == null) {
      throw new IllegalStateException(
          "cannot tell which grants %s comes under, as this work has handled data of several: %s"
              .formatted(what, remedy));
    }
    if (tickets.isEmpty()) {
      throw new IllegalStateException("%s has no ticket: %s".formatted(what, remedy));
    }
    return tickets;
  }
}
