package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.postgresql.core.ParameterList;

/**
 * The parameter that has the tickets of every row that a statement writes.
 *
 * @param number from 1
 * @param isItem whether it is one ticket, of which the statement makes an array
 */
record TicketsParameter(int number, boolean isItem) {
  /**
   * Reads it as the driver will send it, since the caller may have changed its own object.
   *
   * @throws IllegalArgumentException unless it is plainly one ticket or more
   */
  List<Ticket> in(ParameterList parameters) {
    Object value = Objects.requireNonNull(parameters.getValues())[number - 1];
    byte[] sent =
        value instanceof byte[] bytes
            ? bytes
            : String.valueOf(value).getBytes(StandardCharsets.US_ASCII);
    return isItem ? List.of(Ticket.parse(sent)) : TicketsColumn.decode(sent);
  }
}
