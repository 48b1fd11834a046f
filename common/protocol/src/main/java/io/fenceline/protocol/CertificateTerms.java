package io.fenceline.protocol;

import com.google.common.hash.Hashing;
import io.fenceline.protocol.pb.HostTerms;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * What a certificate says. A renewal keeps the identity, and so one withdrawal ends them all.
 *
 * @param generation 0 at first, and higher after each renewal
 * @param key the {@link #digest} of its public key
 * @param issuer the id of the log node that signed it, or empty if the authority did
 */
public record CertificateTerms(
    Identity identity, Instant starts, Instant ends, int generation, String key, String issuer) {
  /** RFC 5280's value for "no well-defined expiration date", which 0.1.0 gave to all. */
  public static final Instant NO_END = Instant.parse("9999-12-31T23:59:59Z");

  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  public static CertificateTerms of(List<X509Certificate> chain) {
    X509Certificate own = chain.get(0);
    return new CertificateTerms(
        Identity.of(own),
        own.getNotBefore().toInstant(),
        own.getNotAfter().toInstant(),
        Identity.generation(own),
        digest(own.getPublicKey()),
        chain.size() == 1 ? "" : Identity.of(chain.get(1)).id());
  }

  /** As a feeder has passed them on. */
  public static CertificateTerms of(HostTerms host) {
    return new CertificateTerms(
        new Identity(Credential.Role.HOST, Identity.checkName(host.getName()), host.getId()),
        Instant.ofEpochSecond(host.getStarts()),
        Instant.ofEpochSecond(host.getEnds()),
        host.getGeneration(),
        host.getKey(),
        host.getIssuer());
  }

  public HostTerms toHostTerms() {
    return HostTerms.newBuilder()
        .setName(identity.name())
        .setId(identity.id())
        .setStarts(starts.getEpochSecond())
        .setEnds(ends.getEpochSecond())
        .setGeneration(generation)
        .setKey(key)
        .setIssuer(issuer)
        .build();
  }

  public static String digest(PublicKey key) {
    return Hashing.sha256().hashBytes(key.getEncoded()).toString();
  }

  public boolean isEndless() {
    return ends.equals(NO_END);
  }

  public Duration lifetime() {
    return Duration.between(starts, ends);
  }

  /** Half of its life is over, or it was made by a clock that was far ahead. */
  public boolean isDue(Instant now) {
    return !isEndless()
        && (now.isAfter(starts.plus(lifetime().dividedBy(2)))
            || starts.isAfter(now.plus(CLOCK_SLACK)));
  }
}
