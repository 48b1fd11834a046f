package io.fenceline.keycloak;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Hold;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A consent that no token has used, and which so has no ticket. It stands for the grant that a
 * token would have got when the consent was stored: the one that was live then, or else the first
 * ever made. One that was made later, and after a revoke, rests on a newer consent.
 */
record UnusedConsent(FencelineClient fenceline, Target grant) {
  /**
   * Ends that grant. If a newer one is live, it fails as {@link FencelineClient#revokeOnly} does.
   */
  Revocation<Receipt> revokeBeside(String liveThen, String key) {
    return revoke(live -> completedFuture(!live.equals(liveThen)), key);
  }

  /**
   * The same if nobody noted what was live then. Keycloak's clock cannot be compared with the
   * log's, so a grant that was made after a revoke is held. The clocks decide only if it cannot be.
   */
  Revocation<Receipt> revokeSince(Instant stored, String key) {
    return revoke(
        live -> hold(key).thenCompose(held -> held ? completedFuture(true) : wasMadeAfter(stored)),
        key);
  }

  private CompletableFuture<Boolean> hold(String key) {
    String why = "it may rest on a consent in Keycloak that has ended";
    return Holds.isTaken(fenceline.beginHold(grant, Hold.IN_DOUBT, why, "hold-" + key));
  }

  private Revocation<Receipt> revoke(
      Function<String, CompletableFuture<Boolean>> isLater, String key) {
    CompletableFuture<Revocation<Receipt>> sent =
        fenceline
            .lookUp(grant)
            .thenCompose(state ->
                state.epoch() == 0 && state.ticket() == null
                    // Its grant may be being loaded.
                    ? completedFuture(fenceline.revoke(grant, key))
                    : ownTicket(state, isLater)
                        .thenApply(own -> fenceline.revokeOnly(grant, own, key, null)));
    return Outbox.once(key, sent);
  }

  private CompletableFuture<String> ownTicket(
      GrantState state, Function<String, CompletableFuture<Boolean>> isLater) {
    String live = state.ticket();
    if (live == null) {
      return completedFuture(ApiProtocol.NO_TICKET);
    }
    return state.epoch() == 0
        ? completedFuture(live)
        : isLater.apply(live).thenApply(later -> later ? ApiProtocol.NO_TICKET : live);
  }

  private CompletableFuture<Boolean> wasMadeAfter(Instant stored) {
    return fenceline
        .grantsOf(Targets.patientAndApp(grant.patient(), grant.app()))
        .thenApply(all ->
            all.stream()
                .filter(one -> one.target().scope().equals(grant.scope()))
                .anyMatch(one -> one.granted() != null && one.granted().isAfter(stored)));
  }
}
