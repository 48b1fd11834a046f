package io.fenceline.receipt;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A receipt as one printable page, which has no script and loads nothing. */
public final class ReceiptHtml {
  /** The page states this itself. A server that sends its own policy must allow as much. */
  public static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; style-src 'unsafe-inline'";

  private static final String STYLE =
      """
      body { font: 16px/1.5 system-ui, sans-serif; color: #111; background: #fff; max-width: 56rem;
        margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }
      h1 { font-size: 1.6rem; border-bottom: 2px solid; padding-bottom: .4rem }
      h2 { font-size: 1.1rem; margin: 1.6rem 0 .4rem; break-after: avoid }
      table { border-collapse: collapse; width: 100%; font-size: .9rem; font-variant-numeric: tabular-nums }
      th, td { text-align: left; vertical-align: top; padding: .25rem .75rem .25rem 0; border-bottom: 1px solid #ccc }
      p, td { white-space: pre-wrap }
      tr { break-inside: avoid }
      footer { margin-top: 1.6rem; font-size: .85rem; color: #444 }
      @page { margin: 18mm }
      @media print { body { margin: 0; font-size: 11pt } }
      """;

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
    StringBuilder out = new StringBuilder(element("h2", table.title())).append("<table>\n");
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

  /** The only way in which text enters the page, and never inside an attribute. */
  private static String element(String tag, String text) {
    return "<"
        + tag
        + ">"
        + text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;")
        + "</"
        + tag
        + ">\n";
  }
}
