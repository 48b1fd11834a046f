package io.fenceline.protocol;

import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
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

  /** All that {@link #subject} makes, as RFC 2253 writes it: the last field comes first. */
  private static final Pattern SUBJECT =
      Pattern.compile(
          "(?:GENERATION=(?<generation>[0-9]+),)?CN=(?<name>" + NAME + "),OU=(?<role>[a-z]+)");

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
    Matcher subject = subjectOf(certificate);
    return new Identity(
        Credential.Role.valueOf(subject.group("role").toUpperCase(Locale.ROOT)),
        subject.group("name"),
        certificate.getSerialNumber().toString(16));
  }

  /** How often the credential had been renewed when this certificate was made. */
  static int generation(X509Certificate certificate) {
    String generation = subjectOf(certificate).group("generation");
    return generation == null ? 0 : Integer.parseInt(generation);
  }

  X500Name subject(int generation) {
    X500NameBuilder subject =
        new X500NameBuilder()
            .addRDN(BCStyle.OU, role.name().toLowerCase(Locale.ROOT))
            .addRDN(BCStyle.CN, checkName(name));
    return (generation == 0 ? subject : subject.addRDN(BCStyle.GENERATION, "" + generation))
        .build();
  }

  /** Bouncy Castle could read it too, but the JVM takes a third of a second to verify that jar. */
  private static Matcher subjectOf(X509Certificate certificate) {
    String text =
        certificate
            .getSubjectX500Principal()
            .getName(X500Principal.RFC2253, Map.of("2.5.4.44", "GENERATION"));
    Matcher subject = SUBJECT.matcher(text);
    if (!subject.matches()) {
      throw new IllegalArgumentException("the certificate " + text + " has no role and name");
    }
    return subject;
  }
}
