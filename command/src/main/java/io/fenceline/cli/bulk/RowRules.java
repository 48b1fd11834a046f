package io.fenceline.cli.bulk;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import io.fenceline.log.Limits;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What makes a row good.
 *
 * @param granting the rows are to be granted, and not revoked
 */
public record RowRules(boolean granting, TargetKind reach, Headings headings) {
  /** A rounded long number, an error such as #N/A in several languages, or a formula's own text. */
  private static final Pattern SPREADSHEET_DAMAGE =
      Pattern.compile(
          "\\d([.,]\\d+)?[Ee]\\+\\d+|#(N/[ABD]|NV|[\\p{Lu}/0¡¿]+[!?]|#+)|Err:\\d{3}|=.*");

  /** Each of those has one of these, which are far quicker to look for. */
  private static final CharMatcher SIGNS_OF_DAMAGE =
      CharMatcher.forPredicate(c -> c == '+' || c == '#' || c == ':' || c == '=');

  /** A number as a cell's format may show it, but not 1.000, which could be a thousand. */
  private static final Pattern EPOCH = Pattern.compile("\\d+(\\.00?)?|\\d(\\.\\d+)?[Ee]\\+?\\d+");

  public RowRules {
    for (Column column : TargetKind.GRANTS.columns) {
      if (headings.isMapped(column) && !reach.columns.contains(column)) {
        throw new IllegalArgumentException(
            "--column names the %s, which --whole %s would disregard".formatted(column, reach));
      }
    }
  }

  /**
   * Requires the parts that a row needs, of a row or of a header.
   *
   * @param unknown the headings that were not understood
   */
  void requireParts(Set<Column> present, List<String> unknown) {
    if (reach != TargetKind.GRANTS && present.contains(Column.ENDS)) {
      throw new IllegalArgumentException(
          "a revoke acts at once, and cannot have an end; set that column aside with --ignore");
    }
    if (reach != TargetKind.GRANTS && !unknown.isEmpty()) {
      throw new IllegalArgumentException(
          ("not understood: %s. With --whole %s a row revokes %s, which may be more than such a"
                  + " column allows. Give its meaning with --column, or if it has none, --ignore %s")
              .formatted(
                  Headings.quote(unknown), reach, reach.words, Headings.quote(unknown.getFirst())));
    }
    if (!present.containsAll(reach.columns)) {
      List<Column> missing = reach.columns.stream().filter(c -> !present.contains(c)).toList();
      throw new IllegalArgumentException(
          missing.stream().map(column -> "the " + column).collect(joining(" and "))
              + (missing.size() == 1 ? " is missing" : " are missing")
              + advice(present, missing.getFirst(), unknown));
    }
    List<String> limiting =
        granting ? unknown.stream().filter(name -> !Column.isNote(name)).toList() : List.of();
    if (!limiting.isEmpty()) {
      throw new IllegalArgumentException(
          ("not understood: %s. It might limit the grant. Give its meaning, as in --column %s, or"
                  + " if it has none, --ignore %s")
              .formatted(
                  Headings.quote(limiting),
                  Headings.quote("ends=" + limiting.getFirst()),
                  Headings.quote(limiting.getFirst())));
    }
  }

  /** A revoke acts at once, and in any epoch. */
  boolean reads(Column column) {
    return granting || TargetKind.GRANTS.columns.contains(column);
  }

  /** Never suggests a wider revoke while something is not understood. */
  private String advice(Set<Column> present, Column missing, List<String> unknown) {
    if (!unknown.isEmpty()) {
      return "; not understood: %s. Say which is which, as in --column %s"
          .formatted(Headings.quote(unknown), Headings.quote(missing + "=" + unknown.getFirst()));
    }
    return granting ? "" : TargetKind.wholeOf(present).map(wide -> "; " + wide.advice()).orElse("");
  }

  /** Makes a row of its cells, or throws {@link IllegalArgumentException} with the cause. */
  Row read(long line, Map<Column, String> cells, List<String> unknown, TextMark mark) {
    String patient = identifier(cells, Column.PATIENT, mark);
    String app = identifier(cells, Column.APP, mark);
    String scope = identifier(cells, Column.SCOPE, mark);
    Set<Column> filled = EnumSet.noneOf(Column.class);
    for (Column column : TargetKind.GRANTS.columns) {
      if (!text(cells, column).isEmpty()) {
        filled.add(column);
      } else if (cells.containsKey(column) && reach.columns.contains(column)) {
        throw new IllegalArgumentException("the " + column + " is missing");
      }
    }
    requireParts(
        Sets.union(filled, Sets.intersection(cells.keySet(), Set.of(Column.ENDS))), unknown);
    filled.removeAll(reach.columns);
    if (!filled.isEmpty()) {
      throw new IllegalArgumentException(
          "it names the %s, but --whole %s would revoke %s; put such rows in a file of their own"
              .formatted(filled.iterator().next(), reach, reach.words));
    }
    var target = io.fenceline.protocol.pb.Target.newBuilder();
    Limits.check(target.setPatient(patient).setApp(app).setScope(scope).build(), !granting);
    Target named = new Target(patient, app, scope);
    return granting
        ? new Row(
            line,
            named,
            epoch(cells),
            EndDate.parse(text(cells, Column.ENDS)),
            EndDate.parse("start", text(cells, Column.SINCE)))
        : new Row(line, named, 0, null);
  }

  private static String text(Map<Column, String> cells, Column column) {
    return Cells.PADDING.trimFrom(cells.getOrDefault(column, ""));
  }

  private static String identifier(Map<Column, String> cells, Column column, TextMark mark) {
    String value = text(cells, column);
    if (SIGNS_OF_DAMAGE.matchesAnyOf(value) && SPREADSHEET_DAMAGE.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "a spreadsheet has mangled the %s into '%s'; make the column text and fill it again"
              .formatted(column, Printable.of(value)));
    }
    if (value.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new IllegalArgumentException("the " + column + " holds half of a surrogate pair");
    }
    return mark.read(column, value);
  }

  private static int epoch(Map<Column, String> cells) {
    String value = text(cells, Column.EPOCH);
    if (value.isEmpty()) {
      return 0;
    }
    double number = EPOCH.matcher(value).matches() ? Double.parseDouble(value) : -1;
    if (number < 0 || number != (int) number) {
      throw new IllegalArgumentException(
          "the epoch must be a whole number, not '" + Printable.of(value) + "'");
    }
    return (int) number;
  }
}
