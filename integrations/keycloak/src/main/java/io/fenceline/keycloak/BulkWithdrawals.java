package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.entities.ClientScopeEntity;

/** Ends the grants of many consents. There may be millions, so the outbox sends the revokes. */
final class BulkWithdrawals {
  /** {@link GrantEntity#spareNewer} in a query. */
  private static final String SPARE_NEWER =
      "g.ticket = concat('%s', g.ticket)".formatted(GrantEntity.ONLY);

  private static final String UNNOTED =
      """
      g.withdrawn = true AND g.clientId = :key AND g.id LIKE '%s%%'
      AND NOT EXISTS (FROM LostEntity n WHERE n.id = g.id)
      """
          .formatted(GrantEntity.LOST);

  private final KeycloakSession session;
  private final EntityManager entities;
  private final Imports imports;

  BulkWithdrawals(KeycloakSession session, EntityManager entities, Imports imports) {
    this.session = session;
    this.entities = entities;
    this.imports = imports;
  }

  /**
   * Withdraws the consents that no token has used, and which so have no row.
   *
   * @param condition on the consent {@code c} and its scope {@code s}
   */
  void withdrawUnusedWhere(RealmModel realm, String condition, String key) {
    for (GrantEntity grant : unusedWhere(realm, condition, key)) {
      grant.withdrawn = true;
      entities.persist(grant);
    }
  }

  /** Gives a directory's users who have come back their lost grants, to be found by their ids. */
  void passLostToUsersOf(RealmModel realm, String directory) {
    LostGrants lost = new LostGrants(entities);
    // Asking for a user may delete them, so all are asked for before any row is locked.
    List<UserModel> users =
        lost.namesakesIn(realm, directory).stream()
            .map(id -> present(realm, id))
            .filter(Objects::nonNull)
            .toList();
    Grants grants = TicketMapper.grants(session);
    users.forEach(user -> lost.passTo(user, grants.predecessorsRows(realm, user)));
  }

  /** Withdraws the rows {@code g} that meet the condition, unless they are revoked already. */
  void withdrawWhere(String condition, String key) {
    entities.flush();
    new LostGrants(entities).withdrawWhere(condition, key);
    dropOutdatedWhere(condition, key);
    entities
        .createQuery(
            "UPDATE GrantEntity g SET g.withdrawn = true, %s WHERE g.withdrawn = false AND %s"
                .formatted(SPARE_NEWER, condition))
        .setParameter("key", key)
        .executeUpdate();
  }

  private void dropOutdatedWhere(String condition, String key) {
    entities
        .createQuery(
            "DELETE FROM GrantEntity g WHERE g.withdrawn = false AND g.ticket IS NULL AND "
                + condition)
        .setParameter("key", key)
        .executeUpdate();
  }

  void renamed(ClientModel client, String oldName) {
    lose(client, oldName, client.getClientId());
  }

  /** An import deletes a client in order to make it again, which is nobody's withdrawal. */
  void overwritten(ClientModel client) {
    lose(client, client.getClientId(), " ");
    dropOutdatedWhere("g.clientId = :key", client.getId());
    new LostGrants(entities).keepForSuccessorOf(client);
  }

  private void lose(ClientModel client, String oldName, String keptName) {
    for (GrantEntity grant : unusedWhere(client.getRealm(), "c.clientId = :key", client.getId())) {
      grant.app = oldName;
      entities.persist(grant.outdate().lost());
      entities.persist(grant);
    }
    entities.flush();
    entities
        .createQuery(LostGrants.noting(UNNOTED))
        .setParameter("key", client.getId())
        .executeUpdate();
    outdateWhere("g.clientId = :key AND g.app <> :name", client.getId(), keptName);
  }

  /** One of the realm's scopes may have been renamed. */
  void scopeUpdated(String realmId) {
    entities.flush();
    List<ClientScopeEntity> renamed =
        entities
            .createQuery(
                """
                SELECT s FROM ClientScopeEntity s WHERE s.id IN (
                  SELECT g.scopeId FROM GrantEntity g JOIN ClientScopeEntity t ON t.id = g.scopeId
                  WHERE g.realmId = :realm AND g.withdrawn = false AND g.ticket IS NOT NULL
                  AND g.scope <> t.name)
                """,
                ClientScopeEntity.class)
            .setParameter("realm", realmId)
            .getResultList();
    for (ClientScopeEntity scope : renamed) {
      outdateWhere("g.scopeId = :key AND g.scope <> :name", scope.getId(), scope.getName());
    }
  }

  /** {@link GrantEntity#outdate} and {@link GrantEntity#lost} for many rows. */
  private void outdateWhere(String condition, String key, String name) {
    String marked =
        "g.withdrawn = false AND g.ticket LIKE '%s%%' AND %s"
            .formatted(GrantEntity.ONLY, condition);
    List<String> steps =
        List.of(
            """
            UPDATE GrantEntity g SET %s
            WHERE g.withdrawn = false AND g.ticket IS NOT NULL AND %s
            """
                .formatted(SPARE_NEWER, condition),
            """
            INSERT INTO GrantEntity (id, realmId, userId, clientId, scopeId, patient, app, scope, ticket, withdrawn)
            SELECT concat('%s', substring(g.id, 2)), g.realmId, g.userId, g.clientId, g.scopeId,
              g.patient, g.app, g.scope, g.ticket, true FROM GrantEntity g WHERE %s
            """
                .formatted(GrantEntity.LOST, marked),
            LostGrants.noting(marked),
            "UPDATE GrantEntity g SET g.ticket = NULL WHERE " + marked);
    entities.flush();
    for (String step : steps) {
      var query = entities.createQuery(step).setParameter("key", key).setParameter("name", name);
      if (query.executeUpdate() == 0) {
        return;
      }
    }
  }

  private List<GrantEntity> unusedWhere(RealmModel realm, String condition, String key) {
    Map<String, @Nullable UserModel> users = new HashMap<>();
    List<GrantEntity> unused = new ArrayList<>();
    for (ClientScopeModel scope :
        realm.getClientScopesStream().filter(TicketMapper::isOn).toList()) {
      List<Object[]> consents =
          entities
              .createQuery(
                  """
                  SELECT c.user.id, c.clientId, c.createdDate
                  FROM UserConsentClientScopeEntity s JOIN s.userConsent c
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
        UserModel user = users.computeIfAbsent(userId, id -> present(realm, id));
        String patient = user == null ? null : TicketMapper.patientOf(user, scope);
        if (patient != null) {
          ClientModel client = realm.getClientById((String) consent[1]);
          GrantEntity grant = new GrantEntity(userId, patient, client, scope);
          unused.add(imports.unused(grant, (Long) consent[2]));
        }
      }
    }
    return unused;
  }

  /** No row says who the patient is, and Keycloak's copy of an imported user may name another. */
  private @Nullable UserModel present(RealmModel realm, String userId) {
    UserModel user = Uncached.user(session, entities, realm, userId);
    return user == null ? null : TicketMapper.grants(session).requireKnown(user);
  }
}
