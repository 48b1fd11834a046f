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
  private static final String NAMESAKE =
      "the user has withdrawn from an app or a scope that once had this name";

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

  /** The hold's key shows whether it has been lifted, as it is when the grant is given again. */
  Revocation<Receipt> unlessLifted(Supplier<Revocation<Receipt>> revoke) {
    return Outbox.once(
        row.id,
        Lookups.of(fenceline, row.target())
            .thenCompose(this::spare)
            .thenApply(spared -> {
              if (spared) {
                throw Problem.Kind.NOT_DONE.because("the grant may have been given again");
              }
              return revoke.get();
            }));
  }

  private CompletableFuture<Boolean> spare(GrantState state) {
    if (!mayBeLive(state)) {
      return completedFuture(false);
    }
    CompletableFuture<Long> hold = ask(state);
    return Holds.isTaken(hold)
        .thenCompose(taken -> {
          boolean lifted = taken && hold.isCompletedExceptionally();
          return lifted && row.id.startsWith(GrantEntity.CONTESTED)
              ? fenceline
                  .beginHoldIn(row.target(), state.epoch(), Hold.IN_DOUBT, NAMESAKE, row.id)
                  .thenApply(id -> true)
              : completedFuture(lifted);
        });
  }

  /** Yields whether nothing more is owed, as it is not if the grant has ended already. */
  CompletableFuture<Boolean> hold() {
    return Lookups.of(fenceline, row.target()).thenCompose(this::hold);
  }

  private CompletableFuture<Boolean> hold(GrantState state) {
    return mayBeLive(state) ? Holds.isTaken(ask(state)) : completedFuture(true);
  }

  private boolean mayBeLive(GrantState state) {
    return Grants.hidesItsTicket(state) || row.mayHave(state);
  }

  private CompletableFuture<Long> ask(GrantState state) {
    return fenceline.beginHoldIn(
        row.target(), state.epoch(), Hold.UNCONFIRMED, WHY, "lost-" + row.id.substring(1));
  }
}
