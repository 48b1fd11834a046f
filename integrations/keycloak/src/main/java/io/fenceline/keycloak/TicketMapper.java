package io.fenceline.keycloak;

import jakarta.ws.rs.core.Response;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.ClientSessionContext;
import org.keycloak.models.KeycloakContext;
import org.keycloak.models.KeycloakSession;
import org.keycloak.models.ProtocolMapperModel;
import org.keycloak.models.RealmModel;
import org.keycloak.models.UserModel;
import org.keycloak.models.UserProvider;
import org.keycloak.models.UserSessionModel;
import org.keycloak.models.light.LightweightUserAdapter;
import org.keycloak.protocol.oidc.mappers.AbstractOIDCProtocolMapper;
import org.keycloak.protocol.oidc.mappers.OIDCAccessTokenMapper;
import org.keycloak.protocol.oidc.mappers.OIDCAccessTokenResponseMapper;
import org.keycloak.provider.ProviderConfigProperty;
import org.keycloak.representations.AccessToken;
import org.keycloak.representations.AccessTokenResponse;
import org.keycloak.representations.userprofile.config.UPAttribute;
import org.keycloak.representations.userprofile.config.UPConfig;
import org.keycloak.services.ErrorResponseException;
import org.keycloak.storage.StorageId;
import org.keycloak.userprofile.UserProfileProvider;

/** Marks a client scope as a Fenceline scope, and puts its ticket and patient in access tokens. */
public final class TicketMapper extends AbstractOIDCProtocolMapper
    implements OIDCAccessTokenMapper, OIDCAccessTokenResponseMapper {
  private static final String ID = "fenceline-ticket";
  static final String TICKETS_CLAIM = "fenceline_tickets";

  /** SMART's name for it. */
  private static final String PATIENT = "patient";

  private static final String ATTRIBUTE_SETTING = "user.attribute";

  static boolean isOn(ClientScopeModel scope) {
    return mapperOn(scope).isPresent();
  }

  /** Null unless the user stands for exactly one patient. */
  static @Nullable String patientOf(UserModel user, ClientScopeModel scope) {
    return mapperOn(scope).map(mapper -> patientOf(user, mapper)).orElse(null);
  }

  /** The same, and also null if the user could have named any patient. */
  static @Nullable String provenPatientOf(
      KeycloakSession session, UserModel user, ClientScopeModel scope) {
    return mapperOn(scope)
        .filter(mapper -> !isEditable(session, scope.getRealm(), attribute(mapper)))
        .map(mapper -> patientOf(user, mapper))
        .orElse(null);
  }

  static @Nullable String onlyPatient(List<String> values) {
    return values.size() == 1 && !values.get(0).isEmpty() ? values.get(0) : null;
  }

  /** Whether the user stands for that patient, and perhaps for others too. */
  static boolean standsFor(UserModel user, ClientScopeModel scope, String patient) {
    return mapperOn(scope).stream()
        .flatMap(mapper -> user.getAttributeStream(attribute(mapper)))
        .anyMatch(patient::equals);
  }

  /** Whether the scope takes its patient from that attribute. */
  static boolean reads(ClientScopeModel scope, String attribute) {
    return mapperOn(scope).filter(mapper -> attribute(mapper).equals(attribute)).isPresent();
  }

  /** Those from which the realm's scopes take their patients. */
  static Stream<String> attributesIn(RealmModel realm) {
    return realm
        .getClientScopesStream()
        .flatMap(scope -> mapperOn(scope).stream())
        .map(TicketMapper::attribute)
        .distinct();
  }

  private static @Nullable String patientOf(UserModel user, ProtocolMapperModel mapper) {
    return onlyPatient(user.getAttributeStream(attribute(mapper)).toList());
  }

  @Override
  public AccessToken transformAccessToken(
      AccessToken token,
      ProtocolMapperModel mapper,
      KeycloakSession session,
      UserSessionModel login,
      ClientSessionContext context) {
    ClientModel client = context.getClientSession().getClient();
    ClientScopeModel scope = scopeOf(mapper, context);
    if (!TokenSource.isUsersLogin(session, context)) {
      throw unsafe(
          "a token with the scope "
              + scope.getName()
              + " must come from the user's own login, and not from an exchange");
    }
    requireConsent(session, login.getUser(), client, scope);
    UserModel user = grants(session).confirmed(login.getUser(), client, scope);
    if (isEditable(session, client.getRealm(), attribute(mapper))) {
      throw unsafe("users must not be able to edit their attribute " + attribute(mapper));
    }
    String patient = patientOf(user, mapper);
    if (patient == null || !patient.equals(token.getOtherClaims().getOrDefault(PATIENT, patient))) {
      grants(session).holdIfUnlinked(user, client, scope);
      throw unsafe("the user must stand for one patient, in the attribute " + attribute(mapper));
    }
    Optional<String> ticket = grants(session).ticket(user, patient, client, scope);
    if (ticket.isEmpty() || !Sessions.mayHave(context, scope, ticket.get())) {
      throw new ErrorResponseException(
          "invalid_grant",
          "The consent to " + scope.getName() + " has been revoked",
          Response.Status.BAD_REQUEST);
    }
    Map<Object, Object> tickets = new TreeMap<>();
    if (token.getOtherClaims().get(TICKETS_CLAIM) instanceof Map<?, ?> others) {
      tickets.putAll(others);
    }
    tickets.put(scope.getName(), ticket.get());
    token.setOtherClaims(TICKETS_CLAIM, tickets);
    token.setOtherClaims(PATIENT, patient);
    return token;
  }

  @Override
  public AccessTokenResponse transformAccessTokenResponse(
      AccessTokenResponse response,
      ProtocolMapperModel mapper,
      KeycloakSession session,
      UserSessionModel login,
      ClientSessionContext context) {
    ClientModel client = context.getClientSession().getClient();
    UserModel user = grants(session).confirmed(login.getUser(), client, scopeOf(mapper, context));
    response.setOtherClaims(PATIENT, patientOf(user, mapper));
    return response;
  }

  private static ClientScopeModel scopeOf(
      ProtocolMapperModel mapper, ClientSessionContext context) {
    return context
        .getClientScopesStream()
        .filter(candidate -> candidate.getProtocolMapperById(mapper.getId()) != null)
        .findAny()
        .orElseThrow(() -> unsafe("the mapper " + mapper.getName() + " must be on a client scope"));
  }

  @Override
  public String getId() {
    return ID;
  }

  @Override
  public String getDisplayCategory() {
    return TOKEN_MAPPER_CATEGORY;
  }

  @Override
  public String getDisplayType() {
    return "Fenceline ticket";
  }

  @Override
  public String getHelpText() {
    return "Makes consent to this scope a Fenceline grant, and adds its ticket to access tokens.";
  }

  @Override
  public List<ProviderConfigProperty> getConfigProperties() {
    return List.of(
        new ProviderConfigProperty(
            ATTRIBUTE_SETTING,
            "Patient attribute",
            "The user attribute that holds the patient's id. Users must not be able to edit it.",
            ProviderConfigProperty.STRING_TYPE,
            PATIENT));
  }

  static boolean hasConsent(
      KeycloakSession session, UserModel user, ClientModel client, ClientScopeModel scope) {
    var consent =
        session.users().getConsentByClient(client.getRealm(), user.getId(), client.getId());
    return consent != null && consent.isClientScopeGranted(scope);
  }

  private static void requireConsent(
      KeycloakSession session, UserModel user, ClientModel client, ClientScopeModel scope) {
    if (!StorageId.isLocalStorage(user.getId()) || LightweightUserAdapter.isLightweightUser(user)) {
      throw unsafe("the user must be stored in Keycloak or imported into it");
    }
    if (ClientScopeModel.isParameterizedScope(scope)) {
      throw unsafe("the scope " + scope.getName() + " must not take a parameter");
    }
    if (!hasConsent(session, user, client, scope)) {
      throw unsafe(
          "the client must require consent, and show "
              + scope.getName()
              + " on the consent screen");
    }
  }

  /** A user who could change it could read any patient's data. */
  private static boolean isEditable(KeycloakSession session, RealmModel realm, String name) {
    // The profile is that of the context's realm, which a deletion need not have set.
    KeycloakContext context = session.getContext();
    RealmModel present = context.getRealm();
    UPConfig profile;
    context.setRealm(realm);
    try {
      profile = session.getProvider(UserProfileProvider.class).getConfiguration();
    } finally {
      context.setRealm(present);
    }
    UPAttribute declared = profile.getAttribute(name);
    return declared == null
        ? profile.getUnmanagedAttributePolicy() == UPConfig.UnmanagedAttributePolicy.ENABLED
        : declared.getPermissions() != null && declared.getPermissions().getEdit().contains("user");
  }

  static Grants grants(KeycloakSession session) {
    if (session.getProvider(UserProvider.class) instanceof ConsentProvider provider) {
      return provider.grants;
    }
    throw unsafe(
        "another provider has replaced Fenceline's user store, so withdrawals would not revoke");
  }

  private static Optional<ProtocolMapperModel> mapperOn(ClientScopeModel scope) {
    return scope
        .getProtocolMappersStream()
        .filter(mapper -> ID.equals(mapper.getProtocolMapper()))
        .findAny();
  }

  private static String attribute(ProtocolMapperModel mapper) {
    return mapper.getConfig() == null
        ? PATIENT
        : mapper.getConfig().getOrDefault(ATTRIBUTE_SETTING, PATIENT);
  }

  private static ErrorResponseException unsafe(String why) {
    return new ErrorResponseException(
        "invalid_scope", "No ticket: " + why, Response.Status.BAD_REQUEST);
  }
}
