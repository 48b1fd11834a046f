package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import java.nio.ByteBuffer;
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

  /** The bytes before the first item's length, in an array in the binary format. */
  private static final int BINARY_HEADER = 20;

  private static final Pattern TICKET = Pattern.compile("fl1_[\\w-]{32}");
  private static final Pattern STARTS_AS_TICKETS = Pattern.compile("[{\"]*" + TICKET);

  private TicketsColumn() {}

  /** A row's tickets. There are none only where an outer join found no row. */
  static List<Ticket> read(ResultSet result, int column) throws SQLException {
    byte[] sent = result.getBytes(column);
    if (sent == null) {
      return List.of();
    }
    try {
      return decode(sent);
    } catch (IllegalArgumentException unusual) {
      Object[] items = (Object[]) result.getArray(column).getArray();
      return parse(Arrays.stream(items).map(String::valueOf).collect(joining(",")));
    }
  }

  /**
   * Reads an array as the protocol has it, which the driver takes long to do.
   *
   * @throws IllegalArgumentException unless it is plainly a list of one ticket or more
   */
  static List<Ticket> decode(byte[] sent) {
    boolean isText = sent.length > 1 && sent[0] == '{';
    int quotes = isText && sent[1] == '"' ? 1 : 0;
    int header = isText ? 1 : BINARY_HEADER;
    int stride = Ticket.LENGTH + (isText ? 2 * quotes + 1 : Integer.BYTES);
    Ticket[] tickets = new Ticket[Math.max(0, sent.length - header) / stride];
    boolean isPlain = tickets.length > 0 && sent.length == header + tickets.length * stride;
    for (int i = 0; isPlain && i < tickets.length; i++) {
      int start = header + i * stride + (isText ? quotes : Integer.BYTES);
      int end = start + Ticket.LENGTH;
      tickets[i] = Ticket.parse(Arrays.copyOfRange(sent, start, end));
      isPlain =
          isText
              ? (quotes == 0 || (sent[start - 1] == '"' && sent[end] == '"'))
                  && sent[end + quotes] == (i == tickets.length - 1 ? '}' : ',')
              : ByteBuffer.wrap(sent).getInt(0) == 1
                  && ByteBuffer.wrap(sent).getInt(start - Integer.BYTES) == Ticket.LENGTH;
    }
    if (!isPlain) {
      throw new IllegalArgumentException("not a plain array of tickets");
    }
    return List.of(tickets);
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
    String text = plain instanceof String string ? string : "";
    if (plain instanceof Object[] items && items.length > 0 && items[0] instanceof String first) {
      text =
          items.length == 1
              ? first
              : Arrays.stream(items).map(String::valueOf).collect(joining(","));
    }
    if (text.length() < Ticket.LENGTH || !STARTS_AS_TICKETS.matcher(text).lookingAt()) {
      return List.of();
    } else if (text.length() == Ticket.LENGTH) {
      return List.of(Ticket.parse(text));
    }
    return TICKET.matcher(text).results().map(found -> Ticket.parse(found.group())).toList();
  }
}
