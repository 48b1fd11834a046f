package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.JpaUserProvider;
import org.keycloak.models.jpa.entities.ClientEntity;
import org.keycloak.models.jpa.entities.ClientScopeEntity;

/**
 * The parts of a grant's name, read past Keycloak's caches. A node that is cut off from its peers
 * hears of no change, so no grant or revoke may rest on what it has cached.
 */
final class Uncached {
  private Uncached() {}

  /** It asks the user's directory, if any: see {@link DirectoryUser}. */
  static @Nullable UserModel user(
      KeycloakSession session, EntityManager entities, RealmModel realm, String id) {
    UserModel stored = new JpaUserProvider(session, entities).getUserById(realm, id);
    return stored == null || stored.getFederationLink() == null
        ? stored
        : DirectoryUser.ask(session, entities, realm, stored);
  }

  /** Whether the database has another name for either. */
  static boolean isRenamed(EntityManager entities, ClientModel client, ClientScopeModel scope) {
    ClientEntity storedClient = entities.find(ClientEntity.class, client.getId());
    ClientScopeEntity storedScope = entities.find(ClientScopeEntity.class, scope.getId());
    return (storedClient != null && !storedClient.getClientId().equals(client.getClientId()))
        || (storedScope != null && !storedScope.getName().equals(scope.getName()));
  }
}
