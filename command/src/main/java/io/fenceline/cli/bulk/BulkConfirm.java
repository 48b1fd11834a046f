package io.fenceline.cli.bulk;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Recovered;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the recovered grants in an export. It needs no record of its progress: the log knows
 * which grants are confirmed, and a repeat changes nothing.
 *
 * @param exported when the export began
 */
public record BulkConfirm(
    FencelineClient client, BulkFile file, RowReport report, Instant exported, boolean dryRun) {
  public BulkSummary run() throws IOException {
    RepeatedGrants repeated = new RepeatedGrants(file);
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) ->
            BatchSplitter.call(
                rows.stream().map(row -> standing(row, repeated.grant(row).ends())).toList(),
                part -> client.confirm(part, exported, dryRun)),
        (rows, outcomes) -> {
          for (int i = 0; i < rows.size(); i++) {
            report.add(rows.get(i), status(outcomes.get(i)), "");
          }
        });
    return report.outcome(dryRun, null, null);
  }

  /**
   * A period that is over says nothing of a later one, which may have followed a break. If the last
   * one is over too, the export's own time ends a grant that an earlier run has confirmed.
   */
  private Recovered.Standing standing(Row row, @Nullable Instant latestEnd) {
    Target target = row.target();
    Instant ends = row.isOver(exported) ? row.ends() : latestEnd;
    if (latestEnd != null && latestEnd.isBefore(exported)) {
      ends = exported;
    }
    return new Recovered.Standing(
        target.patient(), target.app(), target.scope(), sinceEpoch(row.since()), sinceEpoch(ends));
  }

  private static @Nullable Instant sinceEpoch(@Nullable Instant time) {
    return time != null && time.isBefore(Instant.EPOCH) ? Instant.EPOCH : time;
  }

  private RowStatus status(Recovered.Outcome outcome) {
    return switch (outcome) {
      case CONFIRMED -> dryRun ? RowStatus.WOULD_CONFIRM : RowStatus.CONFIRMED;
      case CONFIRMED_EARLIER -> RowStatus.CONFIRMED_EARLIER;
      case NOT_RECOVERED -> RowStatus.NOT_RECOVERED;
      case TOO_RECENT -> RowStatus.TOO_RECENT;
      case END_PASSED -> RowStatus.OVER;
    };
  }
}
