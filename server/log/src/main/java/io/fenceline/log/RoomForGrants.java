package io.fenceline.log;

import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Refuses new grants while the log cannot have a majority without a node that is down to the
 * reserve of its {@link DiskSpace}. One full disk costs no work, and so refuses nothing.
 *
 * <p>An end is moved by a request to grant, so a lookup tells the two apart. The grant may be
 * revoked in between, but the request then names a past epoch, and grants nothing.
 */
final class RoomForGrants {
  private static final Reply REFUSED =
      Reply.newBuilder()
          .setRejection(
              Requests.usedUp(
                  "nothing was granted, since the log nodes' disks are almost full, and the rest is kept for revokes; see 'fenceline status'"))
          .build();

  private volatile boolean refuses;

  void update(List<NodeStatus> members) {
    List<NodeStatus> running = members.stream().filter(NodeStatus::getReachable).toList();
    long full = running.stream().filter(RoomForGrants::isInReserve).count();
    refuses = full > 0 && running.size() - full <= members.size() / 2;
  }

  CompletableFuture<Reply> pass(
      Call.Builder call, Function<Call.Builder, CompletableFuture<Reply>> log) {
    boolean isTrial = call.getRequest().getLookup().hasTrial();
    if (!refuses || !(isTrial || call.getRequest().hasGrant())) {
      return log.apply(call);
    }
    Request request = isTrial ? Requests.tried(call.getRequest()) : call.getRequest();
    var lookup = LookupRequest.newBuilder().addAllTargets(Requests.targets(request));
    return log.apply(call.clone().setRequest(Request.newBuilder().setLookup(lookup)))
        .thenCompose(found ->
            !found.hasAnswer() || found.getAnswer().hasRejection()
                ? CompletableFuture.completedFuture(found)
                : mayPass(request.getGrant().getItemsList(), found.getAnswer().getGrantsList())
                    ? log.apply(call)
                    : CompletableFuture.completedFuture(REFUSED));
  }

  /** A batch is applied whole, so one that brings an end forward takes its new grants along. */
  private static boolean mayPass(List<GrantItem> items, List<GrantState> found) {
    boolean addsAny = false;
    for (int i = 0; i < items.size(); i++) {
      long asked = items.get(i).getEndsMicros();
      long current = found.get(i).getEndsMicros();
      // A trial names the epoch that follows a held withdrawal.
      if (found.get(i).getTicket().isEmpty() || items.get(i).getEpoch() > found.get(i).getEpoch()) {
        addsAny |= items.get(i).getEpoch() >= found.get(i).getEpoch();
      } else if (asked != 0 && (current == 0 || asked < current)) {
        return true;
      }
    }
    return !addsAny;
  }

  private static boolean isInReserve(NodeStatus node) {
    return node.getWarningsList().stream().anyMatch(each -> each.startsWith(DiskSpace.IN_RESERVE));
  }
}
