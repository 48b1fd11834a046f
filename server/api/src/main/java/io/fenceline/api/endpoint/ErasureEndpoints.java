package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;
import static java.util.Objects.requireNonNull;

import io.fenceline.api.Role;
import io.fenceline.api.endpoint.RevokeFinder.First;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.SweepStart;
import io.fenceline.history.ErasureReports;
import io.fenceline.history.HistoryException;
import io.fenceline.log.ledger.Stores;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.DatedRevoke;
import io.fenceline.protocol.pb.ErasureQuery;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.StoreReport;
import io.fenceline.protocol.pb.StoreRequest;
import io.fenceline.protocol.pb.StoreRequest.Action;
import io.fenceline.protocol.pb.StoreStanding;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.RollCall;
import io.vertx.core.Future;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Declaring stores, recording what their owners state, and reporting it. A store's owner is a
 * token's name, and that token needs no particular role.
 */
public record ErasureEndpoints(HistoryReader receipts, Cosigning cosigning, Executor workers) {
  public List<Endpoint> all() {
    Set<Role> admin = Set.of(Role.ADMIN);
    return List.of(
        Endpoint.of("PUT /v1/stores/{name}", admin, RequestKind.ADMIN, this::declare),
        Endpoint.of("DELETE /v1/stores/{name}", admin, RequestKind.ADMIN, this::retire),
        Endpoint.of("GET /v1/stores/{name}", Role.ORDINARY, RequestKind.GRANT, this::beginSweep),
        Endpoint.of("POST /v1/erasures", Role.ORDINARY, RequestKind.GRANT, this::state),
        Endpoint.of("POST /v1/erasures/reset", Role.ORDINARY, RequestKind.GRANT, this::reset),
        Endpoint.of(
            "POST /v1/erasures/report?prove", Set.of(Role.AUDIT), RequestKind.QUERY, this::report));
  }

  private Future<Reply> declare(ApiCall call) {
    return call.body()
        .map(body -> RequestReader.fields(body, List.of("owner", "erase_within_seconds")))
        .compose(fields ->
            submit(
                call,
                request(Action.ACTION_DECLARE, call.variable())
                    .setOwner(fields.requiredText("owner"))
                    .setEraseWithinSeconds(
                        (int) fields.number("erase_within_seconds", 1, Integer.MAX_VALUE))))
        .map(_ -> AdminEndpoints.done(call, "declared the store " + call.variable()));
  }

  private Future<Reply> retire(ApiCall call) {
    return submit(call, request(Action.ACTION_RETIRE, call.variable()))
        .map(_ -> AdminEndpoints.done(call, "retired the store " + call.variable()));
  }

  private Future<Reply> beginSweep(ApiCall call) {
    return ask(call, ErasureQuery.newBuilder().setStore(call.variable()))
        .map(answer -> {
          StoreReport report = answer.getErasures();
          String owner = call.token().name();
          StoreStanding store =
              report.getStoresList().stream()
                  .filter(each -> each.getOwner().equals(owner))
                  .findAny()
                  .orElseThrow(() -> FORBIDDEN.because(Stores.notOwned(owner)));
          return Reply.json(
              new SweepStart(
                  store.getGeneration(),
                  report.getCompleteThrough(),
                  store.getEraseWithinSeconds(),
                  store.getMarksList()));
        });
  }

  private Future<Reply> state(ApiCall call) {
    return call.body()
        .compose(body -> {
          RequestFields fields =
              RequestReader.fields(
                  body, List.of("store", "through", "generation", "kept", "exceptions", "mark"));
          StoreRequest.Builder request =
              request(Action.ACTION_STATE, fields.requiredText("store"))
                  .setOwner(call.token().name())
                  .setMark(fields.text("mark").orElse(""))
                  .setGeneration((int) fields.number("generation", 0, Integer.MAX_VALUE, 0));
          request
              .getStatementBuilder()
              .setThrough(fields.number("through", 0, Long.MAX_VALUE))
              .setKept(fields.number("kept", 0, Long.MAX_VALUE, 0))
              .setExceptions(fields.text("exceptions").orElse(""));
          return submit(call, request);
        })
        .map(_ -> Reply.json(Map.of("done", "recorded the statement")));
  }

  private Future<Reply> reset(ApiCall call) {
    boolean ofAny = call.token().roles().contains(Role.ADMIN) && !call.token().apps().isConfined();
    return call.body()
        .map(body -> RequestReader.fields(body, List.of("store")).requiredText("store"))
        .compose(name ->
            submit(
                    call,
                    request(Action.ACTION_RESET, name).setOwner(ofAny ? "" : call.token().name()))
                .map(_ -> AdminEndpoints.done(call, "reset the store " + name)));
  }

  private Future<Reply> report(ApiCall call) {
    boolean prove = call.parameters().choice("prove", "false", "true").equals("true");
    return call.body()
        .map(body -> RequestReader.fields(body, List.of("case", "receipt")))
        .compose(fields -> receipts.upToDate(call).compose(_ -> query(call, fields)))
        .compose(query -> ask(call, query.setProve(prove)))
        .compose(answer ->
            prove
                ? proven(call, answer.getEvent())
                : call.offload(
                    workers,
                    () -> Reply.json(200, ErasureReports.of(answer.getErasures()).toJson())));
  }

  private Future<ErasureQuery.Builder> query(ApiCall call, RequestFields fields) {
    Optional<String> ofCase = fields.caseReference();
    boolean hasEnd = fields.text("receipt").isPresent();
    if (hasEnd && ofCase.isPresent()) {
      throw INVALID.because("give 'case' or 'receipt', and not both");
    }
    return (hasEnd
            ? receipts
                .compact(call, fields.number("receipt", 1, Long.MAX_VALUE))
                .map(receipt -> requireRevoke(receipt).id())
            : Future.succeededFuture(receipts.history().position()))
        .compose(
            end -> query(call, new RevokeFinder(receipts.history(), ofCase.orElse(null), end)));
  }

  private Future<ErasureQuery.Builder> query(ApiCall call, RevokeFinder revokes) {
    Optional<String> ofCase = Optional.ofNullable(revokes.caseReference());
    ErasureQuery.Builder query = ErasureQuery.newBuilder().setCaseReference(ofCase.orElse(""));
    return call.offload(workers, revokes::last)
        .compose(last -> {
          if (last.isEmpty() && ofCase.isPresent()) {
            throw NOT_FOUND.because(
                "no revoke is of this case; a case must be spelled exactly,"
                    + " and a restore or a recovery can lose its revokes");
          }
          return last.isEmpty()
              ? Future.succeededFuture(query)
              : ask(call, with(query, last.get(), Stream.of(RevokeFinder.earliestAfter(0))))
                  .compose(now -> call.offload(workers, () -> firsts(revokes, last.get(), now)))
                  .compose(firsts -> unlessAnUnreadEraCounts(call, query, last.get(), firsts));
        });
  }

  /** The report needs no era that cannot be read, if it is the same whatever that era held. */
  private Future<ErasureQuery.Builder> unlessAnUnreadEraCounts(
      ApiCall call, ErasureQuery.Builder query, DatedRevoke last, List<First> firsts) {
    ErasureQuery.Builder read = with(query, last, firsts.stream().map(First::latest));
    HistoryException unread =
        firsts.stream().map(First::unread).filter(Objects::nonNull).findFirst().orElse(null);
    if (unread == null) {
      return Future.succeededFuture(read);
    }
    return ask(call, with(query, last, firsts.stream().map(First::earliest)))
        .compose(early ->
            ask(call, read.clone())
                .map(late -> {
                  if (!early
                      .getErasures()
                      .getStoresList()
                      .equals(late.getErasures().getStoresList())) {
                    throw unread;
                  }
                  return read;
                }));
  }

  private static ErasureQuery.Builder with(
      ErasureQuery.Builder query, DatedRevoke last, Stream<DatedRevoke> others) {
    SortedMap<Long, DatedRevoke> all = new TreeMap<>(Map.of(last.getId(), last));
    others.forEach(one -> all.putIfAbsent(one.getId(), one));
    return query.clone().addAllRevokes(all.values());
  }

  private static Receipt requireRevoke(Receipt receipt) {
    if (!receipt.action().revokes()) {
      throw INVALID.because(
          "receipt " + receipt.id() + " revoked nothing, so nothing is to be erased");
    }
    return receipt;
  }

  /**
   * A store's time runs from the oldest revoke that it has not stated, however long a case lasts.
   * The first of all also shows which stores were retired before any of them.
   */
  private static List<First> firsts(RevokeFinder revokes, DatedRevoke last, Answer now) {
    Stream<Long> stated =
        now.getErasures().getStoresList().stream()
            .flatMap(store -> Stream.of(store.getStatement().getThrough(), store.getOwedAfter()));
    return Stream.concat(Stream.of(0L), stated)
        .filter(through -> through < last.getId())
        .distinct()
        .map(revokes::firstAfter)
        .toList();
  }

  private Future<Reply> proven(ApiCall call, long event) {
    return receipts
        .held(call, event)
        .compose(_ ->
            call.offload(workers, () -> receipts.history().erasures(event, cosigning.signer())))
        .compose(own -> {
          RollCall.Proof proof = requireNonNull(own.proof());
          return cosigning
              .byMajority(call, proof.signed())
              .map(all ->
                  own.with(new RollCall.Proof(proof.leaf(), all.checkpoint(), all.endorsement())));
        })
        .compose(signed -> call.offload(workers, () -> Reply.json(200, signed.toJson())));
  }

  private Future<Answer> ask(ApiCall call, ErasureQuery.Builder query) {
    Instant now = receipts.log().service().agreedTime().orElseGet(Instant::now);
    query.setNowMicros(Moment.micros(now));
    return receipts.log().submit(call, Request.newBuilder().setErasures(query));
  }

  private Future<Answer> submit(ApiCall call, StoreRequest.Builder request) {
    return receipts
        .log()
        .submit(call, LogClient.once(call).apply(Request.newBuilder().setStore(request)));
  }

  private static StoreRequest.Builder request(Action action, String name) {
    return StoreRequest.newBuilder().setAction(action).setName(name);
  }
}
