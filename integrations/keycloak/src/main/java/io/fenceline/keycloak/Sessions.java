package io.fenceline.keycloak;

import jakarta.persistence.EntityManager;
import java.util.List;
import org.keycloak.OAuth2Constants;
import org.keycloak.models.AuthenticatedClientSessionModel;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.ClientSessionContext;
import org.keycloak.models.Constants;
import org.keycloak.models.KeycloakContext;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.UserModel;
import org.keycloak.models.UserSessionModel;
import org.keycloak.models.jpa.entities.ClientScopeEntity;
import org.keycloak.services.managers.AuthenticationManager;
import org.keycloak.services.managers.UserSessionManager;

/**
 * Ends an app's sessions for a user once a scope's grant has ended. Otherwise their refresh tokens
 * would get the ticket of a later consent to a scope of that name.
 */
final class Sessions {
  private Sessions() {}

  /**
   * A refresh gets only the ticket that its login got. A node that is cut off from its peers still
   * has a session that they have ended.
   */
  static boolean mayHave(ClientSessionContext context, ClientScopeModel scope, String ticket) {
    AuthenticatedClientSessionModel login = context.getClientSession();
    String note = "fenceline.ticket." + scope.getName();
    String earlier = login.getNote(note);
    if (ticket.equals(earlier)) {
      return true;
    }
    if (earlier != null
        && OAuth2Constants.REFRESH_TOKEN.equals(
            context.getAttribute(Constants.GRANT_TYPE, String.class))) {
      return false;
    }
    login.setNote(note, ticket);
    return true;
  }

  /** Within a request, which also tells the app. */
  static void end(KeycloakSession session, UserModel user, ClientModel client) {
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

  /** Whether a withdrawn row's scope was deleted or renamed, which ends no session by itself. */
  static boolean areLeftBy(EntityManager entities, GrantEntity row) {
    if (row.scopeId == null || row.scopeId.equals(row.clientId)) {
      return false;
    }
    ClientScopeEntity scope = entities.find(ClientScopeEntity.class, row.scopeId);
    return scope == null || !scope.getName().equals(row.scope);
  }

  /** Ends those that a row has left, once. It needs no request. */
  static void endLeftBy(
      KeycloakSession session,
      EntityManager entities,
      GrantEntity row,
      UserModel user,
      ClientModel client) {
    int claimed =
        entities
            .createQuery(
                "UPDATE GrantEntity g SET g.scopeId = NULL WHERE g.id = :id AND g.scopeId IS NOT NULL")
            .setParameter("id", row.id)
            .executeUpdate();
    if (claimed == 0) {
      return;
    }
    new UserSessionManager(session).revokeOfflineToken(user, client);
    List<UserSessionModel> logins =
        session.sessions().getUserSessionsStream(client.getRealm(), user).toList();
    for (UserSessionModel login : logins) {
      AuthenticatedClientSessionModel ofApp =
          login.getAuthenticatedClientSessionByClient(client.getId());
      if (ofApp != null) {
        ofApp.detachFromUserSession();
      }
    }
  }
}
