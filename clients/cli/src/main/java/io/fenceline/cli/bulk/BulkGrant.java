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
public record BulkGrant(FencelineClient client, BulkFile file, Tally tally) {
  private record Result(Fate fate, Object detail) {}

  public Outcome send() throws IOException {
    Pipeline.run(
        file, Pipeline.USUAL_WINDOW, (_, rows) -> Halves.call(rows, this::grant), this::count);
    return tally.outcome(false, null, null);
  }

  private CompletableFuture<List<Result>> grant(List<Row> rows) {
    List<Grant> grants =
        Lists.transform(rows, row -> new Grant(row.target(), row.epoch()).until(row.ends()));
    return client
        .grantBatch(grants, tally.reportsEachRow())
        .thenApply(granted -> results(granted, rows));
  }

  private static List<Result> results(Granted granted, List<Row> rows) {
    List<Result> results = new ArrayList<>(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      String ticket = granted.tickets().isEmpty() ? "" : granted.tickets().get(i);
      results.add(new Result(Fate.GRANTED, Objects.toString(ticket)));
    }
    for (var conflict : granted.conflicts()) {
      Row row = rows.get(conflict.index());
      boolean over = row.ends() != null && row.epoch() == conflict.epoch();
      results.set(
          conflict.index(),
          new Result(over ? Fate.END_PASSED : Fate.OTHER_EPOCH, conflict.epoch()));
    }
    return results;
  }

  private void count(List<Row> rows, List<Result> results) throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      tally.add(rows.get(i), results.get(i).fate(), results.get(i).detail());
    }
  }

  public Outcome rehearse() throws IOException {
    Pipeline.run(
        file,
        Pipeline.USUAL_WINDOW,
        (_, rows) -> Halves.call(Lists.transform(rows, Row::target), client::lookUpBatch),
        this::foresee);
    return tally.outcome(true, null, null);
  }

  private void foresee(List<Row> rows, List<GrantState> states) throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      int epoch = states.get(i).epoch();
      Row row = rows.get(i);
      boolean over = row.ends() != null && row.ends().isBefore(Instant.now());
      Fate inEpoch = over ? Fate.END_PASSED : Fate.WOULD_GRANT;
      tally.add(row, epoch == row.epoch() ? inEpoch : Fate.OTHER_EPOCH, epoch);
    }
  }
}
