package io.fenceline.protocol;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A log node's, a feeder's or a host's key and certificate, with the certificate of the cluster's
 * authority.
 */
public final class Credential {
  public static final String AUTHORITY_FILE = "authority.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String KEY_FILE = "key.pem";

  /** The latest renewal's key and certificates, in one file so that they change together. */
  public static final String RENEWED_FILE = "renewed.pem";

  /** The same for the credential that the latest renewal replaced. */
  public static final String FORMER_FILE = "former.pem";

  /** What a certificate's holder may be. Only a log node's certificate can serve as the log. */
  public enum Role {
    NODE,
    FEEDER,
    HOST
  }

  private final X509Certificate authority;
  private final List<X509Certificate> chain;
  private final PrivateKey key;
  private final CertificateTerms terms;
  private final @Nullable Path home;

  Credential(
      X509Certificate authority, List<X509Certificate> chain, PrivateKey key, @Nullable Path home) {
    this.authority = authority;
    this.chain = List.copyOf(chain);
    this.key = key;
    this.terms = CertificateTerms.of(chain);
    this.home = home;
  }

  /** Puts one together, and checks that its parts belong together. */
  public static Credential of(
      X509Certificate authority, List<X509Certificate> chain, PrivateKey key) throws IOException {
    try {
      HostCertificates.check(authority, chain);
      Pem.checkPair(key, chain.get(0));
      return new Credential(authority, chain, key, null);
    } catch (GeneralSecurityException e) {
      throw new IOException("the certificate is of no use: " + e.getMessage(), e);
    }
  }

  /**
   * Reads a directory that {@link #save} wrote, and checks that its files belong together. A
   * renewal beside them takes their place, unless it is left from another credential.
   */
  public static Credential load(Path directory) throws IOException {
    return load(directory, RENEWED_FILE);
  }

  /** The same as it was before the latest renewal. */
  public static Credential loadFormer(Path directory) throws IOException {
    return load(directory, FORMER_FILE);
  }

  private static Credential load(Path directory, String renewal) throws IOException {
    X509Certificate authority = Pem.ofCertificates(directory.resolve(AUTHORITY_FILE)).certificate();
    Pem certificates = Pem.ofCertificates(directory.resolve(CERTIFICATE_FILE));
    Credential first =
        read(authority, directory, certificates, Pem.ofKey(directory.resolve(KEY_FILE)));
    if (!Files.exists(directory.resolve(renewal))) {
      return first;
    }
    Pem renewed = Pem.ofCertificates(directory.resolve(renewal));
    return Identity.of(renewed.certificate()).equals(first.identity())
        ? read(authority, directory, renewed, renewed)
        : first;
  }

  /** The id of the credential in a directory, which need not have its key. */
  public static String idIn(Path directory) throws IOException {
    return Identity.of(Pem.ofCertificates(directory.resolve(CERTIFICATE_FILE)).certificate()).id();
  }

  private static Credential read(
      X509Certificate authority, Path directory, Pem certificates, Pem keyFile) throws IOException {
    List<X509Certificate> chain = certificates.certificates();
    PrivateKey key = keyFile.key(chain.get(0));
    try {
      HostCertificates.check(authority, chain);
      return new Credential(authority, chain, key, directory);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s in %s is not a credential from the authority in %s"
              .formatted(certificates.name(), directory, AUTHORITY_FILE),
          e);
    }
  }

  /** Writes three PEM files. Only the owner can read the key. */
  public void save(Path directory) throws IOException {
    Pem.write(directory.resolve(AUTHORITY_FILE), List.of(authority), null);
    Pem.write(directory.resolve(KEY_FILE), List.of(), key);
    Pem.write(directory.resolve(CERTIFICATE_FILE), chain, null);
  }

  /** Writes it beside the credential that it renews. */
  public void saveAsRenewal(Path directory) throws IOException {
    Pem.write(directory.resolve(RENEWED_FILE), chain, key);
  }

  /** Writes it beside the renewal that is about to replace it. */
  public void saveAsFormer(Path directory) throws IOException {
    Pem.write(directory.resolve(FORMER_FILE), chain, key);
  }

  /** The directory that it was loaded from. */
  public Optional<Path> home() {
    return Optional.ofNullable(home);
  }

  public CertificateTerms terms() {
    return terms;
  }

  public Identity identity() {
    return terms.identity();
  }

  public Role role() {
    return identity().role();
  }

  public String name() {
    return identity().name();
  }

  /** The certificate's serial number in hex, by which it is withdrawn. */
  public String id() {
    return identity().id();
  }

  public X509Certificate authority() {
    return authority;
  }

  public X509Certificate certificate() {
    return chain.get(0);
  }

  /** Its certificate, and then that of the log node that signed it, if one did. */
  public List<X509Certificate> chain() {
    return chain;
  }

  public PrivateKey key() {
    return key;
  }

  @Override
  public String toString() {
    return identity().toString();
  }
}
