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
   * It fails as a revoke does that spares a newer grant. If the log takes no hold, that is left to
   * {@link UnheldGrants}.
   */
  Revocation<Receipt> holdInstead() {
    return Outbox.once(
        row.id,
        hold()
            .thenApply(held -> {
              throw Problem.Kind.NOT_DONE.because("the grant is to be held, or has ended");
            }));
  }

  /** The hold's key shows whether someone has lifted it since, and so has given the grant again. */
  Revocation<Receipt> unlessGivenAgain(Supplier<Revocation<Receipt>> revoke) {
    return Outbox.once(
        row.id,
        hold()
            .thenCompose(taken ->
                fenceline
                    .lookUp(row.target())
                    .thenApply(state -> {
                      if (taken && state.ticket() != null && state.hold() == null) {
                        throw Problem.Kind.NOT_DONE.because("the grant has been given again");
                      }
                      return revoke.get();
                    })));
  }

  /** Yields whether nothing more is owed, as it is not if the grant has ended already. */
  CompletableFuture<Boolean> hold() {
    return Lookups.of(fenceline, row.target()).thenCompose(this::hold);
  }

  private CompletableFuture<Boolean> hold(GrantState state) {
    return Grants.hidesItsTicket(state) || row.mayHave(state)
        ? Holds.isTaken(
            fenceline.beginHoldIn(
                row.target(), state.epoch(), Hold.UNCONFIRMED, WHY, "lost-" + row.id.substring(1)))
        : completedFuture(true);
  }
}
