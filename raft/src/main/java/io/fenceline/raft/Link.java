package io.fenceline.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Addresses;
import io.fenceline.protocol.Framing;
import io.fenceline.raft.pb.Frame;
import io.fenceline.raft.pb.Kind;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to another node up, until its thread is shut down. */
@SuppressWarnings("FutureReturnValueIgnored") // Every attempt ends in closeFuture.
final class Link {
  /** Shorter than TCP's first retransmission, so that a healed split is found sooner. */
  private static final int CONNECT_TIMEOUT_MILLIS = 400;

  private static final int REDIAL_MILLIS = 50;
  private static final int REDIAL_REJECTED_MILLIS = 2_000;

  private final EventLoop thread;
  private final SslContext tls;
  private final InetSocketAddress address;
  private final Supplier<Caller> callers;
  private volatile @Nullable Caller latest;

  Link(EventLoop thread, SslContext tls, InetSocketAddress address, Supplier<Caller> callers) {
    this.thread = thread;
    this.tls = tls;
    this.address = address;
    this.callers = callers;
  }

  void dial() {
    Caller caller = callers.get();
    latest = caller;
    Framing.client(thread)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            Framing.pipeline(
                tls, Frame.getDefaultInstance(), Connection.MAX_FRAME_BYTES, () -> caller))
        .connect(address)
        .channel()
        .closeFuture()
        .addListener(closed -> redial(caller));
  }

  /** The connection, if it is up. */
  @Nullable Caller connection() {
    Caller caller = latest;
    return caller != null && caller.isReady() ? caller : null;
  }

  void call(Kind kind, ByteString body, long timeoutMillis, Reply reply) {
    Caller caller = connection();
    if (caller != null) {
      caller.call(kind, body, timeoutMillis, reply);
    } else {
      ForkJoinPool.commonPool()
          .execute(() -> reply.fail("no connection to " + Addresses.format(address)));
    }
  }

  /** Sends without waiting for an answer, or drops the message. */
  void tell(Kind kind, ByteString body) {
    Caller caller = connection();
    if (caller != null) {
      caller.write(0, kind, body);
    }
  }

  private void redial(Caller closed) {
    if (!thread.isShuttingDown()) {
      int delayMillis = closed.wasRejected() ? REDIAL_REJECTED_MILLIS : REDIAL_MILLIS;
      thread.schedule(this::dial, delayMillis, MILLISECONDS);
    }
  }
}
