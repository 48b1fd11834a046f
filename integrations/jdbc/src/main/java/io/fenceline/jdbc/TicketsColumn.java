package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The column {@code tickets text[]}, which every protected table has. */
final class TicketsColumn {
  static final String NAME = "tickets";

  /** The bytes before the first item of an array in the binary format. */
  private static final int BINARY_HEADER = 24;

  private static final Pattern TICKET = Pattern.compile("fl1_[\\w-]{32}");
  private static final Pattern STARTS_AS_TICKETS = Pattern.compile("[{\"]*" + TICKET);

  private TicketsColumn() {}

  /** A row's tickets. There are none only where an outer join found no row. */
  static List<Ticket> read(ResultSet result, int column) throws SQLException {
    byte[] sent = result.getBytes(column);
    if (sent == null) {
      return List.of();
    }
    // Most rows have one ticket, and the driver takes long to make an array of it.
    boolean isText = sent[0] == '{';
    if (sent.length == Ticket.LENGTH + (isText ? "{}".length() : BINARY_HEADER)) {
      return parse(new String(sent, isText ? 1 : BINARY_HEADER, Ticket.LENGTH, US_ASCII));
    }
    Object[] items = (Object[]) result.getArray(column).getArray();
    return parse(Arrays.stream(items).map(String::valueOf).collect(joining(",")));
  }

  /** A row's tickets, joined by commas. */
  static List<Ticket> parse(String text) throws SQLException {
    try {
      return Tickets.parse(text);
    } catch (IllegalArgumentException e) {
      throw SqlStates.unchecked("a row's tickets column is unreadable: " + e.getMessage());
    }
  }

  static String[] toParameter(List<Ticket> tickets) {
    return tickets.stream().map(Ticket::toString).toArray(String[]::new);
  }

  /** The tickets in a statement's parameter: an array of them, its text, or a single one. */
  static List<Ticket> inParameter(@Nullable Object value) throws SQLException {
    Object plain =
        value instanceof Array array && array.getBaseType() == Types.VARCHAR
            ? array.getArray()
            : value;
    String text =
        plain instanceof Object[] items && items.length > 0 && items[0] instanceof String
            ? String.join(",", Arrays.stream(items).map(String::valueOf).toList())
            : plain instanceof String string ? string : "";
    if (!STARTS_AS_TICKETS.matcher(text).lookingAt()) {
      return List.of();
    }
    return TICKET.matcher(text).results().map(found -> Ticket.parse(found.group())).toList();
  }
}
