package io.fenceline.api;

import io.fenceline.log.Caller;
import io.fenceline.protocol.CertificateTerms;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who holds an API token, and what they may do.
 *
 * @param id names this token and its renewals, so that they can be withdrawn. It is no secret.
 * @param name the requester in the receipts of its revokes
 * @param ends {@link CertificateTerms#NO_END} for a token from 0.1.0
 * @param session null unless a person has signed in for it. Such a token is never renewed.
 * @param text the secret that its holder sends
 */
public record Token(
    String id,
    String name,
    Set<Role> roles,
    Apps apps,
    Instant starts,
    Instant ends,
    @Nullable Session session,
    String text) {
  /** The issuer through which a person has signed in, and its revision at that time. */
  public record Session(String issuer, long revision) {}

  public Token {
    roles = Set.copyOf(roles);
  }

  public Caller asCaller() {
    return session == null ? new Caller(id) : new Caller(id, session.issuer, session.revision);
  }

  public boolean isEndless() {
    return ends.equals(CertificateTerms.NO_END);
  }

  public Duration lifetime() {
    return Duration.between(starts, ends);
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "token " + id + " of " + name;
  }
}
