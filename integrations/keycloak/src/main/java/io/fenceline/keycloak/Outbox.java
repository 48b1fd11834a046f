package io.fenceline.keycloak;

import static io.fenceline.keycloak.Database.entities;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.client.Revocation;
import io.fenceline.receipt.Receipt;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jboss.logging.Logger;
import org.keycloak.models.ClientModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.KeycloakSessionFactory;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.utils.KeycloakModelUtils;

/**
 * Sends the pending revokes, until Fenceline has accepted each. Every Keycloak node does so, and a
 * revoke's key makes the repeats harmless.
 */
final class Outbox {
  private static final int BATCH = 500;
  private static final Logger LOG = Logger.getLogger(Outbox.class);

  private final KeycloakSessionFactory sessions;
  private final FencelineClient fenceline;

  Outbox(KeycloakSessionFactory sessions, FencelineClient fenceline) {
    this.sessions = sessions;
    this.fenceline = fenceline;
  }

  /** A step of a row's revoke. It is empty if that spared a newer grant, and so is owed no more. */
  static <T> CompletableFuture<Optional<T>> settled(CompletableFuture<T> step) {
    return unless(Problem.Kind.NOT_DONE, step);
  }

  /** A revoke that is sent once the log has answered some questions. */
  static Revocation<Receipt> once(String key, CompletableFuture<Revocation<Receipt>> sent) {
    return new Revocation<>(
        key, sent.thenCompose(Revocation::accepted), sent.thenCompose(Revocation::complete));
  }

  /** Empty if the log refuses the call in that way. */
  static <T> CompletableFuture<Optional<T>> unless(
      Problem.Kind refused, CompletableFuture<T> step) {
    return unless(problem -> problem.is(refused), step);
  }

  static <T> CompletableFuture<Optional<T>> unless(
      Predicate<Problem> refused, CompletableFuture<T> step) {
    return step.handle((done, failure) -> {
      try {
        return Optional.of(FencelineClient.await(step));
      } catch (FencelineException refusal) {
        if (refused.test(refusal.problem())) {
          return Optional.empty();
        }
        throw refusal;
      }
    });
  }

  /** It pages by id, so that a revoke which Fenceline keeps refusing holds up no other. */
  void drain() {
    List<GrantEntity> pending = pendingAfter("-");
    while (!pending.isEmpty()) {
      send(pending, endSessions(pending));
      pending = pendingAfter(pending.get(pending.size() - 1).id);
    }
  }

  private List<GrantEntity> pendingAfter(String id) {
    return KeycloakModelUtils.runJobInTransactionWithResult(
        sessions,
        session ->
            entities(session)
                .createQuery(
                    "FROM GrantEntity WHERE withdrawn = true AND id > :id ORDER BY id",
                    GrantEntity.class)
                .setParameter("id", id)
                .setMaxResults(BATCH)
                .getResultList());
  }

  /** Returns the ids of the rows that must be tried again. Their revokes do not wait for that. */
  private Set<String> endSessions(List<GrantEntity> pending) {
    List<GrantEntity> left =
        KeycloakModelUtils.runJobInTransactionWithResult(
            sessions,
            session ->
                pending.stream()
                    .filter(row -> Sessions.areLeftBy(entities(session), row))
                    .toList());
    Set<String> failed = new HashSet<>();
    for (GrantEntity row : left) {
      try {
        KeycloakModelUtils.runJobInTransaction(sessions, session -> endSessions(session, row));
      } catch (RuntimeException failure) {
        LOG.errorf(failure, "withdrawal %s has not ended its sessions yet", row.id);
        failed.add(row.id);
      }
    }
    return failed;
  }

  private static void endSessions(KeycloakSession session, GrantEntity row) {
    RealmModel realm = session.realms().getRealm(row.realmId);
    if (realm == null) {
      return;
    }
    session.getContext().setRealm(realm);
    ClientModel client = realm.getClientById(row.clientId);
    UserModel user = session.users().getUserById(realm, row.userId);
    if (client != null && user != null) {
      Sessions.endLeftBy(session, entities(session), row, user, client);
    }
  }

  private void send(List<GrantEntity> pending, Set<String> unfinished) {
    var calls = pending.stream().map(grant -> grant.revoke(fenceline)).toList();
    List<String> accepted = new ArrayList<>();
    for (var call : calls) {
      try {
        String outcome =
            FencelineClient.await(settled(call.accepted()))
                .map(revoke -> "has receipt " + revoke.first())
                .orElse(
                    "is dropped, as its grant is held instead, or had ended and a newer one is live");
        LOG.infof("withdrawal %s %s", call.idempotencyKey(), outcome);
        accepted.add(call.idempotencyKey());
      } catch (FencelineException failure) {
        LOG.errorf(
            "withdrawal %s is not revoked yet: %s", call.idempotencyKey(), failure.getMessage());
      }
    }
    accepted.removeAll(unfinished);
    if (!accepted.isEmpty()) {
      KeycloakModelUtils.runJobInTransaction(
          sessions,
          session ->
              entities(session)
                  .createQuery("DELETE FROM GrantEntity WHERE id IN :ids")
                  .setParameter("ids", accepted)
                  .executeUpdate());
    }
  }
}
