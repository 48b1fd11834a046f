package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import java.util.List;

/** A framework's unit of work on the calling thread, such as a request or a listener's call. */
public interface TicketScope {
  /** For code that has no tickets but those of its permits and rows. */
  TicketScope NONE =
      new TicketScope() {
        @Override
        public List<Ticket> tickets() {
          return List.of();
        }

        @Override
        public void add(List<Ticket> read) {}
      };

  /** The tickets that the work is done under. It is asked at each statement and commit. */
  List<Ticket> tickets();

  /** Takes the tickets of a row that is about to be handed to the work. */
  void add(List<Ticket> read);
}
