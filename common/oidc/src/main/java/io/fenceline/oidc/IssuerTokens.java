package io.fenceline.oidc;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.InstantSource;
import java.util.Date;
import java.util.Set;

/** Verifies one issuer's bearer tokens, and follows its keys. Any thread may call it. */
public final class IssuerTokens implements Closeable {
  public static final int MAX_KEY_SET_BYTES = 1 << 20;
  private static final int FETCH_PAUSE_MILLIS = 1_000;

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
      super("the issuer has no such key");
    }
  }

  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private final JWKSource<SecurityContext> source;
  private final InstantSource clock;
  private volatile boolean issuerAnswers;

  /** It fetches nothing until the first token comes. */
  public IssuerTokens(
      URI keys, String issuer, String audience, ResourceRetriever web, InstantSource clock)
      throws IOException {
    this.clock = clock;
    requireSecure("the issuer's keys", keys);
    ResourceRetriever watched =
        url -> {
          try {
            Resource fetched = web.retrieveResource(url);
            issuerAnswers = true;
            return fetched;
          } catch (IOException e) {
            issuerAnswers = false;
            throw e;
          }
        };
    source =
        JWKSourceBuilder.<SecurityContext>create(keys.toURL(), watched)
            .outageTolerant(true)
            .rateLimited(FETCH_PAUSE_MILLIS)
            .build();
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, source));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            audience, new JWTClaimsSet.Builder().issuer(issuer).build(), Set.of("exp")) {
          @Override
          @SuppressWarnings("JavaUtilDate") // The library's type.
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        });
  }

  /** Throws an {@link IllegalArgumentException} if someone on the way could forge the answer. */
  public static void requireSecure(String what, URI address) {
    boolean isLocal =
        "http".equals(address.getScheme())
            && Set.of("localhost", "127.0.0.1").contains(String.valueOf(address.getHost()));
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
    JWTClaimsSet claims;
    try {
      claims = processor.process(token, null);
    } catch (RateLimitReachedException e) {
      // The keys have just been asked for.
      if (issuerAnswers) {
        throw new NoSuchKeyYet();
      }
      throw new IOException("the last request for them failed", e);
    } catch (KeySourceException e) {
      throw new IOException(e.getMessage(), e);
    } catch (ParseException | BadJOSEException | JOSEException | IllegalArgumentException e) {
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

  @Override
  public void close() throws IOException {
    ((Closeable) source).close();
  }
}
