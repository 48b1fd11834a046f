package io.fenceline.protocol;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Mutual TLS 1.3 between holders of one authority's credentials. */
public final class Tls {
  private Tls() {}

  /** Accepts any certificate from the authority: the caller checks the {@link #peer}'s role. */
  public static SslContext server(Credential credential) {
    return build(
        SslContextBuilder.forServer(credential.key(), credential.certificate())
            .clientAuth(ClientAuth.REQUIRE),
        credential);
  }

  /** Accepts any log node, whatever address was dialled: no other certificate may serve. */
  public static SslContext client(Credential credential) {
    return build(
        SslContextBuilder.forClient()
            .keyManager(credential.key(), credential.certificate())
            .endpointIdentificationAlgorithm(null),
        credential);
  }

  /**
   * Who is at the other end of a channel.
   *
   * @throws IllegalStateException if the handshake has not succeeded
   */
  public static Identity peer(Channel channel) {
    try {
      var session = channel.pipeline().get(SslHandler.class).engine().getSession();
      return Identity.of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException(channel.remoteAddress() + " has shown no certificate", e);
    }
  }

  private static SslContext build(SslContextBuilder builder, Credential credential) {
    try {
      return builder
          // The store never leaves memory, and PKCS12 would spend 50 ms on encrypting the key.
          .keyStoreType("JKS")
          .sslProvider(SslProvider.OPENSSL)
          .trustManager(credential.authority())
          .protocols("TLSv1.3")
          .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("cannot set up TLS for " + credential.name(), e);
    }
  }
}
