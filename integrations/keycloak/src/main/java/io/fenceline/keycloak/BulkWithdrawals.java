package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.List;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.jpa.JpaUserProvider;

/** Ends the grants of many consents. There may be millions, so the outbox sends the revokes. */
final class BulkWithdrawals {
  /** In place of a ticket, and only within a transaction: the row is about to be outdated. */
  private static final String MARKED = "-";

  private final KeycloakSession session;
  private final EntityManager entities;

  BulkWithdrawals(KeycloakSession session, EntityManager entities) {
    this.session = session;
    this.entities = entities;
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

  /** Withdraws the rows {@code g} that meet the condition, unless they are revoked already. */
  void withdrawWhere(String condition, String key) {
    entities.flush();
    entities
        .createQuery(
            "DELETE FROM GrantEntity g WHERE g.withdrawn = false AND g.ticket IS NULL AND "
                + condition)
        .setParameter("key", key)
        .executeUpdate();
    entities
        .createQuery("UPDATE GrantEntity g SET g.withdrawn = true WHERE " + condition)
        .setParameter("key", key)
        .executeUpdate();
  }

  void renamed(ClientModel client, String oldName) {
    for (GrantEntity grant : unusedWhere(client.getRealm(), "c.clientId = :key", client.getId())) {
      grant.app = oldName;
      grant.ticket = MARKED;
      entities.persist(grant);
    }
    outdateWhere("g.clientId = :key AND g.app <> :name", client.getId(), client.getClientId());
  }

  /** It may have been renamed. */
  void updated(ClientScopeModel scope) {
    outdateWhere("g.scopeId = :key AND g.scope <> :name", scope.getId(), scope.getName());
  }

  /** {@link GrantEntity#outdate} for many rows. A copy's id starts as no UUID does. */
  private void outdateWhere(String condition, String key, String name) {
    String marked = "g.ticket = '%s' AND ".formatted(MARKED) + condition;
    List<String> steps =
        List.of(
            """
            UPDATE GrantEntity g SET g.ticket = '%s'
            WHERE g.withdrawn = false AND g.ticket IS NOT NULL AND %s
            """
                .formatted(MARKED, condition),
            """
            INSERT INTO GrantEntity (id, realmId, userId, clientId, scopeId, patient, app, scope, withdrawn)
            SELECT concat('r', substring(g.id, 2)), g.realmId, g.userId, g.clientId, g.scopeId,
              g.patient, g.app, g.scope, true FROM GrantEntity g WHERE %s
            """
                .formatted(marked),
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
    JpaUserProvider users = new JpaUserProvider(session, entities);
    List<GrantEntity> unused = new ArrayList<>();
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
        String patient = TicketMapper.patientOf(users.getUserById(realm, userId), scope);
        if (patient != null) {
          unused.add(
              new GrantEntity(userId, patient, realm.getClientById((String) consent[1]), scope));
        }
      }
    }
    return unused;
  }
}
