package io.fenceline.fhir;

import static io.fenceline.client.ApiProtocol.NO_TICKET;
import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.client.Hold.WITHDRAWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GrantState;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Problem;
import io.fenceline.fhir.Outcome.Receipts;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the revokes of some {@link Plan}s.
 *
 * <p>A run can stall for any time before its revoke arrives. Another run may do its work meanwhile,
 * and the patient may consent again. So no revoke may end a ticket that its plan has not seen, and
 * only the log can check that in time. Each live grant is revoked by its ticket. Every other target
 * comes afterwards, on the condition that it ends nothing, and stops the grant requests that are on
 * their way. See journal/bugs/stalled-consent-load-ends-newer-grant.md.
 */
record Revoker(FencelineClient client, Outcome outcome, @Nullable String caseReference) {
  record Revoke(Plan plan, Target target) {
    boolean isWide() {
      return target.scope().isEmpty();
    }

    private GrantState state() {
      return plan.held.state(target);
    }

    /** The grants under it that had tickets when the plan was made. */
    private Stream<Revoke> ofTickets() {
      Stream<Target> grants =
          isWide() ? plan.held.listed().stream().map(ListedGrant::target) : Stream.of(target);
      return grants
          .filter(grant -> RevokeHistory.covers(target, grant) && plan.held.hasTickets(grant))
          .map(grant -> new Revoke(plan, grant));
    }
  }

  /** Returns those that the log refused, since they met a grant that is newer than their plan. */
  List<Revoke> send(List<Plan> plans) {
    List<Revoke> all = new ArrayList<>();
    plans.forEach(plan -> plan.revokes.keySet().forEach(one -> all.add(new Revoke(plan, one))));
    List<Revoke> refused = refusedOf(all.stream().flatMap(Revoke::ofTickets).toList(), this::end);
    for (List<Revoke> batch : Batches.ofTargets(all.stream().filter(this::remains).toList())) {
      if (!isAccepted(revokeUnlessLive(batch))) {
        refused.addAll(refusedOf(batch, one -> revoke(one, NO_TICKET)));
      }
    }
    return refused;
  }

  /** A hold becomes a revoke under its own case, which marks it as a recorded Consent's. */
  private boolean remains(Revoke one) {
    return one.isWide()
        || !one.plan.held.hasTickets(one.target)
        || (caseReference == null && one.plan.held.isHeldAs(one.target, WITHDRAWN));
  }

  private List<Revoke> refusedOf(
      List<Revoke> revokes, Function<Revoke, CompletableFuture<Receipts>> sender) {
    List<Revoke> refused = new ArrayList<>();
    for (List<Revoke> some : Batches.ofTargets(revokes)) {
      var calls = some.stream().map(sender).toList().iterator();
      for (Revoke one : some) {
        if (!isAccepted(calls.next())) {
          refused.add(one);
        }
      }
    }
    return refused;
  }

  private CompletableFuture<Receipts> end(Revoke one) {
    GrantState seen = one.state();
    if (seen.ticket() == null) {
      // The hold of its withdrawal hides the ticket, and lets no other be issued while it is open.
      return client
          .revokeHeld(requireNonNull(seen.hold()).id(), "the withdrawal stands")
          .thenApply(Revoker::alone);
    }
    if (!seen.ticket().isEmpty()) {
      return revoke(one, seen.ticket());
    }
    // The plan knows it only from a listing, which has no tickets.
    return client
        .lookUp(one.target)
        .thenApply(now ->
            now.epoch() == seen.epoch() ? requireNonNullElse(now.ticket(), NO_TICKET) : NO_TICKET)
        .thenCompose(ticket -> revoke(one, ticket));
  }

  private CompletableFuture<Receipts> revoke(Revoke one, String ticket) {
    return client
        .beginRevokeOnly(one.target, ticket, keyOf(List.of(one), ticket), caseReference)
        .thenApply(Revoker::alone);
  }

  private static Receipts alone(Receipt made) {
    return new Receipts(made.id(), made.id(), requireNonNullElse(made.ended(), 0));
  }

  private CompletableFuture<Receipts> revokeUnlessLive(List<Revoke> batch) {
    List<Target> targets = batch.stream().map(Revoke::target).toList();
    return client
        .revokeBatchUnlessLive(targets, keyOf(batch, NO_TICKET), caseReference)
        .accepted()
        .thenApply(made -> new Receipts(made.first(), made.last(), made.ended()));
  }

  /**
   * A slow request and the outbox may both send one withdrawal, and then share its receipt. A wider
   * target has no epoch to tell its repeat from the next denial.
   */
  private String keyOf(List<Revoke> batch, String ticket) {
    if (batch.stream().anyMatch(Revoke::isWide)) {
      return UUID.randomUUID().toString();
    }
    List<String> parts = new ArrayList<>(List.of(String.valueOf(caseReference), ticket));
    for (Revoke one : batch) {
      Target grant = one.target;
      parts.addAll(List.of(grant.patient(), grant.app(), grant.scope(), "" + one.state().epoch()));
    }
    return UUID.nameUUIDFromBytes(String.join("\0", parts).getBytes(UTF_8)).toString();
  }

  private boolean isAccepted(CompletableFuture<Receipts> call) {
    try {
      outcome.accepted(await(call));
      return true;
    } catch (FencelineException failure) {
      if (!failure.problem().is(Problem.Kind.NOT_DONE)) {
        throw failure;
      }
      return false;
    }
  }
}
