package io.fenceline.keycloak;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.client.Revocation;
import io.fenceline.receipt.Receipt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A consent that Keycloak has lost though nobody withdrew it, as by a rename or a directory's
 * mistake. Its grant is held, and has the same ticket again once the user consents anew.
 */
record LostConsent(FencelineClient fenceline, GrantEntity row) {
  private static final String WHY = "Keycloak has lost the consent, which nobody withdrew";

  /**
   * It fails as a revoke does that spares a newer grant, unless the log takes no hold. Access must
   * stop all the same, so it revokes then.
   */
  Revocation<Receipt> holdOrElse(Supplier<Revocation<Receipt>> revoke) {
    CompletableFuture<Revocation<Receipt>> sent =
        fenceline
            .lookUp(row.target())
            .thenCompose(this::hold)
            .thenApply(settled -> {
              if (settled) {
                throw Problem.Kind.NOT_DONE.because("the grant is held, or has ended");
              }
              return revoke.get();
            });
    return Outbox.once(row.id, sent);
  }

  /** Yields whether nothing more is owed, as it is not if the grant has ended already. */
  private CompletableFuture<Boolean> hold(GrantState state) {
    return Grants.hidesItsTicket(state) || row.mayHave(state)
        ? Holds.isTaken(
            fenceline.beginHoldIn(
                row.target(), state.epoch(), Hold.UNCONFIRMED, WHY, "lost-" + row.id))
        : completedFuture(true);
  }
}
