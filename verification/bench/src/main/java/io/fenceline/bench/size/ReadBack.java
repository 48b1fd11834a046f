package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Search;
import io.fenceline.client.Status;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** Compares a quiet cluster with what its callers were told. */
final class ReadBack {
  private static final int CALLERS = 4;
  private static final int BATCH = 5_000;
  private static final int PAGE = 1_000;
  private static final int ONE_PAGE_IN = 10;
  private static final int GENERATED_SAMPLE = 200_000;

  private final Nation nation;
  private final FencelineClient client;
  private final Findings findings;

  /** The indexes of the grants that accepted revokes named, and those of unknown outcome. */
  private final Multiset<Long> revoked = HashMultiset.create();

  private final Multiset<Long> perhapsRevoked = HashMultiset.create();

  ReadBack(Nation nation, FencelineClient client, Findings findings) {
    this.nation = nation;
    this.client = client;
    this.findings = findings;
  }

  /** Call it first, if there was a peak. */
  void peak(Peak peak) throws InterruptedException, ExecutionException {
    for (int n = 0; n < peak.revokesSent; n++) {
      (peak.accepted.succeeded(n) ? revoked : perhapsRevoked).add(peak.revoked(n));
    }
    findings.count("accepted_revokes", revoked.size());
    findings.count("revokes_of_unknown_outcome", perhapsRevoked.size());
    lookUp(
        Math.min(peak.revokesSent, peak.grants),
        n -> nation.target(peak.revoked((int) n)),
        (state, n) -> {
          long index = peak.revoked((int) n);
          int revokes = requireRight(index, state);
          findings.count("revokes_found", revokes);
          findings.count(
              "grants_revoked", revokes > 0 && nation.earlierRevokes(index) == 0 ? 1 : 0);
        });
    lookUp(
        peak.grantsSent,
        n -> peak.added((int) n).target(),
        (state, n) -> added(peak, (int) n, state));
    receipts(peak);
  }

  /** Reads every grant that was loaded, and a sample of those that were generated. */
  void population(long grants) throws InterruptedException, ExecutionException {
    int generated = nation.generated();
    grants(Math.min(generated, GENERATED_SAMPLE), n -> Nation.pick(2, n, generated));
    grants(grants - generated, n -> generated + n);
  }

  /** Each has been revoked once. */
  void mass(long first, long count) throws InterruptedException, ExecutionException {
    lookUp(
        count,
        n -> nation.target(first + n),
        (state, n) ->
            findings.require(
                state.equals(new GrantState(1, null)), () -> "end " + n + " is " + state));
    findings.count("grants_ended", count);
  }

  /** Call it last. The log must have exactly the receipts and the live grants that were found. */
  void totals(Status before, long loaded) {
    Status now = await(client.status());
    long receipts =
        before.position() + findings.count("revokes_found", 0) + findings.count("grants_ended", 0);
    long live =
        before.grants()
            + loaded
            + findings.count("new_grants_live", 0)
            - findings.count("grants_revoked", 0);
    findings.count("live_grants", now.grants());
    findings.require(now.openReceipts() == 0, () -> now.openReceipts() + " receipts are open");
    findings.require(
        now.position() == receipts, () -> now.position() + " receipts, not " + receipts);
    findings.require(now.grants() == live, () -> now.grants() + " live grants, not " + live);
  }

  private void grants(long count, LongUnaryOperator index)
      throws InterruptedException, ExecutionException {
    lookUp(
        count,
        n -> nation.target(index.applyAsLong(n)),
        (state, n) -> requireRight(index.applyAsLong(n), state));
  }

  /** Returns how many of the run's revokes it has had. */
  private int requireRight(long index, GrantState state) {
    int revokes = state.epoch() - nation.earlierRevokes(index);
    int unsure = revokes - revoked.count(index);
    boolean fits =
        state.epoch() == 0
            ? state.ticket() != null && Objects.equals(state.ends(), nation.grant(index).ends())
            : state.ticket() == null;
    findings.require(
        fits && 0 <= unsure && unsure <= perhapsRevoked.count(index),
        () -> "grant " + index + " is " + state);
    return revokes;
  }

  /** A confirmed grant has its ticket and its end, or has been revoked once at that end. */
  private void added(Peak peak, int n, GrantState state) {
    boolean confirmed = peak.granted.succeeded(n);
    boolean made =
        peak.endsSoon(n)
            ? state.equals(new GrantState(1, null))
            : state.epoch() == 0
                && state.ticket() != null
                && Objects.equals(state.ends(), peak.added(n).ends())
                && (!confirmed || state.ticket().hashCode() == peak.ticketHashes[n]);
    findings.require(
        made || (!confirmed && state.equals(new GrantState(0, null))),
        () -> "new grant " + n + " is " + state);
    findings.count("confirmed_grants", confirmed ? 1 : 0);
    findings.count(peak.endsSoon(n) ? "grants_ended" : "new_grants_live", made ? 1 : 0);
  }

  /** No two revokes share a receipt, and those in a sample of pages name the same targets. */
  private void receipts(Peak peak) throws InterruptedException, ExecutionException {
    int position = Math.toIntExact(await(client.status()).position());
    int[] calls = new int[position + 1];
    Arrays.fill(calls, -1);
    for (int n = 0; n < peak.revokesSent; n++) {
      int id = Math.toIntExact(peak.receipts[n]);
      findings.require(
          id <= position && calls[id] < 0, () -> "receipt " + id + " is lost or shared");
      if (0 < id && id <= position) {
        calls[id] = n;
      }
    }
    ClosedLoop.Call read =
        (_, page) -> {
          int after = (int) page * PAGE * ONE_PAGE_IN;
          int end = Math.min(position, after + PAGE);
          while (after < end) {
            Search search = Search.ALL.withAfter(after).withLimit(end - after);
            List<Receipt> found = await(client.search(search)).receipts();
            findings.require(!found.isEmpty(), () -> "nothing was found by " + search);
            for (Receipt receipt : found) {
              int n = calls[++after];
              boolean same = n < 0 || receipt.target().equals(nation.target(peak.revoked(n)));
              findings.require(
                  receipt.id() == after && receipt.isComplete() && same, receipt::toString);
            }
            findings.count("receipts_read", found.size());
            after = found.isEmpty() ? end : after;
          }
        };
    ClosedLoop.forCalls(Math.ceilDiv(position, PAGE * ONE_PAGE_IN), CALLERS, read);
  }

  private void lookUp(long count, LongFunction<Target> target, ObjLongConsumer<GrantState> check)
      throws InterruptedException, ExecutionException {
    ClosedLoop.Call batch =
        (_, call) -> {
          long first = call * BATCH;
          var targets = LongStream.range(first, Math.min(count, first + BATCH)).mapToObj(target);
          List<GrantState> states = await(client.lookUpBatch(targets.toList()));
          for (int i = 0; i < states.size(); i++) {
            check.accept(states.get(i), first + i);
          }
          findings.count("grants_read", states.size());
        };
    ClosedLoop.forCalls(Math.ceilDiv(count, BATCH), CALLERS, batch);
  }
}
