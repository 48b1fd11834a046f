package io.fenceline.log.intake;

import io.fenceline.log.ledger.EndDates;
import io.fenceline.log.ledger.OpenHolds;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * Keeps revokes of whole apps out of the log while a mass of ends is being revoked. Such a revoke
 * must follow those of all announced ends. If it came first, its own entry would make them all, and
 * every renewal and other revoke would queue behind that one entry.
 */
public final class AppRevokes {
  private final EndDates ends;
  private final OpenHolds holds;
  private final Deque<Runnable> held = new ArrayDeque<>();

  public AppRevokes(EndDates ends, OpenHolds holds) {
    this.holds = holds;
    this.ends = ends;
  }

  /** Runs what sends a request on: at once, unless the request has to wait. */
  public void pass(Request request, Runnable sendOn) {
    if (ends.hasAnnounced() && ends.mustRevokeAnnouncedBefore(revokedBy(request))) {
      held.add(sendOn);
    } else {
      step();
      sendOn.run();
    }
  }

  private List<Target> revokedBy(Request request) {
    if (request.getLift().getRevoke()) {
      return holds.appsOf(Set.copyOf(request.getLift().getHoldsList()));
    }
    return Requests.revokes(request) ? Requests.targets(request) : List.of();
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  public void step() {
    if (!held.isEmpty() && !ends.hasAnnounced()) {
      flush();
    }
  }

  public void flush() {
    while (!held.isEmpty()) {
      held.remove().run();
    }
  }
}
