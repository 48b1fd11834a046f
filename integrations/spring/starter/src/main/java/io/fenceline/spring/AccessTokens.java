package io.fenceline.spring;

import io.fenceline.base.Ticket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.security.core.Authentication;
import org.springframework.security.core.context.SecurityContextHolder;
import org.springframework.security.oauth2.core.ClaimAccessor;
import org.springframework.security.oauth2.core.OAuth2AuthenticatedPrincipal;

/** Finds the reader's tickets in the access token that Spring Security has verified. */
final class AccessTokens {
  static final String CLAIM = "fenceline_tickets";

  private AccessTokens() {}

  static Optional<List<Ticket>> tickets() {
    Map<String, Object> claims = claims();
    Object claim = claims == null ? null : claims.get(CLAIM);
    if (claim == null) {
      return Optional.empty();
    }
    if (!(claim instanceof Map<?, ?> byScope) || byScope.isEmpty()) {
      throw new IllegalArgumentException(
          "the claim " + CLAIM + " must map each scope to its ticket");
    }
    return Optional.of(
        byScope.values().stream().map(ticket -> Ticket.parse(String.valueOf(ticket))).toList());
  }

  /** An application's own converter may keep the token as the principal or as the credentials. */
  private static @Nullable Map<String, Object> claims() {
    Authentication login = SecurityContextHolder.getContext().getAuthentication();
    if (login == null || !login.isAuthenticated()) {
      return null;
    } else if (login.getPrincipal() instanceof ClaimAccessor token) {
      return token.getClaims();
    } else if (login.getPrincipal() instanceof OAuth2AuthenticatedPrincipal introspected) {
      return introspected.getAttributes();
    }
    return login.getCredentials() instanceof ClaimAccessor token ? token.getClaims() : null;
  }
}
