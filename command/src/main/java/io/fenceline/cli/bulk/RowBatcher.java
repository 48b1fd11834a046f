package io.fenceline.cli.bulk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks what a file format's parser finds, in order, and passes the good rows on in batches. */
final class RowBatcher {
  private final RowRules rules;
  private final Consumer<Finding> findings;
  private final BulkFile.Batches batches;
  private List<Row> batch = new ArrayList<>();
  private int index;
  long bad;

  RowBatcher(RowRules rules, Consumer<Finding> findings, BulkFile.Batches batches) {
    this.rules = rules;
    this.findings = findings;
    this.batches = batches;
  }

  /**
   * A row.
   *
   * @param unknown the headings, not understood, under which it holds something
   */
  void found(long line, Map<Column, String> cells, List<String> unknown, TextMark mark)
      throws IOException {
    try {
      batch.add(rules.read(line, cells, unknown, mark));
    } catch (IllegalArgumentException e) {
      bad(line, String.valueOf(e.getMessage()));
    }
    if (batch.size() == BulkFile.BATCH_ROWS) {
      flush();
    }
  }

  void bad(long line, String why) {
    bad++;
    findings.accept(new Finding(line, why));
  }

  /** Text that is not read, such as a title or a column of notes. */
  void passedOver(long line, String why) {
    findings.accept(new Finding(line, why));
  }

  void flush() throws IOException {
    if (!batch.isEmpty()) {
      batches.take(index++, batch);
      batch = new ArrayList<>();
    }
  }
}
