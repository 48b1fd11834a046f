package io.fenceline.spring;

import static io.fenceline.spring.Work.union;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Permit;
import io.fenceline.spring.Principal.Kind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tickets for a row or a message that does not state its own. Each answer is null if it
 * would be a guess: too few tickets would leak the data, and too many would lose it to another's
 * revoke.
 */
final class Inheritance {
  private final Principal principal;

  private final @Nullable Work work = Work.orNull();

  /** Looks at this thread's work as it is now. */
  Inheritance() {
    principal =
        work == null ? Principal.carried(Kind.UNKNOWN_THREAD, Permit.current()) : work.principal();
  }

  /** For a row that has these tickets and is changed. It never gains a reader's. */
  @Nullable List<Ticket> ofChangedRow(List<Ticket> has) {
    if (principal.kind() == Kind.BATCH) {
      return null;
    }
    List<Ticket> known = union(has, withoutReaders(principal.input()));
    Set<Ticket> covered = Set.copyOf(known);
    Set<Ticket> source = findSource(each -> !covered.containsAll(each));
    if (source != null) {
      if (findSource(other -> !other.equals(source)) != null) {
        return null;
      }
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
    return findSource(any -> true) == null && Work.isInEffect() ? data : null;
  }

  /** The readers' tickets that are not among those of the data. */
  List<Ticket> readersBesides(List<Ticket> data) {
    return principal.readers().stream().filter(ticket -> !data.contains(ticket)).toList();
  }

  /** The tickets of a row or an effect that the data may come from, besides the work's input. */
  private @Nullable Set<Ticket> findSource(Predicate<Set<Ticket>> wanted) {
    List<Ticket> own = principal.tickets();
    return work == null
        ? null
        : work.findSource(each -> !own.containsAll(each) && wanted.test(each));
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
