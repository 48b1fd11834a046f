package io.fenceline.cli.bulk;

import com.google.common.collect.Iterables;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table with a header row, and accounts for every line of it. */
record CsvRecords(
    CsvHeader header,
    List<Integer> unknownPlaces,
    StrayRows strays,
    TextMark mark,
    RowBatcher batcher) {
  /** The header is looked for in this much of the file. */
  private static final int HEAD_CHARS = 1 << 16;

  private static final int HEAD_LINES = CsvHeader.MAX_LINES_ABOVE + 30;

  /** Reads the rest of the text, which starts at that line of its file. */
  static void read(BufferedReader text, long firstLine, RowRules rules, RowBatcher batcher)
      throws IOException {
    List<String> head = BulkFile.peek(text, HEAD_CHARS).lines().limit(HEAD_LINES).toList();
    CsvHeader header =
        CsvHeader.find(head, rules.headings()).orElseThrow(() -> noHeader(head, firstLine));
    long headerLine = firstLine + header.index();
    List<Integer> unknownPlaces = check(header, headerLine, rules);
    StrayRows strays =
        new StrayRows(header, rules.reach(), head.subList(header.index(), head.size()));
    for (long line = firstLine; line < headerLine; line++) {
      String content = text.readLine();
      if (strays.isRow(content)) {
        batcher.bad(
            line,
            ("it looks like a row, but the header is below it, on line %d. Move the header to the"
                    + " top; or if this is a title, give --skip-lines %d")
                .formatted(headerLine, line));
      } else if (content.chars().anyMatch(Character::isLetterOrDigit)) {
        batcher.passedOver(line, "above the header, so not read as a row");
      }
    }
    List<String> unread = new ArrayList<>(header.names(unknownPlaces));
    header
        .places()
        .forEach((column, place) -> {
          if (!rules.reads(column)) {
            unread.add(header.name(place));
          }
        });
    if (!unread.isEmpty()) {
      batcher.passedOver(headerLine, "columns that are not read: " + Headings.quote(unread));
    }
    new CsvRecords(header, unknownPlaces, strays, TextMark.under(header.cells()), batcher)
        .readTable(text, headerLine);
  }

  private static IllegalArgumentException noHeader(List<String> head, long firstLine) {
    String start =
        head.stream()
            .filter(line -> !line.isBlank())
            .findFirst()
            .map(line ->
                " The text starts "
                    + Headings.quote(line.substring(0, Math.min(200, line.length())))
                    + ".")
            .orElse("");
    return new IllegalArgumentException(
        ("found no header row in lines %d to %d.%s CSV needs one, such as patient,app,scope, and"
                + " other headings can be mapped, as in --column 'patient=Patient MRN'. JSON Lines"
                + " needs one object on each line, and nothing else")
            .formatted(firstLine, firstLine + CsvHeader.MAX_LINES_ABOVE, start));
  }

  /** Returns the places of the columns that are not understood, if the rules allow any. */
  private static List<Integer> check(CsvHeader header, long line, RowRules rules) {
    try {
      List<Integer> places = header.unknownPlaces();
      List<String> unknown = header.names(places);
      for (Column column : Column.values()) {
        if (rules.headings().isMapped(column) && !header.places().containsKey(column)) {
          throw new IllegalArgumentException(
              "it lacks the heading that --column gives for the %s, and has %s"
                  .formatted(column, Headings.quote(header.cells())));
        }
      }
      rules.requireParts(header.places().keySet(), unknown);
      return places;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "nothing was sent. In the header on line " + line + ", " + e.getMessage(), e);
    }
  }

  private void readTable(BufferedReader text, long headerLine) throws IOException {
    CSVParser parser = CSVParser.parse(text, CsvHeader.format(header.delimiter()));
    long line = headerLine;
    try {
      for (Iterator<CSVRecord> rows = parser.iterator(); rows.hasNext(); ) {
        List<String> values = Arrays.asList(rows.next().values());
        if (!hidesRows(line, values) && line > headerLine && !Cells.allEmpty(values)) {
          take(line, values);
        }
        line = headerLine + parser.getCurrentLineNumber();
      }
    } catch (UncheckedIOException e) {
      if (!(e.getCause() instanceof CSVException)) {
        throw e.getCause();
      }
      batcher.bad(line, "a quote is out of place, so nothing from here on can be read");
    }
  }

  private boolean hidesRows(long line, List<String> values) {
    if (Iterables.all(values, value -> value.indexOf('\n') < 0 && value.indexOf('\r') < 0)) {
      return false;
    }
    List<Integer> rows = strays.rowsWithin(values);
    for (int offset : rows) {
      batcher.bad(
          line + offset,
          offset == 0
              ? "a quote opens here and closes on a later line, with rows in between; remove both"
              : "it looks like a row, but lies inside the quotes that open on line " + line);
    }
    return !rows.isEmpty();
  }

  private void take(long line, List<String> values) throws IOException {
    int width = header.cells().size();
    List<Integer> filled =
        unknownPlaces.stream().filter(place -> !Cells.at(values, place).isEmpty()).toList();
    List<String> headless =
        filled.stream().filter(place -> !header.isNamed(place)).map(header::name).toList();
    if (values.size() > width && !Cells.allEmpty(values.subList(width, values.size()))) {
      batcher.bad(
          line,
          "it has %d cells and the header has %d; quote any value that holds the delimiter"
              .formatted(values.size(), width));
    } else if (header.places().getOrDefault(Column.ENDS, -1) >= values.size()) {
      batcher.bad(line, "it stops before its end's cell, so it may have been cut off");
    } else if (!headless.isEmpty()) {
      batcher.bad(
          line,
          ("it has text under no heading, in %s. Give a second table a file of its own; or if"
                  + " this is a note, give its column a heading, or --ignore %s")
              .formatted(Headings.quote(headless), Headings.quote(headless.getFirst())));
    } else if (!isAnotherHeader(line, values)) {
      Map<Column, String> cells = new EnumMap<>(Column.class);
      header.places().forEach((column, place) -> cells.put(column, Cells.at(values, place)));
      batcher.found(line, cells, header.names(filled), mark);
    }
  }

  /** Files that were joined have a header each, and the later ones may differ. */
  private boolean isAnotherHeader(long line, List<String> values) {
    if (Iterables.size(Iterables.filter(values, header.headings()::mayHaveMeaning)) < 2) {
      return false;
    }
    List<Integer> named =
        IntStream.range(0, values.size())
            .filter(place -> header.headings().meaning(Cells.at(values, place)).isPresent())
            .boxed()
            .toList();
    long inColumnsRead = named.stream().filter(header.places()::containsValue).count();
    if (named.size() < 2 || inColumnsRead < Math.min(2, header.places().size())) {
      return false;
    }
    if (header.isRepeatedBy(values)) {
      batcher.passedOver(line, "repeats the header");
    } else {
      batcher.bad(line, "it is a header with other columns; give its rows a file of their own");
    }
    return true;
  }
}
