package io.fenceline.spring;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the parts of a mapping's SQL that can name a table or a function. */
final class SqlSources {
  private static final Pattern TOKEN =
      Pattern.compile("(?U)(?:'[^']*+')++|(?:\"[^\"]*+\")++|`[^`]*+`|\\w++|\\S");

  /** Comments, other kinds of constants, and functions that take a table's name or SQL as text. */
  private static final Pattern UNCLEAR =
      Pattern.compile(
          "--|/\\*|[$\\\\]|_to_xml|crosstab|connectby|dblink|xpath_table|ts_stat|ts_rewrite");

  /** Where a word stands within its pair of brackets. */
  private enum Clause {
    EXPRESSION,
    FROM,
    /** A join's condition, after which the list of tables may go on. */
    ON
  }

  private SqlSources() {}

  /** The text without the words that are sure to be columns or constants. */
  static String of(String sql) {
    String text = sql.toLowerCase(Locale.ROOT);
    if (UNCLEAR.matcher(text).find()) {
      return text;
    }
    List<String> tokens = TOKEN.matcher(text).results().map(MatchResult::group).toList();
    List<String> kept = new ArrayList<>();
    Deque<Clause> outer = new ArrayDeque<>();
    Clause clause = Clause.EXPRESSION;
    for (int i = 0; i < tokens.size(); i++) {
      String token = tokens.get(i);
      if (clause == Clause.FROM || (i + 1 < tokens.size() && tokens.get(i + 1).equals("("))) {
        kept.add(token);
      }
      // Even a reserved word is only a name after these.
      boolean isName = i > 0 && List.of(".", "as").contains(tokens.get(i - 1));
      if (token.equals("(")) {
        outer.push(clause);
        clause = clause == Clause.ON ? Clause.EXPRESSION : clause;
      } else if (token.equals(")")) {
        clause = outer.isEmpty() ? Clause.FROM : outer.pop();
      } else if (!isName) {
        clause = after(clause, token);
      }
    }
    return String.join(" ", kept);
  }

  private static Clause after(Clause clause, String token) {
    return switch (token) {
      case "from", "join", "table" -> Clause.FROM;
      case "select", "where", "group", "having", "order" -> Clause.EXPRESSION;
      case "on" -> clause == Clause.FROM ? Clause.ON : clause;
      case "," -> clause == Clause.ON ? Clause.FROM : clause;
      default -> clause;
    };
  }
}
