package io.fenceline.keycloak;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Hold;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Problem;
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
    return Outbox.once(key, list().thenCompose(this::revoke));
  }

  private CompletableFuture<List<ListedGrant>> list() {
    return fenceline
        .grantsOf(Targets.patientAndApp(target.patient(), target.app()))
        .thenApply(all -> all.stream().filter(this::covers).toList());
  }

  /** The request can be held up for any time, so the log must check that it ends no later grant. */
  private CompletableFuture<Revocation<Receipt>> revokeListed(List<ListedGrant> covered) {
    Revocation<Receipt> whole = fenceline.revokeOnly(target, only(covered), key, null);
    return Outbox.settled(whole.accepted())
        .thenCompose(accepted ->
            accepted.isPresent()
                ? completedFuture(whole)
                : list()
                    .thenCompose(
                        now -> only(now).equals(only(covered)) ? revokeEach(now) : revoke(now)));
  }

  private static String only(List<ListedGrant> covered) {
    return covered.stream()
        .filter(Lookups::hasTickets)
        .map(grant -> Objects.requireNonNullElse(grant.granted(), Instant.EPOCH))
        .max(Instant::compareTo)
        .map(ApiProtocol::grantedBy)
        .orElse(ApiProtocol.NO_TICKET);
  }

  /** For a log from before release 0.5.1, which can check only one ticket in a request. */
  private CompletableFuture<Revocation<Receipt>> revokeEach(List<ListedGrant> covered) {
    return Grants.all(covered.stream().map(grant -> end(grant, keyOf(grant))).toList())
        .thenCompose(done -> {
          Revocation<Receipt> whole =
              fenceline.revokeOnly(target, ApiProtocol.NO_TICKET, key, null);
          return Outbox.settled(whole.accepted())
              .thenApply(accepted ->
                  accepted
                      .map(any -> whole)
                      .orElseThrow(
                          () -> Problem.Kind.UNAVAILABLE.because("its grants keep changing")));
        });
  }

  CompletableFuture<Revocation<Receipt>> revoke(List<ListedGrant> covered) {
    if (Instant.now().isBefore(decided.plus(Grants.TIMEOUT))
        || covered.stream().noneMatch(this::isLater)) {
      return revokeListed(covered);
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

  private String keyOf(ListedGrant grant) {
    String name = key + grant.target().scope() + " " + grant.epoch();
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString();
  }

  private CompletableFuture<Boolean> stop(ListedGrant grant) {
    String own = keyOf(grant);
    CompletableFuture<Boolean> held =
        isLater(grant)
            ? Holds.isTaken(
                fenceline.beginHoldIn(
                    grant.target(), grant.epoch(), Hold.IN_DOUBT, WHY, "hold-" + own))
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
