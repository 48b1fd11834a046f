package io.fenceline.data;

import io.fenceline.base.Ticket;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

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
    if (text.length() == Ticket.LENGTH) {
      return List.of(Ticket.parse(text));
    }
    List<Ticket> tickets = new ArrayList<>();
    for (String part : text.split(",", -1)) {
      tickets.add(Ticket.parse(part.strip()));
    }
    return List.copyOf(tickets);
  }

  public static String format(List<Ticket> tickets) {
    return tickets.stream().map(Ticket::toString).collect(Collectors.joining(","));
  }

  /** Every ticket that any of the items carries, once. */
  public static List<Ticket> of(List<? extends Ticketed<?>> items) {
    Set<Ticket> tickets = LinkedHashSet.newLinkedHashSet(items.size());
    items.forEach(item -> tickets.addAll(item.tickets()));
    return List.copyOf(tickets);
  }
}
