package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Field;
import org.postgresql.core.Tuple;

/**
 * Judges the rows of a query that ran with no filter. Its verdict says that no other row could have
 * changed them. So once they are all live, they are what a purged table would have given.
 *
 * @param result what the statement itself would have given
 */
record ShortRead(Trip.Result result, Lineage lineage) {
  /**
   * Null unless the rows settle it. What a hold, a lost lease or an unfit ticket means for the
   * statement is for a {@link StatementCheck} to say.
   *
   * @param hidden takes the revoked tickets
   */
  static @Nullable ShortRead of(
      Trip.Result given, Verdict verdict, Page.Cut cut, Guard guard, Set<Ticket> hidden) {
    List<Tuple> rows = new ArrayList<>(given.rows());
    List<List<Ticket>> ofRows = new ArrayList<>(rows.size());
    try {
      rows.forEach(row -> ofRows.add(ticketsOf(row, verdict.footing().ticketColumns())));
      if (!areCurrent(guard, ofRows)) {
        List<Ticket> all = ofRows.stream().flatMap(List::stream).toList();
        guard.findRevoked(all).stream().mapToObj(all::get).forEach(hidden::add);
        rows.clear();
        for (int i = 0; i < ofRows.size(); i++) {
          if (Collections.disjoint(hidden, ofRows.get(i))) {
            rows.add(given.rows().get(i));
          }
        }
        ofRows.removeIf(own -> !Collections.disjoint(hidden, own));
        boolean mayLackRows = rows.size() < cut.to() && given.count() >= cut.asked();
        boolean skips = verdict.footing().skips() || verdict.path() == Verdict.Path.COUNT;
        if (!skips || mayLackRows || !areCurrent(guard, part(ofRows, 0, cut.to()))) {
          return null;
        }
      }
    } catch (IllegalArgumentException damagedOrForeign) {
      return null;
    }
    List<Field> fields = given.fields();
    if (verdict.path() == Verdict.Path.COUNT) {
      return new ShortRead(total(fields.get(0), rows), Lineage.sharing(ofRows));
    }
    List<Tuple> kept = part(rows, cut.from(), cut.to());
    // The driver reads no more of a row than it has fields for.
    int width = fields.size() - (verdict.path() == Verdict.Path.ROWS ? 0 : 1);
    return new ShortRead(
        new Trip.Result(fields.subList(0, width), kept, kept.size()),
        // A page that a later revoke made short would pass for the last.
        Lineage.listed(
            part(ofRows, cut.from(), cut.to()),
            verdict.footing().skips() && verdict.page() == null));
  }

  private static <T> List<T> part(List<T> all, long from, long to) {
    return all.subList((int) Math.min(from, all.size()), (int) Math.min(to, all.size()));
  }

  private static boolean areCurrent(Guard guard, List<List<Ticket>> ofRows) {
    List<Ticket> tickets = new ArrayList<>(ofRows.size());
    ofRows.forEach(tickets::addAll);
    try {
      guard.check(tickets);
      return true;
    } catch (Refused refused) {
      return false;
    }
  }

  /** A column is null where an outer join found no row. */
  private static List<Ticket> ticketsOf(Tuple row, List<Integer> columns) {
    List<Ticket> tickets = List.of();
    for (int column : columns) {
      byte[] sent = row.get(column - 1);
      if (sent != null) {
        List<Ticket> more = TicketsColumn.decode(sent);
        tickets =
            tickets.isEmpty() ? more : Stream.concat(tickets.stream(), more.stream()).toList();
      }
    }
    return tickets;
  }

  private static Trip.Result total(Field count, List<Tuple> groups) {
    boolean isBinary = count.getFormat() == Field.BINARY_FORMAT;
    long total = 0;
    for (Tuple group : groups) {
      byte[] sent = Objects.requireNonNull(group.get(0));
      total +=
          isBinary
              ? ByteBuffer.wrap(sent).getLong()
              : Long.parseLong(new String(sent, StandardCharsets.US_ASCII));
    }
    byte[] value =
        isBinary
            ? ByteBuffer.allocate(Long.BYTES).putLong(total).array()
            : Long.toString(total).getBytes(StandardCharsets.US_ASCII);
    return new Trip.Result(List.of(count), List.of(new Tuple(new byte[][] {value})), 1);
  }
}
