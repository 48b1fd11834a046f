package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;
import org.postgresql.core.SqlCommand;

/**
 * Other texts that may give what a statement gives, and its tickets too. Each is only a proposal,
 * which the server's plan for it or its count of rows must bear out.
 */
final class Rewrites {
  /** Larger inserts gain nothing more, and the protocol allows 65,535 parameters. */
  private static final int MOST_ROWS = 128;

  private static final int MOST_CHARACTERS = 30_000;

  private static final String NAME = "(?:\\w++|\"\\w++\")";
  private static final Pattern COUNT =
      Pattern.compile(
          "(?is)(\\s*+select\\s++count\\((?:\\*|%1$s(?:\\.%1$s)*+)\\)(?:\\s++(?:as\\s++)?%1$s)?)(\\s++from\\b.*)"
              .formatted(NAME));

  /** No assignment before that of the tickets may hold a quote, a comment or a comma. */
  private static final Pattern SETS_TICKETS =
      Pattern.compile(
          """
          (?isx) ( \\s*+ update \\s++ %1$s(?:\\.%1$s)?+ (?:\\s++\\w++){0,2}? \\s++ set \\s++
            (?: (?!"?tickets\\b) %1$s \\s*+ = (?:[\\w\\s?.:+|]++|\\([\\w\\s?]*+\\))++ , \\s*+ )*+ (?:tickets|(?-i:"tickets")) \\s*+ = \\s*+ )
          (?: \\?(?:::text\\[])?+ | cast\\(\\?\\sas\\s(?:text|varchar)\\sarray\\) ) ( \\s*+ (?:,|where\\b) .* )
          """
              .formatted(NAME));

  /** An update that fails unless each of its rows already has the tickets in that parameter. */
  record KeepingTickets(String text, TicketsParameter tickets) {}

  private Rewrites() {}

  /** For an update that plainly sets the tickets to a parameter. */
  static @Nullable KeepingTickets keepingTickets(String text) {
    Matcher update = SETS_TICKETS.matcher(text);
    if (!update.matches()) {
      return null;
    }
    String head = update.group(1);
    return new KeepingTickets(
        head
            + "CASE WHEN fenceline_guard.require_same(tickets, ?::text[]) THEN tickets END "
            + update.group(2),
        new TicketsParameter(1 + (int) head.chars().filter(c -> c == '?').count(), false));
  }

  /** For a query of one count. It is valid only if that ends with its condition. */
  static @Nullable String groupedByTickets(String text) {
    Matcher count = COUNT.matcher(text);
    return count.matches() ? count.group(1) + ", tickets" + count.group(2) + "\nGROUP BY 2" : null;
  }

  /** For a query, with the column {@code tickets} after its own. */
  static @Nullable String withTickets(String text) {
    // The new column must change neither what is distinct, nor what a name in ORDER BY means.
    String lower = text.toLowerCase(Locale.ROOT);
    int from = new SqlText(text).placeOfFrom();
    return from < 0 || lower.contains("distinct") || lower.contains(TicketsColumn.NAME)
        ? null
        : text.substring(0, from) + ", tickets " + text.substring(from);
  }

  /** For an insert of one list of values, those of 1, 2, 4 and more lists. Otherwise itself. */
  static List<String> forSeveralRows(String text) throws SQLException {
    NativeQuery parsed = Parser.parseJdbcSql(text, true, false, true, true, false).get(0);
    SqlCommand command = parsed.getCommand();
    if (!command.isBatchedReWriteCompatible()) {
      return List.of(text);
    }
    int end = command.getBatchRewriteValuesBraceClosePosition() + 1;
    String head = parsed.nativeSql.substring(0, command.getBatchRewriteValuesBraceOpenPosition());
    String row = parsed.nativeSql.substring(head.length(), end);
    String tail = parsed.nativeSql.substring(end);
    if ((head + tail).contains("?")
        || head.toLowerCase(Locale.ROOT).matches("(?s).*\\b(select|with)\\b.*")) {
      return List.of(text);
    }
    List<String> texts = new ArrayList<>(List.of(text));
    for (int rows = 2; rows <= MOST_ROWS && rows * row.length() < MOST_CHARACTERS; rows *= 2) {
      texts.add(head + String.join(",", Collections.nCopies(rows, row)) + tail);
    }
    return texts;
  }
}
