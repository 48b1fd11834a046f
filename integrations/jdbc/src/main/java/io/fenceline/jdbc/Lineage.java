package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.jdbc.RunSettings.Mode;
import io.fenceline.jdbc.StatementServer.Rows;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which tickets the values of a result come under.
 *
 * @param columns where each row has its own
 * @param shared those that every row comes under, if there are no such columns
 * @param sources the same, as the stored rows had them
 */
record Lineage(
    List<Integer> columns, List<Ticket> shared, List<List<Ticket>> sources, Skipping skipping) {
  static final Lineage NONE = byRow(List.of(), () -> false);

  static Lineage byRow(List<Integer> columns, Skipping skipping) {
    return new Lineage(columns, List.of(), List.of(), skipping);
  }

  /** Whether a result stays right if the rows that are revoked later are left out of it. */
  interface Skipping {
    boolean isAllowed() throws SQLException;
  }

  /** A sort or a join reads more rows than it gives, and the work should not depend on those. */
  static Lineage of(
      StatementServer server, Reports reports, Mode mode, @Nullable Rows rows, Set<Ticket> read)
      throws SQLException {
    if (rows == null) {
      return NONE;
    } else if (mode == Mode.QUIET) {
      return byRow(rows.ticketColumns(), () -> true);
    } else if (reports.read.size() <= 1) {
      // The plan is not worth a round trip unless a revoke comes while the result is being read.
      return shared(reports, read, () -> allowsSkipping(rows, planShowing(server, reports, rows)));
    }
    Plan plan = planShowing(server, reports, rows);
    return plan == null
        ? shared(reports, read, () -> false)
        : byRow(rows.ticketColumns(), () -> allowsSkipping(rows, plan));
  }

  private static Lineage shared(Reports reports, Set<Ticket> read, Skipping skipping) {
    var rows = Stream.concat(reports.read.stream(), reports.touched.stream()).distinct();
    return new Lineage(List.of(), List.copyOf(read), rows.map(Tickets::parse).toList(), skipping);
  }

  /** The plan, if it shows that each row of the result has all its tickets. */
  private static @Nullable Plan planShowing(StatementServer server, Reports reports, Rows rows)
      throws SQLException {
    Plan plan =
        rows.ticketColumns().isEmpty() || reports.isNested() ? null : Plan.parse(server.explain());
    return plan != null && plan.showsTickets(rows.ticketColumns(), reports.uses) ? plan : null;
  }

  private static boolean allowsSkipping(Rows rows, @Nullable Plan plan) {
    return plan != null && plan.allowsSkipping() && !rows.isCapped();
  }
}
