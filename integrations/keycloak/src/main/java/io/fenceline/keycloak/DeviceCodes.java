package io.fenceline.keycloak;

import org.keycloak.OAuthErrorException;
import org.keycloak.models.AuthenticatedClientSessionModel;
import org.keycloak.models.ClientModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.OAuth2DeviceCodeModel;
import org.keycloak.models.UserSessionModel;
import org.keycloak.protocol.oidc.TokenManager;
import org.keycloak.protocol.oidc.grants.device.DeviceGrantType;
import org.keycloak.protocol.oidc.grants.device.endpoints.DeviceEndpoint;
import org.keycloak.services.clientpolicy.ClientPolicyException;
import org.keycloak.sessions.AuthenticationSessionModel;

/**
 * Ties a device code to the app's session in which the user approved it. A withdrawal ends that
 * session, but Keycloak matches the code with the next one in the same browser too.
 */
final class DeviceCodes {
  private DeviceCodes() {}

  /**
   * Keycloak shows the consent screen for every device, and a Yes copies the note to the session.
   */
  static void putToUser(KeycloakSession session, AuthenticationSessionModel login) {
    String userCode = login.getClientNote(DeviceGrantType.OAUTH2_DEVICE_VERIFIED_USER_CODE);
    OAuth2DeviceCodeModel code =
        userCode == null
            ? null
            : DeviceEndpoint.getDeviceByUserCode(session, login.getRealm(), userCode);
    if (code != null) {
      login.setClientNote(note(code), "true");
    }
  }

  /** Keycloak has found both sessions by now, and has used the code up. */
  static void collected(KeycloakSession session, OAuth2DeviceCodeModel code)
      throws ClientPolicyException {
    ClientModel client = session.getContext().getClient();
    UserSessionModel login =
        session.sessions().getUserSession(client.getRealm(), code.getUserSessionId());
    AuthenticatedClientSessionModel ofApp =
        login.getAuthenticatedClientSessionByClient(client.getId());
    if (ofApp.getNote(note(code)) != null) {
      ofApp.removeNote(note(code));
    } else if (TokenManager.getRequestedClientScopes(
            session, code.getScope(), client, login.getUser())
        .anyMatch(TicketMapper::isOn)) {
      throw new ClientPolicyException(
          OAuthErrorException.INVALID_GRANT, "The code is from a session that has ended");
    }
  }

  private static String note(OAuth2DeviceCodeModel code) {
    return "fenceline.device." + code.getDeviceCode();
  }
}
