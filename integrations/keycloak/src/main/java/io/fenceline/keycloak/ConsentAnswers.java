package io.fenceline.keycloak;

import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import jakarta.ws.rs.container.ContainerResponseFilter;
import jakarta.ws.rs.ext.Provider;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserConsentModel;
import org.keycloak.models.UserModel;
import org.keycloak.representations.account.ClientRepresentation;
import org.keycloak.representations.account.ConsentRepresentation;
import org.keycloak.services.resources.account.AccountRestService;
import org.keycloak.services.resources.admin.UserResource;
import org.keycloak.utils.KeycloakSessionUtil;

/**
 * Leaves the scopes whose grants have ended out of each consent that is read. Keycloak answers such
 * a read from its cache, without asking the user store, so this filters the answer itself.
 *
 * <p>The stored consent keeps the scope, since taking it out would end the app's sessions.
 */
@Provider
public final class ConsentAnswers implements ContainerResponseFilter {
  private static final String SCOPES = "grantedClientScopes";

  @Override
  public void filter(ContainerRequestContext request, ContainerResponseContext response) {
    Object answer = response.getEntity();
    if (!request.getMethod().equals("GET")
        || !(answer instanceof ConsentRepresentation || answer instanceof Stream)) {
      return;
    }
    KeycloakSession session = KeycloakSessionUtil.getKeycloakSession();
    List<Object> resources = request.getUriInfo().getMatchedResources();
    String userId =
        resources.stream().anyMatch(AccountRestService.class::isInstance)
            ? idOf(session.getContext().getUser())
            : resources.stream().anyMatch(UserResource.class::isInstance)
                ? request.getUriInfo().getPathParameters().getFirst("user-id")
                : null;
    if (userId != null && answer instanceof Stream<?> parts) {
      response.setEntity(parts.map(part -> corrected(session, userId, part)));
    } else if (userId != null) {
      response.setEntity(corrected(session, userId, answer));
    }
  }

  private static @Nullable String idOf(@Nullable UserModel user) {
    return user == null ? null : user.getId();
  }

  private static Object corrected(KeycloakSession session, String userId, Object part) {
    if (part instanceof ConsentRepresentation consent) {
      leaveOut(
          consent,
          ended(
              session,
              userId,
              session.getContext().getUri().getPathParameters().getFirst("clientId")));
    } else if (part instanceof ClientRepresentation app && app.getConsent() != null) {
      leaveOut(app.getConsent(), ended(session, userId, app.getClientId()));
    } else if (part instanceof Map<?, ?> consent
        && consent.get(SCOPES) instanceof Collection<?> names
        && consent.get("clientId") instanceof String app) {
      List<String> gone =
          ended(session, userId, app).stream().map(ClientScopeModel::getName).toList();
      Map<Object, Object> copy = new LinkedHashMap<>(consent);
      copy.put(SCOPES, names.stream().filter(name -> !gone.contains(name)).toList());
      return copy;
    }
    return part;
  }

  private static void leaveOut(ConsentRepresentation consent, List<ClientScopeModel> scopes) {
    List<String> gone = scopes.stream().map(ClientScopeModel::getId).toList();
    consent.setGrantedScopes(
        consent.getGrantedScopes().stream()
            .filter(scope -> !gone.contains(scope.getId()))
            .toList());
  }

  private static List<ClientScopeModel> ended(KeycloakSession session, String userId, String app) {
    RealmModel realm = session.getContext().getRealm();
    ClientModel client = realm.getClientByClientId(app);
    UserModel user = session.users().getUserById(realm, userId);
    UserConsentModel consent =
        client == null || user == null
            ? null
            : session.users().getConsentByClient(realm, userId, client.getId());
    return user == null || consent == null
        ? List.of()
        : new UnlistedScopes(session, TicketMapper.grants(session), user, consent.getClient())
            .among(consent.getGrantedClientScopes());
  }
}
