package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import java.util.List;

/**
 * Consents whose client is gone, which an earlier build left behind when an import overwrote that.
 * Keycloak can read none of a user's consents while one is among them.
 */
record OrphanedConsents(EntityManager entities) {
  void dropOf(String userId) {
    List<String> ids =
        entities
            .createQuery(
                """
                SELECT c.id FROM UserConsentEntity c WHERE c.user.id = :user
                AND c.externalClientId IS NULL
                AND NOT EXISTS (FROM ClientEntity a WHERE a.id = c.clientId)
                """,
                String.class)
            .setParameter("user", userId)
            .getResultList();
    for (String id : ids) {
      for (String rows :
          List.of(
              "UserConsentClientScopeEntity s WHERE s.userConsent.id = :id",
              "UserConsentEntity c WHERE c.id = :id")) {
        entities.createQuery("DELETE FROM " + rows).setParameter("id", id).executeUpdate();
      }
    }
  }
}
