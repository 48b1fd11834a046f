package io.fenceline.sidecar;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Verifies one issuer's access tokens, and gives their tickets. Any thread may call it. */
final class AccessTokens {
  private static final String CLAIM = "fenceline_tickets";
  private static final int FETCH_MILLIS = 10_000;
  private static final int FETCH_PAUSE_MILLIS = 1_000;
  private static final int MAX_KEY_SET_BYTES = 1 << 20;
  private static final int MAX_KNOWN = 10_000;

  /** So that a key which the issuer has withdrawn soon counts no more. */
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  private record Verified(List<Ticket> tickets, Instant until) {}

  /** The token is not the issuer's, has expired, or is meant for another server. */
  static final class Invalid extends Exception {
    Invalid(Exception why) {
      super(why.getMessage(), why);
    }
  }

  private final Guard guard;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private final Map<String, Verified> known = new ConcurrentHashMap<>();
  private volatile boolean issuerAnswers;

  AccessTokens(Guard guard, URI keys, String issuer, String audience) throws IOException {
    this.guard = guard;
    boolean isLocal =
        "http".equals(keys.getScheme())
            && Set.of("localhost", "127.0.0.1").contains(String.valueOf(keys.getHost()));
    if (!isLocal && !"https".equals(keys.getScheme())) {
      throw new IllegalArgumentException(
          "the issuer's keys must come by https, or from loopback, unlike " + keys);
    }
    var web = new DefaultResourceRetriever(FETCH_MILLIS, FETCH_MILLIS, MAX_KEY_SET_BYTES);
    ResourceRetriever exempt =
        url -> {
          try (Permit.Scope _ = Gate.exempt()) {
            Resource fetched = web.retrieveResource(url);
            issuerAnswers = true;
            return fetched;
          } catch (IOException e) {
            issuerAnswers = false;
            throw e;
          }
        };
    var source =
        JWKSourceBuilder.<SecurityContext>create(keys.toURL(), exempt)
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
            audience, new JWTClaimsSet.Builder().issuer(issuer).build(), Set.of("exp")));
  }

  /** The tickets of a token that has been verified lately, or null. It never waits. */
  @Nullable List<Ticket> remembered(String token) {
    Verified verified = known.get(token);
    return verified != null && Instant.now().isBefore(verified.until) ? verified.tickets : null;
  }

  /**
   * Throws an {@code IOException} if the issuer's keys cannot be had, which says nothing of the
   * token.
   */
  List<Ticket> verify(String token) throws Invalid, IOException {
    try {
      JWTClaimsSet claims = processor.process(token, null);
      Instant expiry = claims.getExpirationTime().toInstant();
      // The verifier allows a minute for the clocks' difference.
      if (!Instant.now().isBefore(expiry)) {
        throw new BadJOSEException("it has expired");
      } else if (claims.getClaim("cnf") != null) {
        throw new BadJOSEException(
            "it is bound to a key of its sender's, and the gateway takes only bearer tokens");
      }
      Map<String, Object> byScope = claims.getJSONObjectClaim(CLAIM);
      List<Ticket> tickets =
          byScope == null
              ? List.of()
              : byScope.values().stream()
                  .map(text -> Ticket.parse(String.valueOf(text)))
                  .distinct()
                  .toList();
      if (tickets.stream().anyMatch(guard::isForeign)) {
        throw new BadJOSEException("its tickets are another cluster's, or from before a restore");
      }
      Instant soon = Instant.now().plus(REMEMBERED);
      if (known.size() >= MAX_KNOWN) {
        known.clear();
      }
      known.put(token, new Verified(tickets, expiry.isBefore(soon) ? expiry : soon));
      return tickets;
    } catch (RateLimitReachedException e) {
      // The keys have just been asked for.
      if (issuerAnswers) {
        throw new Invalid(new BadJOSEException("the issuer has no such key", e));
      }
      throw new IOException("the last request for them failed", e);
    } catch (KeySourceException e) {
      throw new IOException(e.getMessage(), e);
    } catch (ParseException | BadJOSEException | JOSEException | IllegalArgumentException e) {
      throw new Invalid(e);
    }
  }
}
