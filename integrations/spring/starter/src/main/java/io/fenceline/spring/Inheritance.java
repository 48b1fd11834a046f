package io.fenceline.spring;

import static io.fenceline.spring.Work.union;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Permit;
import io.fenceline.spring.Principal.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tickets for a row or a message that does not state its own. Each answer is null if it
 * would be a guess: too few tickets would leak the data, and too many would lose it to another's
 * revoke.
 */
final class Inheritance {
  private final Principal principal;

  /** The tickets of each row or effect that the data may come from, besides the work's input. */
  private final Set<Set<Ticket>> sources = new HashSet<>();

  /** Looks at this thread's work as it is now. */
  Inheritance() {
    Work work = Work.orNull();
    principal =
        work == null ? Principal.carried(Kind.UNKNOWN_THREAD, Permit.current()) : work.principal();
    if (work != null) {
      work.collectSources(sources);
      sources.removeIf(Set.copyOf(principal.tickets())::containsAll);
    }
  }

  /** For a row that has these tickets and is changed. It never gains a reader's. */
  @Nullable List<Ticket> ofChangedRow(List<Ticket> has) {
    if (principal.kind() == Kind.BATCH) {
      return null;
    }
    List<Ticket> known = union(has, withoutReaders(principal.input()));
    if (sources.size() > 1 && !sources.stream().allMatch(Set.copyOf(known)::containsAll)) {
      return null;
    }
    for (Set<Ticket> source : sources) {
      known = union(known, source);
    }
    return union(known, withoutReaders(Tickets.withCurrent(List.of())));
  }

  /** A new row holds what the request brought, or what was read. If it may hold either, null. */
  @Nullable List<Ticket> ofNewRow() {
    List<Ticket> data = ofChangedRow(List.of());
    if (data == null || data.containsAll(principal.input())) {
      return data;
    }
    if (principal.input().containsAll(data)) {
      return principal.input();
    }
    return sources.isEmpty() && Work.isInEffect() ? data : null;
  }

  /** The readers' tickets that are not among those of the data. */
  List<Ticket> readersBesides(List<Ticket> data) {
    return principal.readers().stream().filter(ticket -> !data.contains(ticket)).toList();
  }

  private List<Ticket> withoutReaders(List<Ticket> tickets) {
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
      throw new IllegalStateException(
          "cannot tell which grants %s comes under, as this work has handled data of several: %s"
              .formatted(what, remedy));
    }
    if (found.isEmpty()) {
      throw new IllegalStateException("%s has no ticket: %s".formatted(what, remedy));
    }
    return found;
  }
}
