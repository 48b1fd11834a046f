package io.fenceline.api.endpoint;

import static io.fenceline.api.endpoint.RequestReader.Shape.PATIENT;
import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.api.Role;
import io.fenceline.api.http.AccessLog;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.base.PatientIds;
import io.fenceline.base.Texts;
import io.fenceline.client.Hold;
import io.fenceline.client.StillLive;
import io.fenceline.history.Query;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.HoldStep.Action;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.vertx.core.Future;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Finding receipts, and what became of a patient's grants. Each answer reflects all that was
 * committed before. These are POSTs, so that no patient's identifier is ever part of a URL.
 */
public record SearchEndpoints(HistoryReader receipts, Executor workers) {
  private static final List<String> SEARCH_FIELDS =
      List.of(
          "patient",
          "app",
          "scope",
          "case",
          "requester",
          "from",
          "until",
          "after",
          "limit",
          "include");

  public List<Endpoint> all() {
    Set<Role> audit = Set.of(Role.AUDIT);
    return List.of(
        Endpoint.of("POST /v1/searches", audit, RequestKind.QUERY, this::search),
        Endpoint.of("POST /v1/cases/summary", audit, RequestKind.QUERY, this::caseSummary),
        Endpoint.of("POST /v1/grants/history", audit, RequestKind.QUERY, this::history));
  }

  private Future<Reply> search(ApiCall call) {
    return call.body()
        .map(body -> query(RequestReader.fields(body, SEARCH_FIELDS)))
        .compose(query -> find(call, query))
        .compose(found -> closed(call, found.receipts()).map(found::with))
        .compose(found -> call.offload(workers, () -> Reply.json(found.shownTo(call.token()))));
  }

  private Future<Found> find(ApiCall call, Query query) {
    call.token().apps().require(query.target().app());
    if (!query.target().patient().isEmpty()) {
      // A match would confirm a guess at the case of a whole patient's revoke, which is withheld.
      if (query.caseReference() != null && call.token().apps().isConfined()) {
        throw call.token()
            .apps()
            .refuse("so it can search by a patient or by a case, but not both");
      }
      return about(call, query.target().patient(), patient -> patient.search(query));
    }
    return receipts
        .upToDate(call)
        .compose(_ -> call.offload(workers, () -> receipts.history().search(query)))
        .map(page -> new Found(Confinement.withoutStrangers(call.token(), page)));
  }

  /** A receipt never changes, so only the ledger knows what has become of its hold. */
  private Future<List<Hold.Closed>> closed(ApiCall call, List<Receipt> page) {
    List<Long> opened =
        page.stream()
            .filter(each -> each.action() == Action.HOLD || each.action() == Action.REVOKE_AND_BAR)
            .map(Receipt::id)
            .toList();
    if (opened.isEmpty()) {
      return Future.succeededFuture(List.of());
    }
    Request.Builder ask = Request.newBuilder();
    ask.getListHoldsBuilder()
        .setAfter(Long.MAX_VALUE)
        .setLimit(opened.size())
        .addAllClosedOf(opened);
    return receipts
        .log()
        .submit(call, ask)
        .map(answer ->
            answer.getClosedList().stream()
                .map(how -> new Hold.Closed(how.getId(), how.getPosition(), how.getRevoked()))
                .toList());
  }

  public static Query query(RequestFields fields) {
    Query query =
        valid(() ->
            new Query(
                    new Target(
                        fields.text("patient").orElse(""),
                        checked("app", fields.text("app").orElse(""), Texts::checkName),
                        checked("scope", fields.text("scope").orElse(""), Texts::checkScope)),
                    fields.caseReference().orElse(null),
                    fields.time("from").orElse(null),
                    fields.time("until").orElse(null),
                    fields.number("after", 0, Long.MAX_VALUE, 0),
                    (int) fields.number("limit", 1, Query.MAX_LIMIT, 100))
                .requestedBy(fields.text("requester").orElse(null)));
    return fields.choice("include", "revokes", "holds").equals("holds")
        ? query.includingHolds()
        : query;
  }

  /** A name that no grant can have would find nothing, which must not pass for an answer. */
  private static String checked(String what, String text, BiConsumer<String, String> check) {
    if (!text.isEmpty()) {
      check.accept("the " + what, text);
    }
    return text;
  }

  private Future<Reply> caseSummary(ApiCall call) {
    return call.body()
        .map(body -> query(RequestReader.fields(body, List.of("case", "from", "until", "after"))))
        .compose(query -> {
          if (query.caseReference() == null) {
            throw INVALID.because("the case is missing");
          }
          return receipts.answer(call, workers, history -> CaseSummary.of(history, query));
        });
  }

  private Future<Reply> history(ApiCall call) {
    return call.body()
        .map(body -> {
          var of = RequestReader.one(body, PATIENT).getTarget();
          var _ = valid(() -> checked("app", of.getApp(), Texts::checkName));
          return of;
        })
        .compose(of ->
            otherSpelling(call, of.getPatient())
                .compose(other ->
                    about(
                        call,
                        of.getPatient(),
                        patient -> Reply.json(patient.history(of.getApp(), other.orElse(null))))));
  }

  /** The other form of a patient's id, if that has ever granted anything. */
  private Future<Optional<StillLive>> otherSpelling(ApiCall call, String patient) {
    String other = PatientIds.otherSpelling(Texts.canonical(patient)).orElse(null);
    if (other == null) {
      return Future.succeededFuture(Optional.empty());
    }
    return list(call, other)
        .map(listing -> {
          int live = (int) listing.getListedList().stream().filter(ListedGrant::getLive).count();
          return listing.getListedCount() == 0
              ? Optional.empty()
              : Optional.of(new StillLive(0, new Target(other, "", ""), live));
        });
  }

  private Future<Answer> list(ApiCall call, String patient) {
    Request.Builder list = Request.newBuilder();
    list.getListBuilder().setPatient(patient);
    return receipts.log().submit(call, list);
  }

  private <T> Future<T> about(ApiCall call, String patient, Function<PatientGrants, T> question) {
    AccessLog.look(call, "a patient's grants and receipts");
    return list(call, patient)
        .compose(listing -> receipts.held(call, listing.getEvent()).map(listing))
        .compose(listing ->
            call.offload(
                workers,
                () -> question.apply(new PatientGrants(receipts.history(), patient, listing))));
  }
}
