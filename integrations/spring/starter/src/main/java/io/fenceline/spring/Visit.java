package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Permit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A task that runs in another's work and cannot leave it, as a future's stage does that is given
 * the other's value. Both works hear of what it reads, and its rows must state their tickets.
 *
 * @param isMixed whether the host or its effect has any ticket
 */
record Visit(Work giver, Work host, boolean isMixed) {
  private static final ThreadLocal<@Nullable Visit> CURRENT = new ThreadLocal<>();

  /** For a task of that giver's, which stays in whatever work this thread has. */
  static Permit.Scope begin(Work giver) {
    Work host = Work.orNull();
    Work owner =
        host != null && host.isStandaloneTransaction() ? Submitter.behindThisThread() : host;
    if (host == null || owner == null || owner.outermost().equals(giver.outermost())) {
      return () -> {};
    }
    boolean isMixed =
        !host.tickets().isEmpty()
            || !Set.copyOf(giver.tickets()).containsAll(Tickets.withCurrent(List.of()));
    Permit.Scope visit = enter(new Visit(giver, host, isMixed));
    return isMixed
        ? visit
        : () -> {
          visit.close();
          host.holdings().doubtSources();
        };
  }

  static @Nullable Visit current() {
    return CURRENT.get();
  }

  /** With null, the thread is in no visit until the scope is closed. */
  static Permit.Scope enter(@Nullable Visit visit) {
    Visit before = CURRENT.get();
    CURRENT.set(visit);
    return () -> CURRENT.set(before);
  }

  static boolean isMixedHere() {
    Visit visit = CURRENT.get();
    return visit != null && visit.isMixed;
  }

  /** Notes a row that this thread has read in that work. */
  static void read(Work reader, List<Ticket> row) {
    Visit visit = reportedBy(reader);
    if (visit != null && visit.isMixed) {
      // The host's own rows must not take it for their source.
      reader.holdings().mayHaveRead(row);
      reader.holdings().mayHaveReached(row);
    } else {
      reader.holdings().addRead(row);
    }
    if (visit != null) {
      visit.giver.holdings().mayBeGiven(row);
    }
  }

  /** As {@link Holdings#mayHaveRead}, for this thread in that work. */
  static void mayHaveRead(Work reader, List<Ticket> tickets) {
    reader.holdings().mayHaveRead(tickets);
    Visit visit = reportedBy(reader);
    if (visit != null) {
      visit.giver.holdings().mayBeGiven(tickets);
    }
  }

  /** Notes an effect that this thread has begun in that work. */
  static void effectBegan(Work work, Permit effect) {
    Visit visit = reportedBy(work);
    if (visit != null) {
      visit.giver.holdings().addEffect(effect, false);
    }
  }

  /** What a part reads stays its own. */
  private static @Nullable Visit reportedBy(Work work) {
    Visit visit = CURRENT.get();
    return visit != null && work.lastReportedTo().equals(visit.host.lastReportedTo())
        ? visit
        : null;
  }
}
