package io.fenceline.protocol;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.net.Socket;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Validates each certificate once, which is the larger part of a handshake. No date is looked at,
 * so the verdict stays true. TLS still has the peer prove that it holds the key, and withdrawal and
 * expiry are checked after the handshake.
 */
final class CachingTrustManager extends X509ExtendedTrustManager {
  static final int MAX_CACHED = 20_000;

  private final X509Certificate authority;
  private final Credential.Role server;
  private final Map<ByteString, Credential.Role> valid =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED)
          .<ByteString, Credential.Role>build()
          .asMap();

  /** Only a certificate of that role may serve. */
  CachingTrustManager(X509Certificate authority, Credential.Role server) {
    this.authority = authority;
    this.server = server;
  }

  static ByteString bytesOf(List<X509Certificate> chain) throws CertificateEncodingException {
    ByteString bytes = ByteString.EMPTY;
    for (X509Certificate each : chain) {
      bytes = bytes.concat(ByteString.copyFrom(each.getEncoded()));
    }
    return bytes;
  }

  private Credential.Role validate(X509Certificate[] presented) throws CertificateException {
    List<X509Certificate> chain = List.of(presented);
    ByteString bytes = bytesOf(chain);
    Credential.Role role = valid.get(bytes);
    if (role == null) {
      role = HostCertificates.check(authority, chain).role();
      valid.put(bytes, role);
    }
    return role;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    validate(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    if (validate(chain) != server) {
      throw new CertificateException(
          "only a %s's certificate may serve"
              .formatted(server == Credential.Role.NODE ? "log node" : "feeder"));
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[] {authority};
  }
}
