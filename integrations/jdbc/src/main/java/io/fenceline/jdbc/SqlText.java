package io.fenceline.jdbc;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the words of some SQL show: which tables it names, and what kind of thing it does. Only the
 * tables found here are admitted, so the server refuses a protected table that this overlooks.
 */
final class SqlText {
  /**
   * Comments, strings and operators that only look like {@code =}, which are passed over; then
   * names, numbers and the marks that matter.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          --[^\\n]*+ | /\\*.*?\\*/ | [eE]'(?:[^'\\\\]++|\\\\.|'')*+' | '[^']*+' | [<>!]= | =>
          | \\$(?<tag>(?:[\\p{L}_]\\w*+)?)\\$.*?\\$\\k<tag>\\$
          | (?<token>(?:"[^"]*+")++ | [\\p{L}_][\\p{L}\\w$]*+ | \\d[\\w.]*+ | [(),;.*?=\\[\\]])
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private static final Set<String> PLANNED =
      Set.of("select", "insert", "update", "delete", "merge", "with", "table", "values", "(");
  private static final Set<String> SESSION_ONLY =
      Set.of("show", "set", "reset", "savepoint", "release", "rollback", "abort", "lock");
  private static final Set<String> AFTER_TABLES =
      Set.of(
          "select",
          "where",
          "group",
          "having",
          "window",
          "order",
          "limit",
          "for",
          "set",
          "values",
          "returning");
  private static final Set<String> AFTER_TARGET = Set.of("(", "set", "using", "values", "");
  private static final Set<String> BEFORE_OTHER_UPDATE = Set.of("for", "key", "do", "then");

  /**
   * A table as a statement names it.
   *
   * @param written as it stands in the text, with any schema and quotes
   */
  record Name(@Nullable String schema, String table, String written) {}

  /** Each use of a table as a source of rows, so one table can be here twice. */
  final List<Name> sources = new ArrayList<>();

  /** The tables that rows are inserted into, updated in or deleted from. */
  final List<Name> targets = new ArrayList<>();

  /** Whether it may change anything. A function that a query calls can write without this. */
  boolean writes;

  /** Whether it inserts or updates, which a plain delete does not. */
  boolean stores;

  /** Whether what it returns can come from rows that were there before. */
  boolean touchesOldRows;

  /** Whether a result's row can depend on other rows than those whose tickets it shows. */
  boolean mixesRows;

  /** Whether it commits, or leaves work to be done inside the commit. */
  boolean commits;

  /** What it does to rows that are already there, or null if it updates none. */
  @Nullable SetClause set;

  /** The aliases whose tickets a query selects, with "" for {@code *}. */
  private final List<String> selectedTickets = new ArrayList<>();

  boolean rollsBack;
  boolean mayChangeSchema;

  private final List<String> tokens = new ArrayList<>();

  SqlText(String sql) {
    int statements = 0;
    for (Matcher match = TOKEN.matcher(sql); match.find(); ) {
      String token = match.group("token");
      if (";".equals(token)) {
        statements += finishStatement();
      } else if (token != null) {
        tokens.add(token.startsWith("\"") ? token : token.toLowerCase(Locale.ROOT));
      }
    }
    statements += finishStatement();
    mixesRows |= statements > 1;
  }

  /** Returns how many statements there were, which is 0 or 1. */
  private int finishStatement() {
    if (tokens.isEmpty()) {
      return 0;
    }
    String first = at(0);
    if (PLANNED.contains(first)) {
      mixesRows |= first.equals("with");
      findTables();
      findSetClauses();
      findSelectedTickets();
    } else if (!SESSION_ONLY.contains(first)) {
      writes = true;
      mayChangeSchema = true;
    }
    rollsBack |= first.equals("rollback") || first.equals("abort");
    commits |=
        first.equals("commit")
            || first.equals("end")
            || (first.equals("prepare") && at(1).equals("transaction"))
            || (first.equals("declare") && tokens.contains("hold"));
    tokens.clear();
    return 1;
  }

  private void findTables() {
    BitSet listsTables = new BitSet();
    int depth = 0;
    for (int i = 0; i < tokens.size(); i++) {
      String before = at(i - 1);
      switch (before.equals(".") ? "" : at(i)) {
        case "(" -> listsTables.clear(++depth);
        case ")" -> depth = Math.max(0, depth - 1);
        case "," -> addIf(listsTables.get(depth), sources, i + 1);
        case "join", "table" -> addIf(true, sources, i + 1);
        case "using" -> addIf(!at(i + 1).equals("("), sources, i + 1);
        case "from" -> {
          if (!before.equals("distinct")) {
            listsTables.set(depth);
            addIf(true, before.equals("delete") ? targets : sources, i + 1);
            touchesOldRows = true;
          }
        }
        case "into" -> {
          addIf(true, targets, i + 1);
          stores = true;
          touchesOldRows |= before.equals("merge");
        }
        case "update" -> {
          boolean namesTarget = !BEFORE_OTHER_UPDATE.contains(before);
          addIf(namesTarget, targets, i + 1);
          stores |= namesTarget;
          touchesOldRows = true;
        }
        case "over" -> mixesRows |= before.equals(")");
        case "pg_notify" -> writes = true;
        default -> listsTables.set(depth, listsTables.get(depth) && !AFTER_TABLES.contains(at(i)));
      }
    }
    writes |= !targets.isEmpty();
  }

  private void findSetClauses() {
    Set<String> oldRow = new HashSet<>();
    for (int i = 0; i < tokens.size(); i++) {
      if (at(i).equals("into") || at(i).equals("update")) {
        // The table's name and alias are among the words up to the next part of the statement.
        for (int k = i + 1; !AFTER_TARGET.contains(at(k)); k++) {
          oldRow.add(unquoted(at(k)));
        }
      } else if (at(i).equals("set") && !at(i - 1).equals(".") && !oldRow.isEmpty()) {
        oldRow.removeAll(Set.of("as", "."));
        SetClause clause = new SetClause(tokens, i, oldRow);
        set = set == null ? clause : set.and(clause);
      }
    }
  }

  private void findSelectedTickets() {
    for (int i = 0; i < tokens.size() && !at(i).equals("from"); i++) {
      boolean all = at(i).equals("*") && Set.of(".", ",", "select").contains(at(i - 1));
      if (at(i - 1).equals(".") && (all || unquoted(at(i)).equals(TicketsColumn.NAME))) {
        selectedTickets.add(at(i - 2));
      } else if (all) {
        selectedTickets.add("");
      }
    }
  }

  /** A result does not tell which use of a table a column is from, so only the text can. */
  boolean selectsTicketsOfEach(List<Name> uses) {
    return uses.stream().map(Name::table).distinct().count() == uses.size()
        || selectedTickets.contains("")
        || (selectedTickets.size() >= uses.size()
            && Set.copyOf(selectedTickets).size() == selectedTickets.size());
  }

  private void addIf(boolean condition, List<Name> names, int index) {
    int i = index;
    while (condition && (at(i).equals("(") || at(i).equals("only") || at(i).equals("lateral"))) {
      i++;
    }
    if (condition && at(i + 1).equals(".")) {
      names.add(new Name(unquoted(at(i)), unquoted(at(i + 2)), at(i) + "." + at(i + 2)));
    } else if (condition) {
      names.add(new Name(null, unquoted(at(i)), at(i)));
    }
  }

  private String at(int index) {
    return at(tokens, index);
  }

  static String at(List<String> tokens, int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : "";
  }

  static String unquoted(String token) {
    return token.startsWith("\"")
        ? token.substring(1, token.length() - 1).replace("\"\"", "\"")
        : token;
  }
}
