package io.fenceline.sidecar;

import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.oidc.IssuerTokens;
import io.fenceline.oidc.IssuerTokens.Invalid;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Verifies one issuer's access tokens, and gives their tickets. Any thread may call it. */
final class AccessTokens {
  private static final String CLAIM = "fenceline_tickets";
  private static final int FETCH_MILLIS = 10_000;
  private static final int MAX_KNOWN = 10_000;

  /** With the count, this bounds what is remembered. A longer token is verified each time. */
  private static final int MAX_KNOWN_LENGTH = 8 << 10;

  /** So that a key which the issuer has withdrawn soon counts no more. */
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  /** A little over that of {@link IssuerTokens}. */
  private static final Duration PAUSE_BETWEEN_FETCHES = Duration.ofMillis(1_100);

  private record Verified(List<Ticket> tickets, Instant until) {}

  private final Guard guard;
  private final IssuerTokens issued;
  private final Map<String, Verified> known = new ConcurrentHashMap<>();

  AccessTokens(Guard guard, URI keys, String issuer, String audience) throws IOException {
    this.guard = guard;
    var web =
        new DefaultResourceRetriever(
            FETCH_MILLIS,
            FETCH_MILLIS,
            IssuerTokens.MAX_KEY_SET_BYTES,
            true,
            new ReachingSockets(
                HttpsURLConnection.getDefaultSSLSocketFactory(), InetAddress::getAllByName));
    ResourceRetriever exempt =
        url -> {
          try (Permit.Scope _ = Gate.exempt()) {
            return web.retrieveResource(url);
          }
        };
    issued = new IssuerTokens(keys, issuer, audience, exempt, InstantSource.system());
  }

  /** The tickets of a token that has been verified lately, or null. It never waits. */
  @Nullable List<Ticket> remembered(String token) {
    Verified verified = known.get(token);
    return verified != null && Instant.now().isBefore(verified.until) ? verified.tickets : null;
  }

  /** Throws as {@link IssuerTokens#verify} does. */
  List<Ticket> verify(String token) throws Invalid, IOException {
    JWTClaimsSet claims = claimsOf(token);
    List<Ticket> tickets = ticketsIn(claims);
    if (tickets.stream().anyMatch(guard::isForeign)) {
      throw new Invalid("its tickets are another cluster's, or from before a restore");
    }
    if (token.length() > MAX_KNOWN_LENGTH) {
      return tickets;
    }
    Instant expiry = claims.getExpirationTime().toInstant();
    Instant soon = Instant.now().plus(REMEMBERED);
    if (known.size() >= MAX_KNOWN) {
      known.clear();
    }
    known.put(token, new Verified(tickets, expiry.isBefore(soon) ? expiry : soon));
    return tickets;
  }

  /** A key may be newer than the last fetch, but not than one from after its token came. */
  private JWTClaimsSet claimsOf(String token) throws Invalid, IOException {
    try {
      return issued.verify(token);
    } catch (IssuerTokens.NoSuchKeyYet tooSoon) {
      try {
        Thread.sleep(PAUSE_BETWEEN_FETCHES);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("the wait for them was interrupted", e);
      }
      return issued.verify(token);
    }
  }

  private static List<Ticket> ticketsIn(JWTClaimsSet claims) throws Invalid {
    try {
      Map<String, Object> byScope = claims.getJSONObjectClaim(CLAIM);
      return byScope == null
          ? List.of()
          : byScope.values().stream()
              .map(text -> Ticket.parse(String.valueOf(text)))
              .distinct()
              .toList();
    } catch (ParseException | IllegalArgumentException e) {
      throw new Invalid(e);
    }
  }
}
