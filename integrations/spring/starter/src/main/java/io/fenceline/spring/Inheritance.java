package io.fenceline.spring;

import static io.fenceline.spring.Work.union;
import static java.util.stream.Collectors.toSet;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.Integration;
import io.fenceline.guard.spi.Observing;
import io.fenceline.jdbc.TicketScope.Addition;
import io.fenceline.spring.Principal.Kind;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tickets for a row or a message that does not state its own. Each answer is null if it
 * would be a guess: too few tickets would leak the data, and too many would lose it to another's
 * revoke.
 */
final class Inheritance {
  /** No tickets are known for the data. */
  static final class Unknown extends IllegalStateException {
    Unknown(String message) {
      super(message);
    }
  }

  private final Principal principal;

  private final @Nullable Work work = Work.orNull();

  /** Looks at this thread's work as it is now. */
  Inheritance() {
    principal =
        work == null ? Principal.carried(Kind.UNKNOWN_THREAD, Permit.current()) : work.principal();
  }

  /** For a row that has these tickets and is changed. It never gains a reader's. */
  @Nullable List<Ticket> ofChangedRow(List<Ticket> has) {
    // A stored row is a source even if it came from the app that reads it now.
    return inherit(has, withoutReaders(principal.input()));
  }

  /**
   * As {@link #ofChangedRow}. The row is a source of its own even if other work has loaded it, so
   * it cannot take the only row that this work has read for its source.
   */
  @Nullable List<Ticket> ofStoredRow(List<Ticket> has) {
    List<Ticket> known = union(has, withoutReaders(principal.input()));
    return findSource(known, other -> !withJobs(other).containsAll(has)) == null
        ? ofChangedRow(has)
        : null;
  }

  /**
   * Refuses a change after which a row with these tickets may keep a reader's data for too long.
   */
  void requireWritersAmong(List<Ticket> tickets, String what) {
    if (tickets.containsAll(principal.writers())) {
      return;
    }
    String why =
        what
            + ", which may hold data that its reader sent and would outlive that reader's grant: call"
            + " carry(Work.current().tickets()) on it, or Work.current().readerAddsNothing() if it"
            + " holds none";
    if (Observing.refusesAloud(why, LogFactory.getLog(Inheritance.class)::warn)) {
      throw Objections.raise(new Unknown("refused " + why));
    }
  }

  /**
   * What an update in SQL may add to its rows, out of {@link #ofStatement}. They may be any
   * patients', so they gain only the tickets of a job or of an open effect, and none that was
   * merely read.
   */
  Addition additionFrom(List<Ticket> ofStatement) {
    List<Ticket> addable =
        ofStatement.stream()
            .filter(ticket -> !principal.writers().contains(ticket))
            .filter(ticket ->
                withoutReaders(principal.input()).contains(ticket)
                    || findSource(List.of(), source -> source.contains(ticket)) == null)
            .toList();
    return new Addition(addable, rows -> suits(Set.copyOf(addable), rows));
  }

  /**
   * As with entities, only the rows of one other source may gain them. Rows that have them already
   * count too, or a job would get one row further each time that it runs.
   */
  private boolean suits(Set<Ticket> added, List<List<Ticket>> rows) {
    Set<Set<Ticket>> others =
        work == null ? new HashSet<>() : work.holdings().rowsUpdatedUnder(added);
    rows.stream()
        .filter(row -> !added.containsAll(row))
        .takeWhile(row -> others.size() < 2)
        .forEach(row -> others.add(Set.copyOf(union(row, added))));
    return others.size() < 2 || rows.stream().allMatch(row -> row.containsAll(added));
  }

  /** For an update in SQL. A row must have these already, except for {@link #additionFrom}. */
  @Nullable List<Ticket> ofStatement() {
    List<Ticket> data = ofChangedRow(List.of());
    return data == null ? null : union(data, principal.writers());
  }

  /** A new row holds what the request brought, or what was read. If it may hold either, null. */
  @Nullable List<Ticket> ofNewRow() {
    List<Ticket> data = inherit(List.of(), principal.tickets());
    if (data == null || data.containsAll(principal.input())) {
      return data;
    }
    if (principal.input().containsAll(data)) {
      return principal.input();
    }
    boolean hasRead = findSource(withoutReaders(principal.input()), any -> true) != null;
    boolean isNamed = !Integration.ticketsOfEffectsAround(Permit.current()).isEmpty();
    return !hasRead && isNamed ? data : null;
  }

  /** For a message, which has its readers' tickets anyway. These are the ones of its data. */
  @Nullable List<Ticket> ofRecord() {
    List<Ticket> data = inherit(List.of(), principal.tickets());
    if (data == null) {
      return null;
    }
    List<Ticket> alsoData =
        principal.readers().stream()
            .filter(reader -> findSource(List.of(), each -> each.contains(reader)) != null)
            .toList();
    return union(data, alsoData);
  }

  /** Whether a header names just the tickets of the one job that this work runs. */
  boolean isJobsOwn(String header) {
    return principal.kind() == Kind.JOB
        && work != null
        && work.isForListener()
        && Stream.of(header.split(",", -1))
            .map(String::strip)
            .collect(toSet())
            .equals(principal.input().stream().map(Ticket::toString).collect(toSet()));
  }

  /**
   * The tickets that it has, the job's, and those of the only other source.
   *
   * @param own sources that have no other tickets than these are passed over
   */
  private @Nullable List<Ticket> inherit(List<Ticket> has, List<Ticket> own) {
    if (principal.kind() == Kind.BATCH) {
      return null;
    }
    // They are taken before the sources, since the work's tasks may still add to both.
    List<Ticket> ofPermit = Integration.firmTickets(Permit.current());
    List<Ticket> known = union(has, withoutReaders(principal.input()));
    Set<Ticket> covered = Set.copyOf(known);
    Set<Ticket> source = findSource(own, each -> !covered.containsAll(each));
    if (source != null) {
      // A job that runs again reads the row that it made from the source.
      Set<Ticket> withJobs = withJobs(source);
      if (findSource(own, other -> !withJobs(other).equals(withJobs)) != null) {
        return null;
      }
      known = union(known, source);
    }
    Set<Ticket> all = Set.copyOf(union(known, own));
    if (work != null && work.holdings().hasGuess(guess -> !all.containsAll(guess))) {
      return null;
    }
    List<Ticket> found = union(known, withoutReaders(ofPermit));
    return isBeyondItsEffect(found, union(has, own)) || mayLackEarlierValue(found, own)
        ? null
        : found;
  }

  /** An effect's data may or may not hold what an earlier effect has returned. */
  private static boolean mayLackEarlierValue(List<Ticket> found, List<Ticket> own) {
    List<Ticket> doubted = Integration.doubtedTickets(Permit.current());
    return !doubted.isEmpty() && !Set.copyOf(union(found, own)).containsAll(doubted);
  }

  /** A plain task may serve other patients, so an effect's data has just the tickets it names. */
  private boolean isBeyondItsEffect(List<Ticket> found, List<Ticket> own) {
    Permit effect = Permit.current();
    return work != null
        && work.isPlainTask()
        && effect != null
        && Work.isInEffect()
        && !Set.copyOf(union(own, Integration.namedTickets(effect))).containsAll(found);
  }

  private Set<Ticket> withJobs(Set<Ticket> source) {
    return Set.copyOf(union(source, withoutReaders(principal.input())));
  }

  /** The readers' tickets that are not among those of the data. */
  List<Ticket> readersBesides(List<Ticket> data) {
    return principal.readers().stream().filter(ticket -> !data.contains(ticket)).toList();
  }

  /** The tickets of a row or an effect that the data may come from, besides these. */
  private @Nullable Set<Ticket> findSource(List<Ticket> own, Predicate<Set<Ticket>> wanted) {
    return work == null
        ? null
        : work.holdings().findSource(each -> !own.containsAll(each) && wanted.test(each));
  }

  private List<Ticket> withoutReaders(Collection<Ticket> tickets) {
    return tickets.stream().filter(ticket -> !principal.readers().contains(ticket)).toList();
  }

  /**
   * Returns at least one ticket.
   *
   * @param what names the data, without showing it
   * @param remedy how the application states the tickets
   */
  static List<Ticket> require(@Nullable List<Ticket> found, String what, String remedy) {
    if (found == null) {
      throw Objections.raise(
          new Unknown(
              "cannot tell which grants %s comes under, as this work has handled data of several: %s"
                  .formatted(what, remedy)));
    }
    if (found.isEmpty()) {
      throw Objections.raise(new Unknown("%s has no ticket: %s".formatted(what, remedy)));
    }
    return found;
  }
}
