package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Standing;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Outcome;
import io.fenceline.receipt.Receipt;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Says where a revoke has yet to take effect, for a caller who will not wait out a silent host. */
record StandingEndpoint(HistoryReader receipts) {
  private static final int FIRST_PAUSE_MILLIS = 10;
  private static final int LONGEST_PAUSE_MILLIS = 80;

  Future<Reply> standing(ApiCall call) {
    long id = call.receiptId();
    int waitMillis = call.parameters().waitMillis();
    return receipts
        .exists(call, id)
        .compose(_ -> receipts.compact(call, id))
        .compose(receipt -> {
          ReceiptEndpoints.checkReader(call.token(), receipt);
          if (receipt.action() == HoldStep.Action.LIFT) {
            throw INVALID.because("receipt " + id + " is of a lift, which stops nothing");
          }
          return poll(call, id, waitMillis, FIRST_PAUSE_MILLIS);
        })
        .map(Reply::json);
  }

  /** Most receipts complete during the first pause, and cost the leader nothing. */
  private Future<Standing> poll(ApiCall call, long id, int waitMillis, int pauseMillis) {
    long leftMillis = waitMillis - TimeUnit.NANOSECONDS.toMillis(call.elapsedNanos());
    return receipts
        .complete(call, id, id, Math.clamp(leftMillis, 0, pauseMillis))
        .compose(complete -> {
          if (complete) {
            return receipts.compact(call, id).map(receipt -> of(receipt, Set.of()));
          }
          call.become(RequestKind.QUERY);
          return receipts
              .progress(call, id)
              .compose(progress -> {
                if (leftMillis > pauseMillis && !awaitsOnlySilentHosts(progress)) {
                  call.become(RequestKind.WAIT);
                  return poll(
                      call, id, waitMillis, Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS));
                }
                Set<Integer> silent = Set.copyOf(progress.getAwaitedSilentTablesList());
                return receipts
                    .withProgress(call, id, progress)
                    .map(receipt -> of(receipt, silent));
              });
        });
  }

  private static boolean awaitsOnlySilentHosts(Progress progress) {
    return progress.getAwaitedLiveTablesCount() == 0 && progress.getAwaitedSilentTablesCount() > 0;
  }

  private static Standing of(Receipt receipt, Set<Integer> silentTables) {
    Map<String, Standing.Host> hosts = new TreeMap<>();
    List<Component> components =
        receipt.isComplete() ? List.of() : Objects.requireNonNull(receipt.components());
    for (Component each : components) {
      if (each.outcome() == Outcome.PENDING) {
        hosts.merge(
            each.host(),
            new Standing.Host(each.host(), 1, silentTables.contains(each.table())),
            (sum, one) ->
                new Standing.Host(sum.host(), sum.components() + 1, sum.silent() && one.silent()));
      }
    }
    return new Standing(
        receipt.id(),
        receipt.isComplete(),
        receipt.lastStale().toString(),
        List.copyOf(hosts.values()));
  }
}
