package io.fenceline.protocol;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Has the JDK validate each certificate once, which is the larger part of a handshake. No
 * certificate expires, so the verdict stays true. TLS still has the peer prove that it holds the
 * key, and withdrawal is checked after the handshake.
 */
final class Acquaintances extends X509ExtendedTrustManager {
  static final int MOST_REMEMBERED = 20_000;

  private record Verdict(boolean asServer, ByteString certificate) {}

  private interface Validation {
    void run() throws CertificateException;
  }

  private final boolean hostsServe;
  private final X509ExtendedTrustManager validator;
  private final Set<Verdict> valid =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).<Verdict, Boolean>build().asMap());

  /** Only a log node may serve, unless {@code hostsServe}. */
  Acquaintances(X509Certificate authority, boolean hostsServe)
      throws GeneralSecurityException, IOException {
    this.hostsServe = hostsServe;
    KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
    anchors.load(null, null);
    anchors.setCertificateEntry("authority", authority);
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(anchors);
    validator = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    validateOnce(false, chain[0], () -> validator.checkClientTrusted(chain, type, engine));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    if (hostsServe) {
      checkClientTrusted(chain, type, engine);
    } else {
      validateOnce(true, chain[0], () -> validator.checkServerTrusted(chain, type, engine));
    }
  }

  private void validateOnce(boolean asServer, X509Certificate peer, Validation validation)
      throws CertificateException {
    Verdict verdict = new Verdict(asServer, ByteString.copyFrom(peer.getEncoded()));
    if (!valid.contains(verdict)) {
      validation.run();
      valid.add(verdict);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    validator.checkClientTrusted(chain, type, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    validator.checkServerTrusted(chain, type, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    validator.checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    validator.checkServerTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return validator.getAcceptedIssuers();
  }
}
