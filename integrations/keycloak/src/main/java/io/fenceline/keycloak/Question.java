package io.fenceline.keycloak;

import io.fenceline.client.Grant;
import io.fenceline.receipt.Target;
import jakarta.ws.rs.core.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.keycloak.authentication.AuthenticationProcessor;
import org.keycloak.forms.login.LoginFormsProvider;
import org.keycloak.forms.login.freemarker.FreeMarkerLoginFormsProvider;
import org.keycloak.forms.login.freemarker.FreeMarkerLoginFormsProviderFactory;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.UserModel;
import org.keycloak.protocol.oidc.TokenManager;
import org.keycloak.protocol.oidc.grants.ciba.channel.CIBAAuthenticationRequest;
import org.keycloak.rar.AuthorizationDetails;
import org.keycloak.sessions.AuthenticationSessionModel;

/**
 * Remembers which grants a user was asked for, and the epoch that each had then.
 *
 * <p>Keycloak stores the answer later, and adds every requested scope that the consent lacks by
 * that time, whether the user was asked for it or not. So a grant is made only in the epoch that is
 * noted here. One without a note is made only if it has never been revoked.
 */
public final class Question {
  private static final String POLLED = Question.class.getName();
  private static final String UNTIL = "until";

  /** The notes must outlast the request, on any node's clock. */
  private static final int SLACK_SECONDS = 60;

  private record Notes(Map<String, String> epochs) {}

  private Question() {}

  /** Takes the place of Keycloak's own login pages, to see what the consent screen lists. */
  public static final class OnScreen extends FreeMarkerLoginFormsProviderFactory {
    @Override
    public LoginFormsProvider create(KeycloakSession keycloak) {
      return new FreeMarkerLoginFormsProvider(keycloak) {
        @Override
        public Response createOAuthGrant() {
          AuthenticationSessionModel login = authenticationSession;
          var listed = clientScopesRequested.stream().map(AuthorizationDetails::getClientScope);
          notes(keycloak, login.getAuthenticatedUser(), login.getClient(), listed)
              .forEach(login::setAuthNote);
          DeviceCodes.putToUser(keycloak, login);
          return super.createOAuthGrant();
        }
      };
    }

    @Override
    public int order() {
      return super.order() + 1;
    }
  }

  /** CIBA is about to ask the user, on their own device. */
  static void putToDevice(KeycloakSession session, CIBAAuthenticationRequest request) {
    ClientModel client = request.getClient();
    UserModel user = request.getUser();
    var scopes = TokenManager.getRequestedClientScopes(session, request.getScope(), client, user);
    Map<String, String> notes = notes(session, user, client, scopes);
    if (!notes.isEmpty()) {
      long seconds = request.getExp() - request.getIat() + SLACK_SECONDS;
      session.singleUseObjects().put(POLLED + request.getId(), seconds, notes);
      long until = request.getExp() + SLACK_SECONDS;
      if (until > openUntil(session, user, client)) {
        session.singleUseObjects().put(open(user, client), seconds, Map.of(UNTIL, "" + until));
      }
    }
  }

  /** Whether the user may have said Yes on their device, and the app has yet to collect that. */
  static boolean mayBeOpen(KeycloakSession session, UserModel user, ClientModel client) {
    return openUntil(session, user, client) > 0;
  }

  private static long openUntil(KeycloakSession session, UserModel user, ClientModel client) {
    Map<String, String> noted = session.singleUseObjects().get(open(user, client));
    return noted == null ? 0 : Long.parseLong(noted.get(UNTIL));
  }

  private static String open(UserModel user, ClientModel client) {
    return String.join(" ", POLLED, user.getId(), client.getId());
  }

  /** The app polls for the answer to that, which Keycloak stores only now. */
  static void polled(KeycloakSession session, CIBAAuthenticationRequest request) {
    Map<String, String> notes = session.singleUseObjects().get(POLLED + request.getId());
    session.setAttribute(POLLED, new Notes(Objects.requireNonNullElse(notes, Map.of())));
  }

  /** Whether this request stores a Yes, which can only add scopes to a consent. */
  static boolean isBeingAnswered(KeycloakSession session) {
    AuthenticationSessionModel login = session.getContext().getAuthenticationSession();
    return session.getAttribute(POLLED) != null
        || (login != null
            && AuthenticationSessionModel.Action.OAUTH_GRANT
                .name()
                .equals(
                    login.getAuthNote(AuthenticationProcessor.CURRENT_AUTHENTICATION_EXECUTION)));
  }

  /** Whether this request may make the grant, in the epoch that it names. */
  static boolean wasPut(KeycloakSession session, Grant grant) {
    String noted = null;
    if (session.getAttribute(POLLED) instanceof Notes notes) {
      noted = notes.epochs.get(key(grant.target()));
    } else if (isBeingAnswered(session)) {
      noted = session.getContext().getAuthenticationSession().getAuthNote(key(grant.target()));
    }
    int epoch = noted == null ? 0 : Integer.parseInt(noted);
    if (epoch == Grants.UNKNOWN_EPOCH && grant.epoch() > 0) {
      throw TicketMapper.grants(session).unavailable();
    }
    return grant.epoch() == Math.max(0, epoch);
  }

  private static Map<String, String> notes(
      KeycloakSession session, UserModel user, ClientModel client, Stream<ClientScopeModel> asked) {
    List<ClientScopeModel> scopes =
        asked
            .filter(TicketMapper::isOn)
            .filter(scope -> !TicketMapper.hasConsent(session, user, client, scope))
            .toList();
    Map<String, String> notes = new HashMap<>();
    if (!scopes.isEmpty()) {
      TicketMapper.grants(session)
          .epochs(user, client, scopes)
          .forEach((grant, epoch) -> notes.put(key(grant), epoch.toString()));
    }
    return notes;
  }

  /** No name has a line break. */
  private static String key(Target grant) {
    return String.join("\n", "fenceline", grant.patient(), grant.app(), grant.scope());
  }
}
