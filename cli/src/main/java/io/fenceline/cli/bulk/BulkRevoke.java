package io.fenceline.cli.bulk;

import com.google.common.collect.Lists;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.client.Summary;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Revokes a file's rows, each once however often the run is resumed. A row from before an
 * interruption counts as revoked only if it still is.
 */
public final class BulkRevoke {
  /**
   * A silent host keeps receipts open for a whole lease, and later rows should not wait for that to
   * be accepted. The client's own queue of bulk requests is the limit beyond this.
   */
  private static final int WINDOW = 16;

  private final FencelineClient client;
  private final BulkFile file;
  private final Tally tally;

  private final List<Outcome.Ids> ids = new ArrayList<>();
  private long fromEarlierRun;
  private Instant lastStale = Instant.EPOCH;
  private int mostComponents;
  private int mostFenced;

  /** A batch's complete receipts, and for one from an earlier attempt its rows' standing now. */
  private record Done(Summary summary, @Nullable List<Standing> standings) {}

  public BulkRevoke(FencelineClient client, BulkFile file, Tally tally) {
    this.client = client;
    this.file = file;
    this.tally = tally;
  }

  /** Tells clusters apart in a progress file, including a restored one from its original. */
  public String clusterName() {
    return FencelineClient.await(client.status()).cluster();
  }

  public Outcome send(Progress progress) throws IOException {
    Pipeline.run(file, WINDOW, (batch, rows) -> start(batch, rows, progress), this::count);
    return tally.outcome(
        false,
        new Outcome.Receipts(
            ids, fromEarlierRun, lastStale.toString(), mostComponents, mostFenced));
  }

  private CompletableFuture<Done> start(int batch, List<Row> rows, Progress progress)
      throws IOException {
    OptionalLong earlier = progress.firstReceipt(batch);
    if (earlier.isPresent()) {
      return recall(earlier.getAsLong(), rows);
    }
    Revocation<Accepted> revocation =
        client.revokeBatch(targets(rows), progress.idempotencyKey(batch));
    Accepted accepted = FencelineClient.await(revocation.accepted());
    progress.accepted(batch, accepted.first());
    if (accepted.repeated() && progress.isResumed()) {
      return recall(accepted.first(), rows);
    }
    return revocation
        .complete()
        .thenCompose(done -> client.summary(done.first(), done.last()))
        .thenApply(summary -> new Done(summary, null));
  }

  private CompletableFuture<Done> recall(long firstReceipt, List<Row> rows) {
    fromEarlierRun += rows.size();
    return client
        .completion(firstReceipt, firstReceipt + rows.size() - 1)
        .thenCompose(done -> client.summary(done.first(), done.last()))
        .thenCombine(Standing.of(client, targets(rows)), Done::new);
  }

  private void count(List<Row> rows, Done done) throws IOException {
    Summary summary = done.summary();
    Set<Long> unknown = Set.copyOf(summary.unknown());
    for (int i = 0; i < rows.size(); i++) {
      long id = summary.first() + i;
      Standing standing = done.standings() == null ? Standing.REVOKED : done.standings().get(i);
      tally.add(rows.get(i), fateOf(standing, unknown.contains(id)), id);
    }
    boolean adjoins = !ids.isEmpty() && ids.getLast().last() + 1 == summary.first();
    ids.add(new Outcome.Ids(adjoins ? ids.removeLast().first() : summary.first(), summary.last()));
    Instant stale = Instant.parse(summary.lastStale());
    lastStale = stale.isAfter(lastStale) ? stale : lastStale;
    mostComponents = Math.max(mostComponents, summary.mostComponents());
    mostFenced = Math.max(mostFenced, summary.mostFenced());
  }

  private static Fate fateOf(Standing standing, boolean unknown) {
    if (standing == Standing.GRANTED) {
      return Fate.GRANTED_AGAIN;
    }
    if (unknown) {
      return Fate.UNKNOWN;
    }
    return standing == Standing.CANNOT_TELL ? Fate.REVOKED_EARLIER : Fate.REVOKED;
  }

  public Outcome rehearse() throws IOException {
    Pipeline.run(
        file,
        Pipeline.USUAL_WINDOW,
        (_, rows) -> Standing.lookUp(client, targets(rows)),
        this::foresee);
    return tally.outcome(true, null);
  }

  private void foresee(List<Row> rows, List<Standing> standings) throws IOException {
    for (int i = 0; i < rows.size(); i++) {
      Fate fate =
          switch (standings.get(i)) {
            case GRANTED -> Fate.WOULD_REVOKE;
            case REVOKED -> Fate.NOT_GRANTED_NOW;
            case NEVER_GRANTED -> Fate.UNKNOWN;
            case CANNOT_TELL -> Fate.WOULD_REVOKE_WHOLE;
          };
      tally.add(rows.get(i), fate, "");
    }
  }

  private static List<Target> targets(List<Row> rows) {
    return Lists.transform(rows, Row::target);
  }
}
