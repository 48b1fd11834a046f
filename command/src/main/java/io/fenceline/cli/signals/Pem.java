package io.fenceline.cli.signals;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** The JDK's TLS from PEM files, which Netty can read. */
final class Pem {
  private Pem() {}

  static SSLContext serving(Path certificate, Path key) throws IOException {
    return build(SslContextBuilder.forServer(certificate.toFile(), key.toFile()));
  }

  static SSLContext trusting(Path authority) throws IOException {
    return build(SslContextBuilder.forClient().trustManager(authority.toFile()));
  }

  private static SSLContext build(SslContextBuilder builder) throws IOException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
