package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;

import com.google.common.collect.Lists;
import io.fenceline.api.http.ApiCall;
import io.fenceline.client.Hold;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.Request;
import io.vertx.core.Future;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Lets a connector's holds give way to a new consent.
 *
 * <p>A connector holds a grant where it would otherwise have to guess, and may never run again.
 * Such a hold is about one ticket, and must not keep the patient from consenting anew. So a grant
 * request that meets one closes it as its case says: see {@link Hold#IN_DOUBT} and the two beside
 * it.
 *
 * <p>Lifting the hold of a grant that is not live frees nothing, because the hold covers no other
 * grant, and nothing under a hold becomes live.
 */
record ConnectorHolds(LogClient log, Executor workers) {
  private static final Set<String> CASES = Set.of(Hold.IN_DOUBT, Hold.UNCONFIRMED, Hold.WITHDRAWN);

  /** No token can have this name. */
  private static final String REQUESTER = "(end of hold)";

  /** Every connector of a cluster must be able to close it, whichever of them placed it. */
  static void admit(HoldRequest.Builder hold) {
    if (CASES.contains(hold.getCaseReference())) {
      if (hold.getTargetsList().stream().anyMatch(target -> target.getScope().isEmpty())) {
        throw INVALID.because("this case is kept for the holds of connectors, each on one grant");
      }
      hold.setRank(HoldEndpoints.RANK_REVOKE);
    }
  }

  static Request.Builder closing(Collection<Long> holds, boolean revoke, String reason) {
    Request.Builder request = Request.newBuilder();
    request
        .getLiftBuilder()
        .addAllHolds(holds)
        .setRequester(REQUESTER)
        .setReason(reason)
        .setRank(HoldEndpoints.RANK_REVOKE)
        .setRevoke(revoke);
    return request;
  }

  /** The answer to a grant request, once no hold that gives way stands before any of its items. */
  Future<Answer> giveWay(ApiCall call, List<GrantItem> items, Answer answer) {
    List<Integer> met =
        IntStream.range(0, items.size())
            .filter(i -> meets(items.get(i), answer.getGrants(i)))
            .boxed()
            .toList();
    // A repeat is no new consent, and may be of a request from before the hold.
    if (met.isEmpty() || answer.getRepeated()) {
      return Future.succeededFuture(answer);
    }
    List<GrantItem> held = Lists.transform(met, items::get);
    // An item that was refused has no ticket in the answer, even if its grant is live.
    return log.submit(call, workers, () -> GrantEndpoints.lookups(held))
        .compose(found -> close(call, held, found))
        .compose(closedAny ->
            !closedAny
                ? Future.succeededFuture(answer)
                : log.submit(call, workers, () -> GrantEndpoints.grants(held))
                    .compose(again -> giveWay(call, held, again))
                    .map(again -> replacing(answer, met, again)));
  }

  private static boolean meets(GrantItem item, GrantState state) {
    return state.getHold() != 0
        && CASES.contains(state.getHoldCase())
        && state.getEpoch() == item.getEpoch()
        && !state.getEarly();
  }

  /** Yields whether it closed any. */
  private Future<Boolean> close(ApiCall call, List<GrantItem> items, Answer found) {
    Set<Long> lifts = new LinkedHashSet<>();
    Set<Long> revokes = new LinkedHashSet<>();
    for (int i = 0; i < items.size(); i++) {
      GrantState state = found.getGrants(i);
      if (!meets(items.get(i), state)) {
        continue;
      }
      if (state.getTicket().isEmpty() || state.getHoldCase().equals(Hold.UNCONFIRMED)) {
        lifts.add(state.getHold());
      } else if (state.getHoldCase().equals(Hold.WITHDRAWN)) {
        revokes.add(state.getHold());
      }
    }
    return close(call, revokes, true)
        .compose(_ -> close(call, lifts, false))
        .map(!lifts.isEmpty() || !revokes.isEmpty());
  }

  private Future<?> close(ApiCall call, Set<Long> holds, boolean revoke) {
    return holds.isEmpty()
        ? Future.succeededFuture()
        : log.submit(call, closing(holds, revoke, "the grant was asked for again"));
  }

  private static Answer replacing(Answer answer, List<Integer> places, Answer again) {
    Answer.Builder merged = answer.toBuilder();
    for (int i = 0; i < places.size(); i++) {
      merged.setGrants(places.get(i), again.getGrants(i));
    }
    return merged.build();
  }
}
