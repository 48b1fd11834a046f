package io.fenceline.cli.bulk;

import com.google.common.collect.Lists;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Granted;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Grants a file's rows. It needs no record of its progress: a grant names the epoch that it
 * expects, so a repeat changes nothing, and cannot undo a revoke that came in between.
 */
public record BulkGrant(FencelineClient client, BulkFile file, Tally tally) {
  public Outcome send() throws IOException {
    Pipeline.run(
        file,
        Pipeline.USUAL_WINDOW,
        (_, rows) ->
            client.grantBatch(
                Lists.transform(rows, row -> new Grant(row.target(), row.epoch())),
                tally.reportsEachRow()),
        this::count);
    return tally.outcome(false, null);
  }

  private void count(List<Row> rows, Granted granted) throws IOException {
    Map<Integer, Integer> epochs = new HashMap<>();
    granted.conflicts().forEach(conflict -> epochs.put(conflict.index(), conflict.epoch()));
    for (int i = 0; i < rows.size(); i++) {
      Integer epoch = epochs.get(i);
      if (epoch != null) {
        tally.add(rows.get(i), Fate.OTHER_EPOCH, epoch);
      } else {
        String ticket = granted.tickets().isEmpty() ? "" : granted.tickets().get(i);
        tally.add(rows.get(i), Fate.GRANTED, Objects.toString(ticket));
      }
    }
  }

  public Outcome rehearse() throws IOException {
    Pipeline.run(
        file,
        Pipeline.USUAL_WINDOW,
        (_, rows) -> client.lookUpBatch(Lists.transform(rows, Row::target)),
        this::foresee);
    return tally.outcome(true, null);
  }

  private void foresee(List<Row> rows, List<GrantState> states) throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      int epoch = states.get(i).epoch();
      Row row = rows.get(i);
      tally.add(row, epoch == row.epoch() ? Fate.WOULD_GRANT : Fate.OTHER_EPOCH, epoch);
    }
  }
}
