package io.fenceline.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.Hashing;
import io.fenceline.api.Apps;
import io.fenceline.api.Token;
import io.fenceline.api.http.Problems;
import io.fenceline.client.ConsentRecord;
import io.fenceline.client.Hold;
import io.fenceline.history.History;
import io.fenceline.history.Page;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ConsentRow;
import io.fenceline.protocol.pb.ConsentRows;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.SyncRequest;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All that a token which is confined to some apps may ask, and all that it is shown.
 *
 * <p>Endpoints, requests to the log and receipts each pass through here, and whatever is not named
 * here is refused. A new endpoint or kind of request is therefore closed until it is added.
 *
 * @param workers for reading the history
 */
public record Confinement(Service service, History history, Executor workers) {
  private static final long CATCH_UP_MILLIS = 2_000;

  private static final Set<String> OPEN =
      Set.of(
          "POST /v1/calls",
          "POST /v1/grants",
          "POST /v1/grants/batch",
          "POST /v1/grants/list",
          "POST /v1/lookups",
          "POST /v1/lookups/batch",
          "POST /v1/revokes",
          "POST /v1/revokes/batch",
          "POST /v1/revokes/preview",
          "POST /v1/holds",
          "POST /v1/holds/lift",
          "POST /v1/holds/revoke",
          "POST /v1/bars",
          "POST /v1/searches",
          "POST /v1/watch",
          "POST /v1/affected",
          // Only the records of files of grants, which are then kept apart for its apps.
          "POST /v1/consent-records/read",
          "POST /v1/consent-records/write",
          // These are for a store's owner alone.
          "GET /v1/stores/{name}",
          "POST /v1/erasures",
          "POST /v1/erasures/reset",
          "GET /v1/receipts/{id}",
          "GET /v1/roll-calls/{id}",
          "GET /v1/standings/{id}",
          "GET /v1/summary",
          // These show only positions, times and the registry.
          "GET /v1/completion",
          "GET /v1/registry",
          "GET /v1/checkpoint",
          "GET /v1/consistency",
          "GET /v1/restores",
          "POST /v1/tokens/renewal");

  /** Throws a refusal unless the token may use the endpoint with this label. */
  public static void admit(Token token, String endpoint) {
    if (token.apps().isConfined() && !OPEN.contains(endpoint)) {
      throw token.apps().refuse("and this operation concerns all apps");
    }
  }

  /** Throws a refusal unless the receipt is the business of one of the token's apps. */
  static void admit(Token token, Receipt receipt) {
    if (!token.apps().include(receipt.target().app())
        || (namesStranger(token, receipt) && !token.name().equals(receipt.requester()))) {
      throw token.apps().refuse("and receipt " + receipt.id() + " concerns no grant to those");
    }
  }

  /**
   * Whether the token is confined, and the receipt names a patient who had granted its target
   * nothing. A refusal in advance is one, and must not tell the app that she exists.
   */
  static boolean namesStranger(Token token, Receipt receipt) {
    return token.apps().isConfined() && !receipt.known() && !receipt.target().patient().isEmpty();
  }

  /**
   * What a search that names no patient may show. Closing a hold takes only its id, so the token
   * has not named the patient of such a receipt itself.
   */
  static Page withoutStrangers(Token token, Page page) {
    Predicate<Receipt> namedByIt =
        one ->
            token.name().equals(one.requester())
                && (one.hold() == null || one.hold().closes() == 0);
    return new Page(
        page.receipts().stream()
            .filter(one -> !namesStranger(token, one) || namedByIt.test(one))
            .toList(),
        page.next());
  }

  /**
   * A receipt that a search within the token's apps has found. One that covers all apps, such as a
   * whole patient's, must be shown, but its counts and its case may tell of the others.
   */
  static Receipt shown(Token token, Receipt found) {
    return token.apps().include(found.target().app()) ? found : found.withoutOtherApps();
  }

  /** Asks the log on a token's behalf. It throws, or fails with, a refusal. */
  CompletableFuture<Answer> submit(Token token, Request request) {
    Apps apps = token.apps();
    if (!apps.isConfined()) {
      return service.submit(request, token.asCaller());
    }
    targetsOf(token, request).forEach(target -> apps.require(target.getApp()));
    CompletableFuture<?> allowed =
        request.hasLift()
            ? requireOwn(token, request.getLift().getHoldsList())
            : completedFuture(null);
    return allowed
        .thenCompose(_ -> service.submit(marked(apps, request), token.asCaller()))
        .thenApply(answer -> narrowed(apps, answer));
  }

  /** The ledger gives a confined token only a share of the limits that all apps have in common. */
  private static Request marked(Apps apps, Request request) {
    Request.Builder marked = request.toBuilder();
    if (request.hasGrant()) {
      marked.getGrantBuilder().setConfined(true);
    } else if (request.getLookup().hasTrial()) {
      marked.getLookupBuilder().getTrialBuilder().setConfined(true);
    } else if (request.hasHold()) {
      marked.getHoldBuilder().setConfined(true);
    } else if (request.getRevoke().hasBar()) {
      marked.getRevokeBuilder().getBarBuilder().setConfined(true);
    } else if (request.hasReadConsents()) {
      keepApart(apps, marked.getReadConsentsBuilder());
    } else if (request.hasWriteConsents()) {
      keepApart(apps, marked.getWriteConsentsBuilder());
    }
    return marked.build();
  }

  /** Any other record is about all apps, or decides what its next reader revokes. */
  private static void keepApart(Apps apps, ConsentRows.Builder rows) {
    for (ConsentRow.Builder row : rows.getRowsBuilderList()) {
      if (!row.getKey().startsWith(ConsentRecord.OF_BULK_GRANTS)) {
        throw apps.refuse("and all callers share that record");
      }
      String own = String.join("\0", apps.names()) + "\0\0" + row.getKey();
      row.setKey(
          ConsentRecord.OF_BULK_GRANTS + "confined/" + Hashing.sha256().hashString(own, UTF_8));
    }
  }

  private static Stream<Target> targetsOf(Token token, Request request) {
    return switch (request.getKindCase()) {
      case GRANT -> request.getGrant().getItemsList().stream().map(GrantItem::getTarget);
      case LOOKUP -> request.getLookup().getTargetsList().stream();
      case PREVIEW -> request.getPreview().getTargetsList().stream();
      case HOLD -> request.getHold().getTargetsList().stream();
      case REVOKE -> targetsOf(token, request.getRevoke());
      case GROUP ->
          request.getGroup().getRevokesList().stream().flatMap(one -> targetsOf(token, one));
      case LIST -> Stream.of(request.getList()).filter(target -> !target.getApp().isEmpty());
      // Only a renewal sets anything, and the others' answers are narrowed.
      case SETTING, SYNC, LIFT, LIST_HOLDS -> Stream.empty();
      // Their keys are made the token's own.
      case READ_CONSENTS, WRITE_CONSENTS -> Stream.empty();
      // A store belongs to a token's name, and to no app.
      case STORE, ERASURES -> Stream.empty();
      default -> throw token.apps().refuse("and this request concerns all apps");
    };
  }

  private static Stream<Target> targetsOf(Token token, RevokeRequest revoke) {
    if (!revoke.getKeyOwner().isEmpty()) {
      throw token.apps().refuse("so it cannot use another caller's key");
    }
    return revoke.getTargetsList().stream();
  }

  /**
   * A partner must not lift the hold or the bar that an operator has put on its app. An id that is
   * not yet in the history is refused, since it could be anyone's by the time that the lift is.
   */
  private CompletableFuture<Void> requireOwn(Token token, List<Long> holds) {
    Request sync = Request.newBuilder().setSync(SyncRequest.getDefaultInstance()).build();
    return service
        .submit(sync, token.asCaller())
        .thenCompose(now -> {
          if (now.hasRejection()) {
            throw LogClient.refusal(now.getRejection());
          }
          return history
              .held(now.getEvent())
              .orTimeout(CATCH_UP_MILLIS, MILLISECONDS)
              .exceptionally(_ -> {
                throw Problems.unavailable("this node's history lags; try another");
              });
        })
        .thenRunAsync(
            () -> {
              for (long id : holds) {
                if (history.compact(id).filter(hold -> mayClose(token, hold)).isEmpty()) {
                  throw token.apps().refuse("and " + id + " is no hold that it has placed there");
                }
              }
            },
            workers);
  }

  /** Any new consent closes a connector's hold, whichever connector placed it. */
  private static boolean mayClose(Token token, Receipt hold) {
    return token.apps().include(hold.target().app())
        && (hold.requester().equals(token.name())
            || Hold.OF_CONNECTORS.contains(Objects.requireNonNullElse(hold.caseReference(), "")));
  }

  private static Answer narrowed(Apps apps, Answer whole) {
    return whole.toBuilder()
        .clearListed()
        .addAllListed(
            whole.getListedList().stream().filter(one -> apps.include(one.getApp())).toList())
        .clearStillLive()
        .addAllStillLive(
            whole.getStillLiveList().stream()
                .filter(one -> apps.include(one.getTarget().getApp()))
                .toList())
        .clearHolds()
        .addAllHolds(
            whole.getHoldsList().stream()
                .filter(one -> apps.include(one.getTarget().getApp()))
                .toList())
        .build();
  }
}
