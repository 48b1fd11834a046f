package io.fenceline.agent;

import static java.util.Objects.requireNonNull;

import io.fenceline.agent.core.FeederCore;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One agent's connection to a feeder. Frames wait here as arrays that all children share, and are
 * copied only as the connection takes them. A child that is slow or floods holds up no other: it is
 * closed.
 */
final class FeederChild extends SimpleChannelInboundHandler<FromAgent> implements FeederCore.Child {
  private static final long STALLED_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MOST_QUEUED_BYTES = 128 << 20;

  /** Each second. An agent at its busiest sends a tenth as much. */
  private static final long MOST_RECEIVED_BYTES = 32 << 20;

  private static final int BYTES_PER_MESSAGE = 1_024;

  private final Feeder feeder;
  private final FeederCore core;
  private final Deque<byte[]> queue = new ArrayDeque<>();
  private @Nullable Channel channel;
  private long queuedBytes;
  private boolean awaitsFlush;
  private long progressNanos = System.nanoTime();
  private long secondNanos = System.nanoTime();
  private long receivedBytes;

  FeederChild(Feeder feeder, FeederCore core) {
    this.feeder = feeder;
    this.core = core;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      CertificateTerms terms = Tls.peerTerms(context.channel());
      if (terms.identity().role() != Credential.Role.HOST || feeder.isFull()) {
        Channels.hangUp(context.channel());
      } else {
        channel = context.channel();
        core.opened(this, terms.toHostTerms());
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FromAgent message) {
    long now = System.nanoTime();
    if (now - secondNanos > TimeUnit.SECONDS.toNanos(1)) {
      secondNanos = now;
      receivedBytes = 0;
    }
    receivedBytes += BYTES_PER_MESSAGE + message.getSerializedSize();
    if (receivedBytes > MOST_RECEIVED_BYTES || message.hasChildren()) {
      Channels.hangUp(context.channel());
    } else {
      core.received(this, message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    feeder.passOn();
  }

  @Override
  public void send(byte[] frame) {
    progressNanos = queue.isEmpty() ? System.nanoTime() : progressNanos;
    queue.add(frame);
    queuedBytes += frame.length;
    feeder.queued(this, frame.length, !awaitsFlush);
    awaitsFlush = true;
  }

  void flush() {
    awaitsFlush = false;
    Channel open = requireNonNull(channel);
    while (open.isWritable() && !queue.isEmpty()) {
      byte[] frame = queue.remove();
      queuedBytes -= frame.length;
      progressNanos = System.nanoTime();
      var _ = open.write(Unpooled.wrappedBuffer(frame));
    }
    open.flush();
    if (!queue.isEmpty()
        && (queuedBytes > MOST_QUEUED_BYTES || System.nanoTime() - progressNanos > STALLED_NANOS)) {
      Channels.hangUp(open);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel != null && channel.isWritable()) {
      // Later, since this may be called from inside a flush.
      context.executor().execute(this::flush);
    }
  }

  @Override
  public void close() {
    flush();
    var _ = requireNonNull(channel).close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    queue.clear();
    core.closed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Channels.hangUp(context.channel());
  }
}
