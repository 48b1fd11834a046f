package io.fenceline.keycloak;

import static java.util.stream.Collectors.toSet;

import io.fenceline.client.Grant;
import jakarta.ws.rs.core.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.Constants;
import org.keycloak.models.FederatedIdentityModel;
import org.keycloak.models.KeycloakContext;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserConsentModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.jpa.JpaUserProvider;
import org.keycloak.models.jpa.UserAdapter;
import org.keycloak.models.jpa.entities.ClientEntity;
import org.keycloak.models.jpa.entities.ClientScopeEntity;
import org.keycloak.representations.AccessToken;
import org.keycloak.services.ErrorResponseException;
import org.keycloak.services.resources.account.AccountRestService;
import org.keycloak.services.resources.admin.UserResource;

/**
 * Turns each change of a consent into grants and revokes, in the same transaction. Every way to
 * give or lose a consent passes through this store, whereas events leave out what changed.
 *
 * <p>Keycloak reads a consent from its cache, and writes it back whole. So a scope that is new in
 * an update need not be one that the user has just agreed to: see {@link Question}.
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
    UserModel user = isCallTo(AccountRestService.class) ? user(realm, userId) : null;
    super.addConsent(realm, userId, consent);
    if (user != null) {
      changed(user, new UserConsentModel(consent.getClient()), consent);
    } else {
      noteImport(realm, userId, consent);
    }
  }

  private void noteImport(RealmModel realm, String userId, UserConsentModel consent) {
    List<GrantEntity> scopes = new ArrayList<>();
    for (ClientScopeModel scope : guarded(consent.getGrantedClientScopes().stream())) {
      String patient = TicketMapper.patientOf(super.getUserById(realm, userId), scope);
      if (patient != null) {
        scopes.add(new GrantEntity(userId, patient, consent.getClient(), scope));
      }
    }
    grants.imports.note(scopes);
  }

  @Override
  public void updateConsent(RealmModel realm, String userId, UserConsentModel consent) {
    UserModel user = user(realm, userId);
    UserConsentModel stored = grants.lockConsent(userId, consent.getClient()).orElse(null);
    if (consent instanceof Removal removal) {
      if (user != null && stored != null) {
        remove(user, stored, removal);
      }
      return;
    }
    UserConsentModel now =
        stored != null && Question.isBeingAnswered(session)
            ? copy(List.of(stored, consent), Set.of())
            : consent;
    super.updateConsent(realm, userId, now);
    if (user != null && stored != null) {
      changed(user, stored, now);
    }
  }

  /** A user who has no consent here may have given the app access elsewhere. */
  @Override
  public boolean revokeConsentForClient(RealmModel realm, String userId, String clientId) {
    UserModel user = user(realm, userId);
    ClientModel client = realm.getClientById(clientId);
    if (user == null || client == null) {
      return false;
    }
    UserConsentModel consent = grants.lockConsent(userId, client).orElse(null);
    boolean byUser = isCallTo(AccountRestService.class);
    if (consent != null) {
      withdraw(user, consent);
    } else if (byUser) {
      grants.withdrawOthers(user, client, namingThePatient(new UserConsentModel(client)));
    }
    if (byUser || isCallTo(UserResource.class)) {
      grants.withdrawals.answerIfNotAccepted(Response.Status.SERVICE_UNAVAILABLE);
    }
    return consent != null;
  }

  @Override
  public Stream<UserConsentModel> getConsentsStream(RealmModel realm, String userId) {
    new OrphanedConsents(grants.entities).dropOf(userId);
    return super.getConsentsStream(realm, userId);
  }

  @Override
  public boolean removeUser(RealmModel realm, UserModel user) {
    // The caller's copy may be from the cache.
    UserModel stored = user.getFederationLink() == null ? getUserById(realm, user.getId()) : null;
    UserModel leaving =
        stored != null ? stored : DirectoryUser.unlessStale(grants.entities, realm, user);
    boolean decided = isDecided(user);
    for (UserConsentModel consent : grants.lockUser(realm, user.getId())) {
      if (decided) {
        withdraw(leaving, consent);
      } else {
        grants.lose(leaving, consent);
        super.revokeConsentForClient(realm, user.getId(), consent.getClient().getId());
      }
    }
    if (decided) {
      grants.withdrawLost(realm, leaving);
    } else {
      new LostGrants(grants.entities).keepForSuccessorOf(realm, user);
    }
    if (isCallTo(UserResource.class)) {
      // The user is gone, so there is nothing to try again.
      grants.withdrawals.answerIfNotAccepted(Response.Status.ACCEPTED);
    }
    return super.removeUser(realm, user);
  }

  /**
   * Whether someone has asked for this deletion. Keycloak also deletes a user whom an import
   * overwrites, and its copy of one whom a directory does not show.
   */
  private boolean isDecided(UserModel deleted) {
    KeycloakContext context = session.getContext();
    if (context.getBearerToken() != null
        && context.getHttpRequest().getHttpMethod().equals("DELETE")) {
      return true;
    }
    var login = context.getAuthenticationSession();
    return deleted.getFederationLink() == null
        ? !Origin.isImport()
        : login != null && "delete_account".equals(login.getClientNote(Constants.KC_ACTION));
  }

  @Override
  public void removeImportedUsers(RealmModel realm, String storageProviderId) {
    grants.bulk.withdrawUnusedWhere(realm, "c.user.federationLink = :key", storageProviderId);
    grants.bulk.passLostToUsersOf(realm, storageProviderId);
    grants.bulk.withdrawWhere(
        "g.userId IN (SELECT u.id FROM UserEntity u WHERE u.federationLink = :key)",
        storageProviderId);
    super.removeImportedUsers(realm, storageProviderId);
  }

  @Override
  public void preRemove(RealmModel realm) {
    if (Origin.isImport()) {
      realm.getClientsStream().toList().forEach(grants.bulk::overwritten);
    } else {
      grants.bulk.withdrawUnusedWhere(realm, "c.user.realmId = :key", realm.getId());
      grants.bulk.withdrawWhere("g.realmId = :key", realm.getId());
    }
    super.preRemove(realm);
  }

  @Override
  public void preRemove(RealmModel realm, ClientModel client) {
    new NameLocks(grants.entities).awaitGrantsOf(ClientEntity.class, client.getId());
    if (Origin.isImport()) {
      grants.bulk.overwritten(client);
    } else {
      grants.bulk.withdrawUnusedWhere(realm, "c.clientId = :key", client.getId());
      grants.bulk.withdrawWhere("g.clientId = :key", client.getId());
    }
    super.preRemove(realm, client);
  }

  @Override
  public void preRemove(ClientScopeModel scope) {
    new NameLocks(grants.entities).awaitGrantsOf(ClientScopeEntity.class, scope.getId());
    // An import deletes a scope only with its realm, whose grants are held by now.
    if (!Origin.isImport()) {
      grants.bulk.withdrawUnusedWhere(scope.getRealm(), "s.scopeId = :key", scope.getId());
      grants.bulk.withdrawWhere("g.scopeId = :key", scope.getId());
    }
    super.preRemove(scope);
  }

  @Override
  protected void removeConsentByClientStorageProvider(RealmModel realm, String providerId) {
    grants.bulk.withdrawWhere("g.clientId LIKE :key", "f:" + providerId + ":%");
    super.removeConsentByClientStorageProvider(realm, providerId);
  }

  @Override
  public @Nullable UserModel getUserById(RealmModel realm, String id) {
    return linked(realm, super.getUserById(realm, id));
  }

  @Override
  public @Nullable UserModel getUserByUsername(RealmModel realm, String username) {
    return linked(realm, super.getUserByUsername(realm, username));
  }

  @Override
  public @Nullable UserModel getUserByEmail(RealmModel realm, String email) {
    return linked(realm, super.getUserByEmail(realm, email));
  }

  @Override
  public @Nullable UserModel getUserByFederatedIdentity(
      RealmModel realm, FederatedIdentityModel identity) {
    return linked(realm, super.getUserByFederatedIdentity(realm, identity));
  }

  @Override
  public Stream<UserModel> searchForUserByUserAttributeStream(
      RealmModel realm, String name, String value) {
    return super.searchForUserByUserAttributeStream(realm, name, value)
        .map(user -> linked(realm, user));
  }

  private @Nullable UserModel linked(RealmModel realm, @Nullable UserModel user) {
    return user instanceof UserAdapter stored
        ? new LinkedUser(session, realm, grants, stored.getEntity())
        : user;
  }

  private void withdraw(UserModel user, UserConsentModel consent) {
    ClientModel client = consent.getClient();
    super.revokeConsentForClient(client.getRealm(), user.getId(), client.getId());
    grants.forgetTakenOut(user, consent);
    grants.withdrawAll(user, client, namingThePatient(consent));
  }

  /** The consent may have lost its scopes with the mapper, or never have had one. */
  private static List<ClientScopeModel> namingThePatient(UserConsentModel consent) {
    ClientModel client = consent.getClient();
    List<ClientScopeModel> scopes = guarded(consent.getGrantedClientScopes().stream());
    if (scopes.isEmpty()) {
      scopes =
          guarded(
              Stream.of(true, false).flatMap(is -> client.getClientScopes(is).values().stream()));
    }
    return scopes.isEmpty() ? guarded(client.getRealm().getClientScopesStream()) : scopes;
  }

  private void remove(UserModel user, UserConsentModel stored, Removal removal) {
    if (grants.forget(user, removal) && stored.isClientScopeGranted(removal.scope)) {
      leaveOut(user, stored, Set.of(removal.scope.getId()));
      Sessions.end(session, user, stored.getClient());
    }
  }

  private void changed(UserModel user, UserConsentModel before, UserConsentModel now) {
    ClientModel client = now.getClient();
    List<ClientScopeModel> removed = onlyIn(before, now);
    List<ClientScopeModel> added = guarded(onlyIn(now, before).stream());
    Predicate<Grant> agreed = grant -> Question.wasPut(session, grant);
    boolean byPortal = isCallTo(AccountRestService.class);
    if (byPortal) {
      requireNotForItself(client, added);
      boolean current = SentConsent.follows(before);
      agreed = grant -> current || grant.epoch() == 0;
      grants.awaitEarlierWithdrawals(user, client);
      grants.withdrawals.answerIfNotAccepted(Response.Status.SERVICE_UNAVAILABLE);
    }
    grants.settleTakenOut(
        user, before, now, byPortal && SentConsent.isDated() && !SentConsent.follows(before));
    removed.forEach(scope -> grants.withdraw(user, client, scope));
    Set<String> leftOut = new HashSet<>();
    if (byPortal) {
      var kept =
          guarded(now.getGrantedClientScopes().stream().filter(before::isClientScopeGranted));
      grants.forgetEnded(user, client, kept).forEach(scope -> leftOut.add(scope.getId()));
    }
    if (!leftOut.isEmpty() || removed.stream().anyMatch(TicketMapper::isOn)) {
      Sessions.end(session, user, client);
    }
    boolean unasked = false;
    for (ClientScopeModel scope : added) {
      if (!grants.grant(user, client, scope, agreed)) {
        leftOut.add(scope.getId());
        unasked = true;
      }
    }
    if (!leftOut.isEmpty()) {
      leaveOut(user, now, leftOut);
    }
    if (unasked && byPortal && !SentConsent.isDated()) {
      SentConsent.askForDate(session);
    }
  }

  /** An app's token may have the user's roles for the account API, but is not the user's word. */
  private void requireNotForItself(ClientModel client, List<ClientScopeModel> added) {
    if (!added.isEmpty()
        && session.getContext().getBearerToken() instanceof AccessToken token
        && client.getClientId().equals(token.getIssuedFor())) {
      throw new ErrorResponseException(
          "access_denied", "An app cannot give itself consent", Response.Status.FORBIDDEN);
    }
  }

  private void leaveOut(UserModel user, UserConsentModel consent, Set<String> scopeIds) {
    RealmModel realm = consent.getClient().getRealm();
    super.updateConsent(realm, user.getId(), copy(List.of(consent), scopeIds));
  }

  /** Through the other stores, which may keep the user's attributes. */
  private @Nullable UserModel user(RealmModel realm, String userId) {
    return Uncached.user(session, grants.entities, realm, userId);
  }

  /** An import at start has no token, and no request to ask about. */
  private boolean isCallTo(Class<?> api) {
    KeycloakContext context = session.getContext();
    return context.getBearerToken() != null
        && context.getUri().getMatchedResources().stream().anyMatch(api::isInstance);
  }

  /** Every scope of these consents to one client, but for some. */
  private static UserConsentModel copy(List<UserConsentModel> consents, Set<String> exceptIds) {
    UserConsentModel copy = new UserConsentModel(consents.get(0).getClient());
    for (UserConsentModel consent : consents) {
      for (ClientScopeModel scope : consent.getGrantedClientScopes()) {
        if (ClientScopeModel.isParameterizedScope(scope)) {
          consent.getParameters(scope).forEach(one -> copy.addGrantedClientScope(scope, one));
        } else if (!exceptIds.contains(scope.getId())) {
          copy.addGrantedClientScope(scope);
        }
      }
    }
    return copy;
  }

  private static List<ClientScopeModel> onlyIn(UserConsentModel one, UserConsentModel other) {
    Set<String> ids =
        other.getGrantedClientScopes().stream().map(ClientScopeModel::getId).collect(toSet());
    List<ClientScopeModel> scopes = new ArrayList<>(one.getGrantedClientScopes());
    scopes.removeIf(scope -> ids.contains(scope.getId()));
    return scopes;
  }

  private static List<ClientScopeModel> guarded(Stream<ClientScopeModel> scopes) {
    return scopes.filter(TicketMapper::isOn).toList();
  }
}
