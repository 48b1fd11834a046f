package io.fenceline.jdbc;

import static java.util.stream.Collectors.joining;

import io.fenceline.base.Ticket;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the server is told before a statement: the protected tables that it may use, and how it
 * changes their rows. The trigger in protect.sql keeps a row's tickets true by the latter.
 *
 * @param update the value of the setting {@code fenceline.update}, as SQL; empty for no update
 */
record Admission(List<String> tables, String update) {
  static final Admission NONE = of(List.of());

  static Admission of(List<String> tables) {
    return new Admission(tables, "");
  }

  /** For a statement that replaces every column. */
  static Admission ofWholeRows(String table) {
    return new Admission(List.of(table), "'whole row'");
  }

  /**
   * For a statement that changes rows.
   *
   * @param work the tickets that its values come under, or null if they would have to be guessed
   * @throws IllegalArgumentException if the new values would be stored without their tickets
   */
  static Admission ofUpdate(List<String> tables, SetClause set, @Nullable List<Ticket> work) {
    List<Ticket> added = List.of();
    if (!set.setsTickets()) {
      if (set.upserts || work == null || work.isEmpty()) {
        throw new IllegalArgumentException(
            "this statement does not say which grants its new values come under; add SET tickets = "
                + (set.upserts ? "excluded.tickets" : "?"));
      }
      added = work;
    }
    return new Admission(
        tables,
        "json_build_object('replaced', %s, 'named', %s, 'added', %s, 'upserts', %s)::text"
            .formatted(array(set.replaced()), array(set.named), array(added), set.upserts));
  }

  /** Whether a statement that needs the other may run under this one. */
  boolean covers(Admission needed) {
    return tables.equals(needed.tables)
        && (needed.update.isEmpty() || update.equals(needed.update));
  }

  String sql() {
    return "SELECT fenceline_guard.admit(VARIADIC %s::regclass[])".formatted(array(tables))
        + (update.isEmpty() ? "" : ", set_config('fenceline.update', " + update + ", true)");
  }

  private static String array(Collection<?> items) {
    return items.stream()
        .map(item -> "E'" + item.toString().replace("\\", "\\\\").replace("'", "''") + "'")
        .collect(joining(", ", "ARRAY[", "]::text[]"));
  }
}
