package io.fenceline.log;

import com.google.common.base.Splitter;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import java.time.Instant;
import java.util.List;

/**
 * What the log keeps of a token or a certificate that it has seen in use.
 *
 * @param kind {@link #TOKEN}, {@link #HOST}, {@link #NODE} or {@link #FEEDER}
 * @param ends {@link CertificateTerms#NO_END} if it never does
 * @param generation that of a host's latest key
 * @param detail the digest of a host's latest key, the address at which agents reach a node, or how
 *     long before its end a token is reported
 */
public record CredentialRecord(
    String id, String kind, String name, Instant ends, int generation, String detail) {
  public static final String TOKEN = "token";
  public static final String HOST = "host";
  public static final String NODE = "node";
  public static final String FEEDER = "feeder";
  private static final String FORMAT = "1";

  public static CredentialRecord ofHost(CertificateTerms host) {
    return new CredentialRecord(
        host.identity().id(),
        host.identity().role() == Credential.Role.FEEDER ? FEEDER : HOST,
        host.identity().name(),
        host.ends(),
        host.generation(),
        host.key());
  }

  /** Whether agents take feeds from its holder, and so must hear if it is withdrawn. */
  boolean feedsAgents() {
    return kind.equals(NODE) || kind.equals(FEEDER);
  }

  static CredentialRecord parse(String id, String value) {
    List<String> parts = Splitter.on(' ').splitToList(value);
    if (!parts.getFirst().equals(FORMAT)) {
      throw new IllegalStateException("the record of " + id + " is of a later format");
    }
    return new CredentialRecord(
        id,
        parts.get(1),
        parts.get(2),
        Instant.parse(parts.get(3)),
        Integer.parseInt(parts.get(4)),
        parts.get(5));
  }

  String value() {
    return String.join(" ", FORMAT, kind, name, ends.toString(), "" + generation, detail);
  }

  public boolean isEndless() {
    return ends.equals(CertificateTerms.NO_END);
  }

  /** Whether the host's credential has been used with a later key than this certificate's. */
  boolean replaces(CertificateTerms host) {
    return !detail.equals(host.key()) && generation >= host.generation();
  }
}
