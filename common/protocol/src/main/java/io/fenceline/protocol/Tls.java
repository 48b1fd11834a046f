package io.fenceline.protocol;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Mutual TLS 1.3 between holders of one authority's credentials. */
public final class Tls {
  /** Parsing a certificate would be a fifth of a returning agent's handshake. */
  private static final Map<ByteString, CertificateTerms> TERMS =
      CacheBuilder.newBuilder()
          .maximumSize(CachingTrustManager.MAX_CACHED)
          .<ByteString, CertificateTerms>build()
          .asMap();

  private Tls() {}

  /** Accepts any certificate from the authority: the caller checks the {@link #peer}'s role. */
  public static SslContext server(Credential credential) {
    return build(
        SslContextBuilder.forServer(credential.key(), credential.chain())
            .clientAuth(ClientAuth.REQUIRE),
        credential,
        Credential.Role.NODE);
  }

  /** Accepts any log node, whatever address was dialled: no other certificate may serve. */
  public static SslContext client(Credential credential) {
    return build(forClient(credential), credential, Credential.Role.NODE);
  }

  /** Accepts any feeder, and nothing else. */
  public static SslContext feederClient(Credential credential) {
    return build(forClient(credential), credential, Credential.Role.FEEDER);
  }

  private static SslContextBuilder forClient(Credential credential) {
    return SslContextBuilder.forClient()
        .keyManager(credential.key(), credential.chain())
        .endpointIdentificationAlgorithm(null);
  }

  /**
   * Who is at the other end of a channel.
   *
   * @throws IllegalStateException if the handshake has not succeeded
   */
  public static Identity peer(Channel channel) {
    return peerTerms(channel).identity();
  }

  /** All that the {@link #peer}'s certificate says. */
  public static CertificateTerms peerTerms(Channel channel) {
    try {
      var session = channel.pipeline().get(SslHandler.class).engine().getSession();
      List<X509Certificate> chain =
          Stream.of(session.getPeerCertificates()).map(X509Certificate.class::cast).toList();
      return TERMS.computeIfAbsent(
          CachingTrustManager.bytesOf(chain), unused -> CertificateTerms.of(chain));
    } catch (SSLPeerUnverifiedException | CertificateEncodingException e) {
      throw new IllegalStateException(channel.remoteAddress() + " has shown no certificate", e);
    }
  }

  private static SslContext build(
      SslContextBuilder builder, Credential credential, Credential.Role server) {
    try {
      return builder
          // The store never leaves memory, and PKCS12 would spend 50 ms on encrypting the key.
          .keyStoreType("JKS")
          .sslProvider(SslProvider.OPENSSL)
          .trustManager(new CachingTrustManager(credential.authority(), server))
          .protocols("TLSv1.3")
          .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
          .build();
    } catch (IOException e) {
      throw new IllegalStateException("cannot set up TLS for " + credential.name(), e);
    }
  }
}
