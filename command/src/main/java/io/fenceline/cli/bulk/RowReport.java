package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.receipt.Target;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/** Accounts for every row: counts it, reports it, and keeps a person informed meanwhile. */
public final class RowReport implements AutoCloseable {
  private static final long PROGRESS_EVERY_NANOS = 1_000_000_000;
  private static final int ROWS_NAMED = 50;

  private final long total;
  private final Consumer<Object> notes;
  private final @Nullable CSVPrinter report;
  private final Map<RowStatus, Long> counts = new EnumMap<>(RowStatus.class);
  private long done;
  private long lastProgressNanos = System.nanoTime();

  public RowReport(long total, @Nullable Path reportFile, Consumer<Object> notes)
      throws IOException {
    this.total = total;
    this.notes = notes;
    CSVFormat format =
        CSVFormat.RFC4180
            .builder()
            .setHeader("line", "patient", "app", "scope", "result", "detail")
            .get();
    report = reportFile == null ? null : format.print(open(reportFile));
  }

  /** It is emptied only once no other run can be writing it. */
  private static Writer open(Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      return Files.newBufferedWriter(path);
    }
    FileChannel channel = FileChannel.open(path, CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IllegalStateException("another run is under way: it is writing " + path);
    }
    return new BufferedWriter(Channels.newWriter(channel.truncate(0), UTF_8));
  }

  boolean reportsEachRow() {
    return report != null;
  }

  /**
   * Accounts for a row.
   *
   * @param detail a receipt's id, a ticket, the current epoch, an end, or a count of grants
   */
  void add(Row row, RowStatus status, Object detail) throws IOException {
    pointOut(row, status, detail);
    if (++done % BulkFile.BATCH_ROWS == 0) {
      showProgress(System.nanoTime());
    }
  }

  /** As {@link #add}, for something more about a row that has been accounted for. */
  void pointOut(Row row, RowStatus status, Object detail) throws IOException {
    counts.merge(status, 1L, Long::sum);
    if (report != null) {
      Target target = row.target();
      report.printRecord(
          row.line(), target.patient(), target.app(), target.scope(), status, detail);
    }
    // The limit is for each status, so that a common one does not hide a rare one.
    long seen = counts.getOrDefault(status, 0L);
    if (status.needsAttention && seen <= ROWS_NAMED) {
      notes.accept(new Finding(row.line(), status.explain(row, detail)));
    } else if (status.needsAttention && seen == ROWS_NAMED + 1) {
      notes.accept("There are more such rows; --report FILE lists every one.");
    }
  }

  private void showProgress(long nowNanos) {
    if (nowNanos - lastProgressNanos >= PROGRESS_EVERY_NANOS) {
      lastProgressNanos = nowNanos;
      notes.accept("%,d of %,d rows (%d%%)".formatted(done, total, 100 * done / total));
    }
  }

  BulkSummary outcome(
      boolean dryRun, @Nullable Long ended, BulkSummary.@Nullable Receipts receipts) {
    return new BulkSummary(dryRun, done, counts, ended, receipts);
  }

  @Override
  public void close() throws IOException {
    if (report != null) {
      report.close();
    }
  }
}
