package io.fenceline.protocol;

import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;

/**
 * Whom a certificate names.
 *
 * @param id the certificate's serial number in hex, by which it is withdrawn
 */
public record Identity(Credential.Role role, String name, String id) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  /** A site is a name, or empty. */
  public static void checkSite(String site) {
    if (!site.isEmpty()) {
      checkName(site);
    }
  }

  /**
   * Returns {@code name} if a log node or a host may have it.
   *
   * @throws IllegalArgumentException if not
   */
  public static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' is not a name: use 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit"
              .formatted(name));
    }
    return name;
  }

  static Identity of(X509Certificate certificate) {
    X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    return new Identity(
        Credential.Role.valueOf(field(subject, BCStyle.OU).toUpperCase(Locale.ROOT)),
        field(subject, BCStyle.CN),
        certificate.getSerialNumber().toString(16));
  }

  /** How often the credential had been renewed when this certificate was made. */
  static int generation(X509Certificate certificate) {
    X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    boolean renewed = subject.getRDNs(BCStyle.GENERATION).length > 0;
    return renewed ? Integer.parseInt(field(subject, BCStyle.GENERATION)) : 0;
  }

  X500Name subject(int generation) {
    X500NameBuilder subject =
        new X500NameBuilder()
            .addRDN(BCStyle.OU, role.name().toLowerCase(Locale.ROOT))
            .addRDN(BCStyle.CN, checkName(name));
    return (generation == 0 ? subject : subject.addRDN(BCStyle.GENERATION, "" + generation))
        .build();
  }

  private static String field(X500Name subject, ASN1ObjectIdentifier field) {
    RDN[] values = subject.getRDNs(field);
    if (values.length != 1) {
      throw new IllegalArgumentException("the certificate " + subject + " has no role and name");
    }
    return values[0].getFirst().getValue().toString();
  }
}
