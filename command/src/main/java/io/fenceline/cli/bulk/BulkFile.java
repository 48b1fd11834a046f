package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.fenceline.receipt.Target;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A CSV or JSON Lines file of grants that has been read through and found good. It is read again to
 * be sent, so that its size costs no memory and a bad last row stops the first from being sent.
 */
public final class BulkFile {
  /**
   * Batches are numbered in progress files and idempotency keys, so this is part of their format.
   */
  static final int BATCH_ROWS = 5_000;

  interface Batches {
    void take(int index, List<Row> rows) throws IOException;
  }

  /**
   * A file, and how to read it.
   *
   * @param skipLines how many lines at its top the user says are no rows
   */
  public record Source(Path path, Charset encoding, int skipLines, RowRules rules) {}

  private final Source source;
  private final List<String> batchDigests = new ArrayList<>();
  private long rows;
  private boolean hasEnds;

  private BulkFile(Source source) {
    this.source = source;
  }

  /**
   * Checks every row, and tells {@code findings} of each line that is bad or is not a row.
   *
   * @throws IllegalArgumentException if any is bad, or there are none
   */
  public static BulkFile check(Source source, Consumer<Finding> findings) throws IOException {
    Path path = source.path();
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new IllegalArgumentException(path + " must be a plain file, as it is read twice");
    }
    BulkFile file = new BulkFile(source);
    long bad =
        file.read(
            findings,
            (_, batch) -> {
              file.batchDigests.add(digest(batch));
              file.rows += batch.size();
              file.hasEnds |= batch.stream().anyMatch(row -> row.ends() != null);
            });
    if (bad > 0) {
      throw new IllegalArgumentException(
          "%s has %,d bad row%s, so nothing was sent".formatted(path, bad, bad == 1 ? "" : "s"));
    }
    if (file.rows == 0) {
      throw new IllegalArgumentException(path + " has no rows");
    }
    return file;
  }

  public long rows() {
    return rows;
  }

  boolean hasEnds() {
    return hasEnds;
  }

  /** Without its directory. */
  String name() {
    return String.valueOf(source.path().getFileName());
  }

  /** A rename keeps this, and a copy or a write does not. No file's name can look like it. */
  String identity() throws IOException {
    Path path = source.path();
    return Files.getAttribute(path, "unix:ino") + "/" + Files.getLastModifiedTime(path);
  }

  /** Depends on the rows and their order alone, so saving the file another way keeps it. */
  String digest() {
    return Hashing.sha256().hashString(String.join("", batchDigests), UTF_8).toString();
  }

  /** Hands over the same rows that were checked, or fails. */
  void forEachBatch(Batches batches) throws IOException {
    long[] seen = {0};
    read(
        _ -> {},
        (index, batch) -> {
          requireUnchanged(
              index < batchDigests.size() && batchDigests.get(index).equals(digest(batch)));
          seen[0] += batch.size();
          batches.take(index, batch);
        });
    requireUnchanged(seen[0] == rows);
  }

  private void requireUnchanged(boolean unchanged) throws IOException {
    if (!unchanged) {
      throw new IOException(source.path() + " changed while it was being sent");
    }
  }

  private static String digest(List<Row> batch) {
    ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
    for (Row row : batch) {
      Target target = row.target();
      String text = target.patient() + '\n' + target.app() + '\n' + target.scope() + '\n';
      bytes.write(text.getBytes(UTF_8));
      bytes.writeInt(Integer.reverseBytes(row.epoch()));
      if (row.ends() != null) {
        bytes.writeUTF(row.ends().toString());
      }
      if (row.since() != null) {
        bytes.writeLong(row.since().toEpochMilli());
      }
    }
    return Hashing.sha256().hashBytes(bytes.toByteArray()).toString();
  }

  /** Returns how many rows are bad. */
  private long read(Consumer<Finding> findings, Batches batches) throws IOException {
    RowBatcher batcher = new RowBatcher(source.rules(), findings, batches);
    try (BufferedReader text = Files.newBufferedReader(source.path(), source.encoding())) {
      text.skip(peek(text, 1).equals("\ufeff") ? 1 : 0);
      long line = 1;
      for (; line <= source.skipLines() && text.readLine() != null; line++) {
        batcher.passedOver(line, "skipped, as --skip-lines says");
      }
      if (peek(text, 256).stripLeading().startsWith("{")) {
        JsonRecords.read(text, line, source.rules(), batcher);
      } else {
        CsvRecords.read(text, line, source.rules(), batcher);
      }
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(
          ("%s is not %s text. Save it as \"CSV UTF-8\", or name its encoding, as in"
                  + " --encoding windows-1252 or --encoding UTF-16")
              .formatted(source.path(), source.encoding()),
          e);
    }
    batcher.flush();
    return batcher.bad;
  }

  /** Up to that many of the next characters, which are left to be read. */
  static String peek(BufferedReader text, int length) throws IOException {
    CharBuffer start = CharBuffer.allocate(length);
    text.mark(length + 1);
    for (int read = 0; read >= 0 && start.hasRemaining(); ) {
      read = text.read(start);
    }
    text.reset();
    return start.flip().toString();
  }
}
