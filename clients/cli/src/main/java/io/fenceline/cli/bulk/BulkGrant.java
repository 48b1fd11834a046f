package io.fenceline.cli.bulk;

import com.google.common.collect.Lists;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Granted;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Grants a file's rows. It needs no record of its progress: a grant names the epoch that it
 * expects, so a repeat changes nothing, and cannot undo a revoke that came in between.
 */
public record BulkGrant(FencelineClient client, BulkFile file, RowReport rowReport) {
  private record Result(RowStatus status, Object detail) {}

  public BulkSummary send() throws IOException {
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) -> BatchSplitter.call(rows, this::grant),
        this::count);
    return rowReport.outcome(false, null, null);
  }

  private CompletableFuture<List<Result>> grant(List<Row> rows) {
    List<Grant> grants =
        Lists.transform(rows, row -> new Grant(row.target(), row.epoch()).until(row.ends()));
    return client
        .grantBatch(grants, rowReport.reportsEachRow())
        .thenApply(granted -> results(granted, rows));
  }

  private static List<Result> results(Granted granted, List<Row> rows) {
    List<Result> results = new ArrayList<>(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      String ticket = granted.tickets().isEmpty() ? "" : granted.tickets().get(i);
      results.add(new Result(RowStatus.GRANTED, Objects.toString(ticket)));
    }
    for (var conflict : granted.conflicts()) {
      Row row = rows.get(conflict.index());
      boolean over = row.ends() != null && row.epoch() == conflict.epoch();
      results.set(
          conflict.index(),
          new Result(over ? RowStatus.END_PASSED : RowStatus.OTHER_EPOCH, conflict.epoch()));
    }
    return results;
  }

  private void count(List<Row> rows, List<Result> results) throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      rowReport.add(rows.get(i), results.get(i).status(), results.get(i).detail());
    }
  }

  public BulkSummary dryRun() throws IOException {
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) -> BatchSplitter.call(Lists.transform(rows, Row::target), client::lookUpBatch),
        this::reportPreview);
    return rowReport.outcome(true, null, null);
  }

  private void reportPreview(List<Row> rows, List<GrantState> states) throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      int epoch = states.get(i).epoch();
      Row row = rows.get(i);
      boolean over = row.ends() != null && row.ends().isBefore(Instant.now());
      RowStatus inEpoch = over ? RowStatus.END_PASSED : RowStatus.WOULD_GRANT;
      rowReport.add(row, epoch == row.epoch() ? inEpoch : RowStatus.OTHER_EPOCH, epoch);
    }
  }
}
