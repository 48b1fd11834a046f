package io.fenceline.cli.bulk;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Granted;
import io.fenceline.client.HeldBy;
import io.fenceline.client.Hold;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Grants a file's rows. It needs no record of its progress: a grant names the epoch that it
 * expects, so a repeat changes nothing, and cannot undo a revoke that came in between. Only its
 * ends need {@link GrantedBatches}.
 */
public final class BulkGrant {
  /** The hold is one that covers the row's live grant. */
  private record Result(RowStatus status, Object detail, @Nullable HeldBy hold) {
    Result(RowStatus status, Object detail) {
      this(status, detail, null);
    }

    Result under(@Nullable HeldBy hold) {
      return new Result(status, detail, hold);
    }
  }

  /** A row is no new consent, so it closes only the kind of hold that outlives its grant. */
  private static final Set<String> CLOSED_HOLDS = Set.of(Hold.IN_DOUBT);

  private final FencelineClient client;
  private final BulkFile file;
  private final RowReport rowReport;
  private final boolean mayExtend;
  private final RepeatedGrants repeated;

  /** With {@code mayExtend}, a row's end replaces a live grant's even if it is later. */
  public BulkGrant(FencelineClient client, BulkFile file, RowReport rowReport, boolean mayExtend)
      throws IOException {
    this.client = client;
    this.file = file;
    this.rowReport = rowReport;
    this.mayExtend = mayExtend;
    repeated = new RepeatedGrants(file);
  }

  /** With {@code again}, it sets the ends that an earlier run of these rows has set, too. */
  public BulkSummary send(boolean again) throws IOException {
    BatchPipeline.run(
        file, BatchPipeline.USUAL_WINDOW, (batch, rows) -> start(batch, rows, again), this::count);
    return rowReport.outcome(false, null, null);
  }

  private CompletableFuture<List<Result>> start(long batch, List<Row> rows, boolean again) {
    if (!mayExtend && rows.stream().allMatch(row -> row.ends() == null)) {
      return start(rows);
    }
    GrantedBatches batches = new GrantedBatches(client, file.digest(), mayExtend);
    return batches
        .read(batch)
        .thenCompose(known ->
            !again && batches.isDone(known)
                ? repeat(rows)
                : start(rows).thenCompose(results -> batches.note(known).thenApply(_ -> results)));
  }

  /** Sends only the rows that are not live, as when a hold had refused them. */
  private CompletableFuture<List<Result>> repeat(List<Row> rows) {
    return BatchSplitter.call(Lists.transform(rows, Row::target), client::lookUpBatch)
        .thenCompose(states -> {
          List<Row> open =
              IntStream.range(0, rows.size())
                  .filter(i -> states.get(i).ticket() == null)
                  .mapToObj(rows::get)
                  .toList();
          return start(open)
              .thenApply(sent -> {
                Iterator<Result> next = sent.iterator();
                return Streams.zip(
                        rows.stream(),
                        states.stream(),
                        (row, state) ->
                            state.ticket() == null
                                ? next.next()
                                : asItStands(row, state).under(state.hold()))
                    .toList();
              });
        });
  }

  private Result asItStands(Row row, GrantState live) {
    Result anew = preview(row, live);
    Instant asked = repeated.grant(row).ends();
    if (anew.status() == RowStatus.OTHER_EPOCH || anew.status() == RowStatus.END_PASSED) {
      return anew;
    }
    if ((asked != null && EndDate.isBefore(asked, live.ends()))
        || (mayExtend && live.ends() != null && EndDate.isBefore(live.ends(), asked))) {
      return new Result(RowStatus.END_MOVED, Objects.toString(live.ends(), "never"));
    }
    return anew.status() == RowStatus.WOULD_GRANT
        ? new Result(RowStatus.GRANTED, Objects.toString(live.ticket()))
        : anew;
  }

  /** A row whose end has passed is not sent, since the log would end the live grant with it. */
  private CompletableFuture<List<Result>> start(List<Row> rows) {
    Instant now = Instant.now();
    List<Grant> grants =
        rows.stream().filter(row -> !row.isOver(now)).map(repeated::grant).toList();
    return call(grants, mayExtend)
        .thenApply(sent -> {
          Iterator<Result> next = sent.iterator();
          return rows.stream()
              .map(row -> row.isOver(now) ? new Result(RowStatus.END_PASSED, "") : next.next())
              .toList();
        });
  }

  private CompletableFuture<List<Result>> call(List<Grant> grants, boolean thenExtend) {
    if (grants.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<Result>> first =
        BatchSplitter.call(
            grants,
            part ->
                client
                    .grantBatch(part, rowReport.reportsEachRow(), CLOSED_HOLDS)
                    .thenApply(granted -> results(granted, part)));
    return thenExtend ? first.thenCompose(results -> extend(grants, results)) : first;
  }

  private CompletableFuture<List<Result>> extend(List<Grant> grants, List<Result> results) {
    List<Grant> later = new ArrayList<>();
    for (int i = 0; i < grants.size(); i++) {
      if (results.get(i).status() == RowStatus.ENDS_EARLIER) {
        later.add(grants.get(i).extending((Instant) results.get(i).detail()));
      }
    }
    return call(later, false)
        .thenApply(extended -> {
          Iterator<Result> next = extended.iterator();
          return results.stream()
              .map(result -> result.status() == RowStatus.ENDS_EARLIER ? next.next() : result)
              .toList();
        });
  }

  private static List<Result> results(Granted granted, List<Grant> grants) {
    List<Result> results = new ArrayList<>(grants.size());
    for (int i = 0; i < grants.size(); i++) {
      String ticket = granted.tickets().isEmpty() ? "" : granted.tickets().get(i);
      results.add(new Result(RowStatus.GRANTED, Objects.toString(ticket)));
    }
    for (Granted.End end : granted.ends()) {
      if (EndDate.isBefore(end.ends(), grants.get(end.index()).ends())) {
        results.set(end.index(), new Result(RowStatus.ENDS_EARLIER, end.ends()));
      }
    }
    for (Granted.Held held : granted.held()) {
      results.set(held.index(), results.get(held.index()).under(held.hold()));
    }
    for (var conflict : granted.conflicts()) {
      Grant grant = grants.get(conflict.index());
      boolean over = grant.ends() != null && grant.epoch() == conflict.epoch();
      results.set(
          conflict.index(),
          conflict.hold() != null && grant.epoch() == conflict.epoch()
              ? new Result(RowStatus.HELD, conflict.hold().describe())
              : new Result(over ? RowStatus.END_PASSED : RowStatus.OTHER_EPOCH, conflict.epoch()));
    }
    return results;
  }

  private void count(List<Row> rows, List<Result> results) throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      rowReport.add(rows.get(i), results.get(i).status(), results.get(i).detail());
      HeldBy hold = results.get(i).hold();
      if (hold != null) {
        rowReport.pointOut(rows.get(i), RowStatus.TICKET_HELD, hold.describe());
      }
    }
  }

  public BulkSummary dryRun() throws IOException {
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) -> BatchSplitter.call(Lists.transform(rows, Row::target), client::lookUpBatch),
        (rows, states) ->
            count(
                rows,
                Streams.zip(
                        rows.stream(),
                        states.stream(),
                        (row, state) ->
                            preview(row, state)
                                .under(
                                    state.ticket() != null && state.epoch() == row.epoch()
                                        ? state.hold()
                                        : null))
                    .toList()));
    return rowReport.outcome(true, null, null);
  }

  private Result preview(Row row, GrantState state) {
    Instant asked = repeated.grant(row).ends();
    Instant present = state.ends();
    if (row.isOver(Instant.now())) {
      return new Result(RowStatus.END_PASSED, "");
    } else if (state.epoch() != row.epoch()) {
      return new Result(RowStatus.OTHER_EPOCH, state.epoch());
    } else if (state.hold() != null && state.ticket() == null) {
      return new Result(RowStatus.HELD, state.hold().describe());
    } else if (present != null && !mayExtend && EndDate.isBefore(present, asked)) {
      return new Result(RowStatus.ENDS_EARLIER, present);
    } else if (state.ticket() != null && asked != null && EndDate.isBefore(asked, present)) {
      return new Result(RowStatus.WOULD_SHORTEN, asked);
    }
    return new Result(RowStatus.WOULD_GRANT, state.epoch());
  }
}
