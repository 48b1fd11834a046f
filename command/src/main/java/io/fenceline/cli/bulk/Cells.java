package io.fenceline.cli.bulk;

import com.google.common.base.CharMatcher;
import java.util.List;

/** The text of cells, without what cannot be seen around it. */
final class Cells {
  /** Cells copied from web pages and mail come with spaces that cannot be seen. */
  static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.anyOf("\u200b\ufeff"));

  private Cells() {}

  /** The cell at that place, which a short row may lack. */
  static String at(List<String> cells, int place) {
    return place < cells.size() ? PADDING.trimFrom(cells.get(place)) : "";
  }

  static boolean allEmpty(List<String> cells) {
    return cells.stream().allMatch(PADDING::matchesAllOf);
  }

  static String oneLine(String text) {
    return PADDING.trimAndCollapseFrom(text, ' ');
  }
}
