package io.fenceline.oidc;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.InstantSource;
import java.util.Date;
import java.util.Set;
import java.util.regex.Pattern;

/** Verifies one issuer's bearer tokens, and follows its keys. Any thread may call it. */
public final class IssuerTokens {
  public static final int MAX_KEY_SET_BYTES = 1 << 20;

  /** RFC 7515 lets each begin with {@code application/}. */
  private static final Pattern TYPES = Pattern.compile("(?i)(application/)?(at\\+)?jwt");

  /** The token is not the issuer's, has expired, or is meant for another server. */
  public static class Invalid extends Exception {
    public Invalid(String why) {
      super(why);
    }

    public Invalid(Exception why) {
      super(why.getMessage(), why);
    }
  }

  /** The keys were fetched within the last second, and the token's was not among them. */
  public static final class NoSuchKeyYet extends Invalid {
    NoSuchKeyYet() {
      super("its signature is by none of the issuer's keys");
    }
  }

  private final IssuerKeys keys;
  private final DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier;
  private final InstantSource clock;

  /** It fetches nothing until the first token comes. */
  public IssuerTokens(
      URI keys, String issuer, String audience, ResourceRetriever web, InstantSource clock)
      throws IOException {
    this.clock = clock;
    requireSecure("the issuer's keys", keys);
    this.keys = new IssuerKeys(keys.toURL(), web, System::nanoTime);
    claimsVerifier =
        new DefaultJWTClaimsVerifier<>(
            audience, new JWTClaimsSet.Builder().issuer(issuer).build(), Set.of("exp")) {
          @Override
          @SuppressWarnings("JavaUtilDate") // The library's type.
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        };
  }

  /** Throws an {@link IllegalArgumentException} if someone on the way could forge the answer. */
  public static void requireSecure(String what, URI address) {
    boolean isLocal =
        "http".equals(address.getScheme())
            && Set.of("localhost", "127.0.0.1", "[::1]")
                .contains(String.valueOf(address.getHost()));
    if (!isLocal && !"https".equals(address.getScheme())) {
      throw new IllegalArgumentException(
          what + " must come by https, or from loopback, unlike " + address);
    }
  }

  /**
   * Throws an {@code IOException} if the issuer's keys cannot be had, which says nothing of the
   * token.
   */
  public JWTClaimsSet verify(String token) throws Invalid, IOException {
    SignedJWT signed = parse(token);
    JOSEObjectType type = signed.getHeader().getType();
    if (type != null && !TYPES.matcher(type.getType()).matches()) {
      throw new Invalid("its 'typ' is neither JWT nor at+jwt");
    }
    requireSignature(signed);
    JWTClaimsSet claims;
    try {
      claims = signed.getJWTClaimsSet();
      claimsVerifier.verify(claims, null);
    } catch (ParseException | BadJOSEException e) {
      throw new Invalid(e);
    }
    // The verifier allows a minute for the clocks' difference.
    if (!clock.instant().isBefore(claims.getExpirationTime().toInstant())) {
      throw new Invalid("it has expired");
    }
    if (claims.getClaim("cnf") != null) {
      throw new Invalid("it is bound to a key of its sender's, and only bearer tokens are taken");
    }
    return claims;
  }

  /** Reads a token and its claims, and believes none of it. */
  public static SignedJWT parse(String token) throws Invalid {
    try {
      SignedJWT signed = SignedJWT.parse(token);
      var _ = signed.getJWTClaimsSet();
      return signed;
    } catch (ParseException | RuntimeException _) {
      // The library fails in other ways on some input, such as a header that is the JSON null.
      throw new Invalid("it is not a signed JSON Web Token");
    }
  }

  /** An issuer may give a new key no id, or that of the key which it replaces. */
  private void requireSignature(SignedJWT token) throws Invalid, IOException {
    IssuerKeys.Copy known = keys.current();
    if (isSigned(token, known)) {
      return;
    }
    IssuerKeys.Copy newer;
    try {
      newer = keys.newerThan(known);
    } catch (IOException e) {
      if (Signatures.candidates(token.getHeader(), known.keys()).isEmpty()) {
        throw e;
      }
      newer = known;
    }
    if (newer == null) {
      throw new NoSuchKeyYet();
    }
    if (!isSigned(token, newer)) {
      throw new Invalid("its signature is by none of the issuer's keys");
    }
  }

  private static boolean isSigned(SignedJWT token, IssuerKeys.Copy copy) {
    return Signatures.candidates(token.getHeader(), copy.keys()).stream()
        .anyMatch(key -> Signatures.isSignedBy(token, key));
  }
}
