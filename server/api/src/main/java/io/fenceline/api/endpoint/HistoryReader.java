package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Reply;
import io.fenceline.client.FencelineException;
import io.fenceline.history.History;
import io.fenceline.history.HistoryException;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import io.fenceline.receipt.Receipt;
import io.vertx.core.Future;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Reads this node's history in such a way that its lag never shows in an answer. */
public record HistoryReader(LogClient log, History history, Executor workers) {
  private static final long CATCH_UP_MILLIS = 2_000;

  /** Completes once the history holds all that was committed before now. */
  Future<Void> upToDate(ApiCall call) {
    return synced(call).mapEmpty();
  }

  private Future<Answer> synced(ApiCall call) {
    Request.Builder sync = Request.newBuilder().setSync(SyncRequest.getDefaultInstance());
    return log.submit(call, sync).compose(answer -> held(call, answer.getEvent()).map(answer));
  }

  /** Replies with what a question finds in a history that is up to date. */
  Future<Reply> answer(ApiCall call, Executor on, Function<History, Object> question) {
    return upToDate(call).compose(_ -> call.offload(on, () -> Reply.json(question.apply(history))));
  }

  /** A repeated key may name receipts that other nodes have already shown as complete. */
  Future<Void> heldIfRepeated(ApiCall call, boolean repeated, long event) {
    return repeated ? held(call, event) : Future.succeededFuture();
  }

  Future<Void> held(ApiCall call, long event) {
    return call.await(history.held(event).orTimeout(CATCH_UP_MILLIS, MILLISECONDS))
        .recover(_ -> Future.failedFuture(unavailable("this node's history lags; try another")));
  }

  /** Completes once the history holds a receipt, and fails if the cluster has no such receipt. */
  Future<Void> exists(ApiCall call, long id) {
    if (id <= history.position()) {
      return Future.succeededFuture();
    }
    return synced(call)
        .compose(answer ->
            id <= history.position()
                ? Future.succeededFuture()
                : Future.failedFuture(
                    answer.getGapsCount() > 0
                        ? perhapsDropped(id)
                        : NOT_FOUND.because("there is no receipt " + id)));
  }

  private FencelineException perhapsDropped(long id) {
    return NOT_FOUND.because(
        (history.recoveries().isEmpty()
                ? "the cluster has no receipt %d now, but it was restored from a backup, and so has lost any that were made after that backup"
                : "the cluster has no receipt %d now, but it was recovered after it lost its majority, and so has lost any that were made in a gap of its history")
            .formatted(id));
  }

  /** Waits for {@code completion}, and tells whether it came in time. */
  static Future<Boolean> within(ApiCall call, int waitMillis, CompletableFuture<Void> completion) {
    if (completion.isDone() || waitMillis == 0) {
      return Future.succeededFuture(completion.isDone() && !completion.isCompletedExceptionally());
    }
    return call.await(completion).timeout(waitMillis, MILLISECONDS).map(true).otherwise(false);
  }

  /** Waits for a range of receipts that exist, and tells whether all are complete. */
  Future<Boolean> complete(ApiCall call, long first, long last, int waitMillis) {
    CompletableFuture<Void> completion = history.completion(first, last);
    if (completion.isCompletedExceptionally()) {
      return Future.failedFuture(
          completion.exceptionNow() instanceof HistoryException stopped
              ? stopped
              : unavailable("this node can take no more waits"));
    }
    return within(call, waitMillis, completion).andThen(_ -> completion.cancel(false));
  }

  /** The compact form of a receipt that exists, as this node has it. */
  Future<Receipt> compact(ApiCall call, long id) {
    return call.offload(workers, () -> read(id));
  }

  /**
   * Whether the caller, who may read a receipt, may also see its target and case. Closing a hold
   * takes only its id, so those are for whoever placed the hold, and for auditors.
   */
  Future<Boolean> maySeeNames(ApiCall call, Receipt receipt) {
    long closed = receipt.hold() == null ? 0 : receipt.hold().closes();
    boolean audits =
        call.token().roles().contains(Role.AUDIT)
            && !Confinement.namesStranger(call.token(), receipt);
    if (closed == 0 || audits) {
      return Future.succeededFuture(true);
    }
    return compact(call, closed)
        .compose(
            hold ->
                hold.requester().equals(call.token().name())
                    ? maySeeNames(call, hold)
                    : Future.succeededFuture(false),
            // An old hold's receipt may be in an archive that is away, which must not fail its
            // lift.
            failure ->
                failure instanceof HistoryException
                    ? Future.succeededFuture(false)
                    : Future.failedFuture(failure));
  }

  /** Blocks. A restore leaves a gap in the ids, so one that {@link #exists} may still be absent. */
  Receipt read(long id) {
    return history.compact(id).orElseThrow(() -> perhapsDropped(id));
  }

  /** Completes if the cluster has every receipt from first to last. */
  Future<Void> allExist(ApiCall call, long first, long last) {
    return exists(call, last)
        .compose(
            _ -> call.offload(workers, () -> read(first).cluster().equals(read(last).cluster())))
        .compose(unbroken ->
            unbroken
                ? Future.succeededFuture()
                : Future.failedFuture(
                    NOT_FOUND.because("a restore skipped ids between " + first + " and " + last)));
  }

  /** A receipt that is pending here, as the leader sees it: complete, or with every component. */
  Future<Receipt> current(ApiCall call, long id) {
    return progress(call, id).compose(progress -> withProgress(call, id, progress));
  }

  Future<Progress> progress(ApiCall call, long id) {
    return call.await(log.service().progress(id))
        .recover(
            _ -> Future.failedFuture(unavailable("no leader says how far the receipt has come")));
  }

  Future<Receipt> withProgress(ApiCall call, long id, Progress progress) {
    return progress.getSealed()
        ? held(call, progress.getEvent()).compose(_ -> compact(call, id))
        : call.offload(workers, () -> history.pending(id, progress).orElseThrow());
  }
}
