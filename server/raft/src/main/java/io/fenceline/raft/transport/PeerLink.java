package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.base.Addresses;
import io.fenceline.protocol.Framing;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Kind;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to another node up, until its thread is shut down. */
@SuppressWarnings("FutureReturnValueIgnored") // Every attempt ends in closeFuture.
public final class PeerLink {

  private final EventLoop thread;
  private final SslContext tls;
  private final InetSocketAddress address;
  private final AdaptiveTimeout timeout;
  private final IntFunction<ClientConnection> connections;
  private final LongAdder sentBytes = new LongAdder();
  private volatile @Nullable ClientConnection latest;

  /** {@code connections} makes a connection with the given handshake timeout. */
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
    dial(PeerTimings.CONNECTION_SILENCE);
  }

  private void dial(int handshakeMillis) {
    ClientConnection connection = connections.apply(handshakeMillis);
    latest = connection;
    LendingLoop.client(thread)
        .option(
            ChannelOption.CONNECT_TIMEOUT_MILLIS,
            PeerTimings.CONNECT_TIMEOUT + timeout.extraMillis())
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

  /** The size of all bodies that it has been given to send while it was up. */
  public long sentBytes() {
    return sentBytes.sum();
  }

  public void call(Kind kind, ByteString body, long timeoutMillis, ReplyHandler reply) {
    ClientConnection connection = connection();
    if (connection != null) {
      sentBytes.add(body.size());
      connection.call(kind, body, timeoutMillis, reply);
    } else {
      ForkJoinPool.commonPool()
          .execute(() -> reply.fail("no connection to " + Addresses.format(address)));
    }
  }

  /** The same, with a future that fails with an {@link IOException}. */
  public CompletableFuture<ByteString> call(Kind kind, ByteString body, long timeoutMillis) {
    CompletableFuture<ByteString> answer = new CompletableFuture<>();
    call(
        kind,
        body,
        timeoutMillis,
        new ReplyHandler(
            answer::complete, reason -> answer.completeExceptionally(new IOException(reason))));
    return answer;
  }

  /** Sends without waiting for an answer, or drops the message. */
  public void tell(Kind kind, ByteString body) {
    ClientConnection connection = connection();
    if (connection != null) {
      sentBytes.add(body.size());
      connection.write(0, kind, body);
    }
  }

  private void redial(ClientConnection closed) {
    if (!thread.isShuttingDown()) {
      int delayMillis = closed.wasRejected() ? PeerTimings.REDIAL_REJECTED : PeerTimings.REDIAL;
      // A node that is short of CPU gets longer, since each abandoned handshake adds to its load.
      int handshakeMillis =
          closed.wasTooSlowToOpen()
              ? Math.min(2 * closed.handshakeMillis(), PeerTimings.LONGEST_HANDSHAKE)
              : PeerTimings.CONNECTION_SILENCE;
      thread.schedule(() -> dial(handshakeMillis), delayMillis, MILLISECONDS);
    }
  }
}
