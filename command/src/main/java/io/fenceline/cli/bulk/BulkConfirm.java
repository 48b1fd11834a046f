package io.fenceline.cli.bulk;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Recovered;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the recovered grants in an export. It needs no record of its progress: the log knows
 * which grants are confirmed, and a repeat changes nothing.
 *
 * @param exported when the export began
 */
public record BulkConfirm(
    FencelineClient client, BulkFile file, RowReport report, Instant exported, boolean dryRun) {
  /**
   * What a run did.
   *
   * @param contradicted grants that were confirmed earlier, with the time at which this export
   *     shows a break. There is a map for each gap, which holds for grants carried over that gap.
   * @param doubtedEnds grants that keep a later end than this export's, with the export's
   */
  public record Result(
      BulkSummary summary,
      List<Map<Target, Instant>> contradicted,
      Map<Target, Instant> doubtedEnds) {}

  /**
   * A grant that has stood only since one of these times had a break that the log may have lost.
   *
   * @param doubtful one for each gap, with the latest last
   */
  public Result run(List<Range<Instant>> doubtful) throws IOException {
    List<Map<Target, Instant>> contradicted =
        doubtful.stream().<Map<Target, Instant>>map(_ -> new LinkedHashMap<>()).toList();
    Map<Target, Instant> doubtedEnds = new LinkedHashMap<>();
    RepeatedGrants repeated = new RepeatedGrants(file);
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) ->
            BatchSplitter.call(
                rows.stream()
                    .map(row ->
                        standing(
                            row, repeated.grant(row).ends(), doubtful.getLast().lowerEndpoint()))
                    .toList(),
                part -> client.confirm(part, exported, dryRun)),
        (rows, outcomes) -> {
          for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            report.add(row, status(outcomes.get(i)), "");
            boolean inDoubt = outcomes.get(i) == Recovered.Outcome.END_IN_DOUBT;
            if (inDoubt) {
              doubtedEnds.put(
                  row.canonicalTarget(),
                  Objects.requireNonNullElse(repeated.grant(row).ends(), exported));
            }
            boolean earlier = inDoubt || outcomes.get(i) == Recovered.Outcome.CONFIRMED_EARLIER;
            for (int gap = 0; earlier && gap < doubtful.size(); gap++) {
              Instant breaks =
                  breakOf(row, repeated.grant(row).ends(), doubtful.subList(gap, doubtful.size()));
              if (breaks != null) {
                contradicted.get(gap).put(row.canonicalTarget(), breaks);
              }
            }
          }
        });
    for (int gap = 0; gap < doubtful.size(); gap++) {
      if (!contradicted.get(gap).isEmpty()) {
        forEachStanding(doubtful.get(gap).lowerEndpoint(), contradicted.get(gap)::remove);
      }
    }
    return new Result(report.outcome(dryRun, null, null), contradicted, doubtedEnds);
  }

  /**
   * The grants that a run would confirm with an end well before the export's, each as a request
   * that extends it. Less than a day may only be how the export writes its dates.
   */
  public List<Grant> lostExtensions(Instant gap) throws IOException {
    if (!file.hasEnds()) {
      return List.of();
    }
    RepeatedGrants repeated = new RepeatedGrants(file);
    Map<Target, Grant> found = new LinkedHashMap<>();
    file.forEachBatch((_, batch) -> {
      List<Row> rows =
          batch.stream()
              .filter(row -> !row.isOver(exported) && repeated.grant(row).ends() != null)
              .toList();
      List<GrantState> states = ask(Lists.transform(rows, Row::target), client::lookUpBatch);
      List<Recovered.Standing> standings = new ArrayList<>();
      List<Grant> later = new ArrayList<>();
      for (int i = 0; i < rows.size(); i++) {
        Row row = rows.get(i);
        Instant known = states.get(i).ends();
        Instant shown = Objects.requireNonNull(repeated.grant(row).ends());
        if (known != null && shown.isAfter(known.plus(1, ChronoUnit.DAYS))) {
          standings.add(standing(row, shown, gap));
          later.add(new Grant(row.canonicalTarget(), states.get(i).epoch(), shown, known));
        }
      }
      List<Recovered.Outcome> outcomes =
          ask(standings, part -> client.confirm(part, exported, true));
      for (int i = 0; i < later.size(); i++) {
        if (outcomes.get(i) == Recovered.Outcome.CONFIRMED) {
          found.put(later.get(i).target(), later.get(i));
        }
      }
    });
    return List.copyOf(found.values());
  }

  private static <T, R> List<R> ask(
      List<T> items, Function<List<T>, CompletableFuture<List<R>>> call) {
    return items.isEmpty() ? List.of() : FencelineClient.await(BatchSplitter.call(items, call));
  }

  /** An end before the gap may be an earlier period's, so it is a doubt and must end nothing. */
  private static @Nullable Instant breakOf(
      Row row, @Nullable Instant latestEnd, List<Range<Instant>> doubtful) {
    if (latestEnd != null && !latestEnd.isAfter(doubtful.getLast().lowerEndpoint())) {
      return latestEnd;
    }
    Instant since = row.since();
    return since != null && doubtful.stream().anyMatch(gap -> gap.contains(since)) ? since : null;
  }

  /** A grant may have several rows, and one that has stood since then is enough. */
  private void forEachStanding(Instant since, Consumer<Target> action) throws IOException {
    file.forEachBatch((_, rows) ->
        rows.stream()
            .filter(
                row -> row.since() != null && !row.since().isAfter(since) && !row.isOver(exported))
            .map(Row::canonicalTarget)
            .forEach(action));
  }

  /**
   * A period that is over says nothing of a later one, which may have followed a break. If the last
   * one has ended since the gap began, the export's own time ends a grant that is confirmed.
   */
  private Recovered.Standing standing(Row row, @Nullable Instant latestEnd, Instant gap) {
    Target target = row.target();
    Instant ends = row.isOver(exported) ? row.ends() : latestEnd;
    if (latestEnd != null && latestEnd.isBefore(exported) && latestEnd.isAfter(gap)) {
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
      case END_IN_DOUBT -> RowStatus.END_IN_DOUBT;
      case NOT_RECOVERED -> RowStatus.NOT_RECOVERED;
      case TOO_RECENT -> RowStatus.TOO_RECENT;
      case END_PASSED -> RowStatus.OVER;
    };
  }
}
