package io.fenceline.protocol;

import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.RenewalRequests;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Packs hosts' requests for leases, at a feeder and again at its node. Hosts that answer one round
 * are at one position, so that is said once, and each host costs three numbers. The model is
 * renewals.pml.
 */
public final class GatheredRenewals {
  private record Shared(long position, long digest, String site) {}

  private final Map<Shared, RenewalRequests.Builder> gathered = new LinkedHashMap<>();
  private RenewalRequests.@Nullable Builder last;

  /** Whether a request tells of no trouble, and so loses nothing by being packed. */
  public static boolean isPlain(Renew renew) {
    return renew.getTrouble().isEmpty()
        && renew.getDeadlineKills() == 0
        && !renew.hasMillisSinceKill();
  }

  /** Adds a plain request, of which only the position and the digest are read from {@code at}. */
  public void add(int sender, int incarnation, long request, Renew at, String site) {
    RenewalRequests.Builder columns = last;
    if (columns == null
        || columns.getShared().getPosition() != at.getPosition()
        || columns.getShared().getDigest() != at.getDigest()
        || !columns.getShared().getSite().equals(site)) {
      columns =
          gathered.computeIfAbsent(
              new Shared(at.getPosition(), at.getDigest(), site), GatheredRenewals::begin);
      last = columns;
    }
    columns.addTables(sender).addIncarnations(incarnation).addRequests(request);
  }

  private static RenewalRequests.Builder begin(Shared shared) {
    Renew.Builder renew = Renew.newBuilder().setPosition(shared.position);
    return RenewalRequests.newBuilder()
        .setShared(renew.setDigest(shared.digest).setSite(shared.site));
  }

  /** Returns what has been added since the last call, so that each request leaves once. */
  public List<RenewalRequests> take() {
    List<RenewalRequests> taken =
        gathered.values().stream().map(RenewalRequests.Builder::build).toList();
    gathered.clear();
    last = null;
    return taken;
  }
}
