package io.fenceline.cli.bulk;

import com.google.common.base.CharMatcher;
import java.util.Locale;
import java.util.Optional;

/** The columns that mean something. A file may have others, such as notes. */
enum Column {
  PATIENT,
  APP,
  SCOPE,
  EPOCH,
  ENDS,
  /** Only an export that confirms grants has it, so no heading means it unless it is mapped. */
  SINCE;

  private static final CharMatcher LETTERS_AND_DIGITS =
      CharMatcher.forPredicate(Character::isLetterOrDigit);

  /** Takes a heading as people write it: "Patient ID", "app_id" and "Application" all count. */
  static Optional<Column> named(String heading) {
    return switch (LETTERS_AND_DIGITS.retainFrom(heading.toLowerCase(Locale.ROOT))) {
      case "patient", "patientid" -> Optional.of(PATIENT);
      case "app", "appid", "application", "applicationid" -> Optional.of(APP);
      case "scope", "scopeid" -> Optional.of(SCOPE);
      case "epoch" -> Optional.of(EPOCH);
      case "ends", "end", "enddate", "expires", "expiry", "expirydate" -> Optional.of(ENDS);
      default -> Optional.empty();
    };
  }

  /** Whether it is the usual heading of free text, which a file of grants may have unread. */
  static boolean isNote(String heading) {
    return Cells.oneLine(heading).toLowerCase(Locale.ROOT).matches("(note|comment|remark)s?");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
