package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_DONE;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.base.Texts;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Hold;
import io.fenceline.log.intake.OwnLifts;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Bar;
import io.fenceline.protocol.pb.ClosedHold;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.HoldStep.Action;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.vertx.core.Future;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Placing, closing and listing holds and bars. A success always means that what was asked for
 * stands: a repeat that finds something else in its place is refused.
 *
 * @param workers for lists
 */
public record HoldEndpoints(LogClient log, HistoryReader receipts, Executor workers) {
  /** The log stores these with each hold, and closes one only for the same rank or a higher. */
  static final int RANK_REVOKE = OwnLifts.RANK;

  private static final int RANK_ADMIN = 2;
  private static final int MAX_PAGE = 1_000;

  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.REVOKE);
    return List.of(
        Endpoint.of("POST /v1/holds?wait", roles, RequestKind.REVOKE, this::hold),
        Endpoint.of("POST /v1/bars?wait", roles, RequestKind.REVOKE, this::bar),
        Endpoint.of(
            "POST /v1/holds/lift?wait",
            roles,
            RequestKind.REVOKE,
            call -> close(call, Action.LIFT)),
        Endpoint.of("POST /v1/holds/revoke?wait&bar", roles, RequestKind.REVOKE, this::revoke),
        Endpoint.of("POST /v1/holds/list", Set.of(Role.AUDIT), RequestKind.QUERY, this::list),
        Endpoint.of(
            "PUT /v1/fleet-upgraded", Set.of(Role.ADMIN), RequestKind.ADMIN, this::fleetUpgraded));
  }

  private Future<Reply> hold(ApiCall call) {
    return call.body()
        .compose(body -> {
          RequestFields fields =
              RequestReader.fields(
                  body, List.of("patient", "app", "scope", "case", "reason", "epoch"));
          Request.Builder request = Request.newBuilder();
          request
              .getHoldBuilder()
              .addTargets(target(call, fields))
              .setRequester(call.token().name())
              .setIdempotencyKey(LogClient.keyOf(call))
              .setCaseReference(caseOf(fields))
              .setReason(fields.requiredText("reason"))
              .setRank(rank(call))
              .setUnlessOpen(LogClient.keyOf(call).isEmpty());
          if (fields.text("epoch").isPresent()) {
            request.getHoldBuilder().setEpoch((int) fields.number("epoch", 0, Integer.MAX_VALUE));
          }
          ConnectorHolds.admit(request.getHoldBuilder());
          return open(call, request);
        });
  }

  private Future<Reply> bar(ApiCall call) {
    return call.body()
        .compose(body -> {
          RequestFields fields = RequestReader.fields(body, List.of("app", "case", "reason"));
          var _ = fields.requiredText("app");
          ConnectorHolds.admit(
              HoldRequest.newBuilder()
                  .addTargets(target(call, fields))
                  .setCaseReference(caseOf(fields)));
          Request.Builder request = Request.newBuilder();
          request
              .getRevokeBuilder()
              .addTargets(target(call, fields))
              .setRequester(call.token().name())
              .setIdempotencyKey(LogClient.keyOf(call))
              .setCaseReference(caseOf(fields))
              .setBar(
                  Bar.newBuilder()
                      .setReason(fields.requiredText("reason"))
                      .setRank(rank(call))
                      .setUnlessOpen(LogClient.keyOf(call).isEmpty()));
          return open(call, request);
        });
  }

  private Future<Reply> open(ApiCall call, Request.Builder request) {
    int waitMillis = call.parameters().waitMillis();
    return log.submit(call, request)
        .compose(answer ->
            answer.getRepeated() ? stillOpen(call, answer) : Future.succeededFuture(answer))
        .compose(answer -> receipt(call, answer, answer.getFirstPosition(), waitMillis))
        .map(HoldEndpoints::reply);
  }

  private Future<Answer> stillOpen(ApiCall call, Answer repeated) {
    long id = repeated.getFirstPosition();
    return holdsAfter(call, "", id - 1, 1)
        .map(now -> {
          if (now.getHoldsCount() == 0 || now.getHolds(0).getId() != id) {
            throw NOT_DONE.because(
                "nothing was done: this key opened hold %d, which has been closed since; use a new key"
                    .formatted(id));
          }
          return repeated;
        });
  }

  private Future<Reply> revoke(ApiCall call) {
    boolean bar = call.parameters().choice("bar", "false", "true").equals("true");
    return close(call, bar ? Action.REVOKE_AND_BAR : Action.REVOKE);
  }

  /** A revoke closes its hold, so that of a bar would let the app be granted again. */
  private Future<Answer> requireNoBar(ApiCall call, long id) {
    return holdsAfter(call, "", id - 1, 1)
        .map(open -> {
          if (open.getHoldsList().stream().anyMatch(one -> one.getId() == id && one.getBar())) {
            throw NOT_DONE.because(
                "nothing was done: %d is a bar, so its app has been revoked; only a lift ends a bar"
                    .formatted(id));
          }
          return open;
        });
  }

  private Future<Reply> close(ApiCall call, Action action) {
    int waitMillis = call.parameters().waitMillis();
    return call.body()
        .compose(body -> {
          RequestFields fields = RequestReader.fields(body, List.of("hold", "reason"));
          Request.Builder request = Request.newBuilder();
          request
              .getLiftBuilder()
              .addHolds(fields.number("hold", 1, Long.MAX_VALUE))
              .setRequester(call.token().name())
              .setReason(fields.text("reason").orElse(""))
              .setRank(rank(call))
              .setRevoke(action.revokes())
              .setBar(action == Action.REVOKE_AND_BAR);
          return action == Action.REVOKE
              ? requireNoBar(call, request.getLift().getHolds(0))
                  .compose(_ -> log.submit(call, request))
              : log.submit(call, request);
        })
        .compose(answer -> {
          ClosedHold closed = answer.getClosed(0);
          return receipt(call, answer, closed.getPosition(), waitMillis)
              .compose(receipt -> {
                if (receipt.action() != action) {
                  throw NOT_DONE.because(
                      "nothing was done: hold %d had been closed in another way, by the %s with receipt %d"
                          .formatted(
                              closed.getId(),
                              closed.getRevoked() ? "revoke" : "lift",
                              receipt.id()));
                }
                ReceiptEndpoints.checkReader(call.token(), receipt);
                return receipts
                    .maySeeNames(call, receipt)
                    .map(named -> reply(named ? receipt : receipt.withoutNames()));
              });
        });
  }

  private Future<Receipt> receipt(ApiCall call, Answer answer, long id, int waitMillis) {
    // If too many are waiting, the request still stands, and the reply says that it is pending.
    int allowedMillis = call.tryToWait(1) ? waitMillis : 0;
    return receipts
        .held(call, answer.getEvent())
        .compose(_ -> receipts.exists(call, id))
        .compose(_ -> receipts.complete(call, id, id, allowedMillis))
        .compose(_ -> receipts.compact(call, id));
  }

  private static Reply reply(Receipt receipt) {
    return Reply.json(receipt).withStatus(receipt.isComplete() ? 200 : 202);
  }

  private Future<Reply> list(ApiCall call) {
    return call.body()
        .compose(body -> {
          RequestFields fields =
              RequestReader.fields(body, List.of("case", "patient", "after", "limit"));
          Optional<String> wanted = fields.caseReference();
          int limit = (int) fields.number("limit", 1, MAX_PAGE, MAX_PAGE);
          String patient = Texts.canonical(fields.text("patient").orElse(""));
          return holdsAfter(call, patient, fields.number("after", 0, Long.MAX_VALUE, 0), limit)
              .compose(
                  answer -> call.offload(workers, () -> Reply.json(page(answer, limit, wanted))));
        });
  }

  private Future<Answer> holdsAfter(ApiCall call, String patient, long after, int limit) {
    Request.Builder request = Request.newBuilder();
    request.getListHoldsBuilder().setPatient(patient).setAfter(after).setLimit(limit);
    return log.submit(call, request);
  }

  private static Hold.Page page(Answer answer, int limit, Optional<String> caseReference) {
    List<Hold> holds =
        answer.getHoldsList().stream()
            .filter(hold -> caseReference.map(hold.getCaseReference()::equals).orElse(true))
            .map(hold ->
                new Hold(
                    hold.getId(),
                    RevokeReplies.named(hold.getTarget()),
                    hold.getCaseReference(),
                    hold.getReason(),
                    hold.getRequester(),
                    Moment.instant(hold.getPlacedMicros()),
                    hold.getBar(),
                    hold.getRank() >= RANK_ADMIN))
            .toList();
    return new Hold.Page(
        holds,
        answer.getHoldsCount() < limit ? null : Long.valueOf(answer.getHolds(limit - 1).getId()),
        RecoveryEndpoints.holdIn(answer)
            .filter(hold -> caseReference.map(hold.caseReference()::equals).orElse(true))
            .orElse(null));
  }

  private Future<Reply> fleetUpgraded(ApiCall call) {
    return log.submit(call, Request.newBuilder().setFleetUpgraded(true))
        .map(_ -> AdminEndpoints.done(call, "declared the fleet upgraded"));
  }

  private static Target target(ApiCall call, RequestFields fields) {
    Target target =
        Target.newBuilder()
            .setPatient(fields.text("patient").orElse(""))
            .setApp(fields.text("app").orElse(""))
            .setScope(fields.text("scope").orElse(""))
            .build();
    FencelineException refusal = RevokeEndpoints.refusal(call, target);
    if (refusal != null) {
      throw refusal;
    }
    return target;
  }

  private static String caseOf(RequestFields fields) {
    return fields.caseReference().orElseThrow(() -> INVALID.because("the case is missing"));
  }

  private static int rank(ApiCall call) {
    return call.token().roles().contains(Role.ADMIN) ? RANK_ADMIN : RANK_REVOKE;
  }
}
