package io.fenceline.cli.bulk;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Detects a row in a place where CSV does not read one: above the header, where a sort has put it,
 * or inside a cell, between two stray quotes. An unclear line counts as a row, since that only
 * stops the run.
 */
final class StrayRows {
  private final CsvHeader header;
  private final TargetKind reach;
  private final List<Integer> needed;
  private final List<List<String>> samples;
  private final boolean padded;

  /**
   * Learns what rows look like.
   *
   * @param lines the header's line and some that follow it
   */
  StrayRows(CsvHeader header, TargetKind reach, List<String> lines) {
    this.header = header;
    this.reach = reach;
    needed =
        reach.columns.stream().map(c -> Objects.requireNonNull(header.places().get(c))).toList();
    samples =
        lines.stream().skip(1).map(l -> CsvHeader.firstRecord(l, header.delimiter())).toList();
    padded = lines.getFirst().contains(header.delimiter() + " ");
  }

  /** Whether a line above the header is a row, and not a title. */
  boolean isRow(String line) {
    if (line.startsWith("sep=")) {
      return false;
    }
    if (needed.size() == 1) {
      String value = Cells.at(CsvHeader.firstRecord(line, header.delimiter()), needed.getFirst());
      return !value.isEmpty() && !isTitleOverPatients(value);
    }
    return CsvHeader.DELIMITERS.stream()
        .anyMatch(
            each -> resembles(CsvHeader.firstRecord(line, each), isProse(line, each), samples));
  }

  /** Only words tell a title from the one cell of a row, and an app's name may be words too. */
  private boolean isTitleOverPatients(String value) {
    return reach == TargetKind.PATIENTS
        && value.matches(".*\\p{L}{3} .*")
        && samples.stream().noneMatch(row -> Cells.at(row, needed.getFirst()).contains(" "));
  }

  /**
   * If a record of several lines is really several rows, their distances from its first line. A
   * real note leaves only one line that looks like a row.
   */
  List<Integer> rowsWithin(List<String> record) {
    List<String> lines = String.join("" + header.delimiter(), record).lines().toList();
    List<List<String>> known = new ArrayList<>(samples.stream().filter(this::isWhole).toList());
    known.add(record);
    List<Integer> rows = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      List<String> cells = Splitter.on(header.delimiter()).splitToList(line);
      boolean prose = isProse(line, header.delimiter());
      if (cells.size() > 1 && resembles(cells, prose, prose ? List.of(record) : known)) {
        rows.add(i);
      }
    }
    return rows.size() > 1 ? rows : List.of();
  }

  private boolean isWhole(List<String> cells) {
    return cells.size() == header.cells().size();
  }

  /** Whether it has every part of a row, or two parts and a value that a known row has too. */
  private boolean resembles(List<String> cells, boolean prose, List<List<String>> known) {
    List<Integer> filled = needed.stream().filter(i -> !Cells.at(cells, i).isEmpty()).toList();
    if (filled.size() == needed.size() && !prose) {
      return true;
    }
    return filled.size() > 1
        && filled.stream()
            .anyMatch(i -> known.stream().anyMatch(r -> Cells.at(r, i).equals(Cells.at(cells, i))));
  }

  /** A sentence has a space after each comma and between its words, which rows here do not. */
  private boolean isProse(String line, char delimiter) {
    List<String> parts = Splitter.on(delimiter).splitToList(line);
    List<String> words = parts.getLast().isEmpty() ? parts.subList(0, parts.size() - 1) : parts;
    return !padded
        && words.size() > 1
        && words.stream().skip(1).allMatch(part -> part.startsWith(" "))
        && words.stream().anyMatch(part -> part.strip().contains(" "));
  }
}
