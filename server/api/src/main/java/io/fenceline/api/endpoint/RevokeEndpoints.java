package io.fenceline.api.endpoint;

import static io.fenceline.api.endpoint.RequestReader.Shape.TARGET;
import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.ApiMeters;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Accepted;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Completion;
import io.fenceline.client.FencelineException;
import io.fenceline.client.LiveAgain;
import io.fenceline.client.StillLive;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.Receipt;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Revoking. A single revoke stays on its connection's event loop from the request to the receipt.
 *
 * @param workers for batches only
 */
public record RevokeEndpoints(
    LogClient log, HistoryReader receipts, Executor workers, ApiMeters meters) {
  /** A reply that names more targets than this is too large to wait among the small ones. */
  private static final int FEW_NAMES = 16;

  /** The reply to a single revoke that missed a live grant, or whose key had been seen. */
  private record Remarked(
      @JsonUnwrapped Receipt receipt,
      @Nullable Boolean repeated,
      @Nullable List<LiveAgain> liveAgain,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StillLive> stillLive,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stillLiveIncomplete) {}

  /** The reply to a batch, unless its acceptance has been sent ahead. */
  private record Batch(@JsonUnwrapped Accepted accepted, boolean complete) {}

  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.REVOKE);
    return List.of(
        Endpoint.of("POST /v1/revokes?wait&case&only", roles, RequestKind.REVOKE, this::revoke),
        Endpoint.of(
            "POST /v1/revokes/batch?wait&case&only&key_owner",
            roles,
            RequestKind.REVOKE_BATCH,
            this::revokeBatch),
        Endpoint.of("POST /v1/revokes/preview", roles, RequestKind.GRANT_BATCH, this::preview));
  }

  private Future<Reply> revoke(ApiCall call) {
    int waitMillis = call.parameters().waitMillis();
    RevokeRequest.Builder request = request(call);
    return call.body()
        .compose(body ->
            log.submit(call, naming(call, request, List.of(RequestReader.one(body, TARGET)))))
        .compose(answer -> {
          Accepted accepted = RevokeReplies.accepted(answer, request.getTargetsList());
          return announce(call, answer, accepted, waitMillis, false)
              .compose(complete ->
                  complete
                      ? call.paced(() -> reply(call, answer, accepted, true))
                      : reply(call, answer, accepted, false));
        });
  }

  private Future<Reply> reply(ApiCall call, Answer answer, Accepted accepted, boolean complete) {
    return receipt(call, answer, complete)
        .map(receipt ->
            Reply.json(remarked(receipt, accepted)).withStatus(receipt.isComplete() ? 200 : 202));
  }

  private static Object remarked(Receipt receipt, Accepted accepted) {
    if (accepted.repeated()) {
      return new Remarked(
          receipt,
          true,
          accepted.liveAgain(),
          accepted.stillLive(),
          accepted.stillLiveIncomplete());
    }
    return accepted.stillLive().isEmpty() && !accepted.stillLiveIncomplete()
        ? receipt
        : new Remarked(receipt, null, null, accepted.stillLive(), accepted.stillLiveIncomplete());
  }

  private Future<Reply> revokeBatch(ApiCall call) {
    int waitMillis = call.parameters().waitMillis();
    RevokeRequest.Builder request = request(call).setKeyOwner(keyOwner(call));
    return call.body()
        .compose(body ->
            log.submit(
                call,
                workers,
                () -> naming(call, request, RequestReader.batch(body, "targets", TARGET))))
        .compose(answer -> {
          Accepted accepted = RevokeReplies.accepted(answer, request.getTargetsList());
          request.clear();
          return call.header("accept").orElse("").contains(ApiProtocol.JSON_LINES)
              ? inTwoLines(call, answer, accepted, waitMillis)
              : inOneReply(call, answer, accepted, waitMillis);
        });
  }

  private Future<Reply> inTwoLines(ApiCall call, Answer answer, Accepted accepted, int waitMillis) {

    return announce(call, answer, accepted, waitMillis, false)
        .map(complete -> Reply.json(new Completion(accepted.first(), accepted.last(), complete)));
  }

  private Future<Reply> inOneReply(ApiCall call, Answer answer, Accepted accepted, int waitMillis) {
    boolean large =
        accepted.endedNothing().size() + accepted.liveAgain().size() + accepted.stillLive().size()
            > FEW_NAMES;
    return announce(call, answer, accepted, waitMillis, large)
        .compose(complete ->
            call.offload(
                workers,
                () -> Reply.json(new Batch(accepted, complete)).withStatus(complete ? 200 : 202)));
  }

  private Future<Reply> preview(ApiCall call) {
    LookupRequest.Builder request = LookupRequest.newBuilder();
    return call.body()
        .compose(body ->
            log.submit(
                call,
                workers,
                () -> {
                  RequestReader.batch(body, "targets", TARGET)
                      .forEach(item -> request.addTargets(item.getTarget()));
                  return Request.newBuilder().setPreview(request);
                }))
        .compose(answer ->
            call.offload(
                workers,
                () -> Reply.json(RevokeReplies.preview(answer, request.getTargetsList()))));
  }

  private static RevokeRequest.Builder request(ApiCall call) {
    return RevokeRequest.newBuilder()
        .setRequester(call.token().name())
        .setIdempotencyKey(LogClient.keyOf(call))
        .setOnlyTicket(call.parameters().onlyTicket().orElse(""))
        .setCaseReference(call.parameters().caseReference().orElse(""));
  }

  /** Any other key stays its owner's alone, so that nobody can use it up to block a revoke. */
  private static String keyOwner(ApiCall call) {
    String owner = call.parameters().text("key_owner").orElse("");
    boolean allowed =
        LogClient.keyOf(call).startsWith(ApiProtocol.KEY_OF_FILES)
            && call.token().roles().contains(Role.AUDIT);
    if (!owner.isEmpty() && !allowed) {
      throw FORBIDDEN.because(
          "key_owner needs the role audit, and a key that begins with " + ApiProtocol.KEY_OF_FILES);
    }
    return owner;
  }

  /**
   * Why the caller may not revoke this, or null. A whole app needs a second role, since a caller
   * that merely leaves a patient out would otherwise end every patient's grants for good.
   */
  static @Nullable FencelineException refusal(ApiCall call, Target target) {
    boolean wholeApp = target.getPatient().isEmpty();
    return wholeApp && !call.token().roles().contains(Role.ADMIN)
        ? FORBIDDEN.because(
            "a target without a patient is a whole app, and revoking or holding one needs the role admin as well, which the %s lacks"
                .formatted(call.token()))
        : call.token().apps().refusal(target.getApp());
  }

  private static Request.Builder naming(
      ApiCall call, RevokeRequest.Builder request, List<GrantItem> items) {
    for (GrantItem item : items) {
      FencelineException refusal = refusal(call, item.getTarget());
      if (refusal != null) {
        throw refusal;
      }
    }
    return Request.newBuilder()
        .setRevoke(request.addAllTargets(Lists.transform(items, GrantItem::getTarget)));
  }

  /**
   * Announces the acceptance, waits if asked to, and tells whether the revokes are complete.
   *
   * @param keepPermit whether it keeps its batch permit while it waits, since its reply is large
   */
  private Future<Boolean> announce(
      ApiCall call, Answer answer, Accepted accepted, int waitMillis, boolean keepPermit) {
    long first = accepted.first();
    call.transport().setReplyHeader("idempotent-replayed", Boolean.toString(accepted.repeated()));
    call.transport().sendAhead(ApiProtocol.LINE_ACCEPTED, accepted);
    CompletableFuture<Void> completion =
        first == accepted.last() && !accepted.repeated()
            ? receipts.history().anyCompletion(ImmutableSortedSet.of(first))
            : receipts.history().completion(first, accepted.last());
    if (!accepted.repeated()) {
      meters.accepted((int) (accepted.last() - first + 1), call.elapsedNanos());
      var _ = completion.thenRun(() -> meters.completed(first, call.elapsedNanos()));
    }
    // If too many are waiting, the revoke still stands, and the reply says that it is pending.
    int allowedMillis = keepPermit || call.tryToWait(1) ? waitMillis : 0;
    return receipts
        .heldIfRepeated(call, accepted.repeated(), answer.getEvent())
        .compose(_ -> HistoryReader.within(call, allowedMillis, completion));
  }

  private Future<Receipt> receipt(ApiCall call, Answer answer, boolean complete) {
    long id = answer.getFirstPosition();
    // A receipt that has just completed is still in memory, unless a snapshot has been loaded.
    List<Receipt> atHand =
        complete && !answer.getRepeated() ? receipts.history().complete(List.of(id)) : List.of();
    if (!atHand.isEmpty()) {
      return Future.succeededFuture(atHand.getFirst());
    }
    String lag = "the revoke was accepted, but this node lags; ask for receipt " + id;
    return receipts
        .held(call, answer.getEvent())
        .recover(_ -> Future.failedFuture(unavailable(lag)))
        .compose(_ -> receipts.compact(call, id));
  }
}
