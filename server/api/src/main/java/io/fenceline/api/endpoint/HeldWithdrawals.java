package io.fenceline.api.endpoint;

import static io.fenceline.client.Problem.Kind.INVALID;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.fenceline.api.http.ApiCall;
import io.fenceline.client.Hold;
import io.fenceline.log.intake.OwnLifts;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClosedHold;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.Request;
import io.vertx.core.Future;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Lets a consent that was given after a held withdrawal count in the epoch that follows it.
 *
 * <p>Such a hold leaves the epoch alone, so a request from before the withdrawal names the same one
 * as a request from after it. Only the later one can name the hold as {@code after}, since its
 * lookup showed that. The hold then becomes its revoke, and that one revoke is added to the epoch
 * that the request expects. Any other revoke since the lookup still makes it fail. How a hold was
 * closed never changes, so every copy of a request expects the same epoch, and the two steps need
 * not share an entry. verification/models/after.pml checks this.
 */
record HeldWithdrawals(LogClient log, Executor workers) {

  /** The items, each with the epoch that it expects once its withdrawal is settled. */
  Future<List<GrantItem>> settle(ApiCall call, List<GrantItem> items) {
    List<GrantItem> later = items.stream().filter(item -> item.getAfter() != 0).toList();
    if (later.isEmpty()) {
      return Future.succeededFuture(items);
    }
    return log.submit(call, workers, () -> GrantEndpoints.lookups(later))
        .compose(found -> revokedAmong(call, items, later, found))
        .map(revoked -> past(revoked, items));
  }

  private static List<GrantItem> past(Set<Long> revoked, List<GrantItem> items) {
    return items.stream()
        .map(item ->
            revoked.contains(item.getAfter())
                ? item.toBuilder().setEpoch(item.getEpoch() + 1).build()
                : item)
        .toList();
  }

  private Future<Set<Long>> revokedAmong(
      ApiCall call, List<GrantItem> all, List<GrantItem> items, Answer found) {
    Set<Long> due = new LinkedHashSet<>();
    Set<Long> gone = new LinkedHashSet<>();
    for (int i = 0; i < items.size(); i++) {
      GrantItem item = items.get(i);
      GrantState state = found.getGrants(i);
      if (state.getHold() != item.getAfter()) {
        gone.add(item.getAfter());
      } else if (!state.getHoldCase().equals(Hold.WITHDRAWN)) {
        throw INVALID.because("'after' is only for a hold of the case " + Hold.WITHDRAWN);
      } else if (state.getEpoch() == item.getEpoch()) {
        due.add(item.getAfter());
      }
    }
    // No hold has so low a rank, so this closes none, and only tells how they were closed.
    Request.Builder asking = OwnLifts.closing(gone, false, "");
    asking.getLiftBuilder().setRank(0);
    return revokedBy(call, asking)
        .compose(earlier ->
            due.isEmpty()
                ? Future.succeededFuture(earlier)
                : GrantEndpoints.tryOut(log, workers, call, past(Sets.union(earlier, due), all))
                    .compose(
                        _ -> revokedBy(call, OwnLifts.closing(due, true, "consent was given anew")))
                    .map(now -> Set.copyOf(Sets.union(earlier, now))));
  }

  private Future<Set<Long>> revokedBy(ApiCall call, Request.Builder closing) {
    if (closing.getLift().getHoldsCount() == 0) {
      return Future.succeededFuture(Set.of());
    }
    return log.submit(call, closing)
        .map(answer ->
            answer.getClosedList().stream()
                .filter(ClosedHold::getRevoked)
                .map(ClosedHold::getId)
                .collect(toSet()));
  }
}
