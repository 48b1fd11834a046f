package io.fenceline.receipt;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A receipt for a terminal. It lists every component if the receipt does. */
public final class ReceiptText {
  private static final Pattern LINE = Pattern.compile("(\\S.{0,95}|\\S+)(?: +|$)");

  private ReceiptText() {}

  public static String render(Receipt receipt) {
    return render(receipt, null);
  }

  /** With the receipt's roll call, if there is one at hand. */
  public static String render(Receipt receipt, @Nullable RollCall rollCall) {
    return render(Wording.of(receipt, rollCall));
  }

  /** A full receipt as briefly as its compact form, but with any {@link WeakGuards}. */
  public static String renderBriefly(Receipt full, @Nullable RollCall rollCall) {
    return render(Wording.brief(full, rollCall));
  }

  /** Of a full receipt's components, names only those that were fenced or silent. */
  public static String renderExceptions(Receipt receipt, @Nullable RollCall rollCall) {
    return render(Wording.of(receipt, rollCall, false));
  }

  static String render(Wording wording) {
    StringBuilder out = new StringBuilder(wording.title()).append("\n\n");
    wording.lead().forEach(paragraph -> wrap(paragraph, out));
    wording.tables().forEach(table -> table(table, out));
    out.append('\n');
    wording.notes().forEach(note -> wrap(note, out));
    return out.toString();
  }

  /** Later lines are indented, so that a user's text never starts what looks like a paragraph. */
  private static void wrap(String paragraph, StringBuilder out) {
    out.append(
        LINE.matcher(paragraph)
            .results()
            .map(line -> line.group(1))
            .collect(Collectors.joining("\n  ", "", "\n")));
  }

  private static void table(Wording.Table table, StringBuilder out) {
    List<List<String>> rows =
        Stream.concat(Stream.of(table.header()), table.rows().stream())
            .filter(row -> !row.isEmpty())
            .toList();
    int[] widths =
        IntStream.range(0, rows.get(0).size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .toArray();
    out.append('\n').append(table.title()).append('\n');
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        out.append("  ")
            .append(cell)
            .append(" ".repeat(column == widths.length - 1 ? 0 : widths[column] - cell.length()));
      }
      out.append('\n');
    }
  }

  /** What even one line about a receipt must add, with a space before each sentence. */
  public static String warnings(Receipt r) {
    return Printable.of(
        (r.action().revokes() && r.endedNothing() ? " It ended no grant." : "")
            + (r.absent() == null || r.action() == HoldStep.Action.LIFT
                ? ""
                : " Some components were ABSENT.")
            + (r.restored() == null ? "" : " It was closed after a restore.")
            + (r.action() == HoldStep.Action.LIFT
                ? ""
                : Wording.unheard(r) + Wording.waited(r) + Wording.absence(r))
            + (r.recovery() == null ? "" : " " + r.recovery().describe()));
  }
}
