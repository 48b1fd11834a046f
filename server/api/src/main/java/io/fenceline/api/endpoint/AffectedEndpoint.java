package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;

import io.fenceline.api.Role;
import io.fenceline.api.http.AccessLog;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.base.Texts;
import io.fenceline.client.Affected;
import io.fenceline.log.affected.AffectedLists;
import io.fenceline.log.affected.ListRefused;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Receipt;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists of the affected. A majority of the nodes works out each page of a signed one. */
public record AffectedEndpoint(
    HistoryReader receipts, Cosigning cosigning, Executor workers, Executor ahead) {
  private static final List<String> FIELDS = List.of("app", "receipt", "case", "after", "limit");

  public List<Endpoint> all() {
    return List.of(
        Endpoint.of("POST /v1/affected", Set.of(Role.AUDIT), RequestKind.LIST, this::page));
  }

  private Future<Reply> page(ApiCall call) {
    AccessLog.look(call, "a page of the affected");
    return call.body().compose(body -> page(call, RequestReader.fields(body, FIELDS)));
  }

  private Future<Reply> page(ApiCall call, RequestFields fields) {
    if (Stream.of("app", "receipt", "case").filter(fields.values()::containsKey).count() != 1) {
      throw INVALID.because("give exactly one of 'app', 'receipt' and 'case'");
    }
    String after = fields.text("after").orElse(null);
    int limit = (int) fields.number("limit", 1, AffectedLists.MOST_ROWS, AffectedLists.MOST_ROWS);
    if (fields.text("app").isPresent()) {
      String app = valid(() -> app(fields));
      call.token().apps().require(app);
      return listing(
          call,
          lists -> {
            AffectedLists.Preview page = lists.ofApp(app, after, limit);
            return Reply.json(
                new Affected.Page(page.grants(), page.next(), page.total(), null, null));
          });
    }
    if (fields.text("case").isPresent()) {
      call.token().apps().require("");
      String reference = fields.caseReference().orElseThrow();
      return listing(call, lists -> lists.ofCase(reference, after, limit))
          .compose(draft -> signed(call, draft, null));
    }
    long id = fields.number("receipt", 1, Long.MAX_VALUE);
    return receipts
        .exists(call, id)
        .compose(_ -> receipts.compact(call, id))
        .map(receipt -> {
          ReceiptEndpoints.checkReader(call.token(), receipt);
          return receipt;
        })
        .compose(receipt ->
            listing(call, lists -> lists.ofReceipt(receipt, after, limit))
                .compose(draft -> signed(call, draft, total(receipt))));
  }

  private static String app(RequestFields fields) {
    String app = Texts.canonical(fields.requiredText("app"));
    Texts.checkName("the app", app);
    return app;
  }

  private static @Nullable Long total(Receipt receipt) {
    if (receipt.hold() != null && !receipt.action().revokes()) {
      return (long) receipt.hold().covered();
    }
    return receipt.ended() == null ? null : Long.valueOf(receipt.ended());
  }

  private <T> Future<T> listing(ApiCall call, Function<AffectedLists, T> work) {
    return receipts.upToDate(call).compose(_ -> call.offload(workers, () -> run(work)));
  }

  private <T> T run(Function<AffectedLists, T> work) {
    try {
      return work.apply(
          receipts.log().service().lists().orElseThrow(() -> unavailable("this node cannot list")));
    } catch (ListRefused e) {
      throw LogClient.refusal(e.rejection());
    }
  }

  private Future<Reply> signed(ApiCall call, AffectedLists.Draft draft, @Nullable Long total) {
    ListStatement statement = draft.statement();
    if (statement.next() == null && statement.counted().receipts() == 0) {
      throw NOT_FOUND.because(
          "no revoke is of this case; a hold is listed by its receipt, and a case must be spelled exactly"
              + (statement.gaps().isEmpty()
                  ? ""
                  : ", and a restore or a recovery may have lost its revokes"));
    }
    draft.workAhead(ahead);
    return cosigning
        .byMajority(call, statement, draft.before())
        .compose(signed -> call.offload(workers, () -> Reply.json(page(draft, signed, total))));
  }

  private static Affected.Page page(
      AffectedLists.Draft draft, ListStatement.Signed signed, @Nullable Long total) {
    ListStatement statement = draft.statement();
    if (statement.next() != null) {
      return new Affected.Page(draft.grants(), draft.next(signed), total, null, null);
    }
    Long counted = statement.counted().uncounted() == 0 ? statement.counted().grants() : null;
    return new Affected.Page(draft.grants(), null, counted, statement.isExact(), signed);
  }
}
