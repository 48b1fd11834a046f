package io.fenceline.receipt;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A receipt as one printable page, which has no script and loads nothing. */
public final class ReceiptHtml {
  /** The page states this itself. A server that sends its own policy must allow as much. */
  public static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; style-src 'unsafe-inline'";

  private static final String STYLE =
      """
      body { font: 16px/1.5 system-ui, sans-serif; color: #111; background: #fff; max-width: 56rem;
        margin: 2rem auto; padding: 0 1rem; overflow-wrap: break-word }
      h1 { font-size: 1.6rem; border-bottom: 2px solid; padding-bottom: .4rem }
      h2 { font-size: 1.1rem; margin: 1.6rem 0 .4rem; break-after: avoid }
      table { border-collapse: collapse; width: 100%; font-size: .9rem; font-variant-numeric: tabular-nums }
      th, td { text-align: left; vertical-align: top; padding: .25rem .75rem .25rem 0; border-bottom: 1px solid #ccc }
      p, td { white-space: pre-wrap }
      .name { white-space: nowrap }
      .long { overflow-wrap: anywhere; min-width: 14ch }
      tr { break-inside: avoid }
      footer { margin-top: 1.6rem; font-size: .85rem; color: #444 }
      @page { margin: 18mm }
      @media print { body { margin: 0; padding: 0; font-size: 11pt } table { font-size: 8.5pt } }
      @media screen and (max-width: 46rem) {
        thead { display: none }
        tr { display: block; padding: .4rem 0; border-bottom: 1px solid #ccc }
        th, td { display: block; padding: 0; border: 0 }
        thead + tbody td { display: grid; grid-template-columns: 7em minmax(0, 1fr) }
        thead + tbody td::before { color: #555 }
        td:nth-child(1)::before { content: var(--h1) } td:nth-child(2)::before { content: var(--h2) }
        td:nth-child(3)::before { content: var(--h3) } td:nth-child(4)::before { content: var(--h4) }
        td:nth-child(5)::before { content: var(--h5) } td:nth-child(6)::before { content: var(--h6) }
        td:nth-child(7)::before { content: var(--h7) }
      }
      """;

  /** Only a word that would not fit its column may be broken. */
  private static final Pattern LONG_WORD = Pattern.compile("[^ ]{17}");

  private ReceiptHtml() {}

  public static String render(Receipt receipt) {
    return render(receipt, null);
  }

  /** With the receipt's roll call, if there is one at hand. */
  public static String render(Receipt receipt, @Nullable RollCall rollCall) {
    Wording wording = Wording.of(receipt, rollCall);
    return """
    <!doctype html>
    <html lang="en">
    <head>
    <meta charset="utf-8">
    <meta http-equiv="Content-Security-Policy" content="%s">
    <meta name="viewport" content="width=device-width, initial-scale=1">
    %s<style>
    %s</style>
    </head>
    <body>
    <main>
    %s%s%s</main>
    <footer>
    %s</footer>
    </body>
    </html>
    """
        .formatted(
            CONTENT_SECURITY_POLICY,
            element("title", wording.title()),
            STYLE,
            element("h1", wording.title()),
            elements("p", wording.lead()),
            wording.tables().stream().map(ReceiptHtml::table).collect(Collectors.joining()),
            elements("p", wording.notes()));
  }

  private static String table(Wording.Table table) {
    StringBuilder out = new StringBuilder(element("h2", table.title()));
    // On a narrow screen each cell shows its heading. Headings are never users' text.
    out.append(
        IntStream.range(0, table.header().size())
            .mapToObj(i -> "--h%s:'%s'".formatted(i + 1, table.header().get(i)))
            .collect(Collectors.joining(";", "<table style=\"", "\">\n")));
    if (!table.header().isEmpty()) {
      out.append("<thead><tr>").append(elements("th", table.header())).append("</tr></thead>\n");
    }
    for (List<String> row : table.rows()) {
      out.append("<tr>")
          .append(element(table.header().isEmpty() ? "th" : "td", row.get(0)))
          .append(elements("td", row.subList(1, row.size())))
          .append("</tr>\n");
    }
    return out.append("</table>\n").toString();
  }

  private static String elements(String tag, List<String> texts) {
    return texts.stream().map(text -> element(tag, text)).collect(Collectors.joining());
  }

  private static String wrapping(String cell) {
    if (LONG_WORD.matcher(cell).find()) {
      return " class=\"long\"";
    }
    return cell.contains("-") && !cell.contains(" ") ? " class=\"name\"" : "";
  }

  /** The only way in which text enters the page, and never inside an attribute. */
  private static String element(String tag, String text) {
    return "<"
        + tag
        + (tag.equals("td") ? wrapping(text) : "")
        + ">"
        + text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;")
        + "</"
        + tag
        + ">\n";
  }
}
