package io.fenceline.keycloak;

import org.keycloak.OAuthErrorException;
import org.keycloak.models.AuthenticatedClientSessionModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.protocol.oidc.grants.ciba.clientpolicy.context.BackchannelAuthenticationRequestContext;
import org.keycloak.protocol.oidc.grants.ciba.clientpolicy.context.BackchannelTokenRequestContext;
import org.keycloak.protocol.oidc.grants.device.clientpolicy.context.DeviceTokenRequestContext;
import org.keycloak.services.clientpolicy.ClientPolicyContext;
import org.keycloak.services.clientpolicy.ClientPolicyException;
import org.keycloak.services.clientpolicy.ClientPolicyManager;
import org.keycloak.services.clientpolicy.DefaultClientPolicyManager;
import org.keycloak.services.clientpolicy.DefaultClientPolicyManagerFactory;
import org.keycloak.services.clientpolicy.context.TokenRequestContext;

/**
 * Watches the requests in which an app collects what a user agreed to earlier, perhaps before a
 * withdrawal. Keycloak shows each to its manager of client policies, whatever a realm's settings.
 */
public final class AppRequests extends DefaultClientPolicyManagerFactory {
  /** A code's time and its session's are read one after the other, in whole seconds. */
  private static final int ROUNDING_SECONDS = 1;

  @Override
  public ClientPolicyManager create(KeycloakSession keycloak) {
    return new DefaultClientPolicyManager(keycloak) {
      @Override
      public void triggerOnEvent(ClientPolicyContext context) throws ClientPolicyException {
        super.triggerOnEvent(context);
        if (context instanceof BackchannelAuthenticationRequestContext asking) {
          Question.putToDevice(keycloak, asking.getParsedRequest());
        } else if (context instanceof BackchannelTokenRequestContext poll) {
          Question.polled(keycloak, poll.getParsedRequest());
        } else if (context instanceof TokenRequestContext exchange) {
          requireCodeOfThisSession(exchange);
        } else if (context instanceof DeviceTokenRequestContext poll) {
          DeviceCodes.collected(keycloak, poll.getDeviceCodeModel());
        }
      }
    };
  }

  @Override
  public int order() {
    return super.order() + 1;
  }

  /** A withdrawal ends the app's session, but Keycloak matches a code with the next one too. */
  private static void requireCodeOfThisSession(TokenRequestContext exchange)
      throws ClientPolicyException {
    AuthenticatedClientSessionModel login = exchange.getClientSession();
    int issued =
        exchange.getParseResult().getCodeData().getExpiration()
            - login.getRealm().getAccessCodeLifespan();
    if (login.getClient().isConsentRequired() && issued + ROUNDING_SECONDS < login.getStarted()) {
      throw new ClientPolicyException(
          OAuthErrorException.INVALID_GRANT, "The code is from a session that has ended");
    }
  }
}
