package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.api.http.ApiCall;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Hold;
import io.fenceline.log.intake.OwnLifts;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.Request;
import io.vertx.core.Future;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Lets a connector's holds give way to a new consent.
 *
 * <p>A connector holds a grant where it would otherwise have to guess, and may never run again.
 * Such a hold is about one ticket, and must not keep the patient from consenting anew. So a grant
 * request that is newer than the hold closes it as its case says: see {@link Hold#IN_DOUBT} and the
 * two beside it. A request shows that it is newer by naming the hold. For a caller that does not
 * name holds, the connection must show it. A request from before the hold can do neither, however
 * late it comes.
 *
 * <p>Lifting the hold of a grant that is not live frees nothing, because the hold covers no other
 * grant, and nothing under a hold becomes live.
 */
record ConnectorHolds(LogClient log, Executor workers) {
  private static final String MAY_BE_LATE =
      "nothing was granted, since this request may be older than a connector's hold that it would close; send it again";

  /** Every connector of a cluster must be able to close it, whichever of them placed it. */
  static void admit(HoldRequest.Builder hold) {
    if (Hold.OF_CONNECTORS.contains(hold.getCaseReference())) {
      if (hold.getTargetsList().stream().anyMatch(target -> target.getScope().isEmpty())) {
        throw INVALID.because("this case is kept for the holds of connectors, each on one grant");
      }
      hold.setRank(HoldEndpoints.RANK_REVOKE);
    }
  }

  /** The answer to a request to grant, once no hold that gives way stands before any item. */
  Future<Answer> grant(ApiCall call, List<GrantItem> items, Supplier<Request.Builder> request) {
    Supplier<Future<Answer>> submit = () -> submit(call, items, request);
    GrantItem first = items.getFirst();
    boolean plain =
        first.getCloses() == 0 && first.getEndsMicros() == 0 && first.getExtendsMicros() == 0;
    if (items.size() > 1 || !plain || !LogClient.keyOf(call).isEmpty()) {
      return giveWay(call, items, request).compose(_ -> submit.get());
    }
    // Such a request changes nothing if it meets a hold, so it need not look for one first.
    return submit
        .get()
        .compose(answer ->
            mayClose(call, first) && meets(first, answer.getGrants(0))
                ? giveWay(call, items, request).compose(_ -> submit.get())
                : Future.succeededFuture(answer));
  }

  private Future<Answer> submit(
      ApiCall call, List<GrantItem> items, Supplier<Request.Builder> request) {
    return items.size() <= ApiProtocol.MAX_GROUP
        ? log.submit(call, request.get())
        : log.submit(call, workers, request);
  }

  private static boolean mayClose(ApiCall call, GrantItem item) {
    return item.getCloses() != 0 || call.header(ApiProtocol.CLOSES).isEmpty();
  }

  private static boolean meets(GrantItem item, GrantState state) {
    return (item.getCloses() == 0 || item.getCloses() == state.getHold())
        && Hold.OF_CONNECTORS.contains(state.getHoldCase())
        // A withdrawal that is open by now is later than the one that its lookup showed.
        && (item.getAfter() == 0 || !state.getHoldCase().equals(Hold.WITHDRAWN))
        && state.getEpoch() == item.getEpoch();
  }

  private Future<?> giveWay(
      ApiCall call, List<GrantItem> items, Supplier<Request.Builder> request) {
    List<GrantItem> closing = items.stream().filter(item -> mayClose(call, item)).toList();
    if (closing.isEmpty()) {
      return Future.succeededFuture();
    }
    return submit(
            call,
            closing,
            () -> GrantEndpoints.lookups(closing).setCallKey(request.get().getCallKey()))
        // The repeat of a key is no new consent.
        .compose(found ->
            found.getRepeated()
                ? Future.succeededFuture(false)
                : close(call, items, closing, found))
        .compose(closedAny ->
            closedAny ? giveWay(call, items, request).mapEmpty() : Future.succeededFuture());
  }

  /** Yields whether it closed any. */
  private Future<Boolean> close(
      ApiCall call, List<GrantItem> all, List<GrantItem> items, Answer found) {
    Set<Long> lifts = new LinkedHashSet<>();
    Set<Long> revokes = new LinkedHashSet<>();
    long newestUnnamed = 0;
    for (int i = 0; i < items.size(); i++) {
      GrantState state = found.getGrants(i);
      boolean lift = state.getTicket().isEmpty() || state.getHoldCase().equals(Hold.UNCONFIRMED);
      if (meets(items.get(i), state) && (lift || state.getHoldCase().equals(Hold.WITHDRAWN))) {
        (lift ? lifts : revokes).add(state.getHold());
        if (items.get(i).getCloses() == 0) {
          newestUnnamed = Math.max(newestUnnamed, state.getHold());
        }
      }
    }
    if (lifts.isEmpty() && revokes.isEmpty()) {
      return Future.succeededFuture(false);
    }
    return call.requireSentAfter(newestUnnamed, MAY_BE_LATE)
        .compose(_ -> GrantEndpoints.tryOut(log, workers, call, all))
        .compose(_ -> close(call, revokes, true))
        .compose(_ -> close(call, lifts, false))
        .map(true);
  }

  private Future<?> close(ApiCall call, Set<Long> holds, boolean revoke) {
    return holds.isEmpty()
        ? Future.succeededFuture()
        : log.submit(call, OwnLifts.closing(holds, revoke, "the grant was asked for again"));
  }
}
