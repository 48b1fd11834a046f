package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Refused;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  /**
   * The tickets that an update adds to a row if it does not set them itself, or null if they would
   * have to be guessed. It is asked at each statement.
   */
  default @Nullable List<Ticket> ofNewData() {
    List<Ticket> own = Tickets.withCurrent(tickets().stream().distinct().toList());
    return own.isEmpty() ? null : own;
  }

  /**
   * Whether {@link #ofNewData} leaves out every reader's ticket. If not, an update that would add a
   * ticket to a row fails unless it sets the row's tickets itself.
   */
  default boolean knowsReaders() {
    return false;
  }

  /**
   * Tickets that an update may add unasked, though the scope does not {@linkplain #knowsReaders
   * allow that} of all.
   *
   * @param suits takes the old tickets of each row that one statement has changed in that way. If
   *     it gives false, the statement is taken back and fails.
   */
  record Addition(List<Ticket> tickets, Predicate<List<List<Ticket>>> suits) {
    public static final Addition NONE = new Addition(List.of(), rows -> true);
  }

  /** Chooses among {@link #ofNewData}. A row must have the others already. */
  default Addition additionFrom(List<Ticket> ofNewData) {
    return Addition.NONE;
  }

  /** Takes the tickets of a row that is about to be handed to the work. */
  void add(List<Ticket> read);

  /** Is asked after a transaction's last statement, and throws if the work may not commit. */
  default void beforeCommit() throws Refused {}

  /**
   * A query that fails unless the work may commit what it has written, or null. It runs in the
   * transaction after the last statement, and may wait for a lock. Its text seldom changes.
   */
  default @Nullable String fence() {
    return null;
  }

  /** Learns of a refusal, which an ORM may swallow or report as something else. */
  default void refused(Refused why) {}

  /**
   * Learns of any other failure of a statement or a commit, whose text may quote guarded values.
   */
  default void failed(SQLException failure) {}
}
