package io.fenceline.api.endpoint;

import static io.fenceline.api.endpoint.RequestReader.Shape.GRANT;
import static io.fenceline.api.endpoint.RequestReader.Shape.GRANT_WITH_EPOCH;
import static io.fenceline.api.endpoint.RequestReader.Shape.PATIENT;
import static io.fenceline.client.Problem.Kind.EPOCH_MISMATCH;
import static io.fenceline.client.Problem.Kind.HELD;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.fenceline.api.Role;
import io.fenceline.api.http.AccessLog;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Problems;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.base.Texts;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GrantState;
import io.fenceline.client.Granted;
import io.fenceline.client.GroupReplies;
import io.fenceline.client.HeldBy;
import io.fenceline.client.Hold;
import io.fenceline.client.ListedGrant;
import io.fenceline.log.ledger.DoubtedEnds;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.GrantState.Refusal;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Target;
import io.vertx.core.Future;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Granting, looking grants up and listing them. */
public record GrantEndpoints(LogClient log, Executor workers) {
  private static final int END_PAUSE_MILLIS = 10;
  private static final int END_TRIES = 200;
  private static final String STILL_ENDING =
      "a grant's end has passed, and its revoke is still being made";

  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.GRANT);
    Set<Role> readers = Set.of(Role.GRANT, Role.LOOKUP);
    return List.of(
        Endpoint.of("POST /v1/grants", roles, RequestKind.GRANT, this::grant),
        Endpoint.of(
            "POST /v1/grants/batch?tickets", roles, RequestKind.GRANT_BATCH, this::grantBatch),
        Endpoint.of(
            "POST /v1/grants/list",
            Set.of(Role.GRANT, Role.LOOKUP, Role.AUDIT),
            RequestKind.GRANT_BATCH,
            this::list),
        Endpoint.of("POST /v1/lookups", readers, RequestKind.GRANT, this::lookUp),
        Endpoint.of("POST /v1/lookups/batch", readers, RequestKind.GRANT_BATCH, this::lookUpBatch));
  }

  /** Single grants that come as one line of a call stream, and are one request to the log. */
  public Endpoint groups() {
    return Endpoint.of(
        "POST /v1/grants",
        Set.of(Role.GRANT),
        RequestKind.GRANT,
        call ->
            grant(call, body -> group(call, body, GRANT_WITH_EPOCH), GrantEndpoints::eachIssued));
  }

  public Endpoint lookupGroups() {
    return Endpoint.of(
        "POST /v1/lookups",
        Set.of(Role.GRANT, Role.LOOKUP),
        RequestKind.GRANT,
        call ->
            call.body()
                .compose(body -> log.submit(call, lookups(group(call, body, GRANT))))
                .map(answer -> Reply.json(Map.of("grants", states(answer)))));
  }

  private static List<GrantItem> group(ApiCall call, byte[] body, RequestReader.Shape shape) {
    List<GrantItem> items = RequestReader.batch(body, "grants", shape);
    if (items.size() > ApiProtocol.MAX_GROUP) {
      throw INVALID.because("'grants' takes 1 to " + ApiProtocol.MAX_GROUP + " items");
    }
    call.countAsGroupOf(items.size());
    return items;
  }

  private Future<Reply> grant(ApiCall call) {
    return grant(
        call,
        body -> List.of(RequestReader.one(body, GRANT_WITH_EPOCH)),
        (items, answer) -> issued(items.getFirst(), answer));
  }

  private Future<Reply> grant(
      ApiCall call,
      Function<byte[], List<GrantItem>> reading,
      BiFunction<List<GrantItem>, Answer, Reply> replying) {
    UnaryOperator<Request.Builder> once = LogClient.once(call);
    return call.body()
        .map(reading)
        .compose(items -> new HeldWithdrawals(log, workers).settle(call, items))
        .compose(items ->
            submit(call, items, once)
                .compose(answer -> onceEnded(call, items, answer))
                .map(answer -> replying.apply(items, answer)));
  }

  private Future<Answer> submit(
      ApiCall call, List<GrantItem> items, UnaryOperator<Request.Builder> once) {
    return new ConnectorHolds(log, workers).grant(call, items, () -> once.apply(grants(items)));
  }

  /**
   * An end that has passed ends a live grant, but with the log's next entry of ends. The answer
   * waits for that, so that no lookup after it finds the grant live.
   */
  private Future<Answer> onceEnded(ApiCall call, List<GrantItem> items, Answer answer) {
    List<GrantItem> over =
        IntStream.range(0, items.size())
            .filter(i -> refusal(items.get(i), answer, i) == Refusal.REFUSAL_END_PASSED)
            .filter(i -> !answer.getGrants(i).getNotLive())
            .mapToObj(items::get)
            .toList();
    return awaitEnded(call, over, answer, END_TRIES);
  }

  private Future<Answer> awaitEnded(ApiCall call, List<GrantItem> over, Answer answer, int tries) {
    if (over.isEmpty()) {
      return Future.succeededFuture(answer);
    }
    if (tries == 0) {
      throw Problems.unavailable(STILL_ENDING);
    }
    return call.await(
            CompletableFuture.runAsync(
                () -> {}, CompletableFuture.delayedExecutor(END_PAUSE_MILLIS, MILLISECONDS)))
        .compose(_ -> log.submit(call, workers, () -> lookups(over)))
        .recover(GrantEndpoints::afterGranting)
        .compose(now -> {
          List<GrantItem> live =
              IntStream.range(0, over.size())
                  .filter(i ->
                      !now.getGrants(i).getTicket().isEmpty()
                          && !now.getGrants(i).getHoldCase().equals(DoubtedEnds.CASE)
                          && now.getGrants(i).getEpoch() == over.get(i).getEpoch())
                  .mapToObj(over::get)
                  .toList();
          return awaitEnded(call, live, answer, tries - 1);
        });
  }

  /**
   * The request has taken effect, and a refusal would say that it had not. Its caller might then
   * send a part of it again under another key, and undo a later call.
   */
  private static Future<Answer> afterGranting(Throwable failure) {
    boolean refused =
        failure instanceof FencelineException refusal && !refusal.problem().is(UNAUTHENTICATED);
    return Future.failedFuture(refused ? Problems.unavailable(STILL_ENDING) : failure);
  }

  /** Null if it was granted. A leader or a key from before release 0.5.1 states no reason. */
  private static @Nullable Refusal refusal(GrantItem item, Answer answer, int index) {
    var state = answer.getGrants(index);
    if (state.getRefusal() != Refusal.REFUSAL_UNSTATED) {
      return state.getRefusal();
    }
    if (state.getEpoch() != item.getEpoch() || state.getEarly()) {
      return Refusal.REFUSAL_OTHER_EPOCH;
    }
    if (!state.getTicket().isEmpty() && !state.getHoldCase().equals(Hold.WITHDRAWN)) {
      return null;
    }
    if (state.getHold() != 0) {
      return Refusal.REFUSAL_HELD;
    }
    return item.getEndsMicros() != 0 ? Refusal.REFUSAL_END_PASSED : Refusal.REFUSAL_OTHER_EPOCH;
  }

  private static Reply issued(GrantItem item, Answer answer) {
    GrantState state = state(answer, 0);
    if (state.ticket() == null) {
      throw whyRefused(item, answer, 0);
    }
    return Reply.json(state);
  }

  private static Reply eachIssued(List<GrantItem> items, Answer answer) {
    Granted all = granted(answer, true);
    List<GroupReplies.Refused> refused =
        all.conflicts().stream()
            .map(Granted.Conflict::index)
            .map(i -> new GroupReplies.Refused(i, whyRefused(items.get(i), answer, i).problem()))
            .toList();
    return Reply.json(new GroupReplies.Grants(all.tickets(), all.ends(), all.held(), refused));
  }

  private static FencelineException whyRefused(GrantItem item, Answer answer, int index) {
    GrantState state = state(answer, index);
    Refusal refusal = refusal(item, answer, index);
    if (refusal == Refusal.REFUSAL_HELD) {
      HeldBy hold = requireNonNull(state.hold());
      return HELD.under(hold, whyHeld(hold, answer.getRepeated()));
    }
    if (refusal == Refusal.REFUSAL_USED_UP) {
      return EPOCH_MISMATCH.atEpoch(
          state.epoch(), "the grant has been revoked too often to be given again");
    }
    if (refusal == Refusal.REFUSAL_END_PASSED) {
      return INVALID.because("the grant's end has passed by the cluster's time");
    }
    return EPOCH_MISMATCH.atEpoch(
        state.epoch(),
        "the grant is in epoch %d; name that epoch only if consent was given after the last revoke"
            .formatted(state.epoch()));
  }

  private static String whyHeld(HeldBy hold, boolean repeated) {
    return "it cannot be granted while "
        + hold.describe()
        + " is open"
        + (repeated ? "; this key keeps that answer, so use a new one once the hold is closed" : "")
        + (Hold.OF_CONNECTORS.contains(hold.caseReference())
            ? "; if consent has been given since, send the hold's id as '%s'"
                .formatted(hold.caseReference().equals(Hold.WITHDRAWN) ? "after" : "closes")
            : "");
  }

  private Future<Reply> grantBatch(ApiCall call) {
    UnaryOperator<Request.Builder> once = LogClient.once(call);
    boolean tickets = call.parameters().choice("tickets", "true", "false").equals("true");
    return call.body()
        .compose(body ->
            call.offload(workers, () -> RequestReader.batch(body, "grants", GRANT_WITH_EPOCH)))
        .compose(items -> new HeldWithdrawals(log, workers).settle(call, items))
        .compose(
            items -> submit(call, items, once).compose(answer -> onceEnded(call, items, answer)))
        .compose(answer -> call.offload(workers, () -> Reply.json(granted(answer, tickets))));
  }

  private Future<Reply> lookUp(ApiCall call) {
    return call.body()
        .compose(body -> log.submit(call, lookups(List.of(RequestReader.one(body, GRANT)))))
        .map(answer -> Reply.json(state(answer, 0)));
  }

  private Future<Reply> lookUpBatch(ApiCall call) {
    return call.body()
        .compose(body ->
            log.submit(call, workers, () -> lookups(RequestReader.batch(body, "grants", GRANT))))
        .compose(
            answer -> call.offload(workers, () -> Reply.json(Map.of("grants", states(answer)))));
  }

  private Future<Reply> list(ApiCall call) {
    AccessLog.look(call, "a patient's grants");
    return call.body()
        .map(body -> RequestReader.one(body, PATIENT).getTarget())
        .compose(target ->
            log.submit(call, Request.newBuilder().setList(target))
                .compose(answer ->
                    call.offload(
                        workers,
                        () -> Reply.json(Map.of("grants", listed(target.getPatient(), answer))))));
  }

  static List<ListedGrant> listed(String patient, Answer answer) {
    String name = Texts.canonical(patient);
    return answer.getListedList().stream()
        .map(g ->
            new ListedGrant(
                new Target(name, g.getApp(), g.getScope()),
                g.getEpoch(),
                g.getLive() && !g.getHoldCase().equals(Hold.WITHDRAWN),
                ApiProtocol.end(g.getEndsMicros()),
                time(g.getGrantedMillis()),
                time(g.getGrantedBeforeMillis()),
                heldBy(g.getHold(), g.getHoldCase())))
        .toList();
  }

  private static @Nullable HeldBy heldBy(long id, String caseReference) {
    return id == 0 ? null : new HeldBy(id, caseReference);
  }

  private static @Nullable Instant time(long millis) {
    return millis == 0 ? null : Instant.ofEpochMilli(millis);
  }

  /**
   * Fails if the log would refuse these items whole. That must be known before any of them closes a
   * hold, which takes an entry of its own.
   */
  static Future<Answer> tryOut(
      LogClient log, Executor workers, ApiCall call, List<GrantItem> items) {
    UnaryOperator<Request.Builder> once = LogClient.once(call);
    return log.submit(call, workers, () -> once.apply(Requests.trialOf(items)));
  }

  static Request.Builder grants(List<GrantItem> items) {
    return Request.newBuilder().setGrant(GrantRequest.newBuilder().addAllItems(items));
  }

  static Request.Builder lookups(List<GrantItem> items) {
    return Request.newBuilder()
        .setLookup(
            LookupRequest.newBuilder().addAllTargets(Lists.transform(items, GrantItem::getTarget)));
  }

  private static Granted granted(Answer answer, boolean withTickets) {
    List<Granted.Conflict> conflicts = new ArrayList<>();
    List<Granted.End> ends = new ArrayList<>();
    List<Granted.Held> held = new ArrayList<>();
    List<@Nullable String> tickets = new ArrayList<>();
    for (int i = 0; i < answer.getGrantsCount(); i++) {
      GrantState state = state(answer, i);
      if (state.ticket() == null) {
        conflicts.add(new Granted.Conflict(i, state.epoch(), state.hold()));
      } else if (state.hold() != null) {
        held.add(new Granted.Held(i, state.hold()));
      }
      if (state.ends() != null) {
        ends.add(new Granted.End(i, state.ends()));
      }
      if (withTickets) {
        tickets.add(state.ticket());
      }
    }
    return new Granted(answer.getGrantsCount() - conflicts.size(), conflicts, tickets, ends, held);
  }

  private static List<GrantState> states(Answer answer) {
    return IntStream.range(0, answer.getGrantsCount()).mapToObj(i -> state(answer, i)).toList();
  }

  private static GrantState state(Answer answer, int index) {
    var state = answer.getGrants(index);
    boolean withdrawn = state.getHoldCase().equals(Hold.WITHDRAWN);
    return new GrantState(
        state.getEpoch(),
        withdrawn || state.getTicket().isEmpty() ? null : state.getTicket(),
        withdrawn ? null : ApiProtocol.end(state.getEndsMicros()),
        heldBy(state.getHold(), state.getHoldCase()));
  }
}
