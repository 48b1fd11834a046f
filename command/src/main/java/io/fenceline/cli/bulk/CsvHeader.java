package io.fenceline.cli.bulk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * A table's header row, from which its columns and its delimiter are both detected.
 *
 * @param index the place of its first line among those that were searched
 * @param cells as they are written
 */
record CsvHeader(
    int index, char delimiter, List<String> cells, Map<Column, Integer> places, Headings headings) {
  static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  static final int MAX_LINES_ABOVE = 20;

  /** A title may be one of the known words too, so the line that names most columns wins. */
  private static final Comparator<CsvHeader> LIKELIHOOD =
      Comparator.<CsvHeader>comparingInt(header -> header.places.size())
          .thenComparingInt(header -> header.cells.size());

  /** Finds the header among a file's first lines, if any line names a column. */
  static Optional<CsvHeader> find(List<String> lines, Headings headings) {
    List<CsvHeader> candidates = new ArrayList<>();
    for (int index = 0; index < Math.min(lines.size(), MAX_LINES_ABOVE + 1); index++) {
      // A heading that was wrapped in its cell takes several lines.
      String rest = String.join("\n", lines.subList(index, lines.size()));
      for (char delimiter : DELIMITERS) {
        candidates.add(of(index, delimiter, firstRecord(rest, delimiter), headings));
      }
    }
    return candidates.stream()
        .filter(header -> !header.places.isEmpty())
        .reduce((first, later) -> LIKELIHOOD.compare(later, first) > 0 ? later : first);
  }

  private static CsvHeader of(int index, char delimiter, List<String> cells, Headings headings) {
    CsvHeader header =
        new CsvHeader(index, delimiter, cells, new EnumMap<>(Column.class), headings);
    for (int i = 0; i < cells.size(); i++) {
      int place = i;
      header.meaning(place).ifPresent(column -> header.places.putIfAbsent(column, place));
    }
    return header;
  }

  static CSVFormat format(char delimiter) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(true)
        .get();
  }

  /** The cells of the text's first row, or none if it cannot be read with this delimiter. */
  static List<String> firstRecord(String text, char delimiter) {
    try (CSVParser parser = CSVParser.parse(text, format(delimiter))) {
      return parser.stream().findFirst().map(CSVRecord::toList).orElse(List.of());
    } catch (IOException | UncheckedIOException notWithThisDelimiter) {
      return List.of();
    }
  }

  /** What a column is called. One with no heading is called by its number. */
  String name(int place) {
    return isNamed(place) ? cells.get(place) : "column " + (place + 1);
  }

  /** The headings at those of these places that have one. */
  List<String> names(List<Integer> somePlaces) {
    return somePlaces.stream().filter(this::isNamed).map(this::name).toList();
  }

  /**
   * A column that is not read counts too, since the other line may head a scope or an end there.
   */
  boolean isRepeatedBy(List<String> line) {
    return IntStream.range(0, cells.size())
        .allMatch(place -> headings.areAlike(Cells.at(cells, place), Cells.at(line, place)));
  }

  boolean isNamed(int place) {
    return !Cells.at(cells, place).isEmpty();
  }

  Optional<Column> meaning(int place) {
    return headings.meaning(name(place));
  }

  /** The places of the columns that are neither understood nor set aside by the user. */
  List<Integer> unknownPlaces() {
    List<Integer> unknown = new ArrayList<>();
    for (int place = 0; place < cells.size(); place++) {
      Column column = meaning(place).orElse(null);
      int first = column == null ? place : places.getOrDefault(column, place);
      if (first != place) {
        throw new IllegalArgumentException(
            "two columns could be the %s, %s and %s; choose with --column, or rename one"
                .formatted(column, Headings.quote(name(first)), Headings.quote(name(place))));
      }
      if (column == null && !headings.isIgnored(name(place))) {
        unknown.add(place);
      }
    }
    return unknown;
  }
}
