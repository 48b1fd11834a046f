package io.fenceline.cli.bulk;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.fenceline.cli.bulk.GrantedBatches.Batch;
import io.fenceline.cli.bulk.GrantedBatches.Owed;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Granted;
import io.fenceline.client.HeldBy;
import io.fenceline.client.Hold;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Grants a file's rows. It needs no record of its progress: a grant names the epoch that it
 * expects, so a repeat changes nothing, and cannot undo a revoke that came in between. Only its
 * ends need {@link GrantedBatches}, and having none counts as one.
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

  /** A row is no new consent, so it closes no hold on a live grant. */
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
    GrantedBatches batches = new GrantedBatches(client, file.digest());
    return batches
        .read(batch)
        .thenCompose(known ->
            BatchSplitter.call(Lists.transform(rows, Row::target), client::lookUpBatch)
                .thenCompose(states -> start(rows, states, batches, again ? known.anew() : known)));
  }

  private CompletableFuture<List<Result>> start(
      List<Row> rows, List<GrantState> states, GrantedBatches batches, Batch known) {
    if (known.isInDoubt(states)) {
      return send(rows, states, Owed.none(), UUID.randomUUID().toString());
    }
    Owed owed = known.owed();
    return batches
        .begin(known, states)
        .thenCompose(begun ->
            send(rows, states, owed, begun.key())
                .thenCompose(
                    results -> batches.finish(begun, left(owed, results)).thenApply(_ -> results)));
  }

  /** A row keeps the end with which it was first named, since any other is newer than the file. */
  private static Owed left(Owed before, List<Result> results) {
    BitSet held = new BitSet();
    Map<Integer, Instant> named = new HashMap<>(before.named());
    for (int i = 0; i < results.size(); i++) {
      Result result = results.get(i);
      if (result.status() == RowStatus.HELD || result.status() == RowStatus.NO_ROOM) {
        held.set(i, before.isNew(i));
      } else if (result.status() != RowStatus.ENDS_EARLIER) {
        named.remove(i);
      } else if (before.isNew(i)) {
        named.put(i, (Instant) result.detail());
      }
    }
    return new Owed(false, held, named);
  }

  /** Sends the rows that are not live, and those of the others whose ends are still owed. */
  private CompletableFuture<List<Result>> send(
      List<Row> rows, List<GrantState> states, Owed owed, String key) {
    IntPredicate isSent =
        i ->
            owed.isNew(i)
                || states.get(i).ticket() == null
                || (wouldExtend(rows.get(i), states.get(i))
                    && owed.mayReplace(i, states.get(i).ends()));
    return start(IntStream.range(0, rows.size()).filter(isSent).mapToObj(rows::get).toList(), key)
        .thenApply(sent -> {
          Iterator<Result> next = sent.iterator();
          return IntStream.range(0, rows.size())
              .mapToObj(i ->
                  isSent.test(i)
                      ? next.next()
                      : asItStands(rows.get(i), states.get(i)).under(states.get(i).hold()))
              .toList();
        })
        .thenCompose(results -> extend(rows, results, owed, key));
  }

  private boolean wouldExtend(Row row, GrantState live) {
    return mayExtend
        && live.ends() != null
        && EndDate.isBefore(live.ends(), repeated.grant(row).ends());
  }

  private Result asItStands(Row row, GrantState live) {
    Result anew = preview(row, live);
    Instant asked = repeated.grant(row).ends();
    if (anew.status() == RowStatus.OTHER_EPOCH || anew.status() == RowStatus.END_PASSED) {
      return anew;
    }
    if ((asked != null && EndDate.isBefore(asked, live.ends())) || wouldExtend(row, live)) {
      return new Result(RowStatus.END_MOVED, Objects.toString(live.ends(), "never"));
    }
    return anew.status() == RowStatus.WOULD_GRANT
        ? new Result(RowStatus.GRANTED, Objects.toString(live.ticket()))
        : anew;
  }

  /** A row whose end has passed is not sent, since the log would end the live grant with it. */
  private CompletableFuture<List<Result>> start(List<Row> rows, String key) {
    Instant now = Instant.now();
    List<Grant> grants =
        rows.stream().filter(row -> !row.isOver(now)).map(repeated::grant).toList();
    return call(grants, key)
        .thenApply(sent -> {
          Iterator<Result> next = sent.iterator();
          return rows.stream()
              .map(row -> row.isOver(now) ? new Result(RowStatus.END_PASSED, "") : next.next())
              .toList();
        });
  }

  private CompletableFuture<List<Result>> call(List<Grant> grants, String key) {
    if (grants.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return BatchSplitter.call(
        grants,
        part ->
            grant(part, key)
                .exceptionallyCompose(failure ->
                    failure.getCause() instanceof FencelineException refusal
                            && refusal.problem().lacksRoom()
                        ? onlyLive(
                            part, key, new Result(RowStatus.NO_ROOM, refusal.problem().detail()))
                        : CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<List<Result>> grant(List<Grant> grants, String key) {
    return client
        .grantBatch(grants, rowReport.reportsEachRow(), CLOSED_HOLDS, key)
        .thenCompose(granted -> pastStaleHolds(granted, grants));
  }

  /** A log that has no room for new grants still moves ends, so the file must go on. */
  private CompletableFuture<List<Result>> onlyLive(List<Grant> grants, String key, Result refused) {
    List<Result> results = new ArrayList<>(Collections.nCopies(grants.size(), refused));
    return client
        .lookUpBatch(Lists.transform(grants, Grant::target))
        .thenCompose(states -> {
          List<Integer> live =
              IntStream.range(0, grants.size())
                  .filter(i ->
                      states.get(i).ticket() != null
                          && states.get(i).epoch() == grants.get(i).epoch())
                  .boxed()
                  .toList();
          return live.isEmpty()
              ? CompletableFuture.completedFuture(results)
              : grant(Lists.transform(live, grants::get), key)
                  .thenApply(sent -> {
                    Streams.forEachPair(live.stream(), sent.stream(), results::set);
                    return results;
                  });
        });
  }

  /** An unconfirmed grant has its ticket, so such a hold refuses a row only once it has ended. */
  private CompletableFuture<List<Result>> pastStaleHolds(Granted first, List<Grant> grants) {
    List<Result> results = results(first, grants);
    List<Integer> places =
        first.conflicts().stream()
            .filter(
                one -> one.hold() != null && one.hold().caseReference().equals(Hold.UNCONFIRMED))
            .map(Granted.Conflict::index)
            .filter(i -> results.get(i).status() == RowStatus.HELD)
            .toList();
    if (places.isEmpty()) {
      return CompletableFuture.completedFuture(results);
    }
    List<Grant> again = Lists.transform(places, grants::get);
    return client
        .grantBatch(again, rowReport.reportsEachRow(), Set.of(Hold.IN_DOUBT, Hold.UNCONFIRMED))
        .thenApply(second -> {
          Streams.forEachPair(places.stream(), results(second, again).stream(), results::set);
          return results;
        });
  }

  /** It goes by the ends in the log's answer, since one may have moved after the lookup. */
  private CompletableFuture<List<Result>> extend(
      List<Row> rows, List<Result> results, Owed owed, String key) {
    Map<Integer, Grant> later = new LinkedHashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      if (mayExtend
          && results.get(i).status() == RowStatus.ENDS_EARLIER
          && results.get(i).detail() instanceof Instant end
          && owed.mayReplace(i, end)) {
        later.put(i, repeated.grant(rows.get(i)).extending(end));
      }
    }
    return call(List.copyOf(later.values()), key)
        .thenApply(extended -> {
          List<Result> all = new ArrayList<>(results);
          Streams.forEachPair(later.keySet().stream(), extended.stream(), all::set);
          return all;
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
