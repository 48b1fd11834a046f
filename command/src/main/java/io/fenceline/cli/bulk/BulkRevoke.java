package io.fenceline.cli.bulk;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.fenceline.base.Texts;
import io.fenceline.cli.bulk.SentBatches.Fate;
import io.fenceline.cli.bulk.SentBatches.Turn;
import io.fenceline.client.Accepted;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.LiveAgain;
import io.fenceline.client.Problem;
import io.fenceline.client.Revocation;
import io.fenceline.client.Summary;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Revokes a file's rows, each once however often the run is resumed or repeated. A row from an
 * earlier run counts as revoked only if it still is.
 */
public final class BulkRevoke {
  /**
   * A silent host keeps receipts open for a whole lease, and later rows should not wait for that to
   * be accepted. The client's own queue of bulk requests is the limit beyond this.
   */
  private static final int WINDOW = 16;

  private final FencelineClient client;
  private final BulkFile file;
  private final RowReport rowReport;

  private final List<BulkSummary.Ids> ids = new ArrayList<>();
  private long ended;
  private long fromEarlierRun;
  private Instant lastStale = Instant.EPOCH;
  private int mostComponents;
  private int mostFenced;
  private int mostAbsent;

  /** One request's complete receipts, and the places of its rows that are granted again. */
  private record Done(List<Row> rows, Summary summary, Set<Integer> liveAgain) {}

  private record Uncovered(Row row, RowStatus status, int liveGrants) {}

  public BulkRevoke(FencelineClient client, BulkFile file, RowReport rowReport) {
    this.client = client;
    this.file = file;
    this.rowReport = rowReport;
  }

  public BulkSummary send(ProgressFile progress, SentBatches sent) throws IOException {
    refuseACopy(progress, sent);
    BatchPipeline.run(
        file,
        WINDOW,
        (batch, rows) -> start("" + batch, rows, progress, sent),
        (_, parts) -> {
          for (Done part : parts) {
            count(part);
          }
        });
    pointOutNearMisses(false);
    return rowReport.outcome(
        false,
        ended,
        new BulkSummary.Receipts(
            ids, fromEarlierRun, lastStale.toString(), mostComponents, mostFenced, mostAbsent));
  }

  /**
   * A copy of a finished file must not end the consents that were given since, and a new list of
   * the same rows must. Only the operator knows which this is, so where it matters they must say.
   */
  private void refuseACopy(ProgressFile progress, SentBatches sent) throws IOException {
    try {
      long live = sent.mayBeACopy() ? countLiveRows() : 0;
      if (live > 0) {
        throw new IllegalStateException(
            ("NOTHING WAS REVOKED: a file of another name has sent these very rows before, and %d of them cover live grants now."
                    + " If this is a new withdrawal, add --again. If it is a copy, give it its first name, which ends no consent that was given since")
                .formatted(live));
      }
    } catch (FencelineException | IllegalStateException nothingSent) {
      progress.discardIfUnused();
      // Either of two roles may write records, so the log's own words would suggest the wrong one.
      if (nothingSent instanceof FencelineException refusal
          && refusal.problem().is(Problem.Kind.FORBIDDEN)) {
        throw Problem.Kind.FORBIDDEN.because(
            "a file of revokes needs the role revoke; " + refusal.getMessage());
      }
      throw nothingSent;
    }
  }

  private long countLiveRows() throws IOException {
    LongAdder live = new LongAdder();
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) -> Coverage.of(client, targets(rows)),
        (_, coverages) -> live.add(placesOfLive(coverages).size()));
    return live.sum();
  }

  private CompletableFuture<List<Done>> start(
      String batch, List<Row> rows, ProgressFile progress, SentBatches sent) throws IOException {
    OptionalLong earlier = progress.firstReceipt(batch);
    if (earlier.isPresent()) {
      return fromEarlierRun(earlier.getAsLong(), rows);
    }
    if (!progress.isSplit(batch)) {
      Turn turn = begin(batch, rows, progress, sent);
      if (turn.entry().fate() == Fate.ACCEPTED) {
        return fromEarlierRun(turn.entry().receipt(), rows);
      }
      Revocation<Accepted> revocation =
          turn.entry().fate() == Fate.SPLIT ? null : revoke(turn, rows, progress, sent);
      if (revocation != null) {
        return follow(revocation, rows).thenApply(List::of);
      }
    }
    return start(batch + "a", BatchSplitter.first(rows), progress, sent)
        .thenCombine(
            start(batch + "b", BatchSplitter.second(rows), progress, sent), BatchSplitter::join);
  }

  private static Turn begin(String batch, List<Row> rows, ProgressFile progress, SentBatches sent)
      throws IOException {
    try {
      return sent.begin(batch, targets(rows));
    } catch (FencelineException nothingSent) {
      progress.discardIfUnused();
      throw nothingSent;
    }
  }

  private CompletableFuture<List<Done>> fromEarlierRun(long firstReceipt, List<Row> rows) {
    fromEarlierRun += rows.size();
    return recall(firstReceipt, rows).thenApply(List::of);
  }

  /** Returns once the batch is accepted, or with null if it must be sent in halves. */
  private @Nullable Revocation<Accepted> revoke(
      Turn turn, List<Row> rows, ProgressFile progress, SentBatches sent) throws IOException {
    Revocation<Accepted> revocation = sent.send(turn, targets(rows));
    long first;
    try {
      first = FencelineClient.await(revocation.accepted()).first();
    } catch (FencelineException refusal) {
      if (BatchSplitter.shouldSplit(rows, refusal)) {
        sent.split(turn);
        progress.split(turn.batch());
        return null;
      }
      // Any other answer leaves it open whether the batch took effect.
      if (refusal.problem().status() < 500) {
        progress.discardIfUnused();
        sent.refused(turn);
      }
      throw refusal;
    }
    sent.accepted(turn, first);
    progress.accepted(turn.batch(), first);
    return revocation;
  }

  private CompletableFuture<Done> follow(Revocation<Accepted> revocation, List<Row> rows) {
    Accepted accepted = FencelineClient.await(revocation.accepted());
    if (accepted.repeated()) {
      fromEarlierRun += rows.size();
    }
    if (accepted.liveAgainChecked() != null) {
      return recall(accepted.first(), rows);
    }
    Set<Integer> liveAgain = accepted.liveAgain().stream().map(LiveAgain::index).collect(toSet());
    return revocation
        .complete()
        .thenCompose(done -> client.summary(done.first(), done.last()))
        .thenApply(summary -> new Done(rows, summary, liveAgain));
  }

  private CompletableFuture<Done> recall(long firstReceipt, List<Row> rows) {
    return client
        .completion(firstReceipt, firstReceipt + rows.size() - 1)
        .thenCompose(done -> client.summary(done.first(), done.last()))
        .thenCombine(
            Coverage.of(client, targets(rows)),
            (summary, now) -> new Done(rows, summary, placesOfLive(now)));
  }

  private static Set<Integer> placesOfLive(List<Coverage> coverages) {
    return IntStream.range(0, coverages.size())
        .filter(i -> coverages.get(i).liveGrants() > 0)
        .boxed()
        .collect(toSet());
  }

  private void count(Done done) throws IOException {
    Summary summary = done.summary();
    Set<Long> unknown = Set.copyOf(summary.unknown());
    Set<Long> endedNothing = Set.copyOf(summary.endedNothing());
    for (int i = 0; i < done.rows().size(); i++) {
      long id = summary.first() + i;
      RowStatus status =
          endedNothing.contains(id) ? missed(!unknown.contains(id)) : RowStatus.REVOKED;
      rowReport.add(
          done.rows().get(i), done.liveAgain().contains(i) ? RowStatus.GRANTED_AGAIN : status, id);
    }
    ended += summary.ended();
    boolean adjoins = !ids.isEmpty() && ids.getLast().last() + 1 == summary.first();
    ids.add(
        new BulkSummary.Ids(adjoins ? ids.removeLast().first() : summary.first(), summary.last()));
    Instant stale = Instant.parse(summary.lastStale());
    lastStale = stale.isAfter(lastStale) ? stale : lastStale;
    mostComponents = Math.max(mostComponents, summary.mostComponents());
    mostAbsent = Math.max(mostAbsent, summary.mostAbsent());
    mostFenced = Math.max(mostFenced, summary.mostFenced());
  }

  private static RowStatus missed(boolean known) {
    return known ? RowStatus.NOT_GRANTED_NOW : RowStatus.UNKNOWN;
  }

  public BulkSummary dryRun() throws IOException {
    Set<HashCode> counted = new HashSet<>();
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) -> Coverage.of(client, targets(rows)),
        (rows, coverages) -> reportPreview(rows, coverages, counted));
    pointOutNearMisses(true);
    return rowReport.outcome(true, ended, null);
  }

  /**
   * The log previews each batch alone, so it counts a row again that an earlier batch has. Only a
   * digest of each counted row is kept, as a file may have millions.
   */
  private void reportPreview(List<Row> rows, List<Coverage> coverages, Set<HashCode> counted)
      throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      Coverage coverage = coverages.get(i);
      boolean ends = coverage.liveGrants() > 0 && counted.add(digest(rows.get(i).target()));
      int grants = ends ? coverage.liveGrants() : 0;
      rowReport.add(rows.get(i), ends ? RowStatus.WOULD_REVOKE : missed(coverage.known()), grants);
      ended += grants;
    }
  }

  private static HashCode digest(Target target) {
    return Hashing.sha256().hashBytes(ApiProtocol.encode(canonical(target)));
  }

  /** As the log spells it, whatever the order of its scope's words. */
  static Target canonical(Target target) {
    return new Target(
        Texts.canonical(target.patient()),
        Texts.canonical(target.app()),
        Texts.canonicalScope(target.scope()));
  }

  /** Comes last, so that it holds up no revoke, and a file that has both spellings is in order. */
  private void pointOutNearMisses(boolean dryRun) throws IOException {
    Map<Target, Uncovered> live = new LinkedHashMap<>();
    BatchPipeline.run(
        file,
        BatchPipeline.USUAL_WINDOW,
        (_, rows) -> findOtherSpellings(rows).thenCombine(findOverlaps(rows), BatchSplitter::join),
        (_, found) ->
            found.forEach(each -> live.putIfAbsent(canonical(each.row().target()), each)));
    if (dryRun && !live.isEmpty()) {
      file.forEachBatch((_, rows) -> rows.forEach(row -> live.remove(canonical(row.target()))));
    }
    for (Uncovered each : live.values()) {
      rowReport.pointOut(each.row(), each.status(), each.liveGrants());
    }
  }

  private CompletableFuture<List<Uncovered>> findOverlaps(List<Row> rows) {
    return OverlappingScopes.beside(client, rows)
        .thenApply(live ->
            Lists.transform(live, row -> new Uncovered(row, RowStatus.OVERLAPPING_SCOPE, 1)));
  }

  private CompletableFuture<List<Uncovered>> findOtherSpellings(List<Row> rows) {
    List<Row> others = new ArrayList<>();
    for (Row row : rows) {
      OtherSpelling.of(row.target())
          .ifPresent(other -> others.add(new Row(row.line(), other, 0, null)));
    }
    return Coverage.of(client, targets(others))
        .thenApply(now ->
            placesOfLive(now).stream()
                .sorted()
                .map(i ->
                    new Uncovered(others.get(i), RowStatus.OTHER_SPELLING, now.get(i).liveGrants()))
                .toList());
  }

  private static List<Target> targets(List<Row> rows) {
    return Lists.transform(rows, Row::target);
  }
}
