package io.fenceline.cli.bulk;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table whose header row names its columns, and so gives its delimiter away too. */
final class CsvRecords {
  private static final int MAX_LINES_ABOVE_HEADER = 20;
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  private record Header(long line, CSVFormat format, int width, Map<Column, Integer> places) {}

  private CsvRecords() {}

  static void read(BufferedReader text, Records records) throws IOException {
    Header header = findHeader(text, records);
    CSVParser parser = CSVParser.parse(text, header.format());
    long line = header.line() + 1;
    try {
      for (Iterator<CSVRecord> rows = parser.iterator(); rows.hasNext(); ) {
        take(line, rows.next().toList(), header, records);
        line = header.line() + parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException e) {
      if (!(e.getCause() instanceof CSVException)) {
        throw e.getCause();
      }
      records.bad(line, "a quote is out of place, so nothing from here on can be read");
    }
  }

  private static Header findHeader(BufferedReader text, Records records) throws IOException {
    for (int line = 1; line <= MAX_LINES_ABOVE_HEADER; line++) {
      String content = text.readLine();
      if (content == null) {
        break;
      }
      Header best = asHeader(line, content, ',');
      for (char delimiter : DELIMITERS) {
        Header other = asHeader(line, content, delimiter);
        best = other.places().size() > best.places().size() ? other : best;
      }
      if (best.places().containsKey(Column.PATIENT) || best.places().containsKey(Column.APP)) {
        return best;
      }
      if (content.chars().anyMatch(Character::isLetterOrDigit)) {
        records.passedOver(line, "above the header, so not read as a row");
      }
    }
    throw new IllegalArgumentException(
        "found no header row. CSV needs one, such as patient,app,scope; JSON Lines needs one object on each line, and nothing else");
  }

  private static Header asHeader(int line, String content, char delimiter) {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true).get();
    List<String> headings = new ArrayList<>();
    try (CSVParser parser = CSVParser.parse(content, format)) {
      parser.forEach(row -> headings.addAll(row.toList()));
    } catch (IOException | UncheckedIOException notWithThisDelimiter) {
      headings.clear();
    }
    Map<Column, Integer> places = new EnumMap<>(Column.class);
    for (int i = 0; i < headings.size(); i++) {
      Column column = Column.named(headings.get(i)).orElse(null);
      if (column != null && places.put(column, i) != null) {
        throw new IllegalArgumentException(
            "line " + line + ": two columns could be the " + column + "; rename one");
      }
    }
    return new Header(line, format, headings.size(), places);
  }

  private static void take(long line, List<String> values, Header header, Records records)
      throws IOException {
    if (allBlank(values)) {
      return;
    }
    if (values.size() > header.width()
        && !allBlank(values.subList(header.width(), values.size()))) {
      records.bad(
          line,
          "it has %d cells and the header has %d; quote any value that holds the delimiter"
              .formatted(values.size(), header.width()));
      return;
    }
    Map<Column, String> cells = new EnumMap<>(Column.class);
    header
        .places()
        .forEach((column, i) -> cells.put(column, i < values.size() ? values.get(i) : ""));
    if (cells.size() > 1 && cells.entrySet().stream().allMatch(CsvRecords::isOwnHeading)) {
      records.passedOver(line, "repeats the header");
    } else {
      records.found(line, cells);
    }
  }

  private static boolean isOwnHeading(Map.Entry<Column, String> cell) {
    return Column.named(cell.getValue()).filter(cell.getKey()::equals).isPresent();
  }

  private static boolean allBlank(List<String> values) {
    return values.stream().allMatch(String::isBlank);
  }
}
