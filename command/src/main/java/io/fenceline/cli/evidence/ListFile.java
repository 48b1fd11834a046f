package io.fenceline.cli.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.cli.bulk.TextMark;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.ListStatement.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** A list of the affected as CSV, which {@link TextMark} makes safe to open in a spreadsheet. */
final class ListFile {
  private static final List<String> COLUMNS = TextMark.COLUMNS_OF_A_LIST;
  private static final char BYTE_ORDER_MARK = '\ufeff';
  private static final String PERHAPS = "perhaps";

  /** Without the mark, a spreadsheet may take the file for another encoding. */
  static final byte[] HEADER =
      (BYTE_ORDER_MARK + String.join(",", COLUMNS) + "\r\n").getBytes(UTF_8);

  /** Quotes keep a name whole in a spreadsheet that also splits at semicolons. */
  private static final CSVFormat WRITTEN =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

  private ListFile() {}

  /** A list's proof is kept beside it. */
  static Path proofOf(Path list) {
    return Path.of(list + ".proof");
  }

  /** Whether a file that begins so is meant to be a list. */
  static boolean isList(byte[] start) {
    return Pattern.compile("\ufeff?\"?receipt\"?[,;\t]")
        .matcher(new String(start, 0, Math.min(start.length, HEADER.length), UTF_8))
        .lookingAt();
  }

  /** The kind is null for the preview of an app. */
  static byte[] rows(List<AffectedGrant> grants, @Nullable Kind kind) throws IOException {
    StringBuilder text = new StringBuilder();
    try (CSVPrinter csv = WRITTEN.print(text)) {
      for (AffectedGrant grant : grants) {
        csv.printRecord(
            grant.receipt() == 0 ? "" : grant.receipt(),
            TextMark.on(grant.patient()),
            TextMark.on(grant.app()),
            TextMark.on(grant.scope()),
            grant.perhaps() ? PERHAPS : status(kind));
      }
    }
    return text.toString().getBytes(UTF_8);
  }

  /** Throws {@link IllegalArgumentException} with the cause if it is no list of that kind. */
  static void read(Path file, @Nullable Kind kind, Consumer<AffectedGrant> each)
      throws IOException {
    try (BufferedReader text = Files.newBufferedReader(file)) {
      text.mark(1);
      if (text.read() != BYTE_ORDER_MARK) {
        text.reset();
      }
      CSVParser csv = CSVFormat.DEFAULT.parse(text);
      Iterator<CSVRecord> rows = csv.iterator();
      if (!rows.hasNext() || !rows.next().toList().equals(COLUMNS)) {
        throw new IllegalArgumentException(
            "its first line is not '"
                + String.join(",", COLUMNS)
                + "'; was it saved from a spreadsheet?");
      }
      rows.forEachRemaining(row -> each.accept(grant(row, kind)));
    } catch (CharacterCodingException | UncheckedIOException e) {
      throw new IllegalArgumentException("it is not CSV in UTF-8: " + e.getMessage(), e);
    }
  }

  private static AffectedGrant grant(CSVRecord row, @Nullable Kind kind) {
    if (row.size() != COLUMNS.size()
        || !(row.get(4).equals(PERHAPS) || row.get(4).equals(status(kind)))
        || !isId(row.get(0))) {
      throw new IllegalArgumentException(
          "row %d is not a receipt's id, three names and '%s'"
              .formatted(row.getRecordNumber(), status(kind)));
    }
    return new AffectedGrant(
        row.get(0).isEmpty() ? 0 : Long.parseLong(row.get(0)),
        TextMark.off(row.get(1)),
        TextMark.off(row.get(2)),
        TextMark.off(row.get(3)),
        row.get(4).equals(PERHAPS));
  }

  private static boolean isId(String cell) {
    return cell.length() <= 18 && cell.chars().allMatch(c -> c >= '0' && c <= '9');
  }

  private static String status(@Nullable Kind kind) {
    return kind == null ? "live" : kind == Kind.HOLD ? "held" : "ended";
  }
}
