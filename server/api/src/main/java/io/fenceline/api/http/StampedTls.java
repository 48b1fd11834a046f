package io.fenceline.api.http;

import com.google.common.collect.MapMaker;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.spi.tls.DefaultSslContextFactory;
import io.vertx.core.spi.tls.SslContextFactory;
import java.util.Map;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * OpenSSL, with a note of the log's position as each handshake begins. Vert.x shows a connection
 * only at the end of that, and the caller's last message may be as late as the request behind it.
 */
public final class StampedTls extends OpenSSLEngineOptions {
  private final LongSupplier position;
  private final Map<SSLEngine, Long> stamps = new MapMaker().weakKeys().makeMap();

  public StampedTls(LongSupplier position) {
    this.position = position;
  }

  long position() {
    return position.getAsLong();
  }

  long positionAtStartOf(ChannelPipeline connection) {
    return stamps.getOrDefault(connection.get(SslHandler.class).engine(), 0L);
  }

  /** Nothing changes these options, and all listeners share the notes. */
  @Override
  public StampedTls copy() {
    return this;
  }

  @Override
  public SslContextFactory sslContextFactory() {
    return new DefaultSslContextFactory(SslProvider.OPENSSL, isSessionCacheEnabled()) {
      @Override
      public SslContext create() throws SSLException {
        return new DelegatingSslContext(super.create()) {
          @Override
          protected void initEngine(SSLEngine engine) {
            stamps.put(engine, position());
          }
        };
      }
    };
  }
}
