package io.fenceline.cli.bulk;

import com.google.common.base.CharMatcher;
import io.fenceline.log.Limits;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.util.Map;
import java.util.regex.Pattern;

/** What makes a row good. A file may hold grants only, unless it is let name more. */
public enum RowRules {
  GRANTS(false, ""),
  REVOKES(false, "; to revoke whole patients or whole apps, add --whole"),
  WHOLE_REVOKES(true, "");

  /** Cells copied from web pages and mail come with spaces that cannot be seen. */
  private static final CharMatcher PADDING =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\u200b\ufeff"));

  /** A rounded long number, an error such as #N/A, or a formula's own text. */
  private static final Pattern SPREADSHEET_DAMAGE =
      Pattern.compile("\\d([.,]\\d+)?E\\+\\d+|#(N/A|[A-Z/0]+[!?]|#+)|=.*");

  /** A number as a cell's format may show it, but not 1.000, which could be a thousand. */
  private static final Pattern EPOCH = Pattern.compile("\\d+(\\.00?)?|\\d(\\.\\d+)?[Ee]\\+?\\d+");

  private final boolean whole;
  private final String hint;

  RowRules(boolean whole, String hint) {
    this.whole = whole;
    this.hint = hint;
  }

  /** Makes a row of its cells, or throws {@link IllegalArgumentException} with the cause. */
  Row read(long line, Map<Column, String> cells) {
    String patient = identifier(cells, Column.PATIENT);
    String app = identifier(cells, Column.APP);
    String scope = identifier(cells, Column.SCOPE);
    var target = io.fenceline.protocol.pb.Target.newBuilder();
    try {
      Limits.check(target.setPatient(patient).setApp(app).setScope(scope).build(), whole);
    } catch (IllegalArgumentException e) {
      boolean couldBeWhole = scope.isEmpty() && patient.isEmpty() != app.isEmpty();
      throw new IllegalArgumentException(e.getMessage() + (couldBeWhole ? hint : ""), e);
    }
    return new Row(line, new Target(patient, app, scope), this == GRANTS ? epoch(cells) : 0);
  }

  private static String identifier(Map<Column, String> cells, Column column) {
    String value = PADDING.trimFrom(cells.getOrDefault(column, ""));
    if (SPREADSHEET_DAMAGE.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "a spreadsheet has mangled the %s into '%s'; make the column text and fill it again"
              .formatted(column, Printable.of(value)));
    }
    return value;
  }

  private static int epoch(Map<Column, String> cells) {
    String value = PADDING.trimFrom(cells.getOrDefault(Column.EPOCH, ""));
    double number = EPOCH.matcher(value).matches() ? Double.parseDouble(value) : -1;
    if (!value.isEmpty() && (number < 0 || number != (int) number)) {
      throw new IllegalArgumentException(
          "the epoch must be a whole number, not '" + Printable.of(value) + "'");
    }
    return value.isEmpty() ? 0 : (int) number;
  }
}
