package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Addresses;
import io.fenceline.protocol.Framing;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Kind;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to another node up, until its thread is shut down. */
@SuppressWarnings("FutureReturnValueIgnored") // Every attempt ends in closeFuture.
public final class PeerLink {
  static final int LONGEST_HANDSHAKE_MILLIS = 4_000;

  /** Shorter than TCP's first retransmission, so that a healed split is found sooner. */
  private static final int CONNECT_TIMEOUT_MILLIS = 400;

  private static final int REDIAL_MILLIS = 50;
  private static final int REDIAL_REJECTED_MILLIS = 2_000;

  private final EventLoop thread;
  private final SslContext tls;
  private final InetSocketAddress address;
  private final AdaptiveTimeout timeout;
  private final IntFunction<ClientConnection> connections;
  private volatile @Nullable ClientConnection latest;

  /** {@code connections} is given the time that it may take over its handshake. */
  public PeerLink(
      EventLoop thread,
      SslContext tls,
      InetSocketAddress address,
      AdaptiveTimeout timeout,
      IntFunction<ClientConnection> connections) {
    this.timeout = timeout;
    this.thread = thread;
    this.tls = tls;
    this.address = address;
    this.connections = connections;
  }

  void dial() {
    dial(Connection.SILENCE_MILLIS);
  }

  private void dial(int handshakeMillis) {
    ClientConnection connection = connections.apply(handshakeMillis);
    latest = connection;
    Framing.client(thread)
        .option(
            ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS + timeout.extraMillis())
        .handler(
            Framing.pipeline(
                tls, Frame.getDefaultInstance(), Connection.MAX_FRAME_BYTES, () -> connection))
        .connect(address)
        .channel()
        .closeFuture()
        .addListener(closed -> redial(connection));
  }

  /** The connection, if it is up. */
  public @Nullable ClientConnection connection() {
    ClientConnection connection = latest;
    return connection != null && connection.isReady() ? connection : null;
  }

  public void call(Kind kind, ByteString body, long timeoutMillis, ReplyHandler reply) {
    ClientConnection connection = connection();
    if (connection != null) {
      connection.call(kind, body, timeoutMillis, reply);
    } else {
      ForkJoinPool.commonPool()
          .execute(() -> reply.fail("no connection to " + Addresses.format(address)));
    }
  }

  /** Sends without waiting for an answer, or drops the message. */
  public void tell(Kind kind, ByteString body) {
    ClientConnection connection = connection();
    if (connection != null) {
      connection.write(0, kind, body);
    }
  }

  private void redial(ClientConnection closed) {
    if (!thread.isShuttingDown()) {
      int delayMillis = closed.wasRejected() ? REDIAL_REJECTED_MILLIS : REDIAL_MILLIS;
      // A starved node that never gets to finish a handshake only has more of them to do.
      int handshakeMillis =
          closed.wasTooSlowToOpen()
              ? Math.min(2 * closed.handshakeMillis(), LONGEST_HANDSHAKE_MILLIS)
              : Connection.SILENCE_MILLIS;
      thread.schedule(() -> dial(handshakeMillis), delayMillis, MILLISECONDS);
    }
  }
}
