package io.fenceline.log.feed;

import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.RenewalRequests;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Packs hosts' requests for leases for the leader. Hosts that answer one round are at one position,
 * so that is said once, and each host costs three numbers. The model is renewals.pml.
 */
final class GatheredRenewals {
  private record Shared(long position, long digest, String site) {}

  private final Map<Shared, RenewalRequests.Builder> gathered = new LinkedHashMap<>();

  /**
   * Adds the request unless it tells of trouble or its table is not known here, and says whether it
   * did.
   */
  boolean add(int table, Session from, Renew renew) {
    if (table == 0
        || !renew.getTrouble().isEmpty()
        || renew.getDeadlineKills() > 0
        || renew.hasMillisSinceKill()) {
      return false;
    }
    gathered
        .computeIfAbsent(
            new Shared(renew.getPosition(), renew.getDigest(), from.site),
            _ ->
                RenewalRequests.newBuilder()
                    .setShared(renew.toBuilder().clearRequest().setSite(from.site)))
        .addTables(table)
        .addIncarnations(from.incarnation)
        .addRequests(renew.getRequest());
    return true;
  }

  /** Moves all that it has into a message, so that each request leaves once. */
  void moveTo(PeerMessage.Builder message) {
    gathered.values().forEach(message::addRenewals);
    gathered.clear();
  }
}
