package io.fenceline.cli.bulk;

import com.google.common.collect.Lists;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Revocation;
import io.fenceline.client.Summary;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Revokes a file's rows, each at most once however often the run is repeated. */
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

  private CompletableFuture<Summary> start(int batch, List<Row> rows, Progress progress)
      throws IOException {
    OptionalLong earlier = progress.firstReceipt(batch);
    if (earlier.isPresent()) {
      fromEarlierRun += rows.size();
      return client
          .completion(earlier.getAsLong(), earlier.getAsLong() + rows.size() - 1)
          .thenCompose(done -> client.summary(done.first(), done.last()));
    }
    Revocation<Accepted> revocation =
        client.revokeBatch(Lists.transform(rows, Row::target), progress.idempotencyKey(batch));
    Accepted accepted = FencelineClient.await(revocation.accepted());
    progress.accepted(batch, accepted.first());
    fromEarlierRun += accepted.repeated() ? rows.size() : 0;
    return revocation.complete().thenCompose(done -> client.summary(done.first(), done.last()));
  }

  private void count(List<Row> rows, Summary summary) throws IOException {
    Set<Long> unknown = Set.copyOf(summary.unknown());
    for (int i = 0; i < rows.size(); i++) {
      long id = summary.first() + i;
      tally.add(rows.get(i), unknown.contains(id) ? Fate.UNKNOWN : Fate.REVOKED, id);
    }
    boolean adjoins = !ids.isEmpty() && ids.getLast().last() + 1 == summary.first();
    ids.add(new Outcome.Ids(adjoins ? ids.removeLast().first() : summary.first(), summary.last()));
    Instant stale = Instant.parse(summary.lastStale());
    lastStale = stale.isAfter(lastStale) ? stale : lastStale;
    mostComponents = Math.max(mostComponents, summary.mostComponents());
    mostFenced = Math.max(mostFenced, summary.mostFenced());
  }

  public Outcome rehearse() throws IOException {
    Pipeline.run(file, Pipeline.USUAL_WINDOW, (_, rows) -> lookUpGrants(rows), this::foresee);
    return tally.outcome(true, null);
  }

  private CompletableFuture<List<GrantState>> lookUpGrants(List<Row> rows) {
    List<Target> grants = rows.stream().filter(BulkRevoke::isGrant).map(Row::target).toList();
    return grants.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : client.lookUpBatch(grants);
  }

  private void foresee(List<Row> rows, List<GrantState> states) throws IOException {
    Iterator<GrantState> state = states.iterator();
    for (Row row : rows) {
      tally.add(row, isGrant(row) ? fateOf(state.next()) : Fate.WOULD_REVOKE_WHOLE, "");
    }
  }

  private static Fate fateOf(GrantState state) {
    if (state.ticket() != null) {
      return Fate.WOULD_REVOKE;
    }
    return state.epoch() == 0 ? Fate.UNKNOWN : Fate.NOT_GRANTED_NOW;
  }

  private static boolean isGrant(Row row) {
    return !row.target().scope().isEmpty();
  }
}
