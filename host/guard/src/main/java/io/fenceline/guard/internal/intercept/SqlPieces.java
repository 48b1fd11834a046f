package io.fenceline.guard.internal.intercept;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What each statement of a text in PostgreSQL's SQL does to its transaction. */
final class SqlPieces {
  enum Kind {
    ORDINARY,
    BEGIN,
    COMMIT,
    COMMIT_AND_CHAIN,
    ROLLBACK,
    /** The first step of a two-phase commit. */
    PREPARE
  }

  private static final Pattern MAY_CONTROL =
      Pattern.compile("(?i)\\b(?:begin|start|commit|end|rollback|abort|prepare)\\b");
  private static final Pattern TOKEN = Pattern.compile("/\\*|\\*/|--|[\\r\\n]|[\\w$]+|\\S");

  /**
   * These call nothing, and some must come before a transaction's first query. Nothing matches
   * after a nested comment, which could hide the real first word.
   */
  private static final Pattern CONTROL =
      Pattern.compile(
          "(?is)(?:(?:\\s|--[^\\r\\n]*+|(?>/\\*.*?(?=/\\*|\\*/))\\*/)*+"
              + "(?:abort|begin|lock|release|reset|rollback|savepoint|set|show|start)\\b[^;]*+[;\\s]*+)++");

  /** As many as {@code COMMIT WORK AND CHAIN} has. */
  private static final int WORDS = 4;

  private SqlPieces() {}

  /** Whether the text only controls the transaction and its settings. */
  static boolean isControl(String sql) {
    return CONTROL.matcher(sql).matches();
  }

  /**
   * The driver finds where each statement ends. A text that has only ordinary statements may be
   * given as one.
   */
  static List<Kind> of(String sql, Connection driver) throws ReflectiveOperationException {
    if (!MAY_CONTROL.matcher(sql).find()) {
      return sql.isBlank() ? List.of() : List.of(Kind.ORDINARY);
    }
    return ofEach(sql, driver);
  }

  /** The same, with one for each statement. */
  static List<Kind> ofEach(String sql, Connection driver) throws ReflectiveOperationException {
    Object plainStrings =
        driver.getClass().getMethod("getStandardConformingStrings").invoke(driver);
    Class<?> flag = boolean.class;
    Object pieces =
        Class.forName("org.postgresql.core.Parser", true, driver.getClass().getClassLoader())
            .getMethod("parseJdbcSql", String.class, flag, flag, flag, flag, flag, String[].class)
            .invoke(null, sql, plainStrings, false, true, false, false, new String[0]);
    List<Kind> kinds = new ArrayList<>();
    for (Object piece : (List<?>) pieces) {
      List<String> words = firstWords((String) piece.getClass().getField("nativeSql").get(piece));
      if (!words.isEmpty()) {
        kinds.add(kindOf(words));
      }
    }
    return kinds;
  }

  private static Kind kindOf(List<String> words) {
    String second = words.size() > 1 ? words.get(1) : "";
    return switch (words.get(0)) {
      case "begin", "start" -> Kind.BEGIN;
      case "prepare" -> second.equals("transaction") ? Kind.PREPARE : Kind.ORDINARY;
      case "commit", "end" -> {
        if (second.equals("prepared")) {
          yield Kind.ORDINARY;
        }
        yield words.contains("chain") && !words.contains("no")
            ? Kind.COMMIT_AND_CHAIN
            : Kind.COMMIT;
      }
      case "rollback", "abort" -> words.contains("to") ? Kind.ORDINARY : Kind.ROLLBACK;
      default -> Kind.ORDINARY;
    };
  }

  /** It leaves out comments, which may be nested. */
  private static List<String> firstWords(String statement) {
    List<String> words = new ArrayList<>();
    int depth = 0;
    boolean inLineComment = false;
    for (Matcher next = TOKEN.matcher(statement); words.size() < WORDS && next.find(); ) {
      String token = next.group();
      if (token.isBlank() || inLineComment) {
        inLineComment = !token.isBlank();
      } else if (token.equals("/*")) {
        depth++;
      } else if (depth > 0) {
        depth -= token.equals("*/") ? 1 : 0;
      } else if (token.equals("--")) {
        inLineComment = true;
      } else if (!token.equals(";")) {
        words.add(token.toLowerCase(Locale.ROOT));
      }
    }
    return words;
  }
}
