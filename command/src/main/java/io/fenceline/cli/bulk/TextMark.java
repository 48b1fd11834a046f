package io.fenceline.cli.bulk;

import io.fenceline.receipt.Printable;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The apostrophe that a list of the affected puts before a name which a spreadsheet would run as a
 * formula, or change as a number or a date. A name that begins with an apostrophe gets one too, so
 * a list's reader always takes off the first. The constants say what one means in a bulk file.
 */
public enum TextMark {
  /** It is part of the name. */
  NONE,
  /** The file is a list. */
  ALWAYS,
  /** The file is some other table, whose cells may have been copied from a list. */
  PERHAPS;

  public static final List<String> COLUMNS_OF_A_LIST =
      List.of("receipt", "patient", "app", "scope", "status");

  /** The console's affected.js marks the same. */
  private static final Pattern NEEDED =
      Pattern.compile(
          "Err:.*|[=+@#'\\s\uff1d\uff0b\uff0d\uff20-].*|(?![1-9][0-9]{0,10}$)[0-9.($][0-9.,:/%() eE+-]*"
              + "|(?i:true|false|[0-9:]{1,8} ?[ap]m?|(?=.*[0-9])(?:[0-9]{1,4}[ ./-]{0,2})?"
              + "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}"
              + "(?:[ ,./-]{0,2}[0-9]{1,4}){0,2}(?: [0-9:]{3,8}(?: ?[ap]m)?)?)",
          Pattern.DOTALL);

  public static String on(String name) {
    return NEEDED.matcher(name).matches() ? "'" + name : name;
  }

  public static String off(String cell) {
    return cell.startsWith("'") ? cell.substring(1) : cell;
  }

  static TextMark under(List<String> headings) {
    return headings.containsAll(COLUMNS_OF_A_LIST) ? ALWAYS : PERHAPS;
  }

  /** Throws {@link IllegalArgumentException} if the cell could mean either of two names. */
  String read(Column column, String cell) {
    if (this == PERHAPS && cell.startsWith("'") && on(off(cell)).equals(cell)) {
      throw new IllegalArgumentException(
          ("the %s %s has the apostrophe with which a list marks text; take it off, keep all of the"
                  + " list's columns, or if it is part of the name, give the row as JSON")
              .formatted(column, Printable.of(cell)));
    }
    return this == ALWAYS ? off(cell) : cell;
  }
}
