package io.fenceline.cli.signals;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** The JDK's TLS from PEM files, which Netty can read. */
final class Pem {
  private Pem() {}

  static SSLContext serving(Path certificate, Path key) throws IOException {
    SslContext server =
        SslContextBuilder.forServer(certificate.toFile(), key.toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    Receiver.require(
        completesAHandshake(server), key + " is not the key of the certificate " + certificate);
    return ((JdkSslContext) server).context();
  }

  /** With a client in memory, which checks only that the server has its certificate's key. */
  private static boolean completesAHandshake(SslContext context) throws IOException {
    SslHandler asking =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .endpointIdentificationAlgorithm(null)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(asking);
    try {
      while (pass(client, server) && pass(server, client)) {}
      return asking.handshakeFuture().isSuccess();
    } catch (DecoderException _) {
      return false;
    } finally {
      server.releaseOutbound();
      client.releaseOutbound();
    }
  }

  private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
    boolean any = false;
    for (Object bytes; (bytes = from.readOutbound()) != null; any = true) {
      to.writeInbound(bytes);
    }
    return any;
  }
}
