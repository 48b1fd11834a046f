package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;

import com.google.common.base.Strings;
import io.fenceline.api.Role;
import io.fenceline.api.http.AccessLog;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Hold;
import io.fenceline.client.Recovered;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ConfirmItem;
import io.fenceline.protocol.pb.ConfirmRequest;
import io.fenceline.protocol.pb.RecoveredPage;
import io.fenceline.protocol.pb.RecoveredQuery;
import io.fenceline.protocol.pb.RecoveryState;
import io.fenceline.protocol.pb.RecoveryStatement;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Recovery;
import io.vertx.core.Future;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;

/** The steps of a recovery that come after its log has started. */
public record RecoveryEndpoints(LogClient log, Executor workers) {
  private static final List<String> STANDING = List.of("patient", "app", "scope", "since", "ends");
  private static final String OUTCOME_PREFIX = "CONFIRM_OUTCOME_";

  public List<Endpoint> all() {
    Set<Role> admin = Set.of(Role.ADMIN);
    return List.of(
        Endpoint.of("GET /v1/recovery", Role.ORDINARY, RequestKind.RECEIPT, this::state),
        Endpoint.of("POST /v1/recovery/opening", admin, RequestKind.ADMIN, this::open),
        Endpoint.of("POST /v1/recovery/forgetting", admin, RequestKind.ADMIN, this::forgetGap),
        Endpoint.of(
            "POST /v1/recovery/confirmations?exported&preview",
            admin,
            RequestKind.GRANT_BATCH,
            this::confirm),
        Endpoint.of(
            "POST /v1/recovery/grants?unconfirmed",
            Set.of(Role.AUDIT),
            RequestKind.QUERY,
            this::list));
  }

  private Future<Reply> state(ApiCall call) {
    return log.submit(call, Request.newBuilder().setSync(SyncRequest.getDefaultInstance()))
        .map(RecoveryEndpoints::describe);
  }

  /** The log first applies the requests that a survivor was unsure of, one for each try. */
  private Future<Reply> open(ApiCall call) {
    return log.submit(call, Request.newBuilder().setOpenRecovery(true))
        .map(answer -> {
          if (answer.getRecovery().getOpen()) {
            AdminEndpoints.note(call, "opened the recovery");
          }
          return describe(answer);
        });
  }

  private Future<Reply> forgetGap(ApiCall call) {
    return log.submit(call, Request.newBuilder().setForgetGap(true))
        .onSuccess(_ -> AdminEndpoints.note(call, "gave up the data of the recovery's gap"))
        .map(RecoveryEndpoints::describe);
  }

  /** The recovery's hold, while it keeps anything from working or from being granted. */
  static Optional<Hold> holdIn(Answer answer) {
    RecoveryState state = answer.getRecovery();
    if (!answer.hasRecovery() || (state.getOpen() && state.getUnconfirmed() == 0)) {
      return Optional.empty();
    }
    long id = state.getStatement().getId();
    return Optional.of(
        new Hold(
            id,
            RevokeReplies.named(Target.getDefaultInstance()),
            Recovered.caseOf(id),
            "%,d recovered grants are unconfirmed; see 'fenceline recover status'"
                .formatted(state.getUnconfirmed()),
            "(recovery)",
            Moment.instant(state.getStatement().getUntilMicros()),
            false,
            true));
  }

  private static Reply describe(Answer answer) {
    if (!answer.hasRecovery()) {
      return Reply.json(new Recovered.Last(null));
    }
    RecoveryState state = answer.getRecovery();
    RecoveryStatement stated = state.getStatement();
    Recovery recovery =
        new Recovery(
            stated.getId(),
            Moment.instant(stated.getFromMicros()),
            Moment.instant(stated.getUntilMicros()));
    return Reply.json(
        new Recovered.Last(
            new Recovered(
                recovery,
                state.getLostClustersList().stream()
                    .map(id -> HexFormat.of().toHexDigits(id))
                    .toList(),
                state.getKeptThrough(),
                state.getOpen(),
                state.getRecovered(),
                state.getUnconfirmed(),
                state.getPinnedNumbers() > 0)));
  }

  private Future<Reply> confirm(ApiCall call) {
    Instant exported =
        call.parameters()
            .time("exported")
            .orElseThrow(() -> INVALID.because("the parameter 'exported' is missing"));
    ConfirmRequest.Builder request =
        ConfirmRequest.newBuilder()
            .setRequester(call.token().name())
            .setExportedMicros(Moment.micros(exported))
            .setPreview(isSet(call, "preview"));
    return call.body()
        .compose(body ->
            log.submit(
                call,
                workers,
                () -> {
                  RequestReader.objects(body, "grants", STANDING)
                      .forEach(fields -> request.addItems(item(fields)));
                  return Request.newBuilder().setConfirm(request);
                }))
        .onSuccess(_ -> {
          if (!request.getPreview()) {
            AdminEndpoints.note(call, "confirmed recovered grants by the export of " + exported);
          }
        })
        .compose(answer -> call.offload(workers, () -> Reply.json(outcomes(answer))));
  }

  private static ConfirmItem.Builder item(RequestFields fields) {
    return ConfirmItem.newBuilder()
        .setTarget(
            Target.newBuilder()
                .setPatient(fields.requiredText("patient"))
                .setApp(fields.requiredText("app"))
                .setScope(fields.requiredText("scope")))
        .setSinceMicros(micros(fields, "since"))
        .setEndsMicros(micros(fields, "ends"));
  }

  /** Only a time that is absent is 0. */
  private static long micros(RequestFields fields, String name) {
    return fields.time(name).map(time -> Math.max(1, Moment.micros(time))).orElse(0L);
  }

  private static Recovered.Outcomes outcomes(Answer answer) {
    return new Recovered.Outcomes(
        answer.getConfirmedList().stream()
            .map(each -> Recovered.Outcome.valueOf(each.name().substring(OUTCOME_PREFIX.length())))
            .toList());
  }

  private Future<Reply> list(ApiCall call) {
    AccessLog.look(call, "the recovered grants");
    RecoveredQuery.Builder query =
        RecoveredQuery.newBuilder().setUnconfirmed(isSet(call, "unconfirmed"));
    boolean mayLookUp =
        !Collections.disjoint(call.token().roles(), Set.of(Role.GRANT, Role.LOOKUP));
    return call.body()
        .compose(body -> {
          RequestFields place = RequestReader.fields(body, List.of("from_app", "after_patient"));
          query.setFromApp((int) place.number("from_app", 0, Integer.MAX_VALUE, 0));
          query.setAfterPatient(place.text("after_patient").orElse(""));
          return log.submit(call, Request.newBuilder().setListRecovered(query));
        })
        .compose(answer ->
            call.offload(workers, () -> Reply.json(page(answer.getRecovered(), mayLookUp))));
  }

  private static Recovered.Page page(RecoveredPage page, boolean withTickets) {
    RecoveredQuery next = page.getNext();
    return new Recovered.Page(
        page.getAppsList().stream()
            .map(app ->
                new Recovered.App(
                    app.getName(),
                    app.getNumber(),
                    app.getRevokes(),
                    app.getHeld(),
                    app.getCell(),
                    app.getGeneration()))
            .toList(),
        page.getGrantsList().stream()
            .map(grant ->
                new Recovered.Item(
                    RevokeReplies.named(grant.getTarget()),
                    withTickets ? Strings.emptyToNull(grant.getTicket()) : null,
                    grant.getHeld()))
            .toList(),
        page.hasNext()
            ? new Recovered.Place(next.getFromApp(), Strings.emptyToNull(next.getAfterPatient()))
            : null,
        page.getEndedList().stream()
            .map(grant ->
                new Recovered.Ended(
                    RevokeReplies.named(grant.getTarget()),
                    grant.getNumber(),
                    grant.hasRevokes() ? grant.getRevokes() : null))
            .toList());
  }

  private static boolean isSet(ApiCall call, String flag) {
    return call.parameters().choice(flag, "false", "true").equals("true");
  }
}
