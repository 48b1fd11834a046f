package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.api.http.ApiCall;
import io.fenceline.client.Hold;
import io.fenceline.log.intake.DueWithdrawals;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.HoldRequest;
import io.vertx.core.Future;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Lets a connector's holds give way to a new consent.
 *
 * <p>A connector holds a grant where it would otherwise have to guess, and may never run again.
 * Such a hold is about one ticket, and must not keep the patient from consenting anew. So a grant
 * request that names one closes it as its case says: see {@link Hold#IN_DOUBT} and the two beside
 * it. A request from before the hold cannot name it, however late it comes.
 *
 * <p>Lifting the hold of a grant that is not live frees nothing, because the hold covers no other
 * grant, and nothing under a hold becomes live.
 */
record ConnectorHolds(LogClient log, Executor workers) {

  /** Every connector of a cluster must be able to close it, whichever of them placed it. */
  static void admit(HoldRequest.Builder hold) {
    if (Hold.OF_CONNECTORS.contains(hold.getCaseReference())) {
      if (hold.getTargetsList().stream().anyMatch(target -> target.getScope().isEmpty())) {
        throw INVALID.because("this case is kept for the holds of connectors, each on one grant");
      }
      hold.setRank(HoldEndpoints.RANK_REVOKE);
    }
  }

  /** Closes the holds that the items name, if they still stand before those items. */
  Future<?> giveWay(ApiCall call, List<GrantItem> items) {
    List<GrantItem> naming = items.stream().filter(item -> item.getCloses() != 0).toList();
    return naming.isEmpty()
        ? Future.succeededFuture()
        : log.submit(call, workers, () -> GrantEndpoints.lookups(naming))
            .compose(found -> close(call, naming, found));
  }

  private static boolean meets(GrantItem item, GrantState state) {
    return state.getHold() == item.getCloses()
        && Hold.OF_CONNECTORS.contains(state.getHoldCase())
        && state.getEpoch() == item.getEpoch();
  }

  private Future<?> close(ApiCall call, List<GrantItem> items, Answer found) {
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
    return close(call, revokes, true).compose(_ -> close(call, lifts, false));
  }

  private Future<?> close(ApiCall call, Set<Long> holds, boolean revoke) {
    return holds.isEmpty()
        ? Future.succeededFuture()
        : log.submit(call, DueWithdrawals.closing(holds, revoke, "the grant was asked for again"));
  }
}
