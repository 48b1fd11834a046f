package io.fenceline.keycloak;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserConsentModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.JpaUserProvider;

/**
 * Turns each change of a consent into grants and revokes, in the same transaction. Every way to
 * give or lose a consent passes through this store, whereas events leave out what changed.
 */
final class ConsentProvider extends JpaUserProvider {
  final Grants grants;

  private final KeycloakSession session;

  ConsentProvider(KeycloakSession session, Grants grants) {
    super(session, grants.entities);
    this.session = session;
    this.grants = grants;
  }

  @Override
  public void addConsent(RealmModel realm, String userId, UserConsentModel consent) {
    super.addConsent(realm, userId, consent);
    // One that has a date is being imported, and its grants may have been revoked since.
    if (consent.getCreatedDate() == null) {
      changed(realm, userId, List.of(), consent);
    }
  }

  @Override
  public void updateConsent(RealmModel realm, String userId, UserConsentModel consent) {
    UserConsentModel stored = getConsentByClient(realm, userId, consent.getClient().getId());
    List<ClientScopeModel> before =
        stored == null ? List.of() : List.copyOf(stored.getGrantedClientScopes());
    super.updateConsent(realm, userId, consent);
    changed(realm, userId, before, consent);
  }

  @Override
  public boolean revokeConsentForClient(RealmModel realm, String userId, String clientId) {
    UserConsentModel consent = getConsentByClient(realm, userId, clientId);
    boolean removed = super.revokeConsentForClient(realm, userId, clientId);
    if (removed && consent != null) {
      grants.withdrawAll(user(realm, userId), consent.getClient(), guarded(consent));
    }
    return removed;
  }

  @Override
  public boolean removeUser(RealmModel realm, UserModel user) {
    for (UserConsentModel consent : getConsentsStream(realm, user.getId()).toList()) {
      revokeConsentForClient(realm, user.getId(), consent.getClient().getId());
    }
    return super.removeUser(realm, user);
  }

  @Override
  public void removeImportedUsers(RealmModel realm, String storageProviderId) {
    grants.withdrawWhere(
        "g.userId IN (SELECT u.id FROM UserEntity u WHERE u.federationLink = :key)",
        storageProviderId);
    super.removeImportedUsers(realm, storageProviderId);
  }

  @Override
  public void preRemove(RealmModel realm) {
    grants.withdrawWhere("g.realmId = :key", realm.getId());
    super.preRemove(realm);
  }

  @Override
  public void preRemove(RealmModel realm, ClientModel client) {
    grants.withdrawWhere("g.clientId = :key", client.getId());
    super.preRemove(realm, client);
  }

  @Override
  public void preRemove(ClientScopeModel scope) {
    grants.withdrawWhere("g.scopeId = :key", scope.getId());
    super.preRemove(scope);
  }

  @Override
  protected void removeConsentByClientStorageProvider(RealmModel realm, String providerId) {
    grants.withdrawWhere("g.clientId LIKE :key", "f:" + providerId + ":%");
    super.removeConsentByClientStorageProvider(realm, providerId);
  }

  private void changed(
      RealmModel realm, String userId, List<ClientScopeModel> before, UserConsentModel now) {
    UserModel user = user(realm, userId);
    Set<String> had = ids(before);
    Set<String> has = ids(List.copyOf(now.getGrantedClientScopes()));
    for (ClientScopeModel scope : before) {
      if (!has.contains(scope.getId())) {
        grants.withdraw(user, now.getClient(), scope);
      }
    }
    for (ClientScopeModel scope : guarded(now)) {
      if (!had.contains(scope.getId())) {
        grants.grant(user, now.getClient(), scope);
      }
    }
  }

  /** Through the other stores, which may keep the user's attributes. */
  private UserModel user(RealmModel realm, String userId) {
    UserModel user = session.users().getUserById(realm, userId);
    return user != null ? user : getUserById(realm, userId);
  }

  private static List<ClientScopeModel> guarded(UserConsentModel consent) {
    return consent.getGrantedClientScopes().stream().filter(TicketMapper::isOn).toList();
  }

  private static Set<String> ids(List<ClientScopeModel> scopes) {
    return scopes.stream().map(ClientScopeModel::getId).collect(Collectors.toSet());
  }
}
