package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import java.util.List;

/**
 * Judges a statement that another process wants to run on a protected table. Without that process's
 * catalog it cannot tell a view from a table, so it allows one table and no other.
 */
public final class RemoteStatement {
  private RemoteStatement() {}

  /**
   * The SQL that admits the statement's table.
   *
   * @param tickets those of the transaction that it is in
   * @throws IllegalArgumentException if it is not a plain write or a plain query, as was asked
   */
  public static String admission(String sql, boolean write, List<Ticket> tickets) {
    SqlText text = new SqlText(sql);
    List<SqlText.Name> own = write ? text.targets : text.sources;
    List<SqlText.Name> others = write ? text.sources : text.targets;
    if (own.size() != 1 || !others.isEmpty() || text.mixesRows || text.mayChangeSchema) {
      throw new IllegalArgumentException(
          "this must be one %s of one table, with no other FROM, WITH or window function: the server still holds revoked rows"
              .formatted(write ? "INSERT, UPDATE or DELETE" : "query"));
    }
    List<String> table = List.of(own.get(0).written());
    return (text.set == null ? Admission.of(table) : Admission.ofUpdate(table, text.set, tickets))
        .sql();
  }
}
