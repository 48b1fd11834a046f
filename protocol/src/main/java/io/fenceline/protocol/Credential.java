package io.fenceline.protocol;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/**
 * A log node's or a host's key and certificate, with the certificate of the cluster's authority.
 */
public final class Credential {
  public static final String AUTHORITY_FILE = "authority.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String KEY_FILE = "key.pem";

  /** What a certificate's holder may be. Only a log node's certificate can serve as the log. */
  public enum Role {
    NODE,
    HOST
  }

  private final X509Certificate authority;
  private final X509Certificate certificate;
  private final PrivateKey key;
  private final Identity identity;

  Credential(X509Certificate authority, X509Certificate certificate, PrivateKey key) {
    this.authority = authority;
    this.certificate = certificate;
    this.key = key;
    this.identity = Identity.of(certificate);
  }

  /** Reads a directory that {@link #save} wrote, and checks that its files belong together. */
  public static Credential load(Path directory) throws IOException {
    X509Certificate authority = Pem.readCertificate(directory.resolve(AUTHORITY_FILE));
    X509Certificate certificate = Pem.readCertificate(directory.resolve(CERTIFICATE_FILE));
    PrivateKey key = Pem.readKey(directory.resolve(KEY_FILE), certificate);
    try {
      certificate.verify(authority.getPublicKey());
      return new Credential(authority, certificate, key);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          "%s in %s is not a credential from the authority in %s"
              .formatted(CERTIFICATE_FILE, directory, AUTHORITY_FILE),
          e);
    }
  }

  /** Writes three PEM files. Only the owner can read the key. */
  public void save(Path directory) throws IOException {
    Pem.write(directory.resolve(AUTHORITY_FILE), authority);
    Pem.write(directory.resolve(CERTIFICATE_FILE), certificate);
    Pem.write(directory.resolve(KEY_FILE), key);
  }

  public Role role() {
    return identity.role();
  }

  public String name() {
    return identity.name();
  }

  /** The certificate's serial number in hex, by which it is withdrawn. */
  public String id() {
    return identity.id();
  }

  public X509Certificate authority() {
    return authority;
  }

  public X509Certificate certificate() {
    return certificate;
  }

  public PrivateKey key() {
    return key;
  }

  @Override
  public String toString() {
    return identity.toString();
  }
}
