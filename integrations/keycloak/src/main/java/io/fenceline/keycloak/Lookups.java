package io.fenceline.keycloak;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.util.concurrent.CompletableFuture;

/**
 * A withdrawal's hold can outlast its grant, and only a listing tells that from a hidden ticket.
 */
final class Lookups {
  private Lookups() {}

  /** The grant's state, without such a hold if the grant has ended. */
  static CompletableFuture<GrantState> of(FencelineClient fenceline, Target grant) {
    return fenceline
        .lookUp(grant)
        .thenCompose(state ->
            Grants.hidesItsTicket(state)
                ? unlessEnded(fenceline, grant, state)
                : CompletableFuture.completedFuture(state));
  }

  static boolean hasTickets(ListedGrant grant) {
    return grant.live() || grant.granted() != null || grant.grantedBefore() != null;
  }

  private static CompletableFuture<GrantState> unlessEnded(
      FencelineClient fenceline, Target grant, GrantState held) {
    return fenceline
        .grantsOf(Targets.patientAndApp(grant.patient(), grant.app()))
        .thenApply(all ->
            all.stream()
                .filter(one -> one.target().scope().equals(grant.scope()) && !hasTickets(one))
                .findAny()
                .map(ended -> new GrantState(ended.epoch(), null))
                .orElse(held));
  }
}
