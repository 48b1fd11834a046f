package io.fenceline.keycloak;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakContext;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserConsentModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.JpaUserProvider;
import org.keycloak.services.managers.AuthenticationManager;
import org.keycloak.services.managers.UserSessionManager;
import org.keycloak.services.resources.account.AccountRestService;

/**
 * Turns each change of a consent into grants and revokes, in the same transaction. Every way to
 * give or lose a consent passes through this store, whereas events leave out what changed.
 *
 * <p>Looking a user up through {@code session.users()} may delete them, in a second transaction and
 * through this store, if their directory no longer has them. So no method does that after it has
 * locked a row, and {@link #removeUser} never does.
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
    // Any other is empty as yet, or is a copy, whose grants may have been revoked since.
    UserModel user = isGivenInAccountApi() ? user(realm, userId) : null;
    super.addConsent(realm, userId, consent);
    if (user != null) {
      changed(user, List.of(), consent);
    }
  }

  @Override
  public void updateConsent(RealmModel realm, String userId, UserConsentModel consent) {
    UserModel user = user(realm, userId);
    UserConsentModel stored = getConsentByClient(realm, userId, consent.getClient().getId());
    List<ClientScopeModel> before =
        stored == null ? List.of() : List.copyOf(stored.getGrantedClientScopes());
    super.updateConsent(realm, userId, consent);
    changed(user, before, consent);
  }

  @Override
  public boolean revokeConsentForClient(RealmModel realm, String userId, String clientId) {
    UserModel user = user(realm, userId);
    UserConsentModel consent = getConsentByClient(realm, userId, clientId);
    return consent != null && withdraw(realm, user, consent);
  }

  @Override
  public boolean removeUser(RealmModel realm, UserModel user) {
    for (UserConsentModel consent : getConsentsStream(realm, user.getId()).toList()) {
      withdraw(realm, user, consent);
    }
    return super.removeUser(realm, user);
  }

  @Override
  public void removeImportedUsers(RealmModel realm, String storageProviderId) {
    withdrawUnused(realm, "c.user.federationLink = :key", storageProviderId);
    grants.withdrawWhere(
        "g.userId IN (SELECT u.id FROM UserEntity u WHERE u.federationLink = :key)",
        storageProviderId);
    super.removeImportedUsers(realm, storageProviderId);
  }

  @Override
  public void preRemove(RealmModel realm) {
    withdrawUnused(realm, "c.user.realmId = :key", realm.getId());
    grants.withdrawWhere("g.realmId = :key", realm.getId());
    super.preRemove(realm);
  }

  @Override
  public void preRemove(RealmModel realm, ClientModel client) {
    withdrawUnused(realm, "c.clientId = :key", client.getId());
    grants.withdrawWhere("g.clientId = :key", client.getId());
    super.preRemove(realm, client);
  }

  @Override
  public void preRemove(ClientScopeModel scope) {
    withdrawUnused(scope.getRealm(), "s.scopeId = :key", scope.getId());
    grants.withdrawWhere("g.scopeId = :key", scope.getId());
    super.preRemove(scope);
  }

  @Override
  protected void removeConsentByClientStorageProvider(RealmModel realm, String providerId) {
    grants.withdrawWhere("g.clientId LIKE :key", "f:" + providerId + ":%");
    super.removeConsentByClientStorageProvider(realm, providerId);
  }

  private void withdrawUnused(RealmModel realm, String condition, String key) {
    grants.withdrawUnusedWhere(realm, condition, key, id -> getUserById(realm, id));
  }

  private boolean withdraw(RealmModel realm, UserModel user, UserConsentModel consent) {
    ClientModel client = consent.getClient();
    boolean removed = super.revokeConsentForClient(realm, user.getId(), client.getId());
    if (removed) {
      grants.withdrawAll(user, client, guarded(consent));
    }
    return removed;
  }

  private void changed(UserModel user, List<ClientScopeModel> before, UserConsentModel now) {
    Set<String> had = ids(before);
    Set<String> has = ids(List.copyOf(now.getGrantedClientScopes()));
    for (ClientScopeModel scope : before) {
      if (!has.contains(scope.getId())) {
        grants.withdraw(user, now.getClient(), scope);
      }
    }
    if (before.stream()
        .anyMatch(scope -> !has.contains(scope.getId()) && TicketMapper.isOn(scope))) {
      endSessions(user, now.getClient());
    }
    for (ClientScopeModel scope : guarded(now)) {
      if (!had.contains(scope.getId())) {
        grants.grant(user, now.getClient(), scope);
      }
    }
  }

  /** Otherwise their refresh tokens would get the ticket of a later consent. */
  private void endSessions(UserModel user, ClientModel client) {
    KeycloakContext context = session.getContext();
    new UserSessionManager(session).revokeOfflineToken(user, client);
    AuthenticationManager.backchannelLogoutUserFromClient(
        session,
        client.getRealm(),
        user,
        client,
        context.getUri(),
        context.getHttpRequest().getHttpHeaders());
  }

  /** Through the other stores, which may keep the user's attributes. */
  private UserModel user(RealmModel realm, String userId) {
    UserModel user = session.users().getUserById(realm, userId);
    return user != null ? user : getUserById(realm, userId);
  }

  /** That API acts for its caller alone. An import at start has no request to ask about. */
  private boolean isGivenInAccountApi() {
    KeycloakContext context = session.getContext();
    return context.getUserSession() != null
        && context.getUri().getMatchedResources().stream()
            .anyMatch(AccountRestService.class::isInstance);
  }

  private static List<ClientScopeModel> guarded(UserConsentModel consent) {
    return consent.getGrantedClientScopes().stream().filter(TicketMapper::isOn).toList();
  }

  private static Set<String> ids(List<ClientScopeModel> scopes) {
    return scopes.stream().map(ClientScopeModel::getId).collect(Collectors.toSet());
  }
}
