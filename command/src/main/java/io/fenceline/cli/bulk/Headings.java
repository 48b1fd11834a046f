package io.fenceline.cli.bulk;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import io.fenceline.receipt.Printable;
import java.text.Normalizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What a file's headings, or keys, mean: the usual names, and those that the user has mapped. */
public final class Headings {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final Map<String, Column> mapped = new HashMap<>();
  private final Set<String> ignored = new HashSet<>();
  private final boolean mapsDigits;

  /**
   * Applies the user's {@code --column} and {@code --ignore} options.
   *
   * @param mappings each as in {@code patient=Patient MRN}
   * @param ignoredHeadings those that say nothing about what is to be revoked
   */
  public Headings(List<String> mappings, List<String> ignoredHeadings) {
    mapsDigits = mappings.stream().anyMatch(DIGIT::matchesAnyOf);
    ignoredHeadings.forEach(heading -> ignored.add(plain(heading)));
    for (String mapping : mappings) {
      String[] sides = mapping.split("=", 2);
      Column column = sides[0].equals("since") ? Column.SINCE : Column.named(sides[0]).orElse(null);
      if (column == null || sides.length < 2 || sides[1].isBlank()) {
        throw new IllegalArgumentException(
            "--column takes patient, app, scope, epoch or ends and a heading, as in"
                + " --column 'patient=Patient MRN'");
      }
      if (isMapped(column)) {
        throw new IllegalArgumentException("--column names the " + column + " twice");
      }
      if (isIgnored(sides[1]) || mapped.put(plain(sides[1]), column) != null) {
        throw new IllegalArgumentException(quote(sides[1]) + " is given two meanings");
      }
    }
  }

  Optional<Column> meaning(String heading) {
    if (mapped.isEmpty() && ignored.isEmpty()) {
      return Column.named(heading);
    }
    return Optional.ofNullable(mapped.get(plain(heading)))
        .or(() -> Column.named(heading).filter(usual -> !isMapped(usual) && !isIgnored(heading)));
  }

  boolean areAlike(String one, String other) {
    return plain(one).equals(plain(other))
        || (meaning(one).isPresent() && meaning(one).equals(meaning(other)));
  }

  /** A quick test, which rules out most values. */
  boolean mayHaveMeaning(String text) {
    return mapsDigits || DIGIT.matchesNoneOf(text);
  }

  boolean isMapped(Column column) {
    return mapped.containsValue(column);
  }

  boolean isIgnored(String heading) {
    return !ignored.isEmpty() && ignored.contains(plain(heading));
  }

  static String quote(Collection<String> headings) {
    return headings.stream().map(Headings::quote).collect(joining(", "));
  }

  static String quote(String heading) {
    return "'" + Printable.of(Cells.oneLine(heading)) + "'";
  }

  private static String plain(String heading) {
    return Normalizer.normalize(Cells.oneLine(heading), Normalizer.Form.NFC)
        .toLowerCase(Locale.ROOT);
  }
}
