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
  /** They wait outside the {@link Intake}'s window, which they would close to all others. */
  private static final int MOST_WEIGHT = 60_000;

  private final EndDates ends;
  private final OpenHolds holds;
  private final Deque<Runnable> held = new ArrayDeque<>();
  private int heldWeight;

  public AppRevokes(EndDates ends, OpenHolds holds) {
    this.holds = holds;
    this.ends = ends;
  }

  public boolean mustWait(Request request) {
    return ends.hasAnnounced() && ends.mustRevokeAnnouncedBefore(revokedBy(request));
  }

  /** Takes what sends on a request that must wait. False if too many do. */
  public boolean hold(int weight, Runnable sendOn) {
    boolean fits = heldWeight < MOST_WEIGHT;
    if (fits) {
      heldWeight += weight;
      held.add(sendOn);
    }
    return fits;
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
    heldWeight = 0;
    while (!held.isEmpty()) {
      held.remove().run();
    }
  }
}
