package io.fenceline.keycloak;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Hold;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A user's withdrawal, which may reach the log after an outage. A grant that was made meanwhile may
 * rest on a newer consent. Keycloak's clock cannot prove that, so such a grant is held.
 */
record LateWithdrawal(FencelineClient fenceline, Target target, Instant decided, String key) {
  private static final String WHY = "it may be newer than a withdrawal that Keycloak sent late";

  /** If it holds a grant, it fails as {@link FencelineClient#revokeOnly} does. */
  Revocation<Receipt> revoke() {
    return Outbox.once(
        key,
        fenceline
            .grantsOf(Targets.patientAndApp(target.patient(), target.app()))
            .thenCompose(all -> revoke(all.stream().filter(this::covers).toList())));
  }

  private CompletableFuture<Revocation<Receipt>> revoke(List<ListedGrant> covered) {
    if (Instant.now().isBefore(decided.plus(Grants.TIMEOUT))
        || covered.stream().noneMatch(this::isLater)) {
      return completedFuture(fenceline.revoke(target, key));
    }
    // This succeeds if the withdrawal was accepted earlier, and the later grants are then no doubt.
    Revocation<Receipt> whole = fenceline.revokeOnly(target, ApiProtocol.NO_TICKET, key, null);
    return Outbox.settled(whole.accepted())
        .thenCompose(accepted ->
            Grants.all(
                accepted.isPresent() ? List.of() : covered.stream().map(this::stop).toList()))
        .thenApply(done -> whole);
  }

  private boolean covers(ListedGrant grant) {
    return (grant.live() || grant.hold() != null)
        && (target.scope().isEmpty() || target.scope().equals(grant.target().scope()));
  }

  private boolean isLater(ListedGrant grant) {
    return grant.live() && grant.granted() != null && grant.granted().isAfter(decided);
  }

  private CompletableFuture<Boolean> stop(ListedGrant grant) {
    String own =
        UUID.nameUUIDFromBytes(
                (key + grant.target().scope() + " " + grant.epoch())
                    .getBytes(StandardCharsets.UTF_8))
            .toString();
    // Only a new consent grants after a revoke, so the next request under that one may lift it.
    String holdsCase = grant.epoch() > 0 ? Hold.UNCONFIRMED : Hold.IN_DOUBT;
    CompletableFuture<Boolean> held =
        isLater(grant)
            ? Holds.isTaken(
                fenceline.beginHoldIn(grant.target(), grant.epoch(), holdsCase, WHY, "hold-" + own))
            : completedFuture(false);
    return held.thenCompose(is -> is ? completedFuture(true) : end(grant, own));
  }

  private CompletableFuture<Boolean> end(ListedGrant grant, String own) {
    return fenceline
        .lookUp(grant.target())
        .thenCompose(state -> {
          boolean same = state.epoch() == grant.epoch();
          String ticket = same && state.ticket() != null ? state.ticket() : ApiProtocol.NO_TICKET;
          return Outbox.settled(
              same && Grants.hidesItsTicket(state)
                  ? fenceline.revokeHeld(
                      Objects.requireNonNull(state.hold()).id(), "the user has withdrawn")
                  : fenceline.beginRevokeOnly(grant.target(), ticket, own, null));
        })
        .thenApply(done -> true);
  }
}
