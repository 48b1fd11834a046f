package io.fenceline.keycloak;

import java.util.Map;
import java.util.Set;
import org.keycloak.OAuth2Constants;
import org.keycloak.models.ClientSessionContext;
import org.keycloak.models.Constants;
import org.keycloak.models.KeycloakSession;
import org.keycloak.protocol.oidc.OIDCLoginProtocol;
import org.keycloak.sessions.AuthenticationSessionModel;

/**
 * Says whether a token is being issued for the user's own login to its client. One that is made
 * from another token would get its client's tickets, and so outlive a revoke of the other token.
 */
final class TokenSource {
  private static final Set<String> LOGINS =
      Set.of(
          OAuth2Constants.AUTHORIZATION_CODE,
          OAuth2Constants.DEVICE_CODE_GRANT_TYPE,
          OAuth2Constants.CIBA_GRANT_TYPE,
          OAuth2Constants.PASSWORD);

  private TokenSource() {}

  static boolean isUsersLogin(KeycloakSession session, ClientSessionContext context) {
    String grantType = context.getAttribute(Constants.GRANT_TYPE, String.class);
    if (grantType == null) {
      // The implicit and hybrid flows name no grant type. Neither do UMA and the legacy exchange.
      AuthenticationSessionModel login = session.getContext().getAuthenticationSession();
      return login != null && isAuthorizationRequest(login.getClientNotes());
    }
    if (grantType.equals(OAuth2Constants.REFRESH_TOKEN)) {
      Map<String, String> notes = context.getClientSession().getNotes();
      return isAuthorizationRequest(notes)
          || notes.keySet().stream()
              .noneMatch(note -> note.startsWith(Constants.TOKEN_EXCHANGE_SUBJECT_CLIENT));
    }
    return LOGINS.contains(grantType);
  }

  private static boolean isAuthorizationRequest(Map<String, String> notes) {
    return notes.containsKey(OIDCLoginProtocol.RESPONSE_TYPE_PARAM);
  }
}
