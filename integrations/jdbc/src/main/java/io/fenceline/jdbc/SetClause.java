package io.fenceline.jdbc;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a statement's SET lists do to the rows that are already there. */
final class SetClause {
  private static final Set<String> ENDS = Set.of("where", "from", "returning", "when", "");
  private static final Set<String> OPENS = Set.of("(", "[", "case");
  private static final Set<String> CLOSES = Set.of(")", "]", "end");

  /** The columns that are assigned whole, or that an upsert matches on. */
  private final Set<String> assigned = new HashSet<>();

  /** The names in the new values that may be columns of the old row. */
  private final Set<String> used = new HashSet<>();

  /** The columns that it gives or compares a value for, in its condition too. */
  final Set<String> named = new HashSet<>();

  /** Whether the same statement inserts the row if it is not there. */
  boolean upserts;

  private boolean usesWholeRow;

  /**
   * Reads one list.
   *
   * @param set the index of its SET
   * @param oldRow the table's name and alias
   */
  SetClause(List<String> tokens, int set, Set<String> oldRow) {
    upserts = tokens.contains("insert");
    for (int i = 1; i < tokens.size(); i++) {
      if (tokens.get(i).equals("=") || tokens.get(i).equals("in")) {
        named.add(SqlText.unquoted(tokens.get(i - 1)));
      }
    }
    int conflict = tokens.indexOf("conflict");
    if (conflict >= 0 && SqlText.at(tokens, conflict + 1).equals("(")) {
      int unused = readColumns(tokens, conflict + 1);
    }
    int i = set;
    do {
      int start = i + 1;
      i = skipValue(tokens, readColumns(tokens, start), oldRow);
      if (keepsTickets(tokens.subList(start, Math.min(i, tokens.size())), oldRow)) {
        assigned.remove(TicketsColumn.NAME);
      }
    } while (SqlText.at(tokens, i).equals(","));
  }

  /** Leaves what holds for both, as either may be applied to a row. */
  SetClause and(SetClause other) {
    assigned.retainAll(other.assigned);
    used.addAll(other.used);
    named.retainAll(other.named);
    upserts |= other.upserts;
    usesWholeRow |= other.usesWholeRow;
    return this;
  }

  boolean setsTickets() {
    return assigned.contains(TicketsColumn.NAME);
  }

  /** The columns of whose old value nothing is left. */
  List<String> replaced() {
    return assigned.stream()
        .filter(column -> !usesWholeRow && !used.contains(column))
        .sorted()
        .toList();
  }

  /** Whether it is {@code tickets = tickets}, which says nothing about the new values. */
  private static boolean keepsTickets(List<String> assignment, Set<String> oldRow) {
    List<String> words =
        assignment.stream()
            .map(SqlText::unquoted)
            .filter(word -> !word.equals(".") && !oldRow.contains(word))
            .toList();
    return words.equals(List.of(TicketsColumn.NAME, "=", TicketsColumn.NAME));
  }

  /**
   * Reads {@code a} or {@code (a, b)}. It passes over a part of a column, such as {@code a[1]}, or
   * {@code lower(a)} in an upsert's key.
   */
  private int readColumns(List<String> tokens, int start) {
    if (!SqlText.at(tokens, start).equals("(")) {
      if (SqlText.at(tokens, start + 1).equals("=")) {
        assigned.add(SqlText.unquoted(tokens.get(start)));
      }
      return start + 1;
    }
    int i = start + 1;
    for (int depth = 1; depth > 0 && i < tokens.size(); i++) {
      String token = tokens.get(i);
      if (depth == 1
          && Set.of(",", "(").contains(tokens.get(i - 1))
          && Set.of(",", ")").contains(SqlText.at(tokens, i + 1))) {
        assigned.add(SqlText.unquoted(token));
      }
      depth += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
    }
    return i;
  }

  /** Returns the index of the token that ends the value. */
  private int skipValue(List<String> tokens, int start, Set<String> oldRow) {
    int depth = 0;
    int i = start;
    for (; i < tokens.size(); i++) {
      String token = tokens.get(i);
      String before = tokens.get(i - 1);
      boolean ends = token.equals(",") || (ENDS.contains(token) && !before.equals("distinct"));
      if (depth == 0 && ends && !before.equals(".")) {
        break;
      }
      depth += OPENS.contains(token) ? 1 : CLOSES.contains(token) ? -1 : 0;
      boolean qualifies =
          SqlText.at(tokens, i + 1).equals(".") && !SqlText.at(tokens, i + 2).equals("*");
      usesWholeRow |= !qualifies && oldRow.contains(SqlText.unquoted(token));
      if (!before.equals(".") || oldRow.contains(SqlText.unquoted(tokens.get(i - 2)))) {
        used.add(SqlText.unquoted(token));
      }
    }
    return i;
  }
}
