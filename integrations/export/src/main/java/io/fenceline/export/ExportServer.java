package io.fenceline.export;

import io.fenceline.base.OwnThreads;
import io.fenceline.guard.Guard;
import io.fenceline.guard.sink.SocketSink;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP server for reads and exports. It owns its sockets, because a permit has to stay open
 * until the kernel's send queue is empty, and a revoke has to discard that queue.
 */
public final class ExportServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 1_024;
  static final int MAX_REQUEST_BYTES = 1 << 20;

  /** An access token takes about 75 bytes for each of its tickets. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private static final int EVENT_LOOPS = Runtime.getRuntime().availableProcessors() < 8 ? 2 : 4;

  /** Keep-alive probes fetch a full reader's TCP window again if its update was lost. */
  private static final int PROBE_SECONDS = 3;

  /** A reader that takes nothing, or asks nothing, for this long is cut off. */
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  /** After the sockets have closed, handlers may still submit tasks to the event loops. */
  private static final int QUIET_MILLIS = 50;

  private final EventLoopGroup loops;
  private final Channel listener;
  private final AtomicBoolean isDirect;

  /**
   * Answers a request, on a thread of its own. The response ends when it returns. If it throws
   * {@code Refused} before the first byte, the reader gets 403 (revoked) or 503 (lease expired).
   */
  @FunctionalInterface
  public interface Handler {
    void handle(Request request, HttpExport response) throws Exception;
  }

  private ExportServer(EventLoopGroup loops, Channel listener, AtomicBoolean isDirect) {
    this.isDirect = isDirect;
    this.loops = loops;
    this.listener = listener;
  }

  /** Serves plain HTTP on loopback. Port 0 picks a free one. */
  public static ExportServer onLoopback(Guard guard, int port, Handler handler) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    return start(guard, address, null, handler);
  }

  /** Serves HTTPS. It ends TLS itself: a proxy in front would hold bytes that nothing guards. */
  public static ExportServer withTls(
      Guard guard, InetSocketAddress address, SSLContext tls, Handler handler) throws IOException {
    return withTls(guard, address, tls::createSSLEngine, handler);
  }

  /** The same with an engine for each connection, such as one that needs a client's certificate. */
  public static ExportServer withTls(
      Guard guard, InetSocketAddress address, Supplier<SSLEngine> tls, Handler handler)
      throws IOException {
    return start(guard, address, tls, handler);
  }

  /**
   * Says that no proxy is between this server and its readers, so that a response may be longer
   * than 1 MiB. A proxy could deliver what it has taken after a revoke, and need not show itself,
   * so one is assumed otherwise. See journal/bugs/newest-nginx-escapes-proxy-limit.md.
   */
  public ExportServer direct() {
    isDirect.set(true);
    return this;
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Stops listening, and resets the exports in progress. */
  @Override
  public void close() {
    loops
        .shutdownGracefully(QUIET_MILLIS, 20 * QUIET_MILLIS, TimeUnit.MILLISECONDS)
        .awaitUninterruptibly();
  }

  private static ExportServer start(
      Guard guard, InetSocketAddress address, @Nullable Supplier<SSLEngine> tls, Handler handler)
      throws IOException {
    SocketSink.prepare(guard);
    // The gate leaves their connections to GuardedSocket.
    var loops =
        new MultiThreadIoEventLoopGroup(
            EVENT_LOOPS,
            OwnThreads.of(new DefaultThreadFactory("fenceline-export")),
            EpollIoHandler.newFactory());
    var isDirect = new AtomicBoolean();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(EpollChannelOption.TCP_USER_TIMEOUT, IDLE_TIMEOUT_SECONDS * 1_000)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(EpollChannelOption.TCP_KEEPIDLE, PROBE_SECONDS)
            .childOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_SECONDS)
            .childHandler(acceptor(guard, tls, handler, isDirect))
            .bind(address)
            .awaitUninterruptibly();
    var server = new ExportServer(loops, bound.channel(), isDirect);
    if (!bound.isSuccess()) {
      server.close();
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    return server;
  }

  private static ChannelInitializer<EpollSocketChannel> acceptor(
      Guard guard, @Nullable Supplier<SSLEngine> tls, Handler handler, AtomicBoolean isDirect) {
    Semaphore room = new Semaphore(MAX_CONNECTIONS);
    return new ChannelInitializer<>() {

      @Override
      protected void initChannel(EpollSocketChannel channel) throws IOException {
        if (!room.tryAcquire()) {
          var unused = channel.close();
          return;
        }
        channel.closeFuture().addListener(closed -> room.release());
        if (tls != null) {
          SSLEngine engine = tls.get();
          engine.setUseClientMode(false);
          channel.pipeline().addLast(new SslHandler(engine));
        }
        var bodies = new RequestRoom();
        channel
            .pipeline()
            .addLast(
                new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
                bodies,
                new HttpObjectAggregator(MAX_REQUEST_BYTES))
            .addLast(new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS))
            .addLast(
                new Exchanges(
                    guard, new GuardedSocket(guard, channel), bodies, handler, isDirect::get));
      }
    };
  }
}
