package io.fenceline.jdbc;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import org.postgresql.core.Parser;

/** What a statement's first word says of how to run it. */
final class SqlText {
  private static final Set<String> CONTROL =
      Set.of(
          "abort",
          "begin",
          "commit",
          "end",
          "lock",
          "release",
          "reset",
          "rollback",
          "savepoint",
          "set",
          "show",
          "start");

  private final char[] text;
  private int at;
  private final String first;

  SqlText(String sql) {
    text = sql.toCharArray();
    first = nextWord();
  }

  /** Whether it would not work within a savepoint of ours. */
  boolean isControl() {
    return CONTROL.contains(first) || (first.equals("prepare") && nextWord().equals("transaction"));
  }

  /** The server takes a text in this form, so that nothing on the way takes it for a statement. */
  static String hex(String sql) {
    return HexFormat.of().formatHex(sql.getBytes(StandardCharsets.UTF_8));
  }

  boolean isPlannable() {
    return Set.of("select", "table", "with", "insert", "update", "delete").contains(first);
  }

  /** Where the first FROM outside any parentheses is, if it starts with SELECT. Otherwise -1. */
  int placeOfFrom() {
    int depth = 0;
    for (String word = nextWord(); first.equals("select") && !word.isEmpty(); word = nextWord()) {
      switch (word) {
        case "(" -> depth++;
        case ")" -> depth--;
        case "'" -> at = Parser.parseSingleQuotes(text, at, true);
        case "\"" -> at = Parser.parseDoubleQuotes(text, at);
        default -> {
          if (depth == 0 && word.equals("from")) {
            return at - word.length();
          }
        }
      }
      at += Parser.isIdentifierContChar(word.charAt(0)) ? 0 : 1;
    }
    return -1;
  }

  boolean beginsTransaction() {
    return first.equals("begin") || first.equals("start");
  }

  boolean endsTransaction() {
    return Set.of("abort", "commit", "end", "rollback").contains(first);
  }

  /** Whether it runs code that may commit. The driver's escape for a call starts with a brace. */
  boolean isCall() {
    return first.equals("call") || first.equals("do") || first.equals("{");
  }

  private String nextWord() {
    for (; at < text.length; at++) {
      int end =
          text[at] == '-'
              ? Parser.parseLineComment(text, at)
              : text[at] == '/' ? Parser.parseBlockComment(text, at) : at;
      if (end == at && !Parser.isSpace(text[at]) && text[at] != ';') {
        break;
      }
      at = end;
    }
    int start = at;
    while (at < text.length && Parser.isIdentifierContChar(text[at])) {
      at++;
    }
    return start >= text.length
        ? ""
        : new String(text, start, Math.max(1, at - start)).toLowerCase(Locale.ROOT);
  }
}
