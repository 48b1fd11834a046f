package io.fenceline.keycloak;

import java.util.Map;
import org.keycloak.authorization.protection.introspect.RPTIntrospectionProvider;
import org.keycloak.authorization.protection.introspect.RPTIntrospectionProviderFactory;
import org.keycloak.events.Details;
import org.keycloak.events.Errors;
import org.keycloak.events.EventBuilder;
import org.keycloak.models.ClientModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.UserModel;
import org.keycloak.protocol.oidc.AccessTokenIntrospectionProvider;
import org.keycloak.protocol.oidc.AccessTokenIntrospectionProviderFactory;
import org.keycloak.protocol.oidc.RefreshTokenIntrospectionProvider;
import org.keycloak.protocol.oidc.RefreshTokenIntrospectionProviderFactory;
import org.keycloak.protocol.oidc.TokenIntrospectionProvider;
import org.keycloak.protocol.oidc.TokenIntrospectionProviderFactory;
import org.keycloak.protocol.oidc.TokenManager;
import org.keycloak.representations.AccessToken;

/**
 * Makes a token inactive once one of its grants has ended. The caller's {@code token_type_hint}
 * chooses among Keycloak's three providers, whatever the token is, so each is replaced.
 */
public final class Introspection {
  private Introspection() {}

  /** Of two factories with one id, Keycloak takes the one of higher order. */
  interface Replacement extends TokenIntrospectionProviderFactory {
    @Override
    default int order() {
      return 1;
    }
  }

  /** For the hint {@code access_token}, or none. */
  public static final class OfAccessToken extends AccessTokenIntrospectionProviderFactory
      implements Replacement {
    @Override
    public TokenIntrospectionProvider create(KeycloakSession session) {
      return new AccessTokenIntrospectionProvider<AccessToken>(session) {
        @Override
        protected boolean introspectionChecks(String text) {
          return super.introspectionChecks(text)
              && stands(session, token, user, client, eventBuilder);
        }
      };
    }
  }

  /** For the hint {@code refresh_token}. */
  public static final class OfRefreshToken extends RefreshTokenIntrospectionProviderFactory
      implements Replacement {
    @Override
    public TokenIntrospectionProvider create(KeycloakSession session) {
      return new RefreshTokenIntrospectionProvider(session) {
        @Override
        protected boolean introspectionChecks(String text) {
          return super.introspectionChecks(text)
              && stands(session, token, user, client, eventBuilder);
        }
      };
    }
  }

  /** For the hint {@code requesting_party_token}. */
  public static final class OfRequestingPartyToken extends RPTIntrospectionProviderFactory
      implements Replacement {
    @Override
    public TokenIntrospectionProvider create(KeycloakSession session) {
      return new RPTIntrospectionProvider(session) {
        @Override
        protected boolean introspectionChecks(String text) {
          return super.introspectionChecks(text)
              && stands(session, token, user, client, eventBuilder);
        }
      };
    }
  }

  private static boolean stands(
      KeycloakSession session,
      AccessToken token,
      UserModel user,
      ClientModel client,
      EventBuilder event) {
    Grants grants = TicketMapper.grants(session);
    // A refresh token carries no tickets, and is worth those that it can get.
    boolean stands =
        token.getOtherClaims().get(TicketMapper.TICKETS_CLAIM) instanceof Map<?, ?> tickets
            ? tickets.values().stream().allMatch(ticket -> grants.isCurrent(user, client, ticket))
            : TokenManager.getRequestedClientScopes(session, token.getScope(), client, user)
                .filter(TicketMapper::isOn)
                .allMatch(scope -> grants.stands(user, client, scope));
    if (!stands) {
      event.detail(Details.REASON, "A grant of the token has ended").error(Errors.INVALID_TOKEN);
    }
    return stands;
  }
}
