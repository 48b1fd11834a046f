package io.fenceline.api.signin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.jwk.JWKSet;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Issuer;
import io.fenceline.log.Limits;
import io.fenceline.oidc.IssuerTokens;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import org.jspecify.annotations.Nullable;

/**
 * An issuer as the log keeps it, with the addresses that discovery gave when it was trusted. A node
 * calls no others.
 *
 * @param device where a person's sign-in begins, if people can sign in there
 * @param tokens where it is collected
 * @param tokenKey names the cluster's token key of that time. Release 0.6.0 kept none.
 */
record Registration(
    Issuer issuer,
    URI keys,
    @Nullable URI device,
    @Nullable URI tokens,
    @Nullable String tokenKey) {
  /** A setting also holds its format and its revision. */
  private static final int MAX_BYTES = Limits.SETTING_BYTES - 32;

  /**
   * Checks the issuer, and asks it for its addresses and keys.
   *
   * @throws IllegalArgumentException if it could never work
   */
  static Registration discover(Issuer issuer, String tokenKey) throws IOException {
    Rules.check(issuer);
    boolean hasPeople = issuer.rules().stream().anyMatch(rule -> rule.pool() == null);
    try (Provider provider = new Provider(issuer.authority())) {
      Registration found =
          issuer.keys() != null && !hasPeople
              ? new Registration(issuer, secure("keys", issuer.keys()), null, null, tokenKey)
              : describedBy(provider, issuer, hasPeople, tokenKey);
      checkArgument(
          found.json().getBytes(UTF_8).length <= MAX_BYTES,
          "an issuer may take %s bytes with its rules and its authority; trust it under several names, each with an audience of its own",
          MAX_BYTES);
      checkArgument(
          !JWKSet.parse(provider.get(found.keys).toString()).isEmpty(),
          "%s lists no keys",
          found.keys);
      return found;
    } catch (ParseException e) {
      throw new IllegalArgumentException("the issuer's keys are no key set: " + e.getMessage(), e);
    }
  }

  private static Registration describedBy(
      Provider provider, Issuer issuer, boolean hasPeople, String tokenKey) throws IOException {
    String base = issuer.url().replaceFirst("/$", "");
    JsonNode described = provider.get(secure("url", base + "/.well-known/openid-configuration"));
    String own = described.path("issuer").asText();
    checkArgument(
        own.equals(issuer.url()), "the issuer calls itself '%s', so give that as 'url'", own);
    URI keys =
        secure("keys", issuer.keys() != null ? issuer.keys() : described.path("jwks_uri").asText());
    String device = described.path("device_authorization_endpoint").asText();
    return hasPeople && !device.isEmpty()
        ? new Registration(
            issuer,
            keys,
            secure("sign-ins", device),
            secure("tokens", described.path("token_endpoint").asText()),
            tokenKey)
        : new Registration(issuer, keys, null, null, tokenKey);
  }

  private static URI secure(String what, String address) {
    URI parsed = URI.create(address);
    IssuerTokens.requireSecure("the issuer's " + what, parsed);
    return parsed;
  }

  static Registration parse(String json) {
    return ApiProtocol.decode(json.getBytes(UTF_8), Registration.class);
  }

  String json() {
    return new String(ApiProtocol.encode(this), UTF_8);
  }
}
