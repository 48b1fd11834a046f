package io.fenceline.protocol;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Hosts' certificates that a log node signs with its own key, so that enrolling and renewing need
 * no authority. A node's certificate is no CA's, so nothing but {@link Tls} accepts what it signs,
 * and that only as a host's.
 */
public final class HostCertificates {
  /** A log node's refusal, on which an agent tries the credential that it had before. */
  public static final String ISSUER_WITHDRAWN =
      "this host's certificate is from a log node that has been withdrawn";

  private HostCertificates() {}

  public static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has P-256", e);
    }
  }

  /**
   * Reads a SubjectPublicKeyInfo.
   *
   * @throws IllegalArgumentException if it is not one of an elliptic curve
   */
  public static PublicKey readKey(byte[] encoded) {
    try {
      return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the public key is not an elliptic-curve key in DER", e);
    }
  }

  /** Returns the host's certificate and then the node's, in DER. */
  public static ByteString issue(
      Credential node,
      Identity host,
      int generation,
      PublicKey key,
      Instant now,
      Duration lifetime) {
    try {
      X509Certificate issued =
          Authority.sign(
              Authority.leaf(node.certificate(), host, generation, key, now, now.plus(lifetime)),
              node.key());
      return ByteString.copyFrom(issued.getEncoded())
          .concat(ByteString.copyFrom(node.certificate().getEncoded()));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot issue a certificate for " + host.name(), e);
    }
  }

  /** Reads what {@link #issue} returned. */
  public static List<X509Certificate> readChain(ByteString encoded) throws IOException {
    try {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(encoded.newInput())
          .stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException e) {
      throw new IOException("the certificates are damaged", e);
    }
  }

  /**
   * Checks that the authority issued a certificate, or else that it is a host's and a log node did.
   * It reads no clock: only the time that the log's majority agrees on can end a credential.
   */
  static Identity check(X509Certificate authority, List<X509Certificate> chain)
      throws CertificateException {
    try {
      if (chain.isEmpty() || chain.size() > 2) {
        throw new IllegalArgumentException("expected one certificate or two");
      }
      chain.get(chain.size() - 1).verify(authority.getPublicKey());
      Identity identity = Identity.of(chain.get(0));
      if (chain.size() == 2) {
        chain.get(0).verify(chain.get(1).getPublicKey());
        if (identity.role() != Credential.Role.HOST
            || Identity.of(chain.get(1)).role() != Credential.Role.NODE) {
          throw new IllegalArgumentException("only a log node may issue, and only to a host");
        }
      }
      return identity;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new CertificateException("not a credential from this cluster's authority", e);
    }
  }
}
