package io.fenceline.keycloak;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.receipt.Target;
import jakarta.persistence.EntityManager;
import jakarta.ws.rs.core.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jboss.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.keycloak.connections.jpa.JpaConnectionProvider;
import org.keycloak.models.AbstractKeycloakTransaction;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;
import org.keycloak.services.ErrorResponseException;

/** The grants that stand for consents, within one of Keycloak's transactions. */
final class Grants {
  /** Longer than the bound, so that a silent component does not outlast the wait for a receipt. */
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** A token is safe to issue without an answer, since a resource server checks its ticket. */
  private static final Duration TOKEN_TIMEOUT = Duration.ofSeconds(1);

  private static final Logger LOG = Logger.getLogger(Grants.class);

  final EntityManager entities;

  private final KeycloakSession session;
  private final FencelineClient fenceline;

  /** Scopes that leave a consent because they are revoked already, and may be another's by now. */
  private final Set<String> forgotten = new HashSet<>();

  Grants(KeycloakSession session, FencelineClient fenceline) {
    this.session = session;
    this.fenceline = fenceline;
    entities = session.getProvider(JpaConnectionProvider.class).getEntityManager();
  }

  /** For a scope that the user has just agreed to. Nothing else grants after a revoke. */
  void grant(UserModel user, ClientModel client, ClientScopeModel scope) {
    String patient = TicketMapper.patientOf(user, scope);
    if (patient != null) {
      live(user, client, scope).forEach(this::withdraw);
      GrantEntity grant = new GrantEntity(user.getId(), patient, client, scope);
      GrantState state = lookUpAfterWithdrawals(grant);
      grant.ticket = await(fenceline.grant(new Grant(grant.target(), state.epoch())));
      entities.persist(grant);
    }
  }

  /** The ticket for a scope that the user's consent has, or nothing if it has been revoked. */
  Optional<String> ticket(
      UserModel user, String patient, ClientModel client, ClientScopeModel scope) {
    List<GrantEntity> stored = live(user, client, scope);
    if (stored.isEmpty()) {
      return adopt(new GrantEntity(user.getId(), patient, client, scope));
    }
    GrantEntity grant = stored.get(0);
    if (!grant.isOf(patient, client, scope)) {
      return Optional.empty();
    }
    GrantState state = answer(fenceline.lookUp(grant.target()), TOKEN_TIMEOUT);
    return Optional.ofNullable(grant.ticket)
        .filter(ticket -> state == null || ticket.equals(state.ticket()));
  }

  /** Whether the consent still has this ticket, and the log does too. Throws if that is silent. */
  boolean isCurrent(UserModel user, ClientModel client, Object ticket) {
    return live(user, client).stream()
        .anyMatch(grant -> ticket.equals(grant.ticket) && isCurrent(grant, client));
  }

  /** Whether a new token would get a ticket for the scope. Throws if the log is silent. */
  boolean stands(UserModel user, ClientModel client, ClientScopeModel scope) {
    List<GrantEntity> stored = live(user, client, scope);
    if (!stored.isEmpty()) {
      return isCurrent(stored.get(0), client);
    }
    String patient = TicketMapper.patientOf(user, scope);
    return patient != null
        && TicketMapper.hasConsent(session, user, client, scope)
        && !isRevoked(
            lookUpAfterWithdrawals(new GrantEntity(user.getId(), patient, client, scope)));
  }

  private boolean isCurrent(GrantEntity grant, ClientModel client) {
    return grant.app.equals(client.getClientId())
        && Objects.equals(grant.ticket, await(fenceline.lookUp(grant.target())).ticket());
  }

  private static boolean isRevoked(GrantState state) {
    return state.ticket() == null && state.epoch() > 0;
  }

  /** Drops a scope for which {@link #ticket} gave nothing. Take it out of the consent next. */
  void forget(UserModel user, String patient, ClientModel client, ClientScopeModel scope) {
    forgotten.add(scope.getId());
    for (GrantEntity grant : live(user, client, scope)) {
      if (grant.isOf(patient, client, scope)) {
        entities.remove(grant);
      } else {
        withdraw(grant);
      }
    }
  }

  void withdraw(UserModel user, ClientModel client, ClientScopeModel scope) {
    if (forgotten.remove(scope.getId())) {
      return;
    }
    List<GrantEntity> stored = live(user, client, scope);
    stored.forEach(this::withdraw);
    String patient = TicketMapper.patientOf(user, scope);
    if (stored.isEmpty() && patient != null) {
      withdraw(new GrantEntity(user.getId(), patient, client, scope));
    }
  }

  /** One revoke ends all of the patient's grants to the app, those made elsewhere too. */
  void withdrawAll(UserModel user, ClientModel client, List<ClientScopeModel> scopes) {
    Map<Target, GrantEntity> revokes = new HashMap<>();
    for (GrantEntity grant : live(user, client)) {
      GrantEntity whole = new GrantEntity(user.getId(), grant.patient, client, null);
      whole.app = grant.app;
      revokes.put(whole.target(), whole);
      entities.remove(grant);
    }
    for (ClientScopeModel scope : scopes) {
      String patient = TicketMapper.patientOf(user, scope);
      if (patient != null) {
        GrantEntity whole = new GrantEntity(user.getId(), patient, client, null);
        revokes.put(whole.target(), whole);
      }
    }
    revokes.values().forEach(this::withdraw);
  }

  /**
   * Leaves to the outbox the revokes of consents that no token has used, and which so have no row.
   *
   * @param condition on the consent {@code c} and its scope {@code s}
   */
  void withdrawUnusedWhere(
      RealmModel realm, String condition, String key, Function<String, UserModel> users) {
    for (ClientScopeModel scope :
        realm.getClientScopesStream().filter(TicketMapper::isOn).toList()) {
      List<Object[]> consents =
          entities
              .createQuery(
                  """
                  SELECT c.user.id, c.clientId FROM UserConsentClientScopeEntity s JOIN s.userConsent c
                  WHERE s.scopeId = :scope AND c.clientId IS NOT NULL AND %s AND NOT EXISTS (
                    FROM GrantEntity g WHERE g.userId = c.user.id AND g.clientId = c.clientId
                    AND g.scopeId = s.scopeId AND g.withdrawn = false)
                  """
                      .formatted(condition),
                  Object[].class)
              .setParameter("scope", scope.getId())
              .setParameter("key", key)
              .getResultList();
      for (Object[] consent : consents) {
        String userId = (String) consent[0];
        String patient = TicketMapper.patientOf(users.apply(userId), scope);
        if (patient != null) {
          GrantEntity grant =
              new GrantEntity(userId, patient, realm.getClientById((String) consent[1]), scope);
          grant.withdrawn = true;
          entities.persist(grant);
        }
      }
    }
  }

  /** Leaves the revokes to the outbox, since there may be millions. */
  void withdrawWhere(String condition, String key) {
    entities
        .createQuery("UPDATE GrantEntity g SET g.withdrawn = true WHERE " + condition)
        .setParameter("key", key)
        .executeUpdate();
  }

  /**
   * The row makes sure of the revoke. Sending it here lets the user's answer wait for the receipt.
   */
  private void withdraw(GrantEntity grant) {
    grant.withdrawn = true;
    entities.persist(grant);
    entities.flush();
    session
        .getTransactionManager()
        .enlistAfterCompletion(
            new AbstractKeycloakTransaction() {
              @Override
              protected void commitImpl() {
                answer(fenceline.revoke(grant.target(), grant.id).complete(), TIMEOUT);
              }

              @Override
              protected void rollbackImpl() {}
            });
  }

  /**
   * For a consent from before this provider, or an import: it takes a grant that no revoke ended.
   */
  private Optional<String> adopt(GrantEntity grant) {
    GrantState state = lookUpAfterWithdrawals(grant);
    if (isRevoked(state)) {
      return Optional.empty();
    }
    String ticket =
        state.ticket() != null
            ? state.ticket()
            : await(fenceline.grant(new Grant(grant.target(), 0)));
    grant.ticket = ticket;
    entities.persist(grant);
    return Optional.of(ticket);
  }

  /** A pending revoke goes first, or it would end the new grant and spare the old one. */
  private GrantState lookUpAfterWithdrawals(GrantEntity grant) {
    entities
        .createQuery(
            "FROM GrantEntity WHERE withdrawn = true AND patient = :patient AND app = :app",
            GrantEntity.class)
        .setParameter("patient", grant.patient)
        .setParameter("app", grant.app)
        .getResultList()
        .forEach(pending -> await(fenceline.revoke(pending.target(), pending.id).accepted()));
    return await(fenceline.lookUp(grant.target()));
  }

  private List<GrantEntity> live(UserModel user, ClientModel client, ClientScopeModel scope) {
    return live(user, client).stream()
        .filter(grant -> scope.getId().equals(grant.scopeId))
        .toList();
  }

  private List<GrantEntity> live(UserModel user, ClientModel client) {
    return entities
        .createQuery(
            "FROM GrantEntity WHERE userId = :user AND clientId = :client AND withdrawn = false",
            GrantEntity.class)
        .setParameter("user", user.getId())
        .setParameter("client", client.getId())
        .getResultList();
  }

  private <T> T await(CompletableFuture<T> call) {
    T answer = answer(call, TIMEOUT);
    if (answer == null) {
      session.getTransactionManager().setRollbackOnly();
      throw new ErrorResponseException(
          "temporarily_unavailable",
          "The consent cannot be recorded now",
          Response.Status.SERVICE_UNAVAILABLE);
    }
    return answer;
  }

  private static <T> @Nullable T answer(CompletableFuture<T> call, Duration timeout) {
    try {
      return call.copy().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException failure) {
      LOG.warnf("a call to Fenceline failed: %s", failure.getCause());
      return null;
    }
  }
}
