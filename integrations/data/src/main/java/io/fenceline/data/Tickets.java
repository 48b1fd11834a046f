package io.fenceline.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists of tickets, and their text in Kafka and HTTP headers: tickets joined by commas. */
public final class Tickets {
  /** The name of the header that carries them. */
  public static final String HEADER = "fenceline-tickets";

  private Tickets() {}

  /**
   * Reads a header's value, which holds at least one ticket.
   *
   * @throws IllegalArgumentException if any part is not a ticket
   */
  public static List<Ticket> parse(String text) {
    List<Ticket> tickets = new ArrayList<>();
    for (String part : text.split(",", -1)) {
      tickets.add(Ticket.parse(part.strip()));
    }
    return List.copyOf(tickets);
  }

  /** As {@link #parse(String)}, for a value in ASCII bytes. It is quicker for a single ticket. */
  public static List<Ticket> parse(byte[] text) {
    return text.length == Ticket.LENGTH
        ? List.of(Ticket.parse(text))
        : parse(new String(text, US_ASCII));
  }

  public static String format(List<Ticket> tickets) {
    return tickets.stream().map(Ticket::toString).collect(Collectors.joining(","));
  }

  /** The tickets, and those of the permit that this thread runs under. */
  public static List<Ticket> withCurrent(List<Ticket> own) {
    Permit current = Permit.current();
    return current == null
        ? own
        : Stream.concat(own.stream(), current.tickets().stream()).distinct().toList();
  }

  /** Every ticket that any of the items carries, once. */
  public static List<Ticket> of(List<? extends Ticketed<?>> items) {
    Set<Ticket> seen = new HashSet<>(2 * items.size());
    List<Ticket> distinct = new ArrayList<>(items.size());
    for (Ticketed<?> item : items) {
      List<Ticket> own = item.tickets();
      for (int i = 0; i < own.size(); i++) {
        if (seen.add(own.get(i))) {
          distinct.add(own.get(i));
        }
      }
    }
    return List.copyOf(distinct);
  }
}
