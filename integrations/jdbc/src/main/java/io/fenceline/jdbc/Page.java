package io.fenceline.jdbc;

import java.math.BigInteger;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;

/**
 * The limit and the offset that end a query's text. The rows before an offset decide a page too, so
 * the short path fetches them, and cuts the page out of the live rows by itself.
 *
 * @param query the text before them
 * @param limit a number, or {@code ?}, as the offset is too
 */
record Page(String query, String limit, String offset, boolean isOffsetFirst) {
  /** To fetch more rows than these could cost more than to have the server report them. */
  private static final int MAX_OFFSET = 2_000;

  private static final String NUMBER = "(\\d{1,9}+|\\?)";
  private static final String OFFSET = "(?:\\s++offset\\s++" + NUMBER + "(?:\\s++rows?)?)?";
  private static final Pattern END =
      Pattern.compile(
          "(?i)%1$s\\s++(?:limit\\s++%2$s|fetch\\s++(?:first|next)\\s++%2$s\\s++rows?\\s++only)%1$s[\\s;]*+\\z"
              .formatted(OFFSET, NUMBER));

  /**
   * Which of a query's live rows make one page, and how many rows were asked for.
   *
   * @param from counted from 0
   * @param to the first that is not on it
   */
  record Cut(long from, long to, long asked) {
    static final Cut ALL = new Cut(0, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** No constant can hold the last words of a valid text, and nor can any comment but a line's. */
  static @Nullable Page endOf(String text) {
    Matcher end = END.matcher(text);
    if (!end.find() || text.contains("--")) {
      return null;
    }
    return new Page(
        text.substring(0, end.start()),
        Objects.requireNonNullElse(end.group(2), end.group(3)),
        Objects.requireNonNullElse(end.group(1), Objects.requireNonNullElse(end.group(4), "0")),
        end.group(1) != null);
  }

  /** The end of a text that gives all rows up to the page's last, or some to spare as well. */
  String clause(boolean spares) {
    return "\nLIMIT (%s::int8 + %s::int8)%s".formatted(limit, offset, spares ? " * 4 + 16" : "");
  }

  /** Null unless the numbers are plain, and the offset is small. */
  @Nullable Cut cut(@Nullable ParameterList parameters, boolean spares) {
    String last = isOffsetFirst ? limit : offset;
    long second = valueOf(last, parameters, 1);
    long first = valueOf(isOffsetFirst ? offset : limit, parameters, last.equals("?") ? 2 : 1);
    long from = isOffsetFirst ? first : second;
    long to = first + second;
    return first < 0 || second < 0 || (spares ? to : from) > MAX_OFFSET
        ? null
        : new Cut(from, to, spares ? to * 4 + 16 : to);
  }

  /** Negative unless it is a whole number of an ordinary size. */
  private static long valueOf(String number, @Nullable ParameterList parameters, int fromEnd) {
    if (!number.equals("?")) {
      return Long.parseLong(number);
    }
    int place = Objects.requireNonNull(parameters).getParameterCount() - fromEnd;
    int type = parameters.getTypeOIDs()[place];
    Object value = Objects.requireNonNull(parameters.getValues())[place];
    if (type != Oid.INT2 && type != Oid.INT4 && type != Oid.INT8) {
      return -1;
    }
    long given =
        value instanceof byte[] bytes
            ? new BigInteger(bytes).longValue()
            : value instanceof String text && text.matches("\\d{1,9}") ? Long.parseLong(text) : -1;
    return given > Integer.MAX_VALUE ? -1 : given;
  }
}
