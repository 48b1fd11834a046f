package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.api.Role;
import io.fenceline.api.Token;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Completion;
import io.fenceline.client.Summary;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptHtml;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.RollCall;
import io.vertx.core.Future;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Receipts by id, for auditors and for whoever asked for the revoke.
 *
 * @param workers for the forms that list every component, and for summaries
 */
public record ReceiptEndpoints(HistoryReader receipts, Cosigning cosigning, Executor workers) {
  public List<Endpoint> all() {
    Set<Role> roles = Set.of(Role.AUDIT, Role.REVOKE);
    return List.of(
        Endpoint.of("GET /v1/receipts/{id}?wait&format", roles, RequestKind.RECEIPT, this::receipt),
        Endpoint.of(
            "GET /v1/completion?first&last&wait", roles, RequestKind.WAIT, this::completion),
        Endpoint.of(
            "GET /v1/standings/{id}?wait",
            roles,
            RequestKind.WAIT,
            new StandingEndpoint(receipts)::standing),
        Endpoint.of("GET /v1/summary?first&last", roles, RequestKind.QUERY, this::summary));
  }

  private Future<Reply> receipt(ApiCall call) {
    long id = call.receiptId();
    int waitMillis = call.parameters().waitMillis();
    String format = call.parameters().choice("format", "compact", "full", "text", "html");
    boolean isPage = format.equals("text") || format.equals("html");
    if (waitMillis > 0) {
      call.become(RequestKind.WAIT);
    }
    return receipts
        .exists(call, id)
        .compose(_ -> receipts.complete(call, id, id, waitMillis))
        // What is complete never changes, but a page also shows the roll call, which comes later.
        .compose(
            complete -> complete && !isPage ? Future.succeededFuture() : receipts.upToDate(call))
        .compose(_ -> receipts.compact(call, id))
        .compose(receipt -> {
          checkReader(call.token(), receipt);
          if (!receipt.isComplete() || !format.equals("compact")) {
            call.become(RequestKind.QUERY);
          }
          return receipt.isComplete()
              ? Future.succeededFuture(receipt)
              : receipts.current(call, id);
        })
        .compose(receipt ->
            receipts
                .maySeeNames(call, receipt)
                .compose(named -> reply(call, receipt, format, named)));
  }

  private Future<Reply> reply(ApiCall call, Receipt receipt, String format, boolean named) {
    if (format.equals("compact")) {
      return Future.succeededFuture(
          Reply.json(named ? receipt.with(null, null) : receipt.withoutNames()));
    }
    if (!named) {
      throw FORBIDDEN.because(
          "receipt "
              + receipt.id()
              + " closed another caller's hold, so this form needs the role audit");
    }
    return format.equals("full") && receipt.isComplete()
        ? cosigning
            .checkpoint(call)
            .compose(signed ->
                call.offload(
                    workers,
                    () ->
                        render(
                            receipts.history().full(receipt.id(), signed).orElseThrow(), format)))
        : call.offload(workers, () -> render(inFull(receipt), format));
  }

  private Receipt inFull(Receipt receipt) {
    return receipt.isComplete()
        ? receipts.history().full(receipt.id(), cosigning.signer()).orElseThrow()
        : receipt;
  }

  private Reply render(Receipt full, String format) {
    return switch (format) {
      case "text" -> Reply.of(Reply.TEXT, ReceiptText.render(full, rollCall(full)));
      case "html" -> Reply.of(Reply.HTML, ReceiptHtml.render(full, rollCall(full)));
      default -> Reply.json(200, ReceiptJson.write(full));
    };
  }

  private @Nullable RollCall rollCall(Receipt receipt) {
    return receipt.hasRollCall()
        ? receipts.history().rollCall(receipt.id(), cosigning.signer()).orElse(null)
        : null;
  }

  private Future<Reply> completion(ApiCall call) {
    long first = call.parameters().number("first", 1, Long.MAX_VALUE);
    long last = call.parameters().number("last", first, Long.MAX_VALUE);
    int waitMillis = call.parameters().waitMillis();
    return receipts
        .allExist(call, first, last)
        .compose(_ -> receipts.complete(call, first, last, waitMillis))
        .compose(complete ->
            complete
                ? Future.succeededFuture(true)
                : receipts.upToDate(call).compose(_ -> receipts.complete(call, first, last, 0)))
        .map(complete -> Reply.json(new Completion(first, last, complete)));
  }

  private Future<Reply> summary(ApiCall call) {
    long first = call.parameters().number("first", 1, Long.MAX_VALUE);
    long last = call.parameters().number("last", first, Long.MAX_VALUE);
    if (last - first >= ApiProtocol.MAX_BATCH) {
      throw INVALID.because("a summary covers at most " + ApiProtocol.MAX_BATCH + " receipts");
    }
    return receipts
        .upToDate(call)
        .compose(_ -> receipts.exists(call, last))
        .compose(_ -> call.offload(workers, () -> Reply.json(sumUp(call.token(), first, last))));
  }

  private Summary sumUp(Token reader, long first, long last) {
    List<Long> unknown = new ArrayList<>();
    List<Long> endedNothing = new ArrayList<>();
    long ended = 0;
    int pending = 0;
    int mostComponents = 0;
    int mostFenced = 0;
    int mostAbsent = 0;
    Instant lastStale = Instant.EPOCH;
    for (long id = first; id <= last; id++) {
      Receipt receipt = receipts.read(id);
      checkReader(reader, receipt);
      if (!receipt.known()) {
        unknown.add(id);
      }
      if (receipt.endedNothing()) {
        endedNothing.add(id);
      }
      ended += Objects.requireNonNullElse(receipt.ended(), 0);
      pending += receipt.isComplete() ? 0 : 1;
      mostComponents = Math.max(mostComponents, receipt.counts().total());
      mostAbsent =
          Math.max(mostAbsent, receipt.absent() == null ? 0 : receipt.absent().components());
      mostFenced = Math.max(mostFenced, receipt.counts().exceptions());
      lastStale = Collections.max(List.of(lastStale, receipt.lastStale()));
    }
    return new Summary(
        first,
        last,
        pending,
        unknown,
        lastStale.toString(),
        mostComponents,
        mostFenced,
        ended,
        endedNothing,
        mostAbsent);
  }

  static void checkReader(Token token, Receipt receipt) {
    Confinement.admit(token, receipt);
    if (!token.roles().contains(Role.AUDIT) && !token.name().equals(receipt.requester())) {
      throw FORBIDDEN.because(
          "receipt " + receipt.id() + " has another requester, so it needs the role audit");
    }
  }
}
