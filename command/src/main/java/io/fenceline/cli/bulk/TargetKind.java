package io.fenceline.cli.bulk;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * What every row of a file names. It is given for the whole file and never worked out from a row,
 * where an empty cell would then decide between one grant and a million.
 */
public enum TargetKind {
  GRANTS(EnumSet.of(Column.PATIENT, Column.APP, Column.SCOPE), "one grant"),
  PAIRS(EnumSet.of(Column.PATIENT, Column.APP), "every scope that its patient gave its app"),
  PATIENTS(EnumSet.of(Column.PATIENT), "every grant of its patient, to any app"),
  APPS(EnumSet.of(Column.APP), "every grant to its app, from any patient");

  @SuppressWarnings("ImmutableEnumChecker")
  final Set<Column> columns;

  final String words;

  TargetKind(Set<Column> columns, String words) {
    this.columns = Collections.unmodifiableSet(columns);
    this.words = words;
  }

  /** The value of {@code --whole}. */
  public static TargetKind whole(String name) {
    return Arrays.stream(values())
        .filter(reach -> reach != GRANTS && reach.toString().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "say which: --whole patients, --whole apps, or --whole pairs for every scope of a"
                    + " patient and an app"));
  }

  /** The wide reach of rows that hold exactly these parts, if there is one. */
  static Optional<TargetKind> wholeOf(Set<Column> parts) {
    return Arrays.stream(values())
        .filter(reach -> reach != GRANTS && reach.columns.equals(parts))
        .findFirst();
  }

  String advice() {
    return "if every row is meant to revoke " + words + ", give --whole " + this;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
