package io.fenceline.api;

import static io.fenceline.api.RequestReader.Shape.TARGET;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;

import com.google.common.collect.Lists;
import io.fenceline.client.Accepted;
import io.fenceline.client.Completion;
import io.fenceline.client.Wire;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.receipt.Receipt;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Revoking. A single revoke stays on its connection's event loop from the request to the receipt.
 *
 * @param workers for batches only
 */
record RevokeEndpoints(Submitter log, Receipts receipts, Executor workers, ApiMeters meters) {
  List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.REVOKE);
    return List.of(
        Endpoint.of("POST /v1/revokes?wait", roles, Traffic.REVOKE, this::revoke),
        Endpoint.of("POST /v1/revokes/batch?wait", roles, Traffic.REVOKE_BATCH, this::revokeBatch));
  }

  private Future<Reply> revoke(Call call) {
    int waitMillis = call.parameters().waitMillis();
    RevokeRequest.Builder request = request(call);
    return call.body()
        .compose(
            body -> log.submit(call, naming(request, List.of(RequestReader.one(body, TARGET)))))
        .compose(answer ->
            accepted(call, answer, 1, waitMillis)
                .compose(complete ->
                    complete
                        ? call.paced(() -> reply(call, answer, true))
                        : reply(call, answer, false)));
  }

  private Future<Reply> reply(Call call, Answer answer, boolean complete) {
    return receipt(call, answer, complete)
        .map(call.incoming()::abridge)
        .map(receipt -> Reply.json(receipt).withStatus(receipt.isComplete() ? 200 : 202));
  }

  private Future<Reply> revokeBatch(Call call) {
    int waitMillis = call.parameters().waitMillis();
    RevokeRequest.Builder request = request(call);
    return call.body()
        .compose(body -> {
          Supplier<Request.Builder> parse =
              () -> naming(request, RequestReader.batch(body, "targets", TARGET));
          return log.submit(call, workers, parse);
        })
        .compose(answer -> {
          long first = answer.getFirstPosition();
          int count = request.getTargetsCount();
          request.clear();
          return accepted(call, answer, count, waitMillis)
              .map(complete -> new Completion(first, first + count - 1, complete));
        })
        .map(range -> Reply.json(range).withStatus(range.complete() ? 200 : 202));
  }

  private static RevokeRequest.Builder request(Call call) {
    String key = call.header(Wire.IDEMPOTENCY_KEY).orElse("");
    if (call.header(Wire.IDEMPOTENCY_KEY).isPresent() && !Wire.isIdempotencyKey(key)) {
      throw INVALID.because(Wire.IDEMPOTENCY_KEY_RULE);
    }
    return RevokeRequest.newBuilder().setRequester(call.token().name()).setIdempotencyKey(key);
  }

  private static Request.Builder naming(RevokeRequest.Builder request, List<GrantItem> items) {
    return Request.newBuilder()
        .setRevoke(request.addAllTargets(Lists.transform(items, GrantItem::getTarget)));
  }

  /** Announces the acceptance, waits if asked to, and tells whether the revokes are complete. */
  private Future<Boolean> accepted(Call call, Answer answer, int count, int waitMillis) {
    long first = answer.getFirstPosition();
    Accepted accepted = new Accepted(first, first + count - 1, answer.getRepeated());
    call.setReplyHeader("idempotent-replayed", Boolean.toString(accepted.repeated()));
    call.incoming().announce(accepted);
    CompletableFuture<Void> completion = receipts.history().completion(first, accepted.last());
    if (!accepted.repeated()) {
      meters.accepted(count, call.elapsedNanos());
      var _ = completion.thenRun(() -> meters.completed(call.elapsedNanos()));
    }
    // With no room to wait, the revoke still stands, and the reply says that it is pending.
    return Receipts.within(call, call.tryToWait() ? waitMillis : 0, completion);
  }

  private Future<Receipt> receipt(Call call, Answer answer, boolean complete) {
    long id = answer.getFirstPosition();
    if (complete && !answer.getRepeated()) {
      // So recent a receipt is in memory.
      return Future.succeededFuture(receipts.history().compact(id).orElseThrow());
    }
    String lag = "the revoke was accepted, but this node lags; ask for receipt " + id;
    return receipts
        .held(call, answer.getEvent())
        .recover(
            _ -> Future.failedFuture(UNAVAILABLE.retryAfter(Access.UNAVAILABLE_RETRY_MILLIS, lag)))
        .compose(_ -> receipts.compact(call, id));
  }
}
