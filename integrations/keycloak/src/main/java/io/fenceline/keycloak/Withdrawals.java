package io.fenceline.keycloak;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.receipt.Receipt;
import jakarta.ws.rs.WebApplicationException;
import jakarta.ws.rs.core.MediaType;
import jakarta.ws.rs.core.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.AbstractKeycloakTransaction;
import org.keycloak.models.KeycloakSession;
import org.keycloak.representations.idm.OAuth2ErrorRepresentation;

/**
 * The revokes that one request has stored. Their rows make sure of them. Sending them after the
 * commit lets the answer wait for the receipts, and say so if the log has not accepted them.
 */
final class Withdrawals extends AbstractKeycloakTransaction {
  private final KeycloakSession session;
  private final FencelineClient fenceline;
  private final Map<String, GrantEntity> byKey = new LinkedHashMap<>();
  private Response.@Nullable Status ifNotAccepted;

  Withdrawals(KeycloakSession session, FencelineClient fenceline) {
    this.session = session;
    this.fenceline = fenceline;
  }

  void add(GrantEntity withdrawn) {
    if (byKey.isEmpty()) {
      session.getTransactionManager().enlistAfterCompletion(this);
    }
    byKey.put(withdrawn.id, withdrawn);
  }

  /** For a request whose own purpose is the withdrawal. */
  void answerIfNotAccepted(Response.Status status) {
    ifNotAccepted = status;
  }

  @Override
  protected void commitImpl() {
    List<Revocation<Receipt>> calls = new ArrayList<>();
    byKey.values().forEach(row -> calls.add(row.revoke(fenceline)));
    var receipts =
        calls.stream()
            .map(call -> Outbox.settled(call.complete()))
            .toArray(CompletableFuture[]::new);
    Grants.answer(CompletableFuture.allOf(receipts), Grants.TIMEOUT);
    if (ifNotAccepted != null && !calls.stream().allMatch(Withdrawals::isAccepted)) {
      throw answer(
          ifNotAccepted,
          "temporarily_unavailable",
          "The withdrawal is stored, but access goes on until Fenceline can be reached");
    }
  }

  /** An error for a request whose transaction has committed. */
  static WebApplicationException answer(Response.Status status, String error, String why) {
    var body = new OAuth2ErrorRepresentation(error, why);
    return new WebApplicationException(
        Response.status(status).entity(body).type(MediaType.APPLICATION_JSON).build());
  }

  @Override
  protected void rollbackImpl() {}

  private static boolean isAccepted(Revocation<Receipt> call) {
    CompletableFuture<?> accepted = Outbox.settled(call.accepted());
    return accepted.isDone() && !accepted.isCompletedExceptionally();
  }
}
