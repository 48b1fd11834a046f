package io.fenceline.agent;

import static java.util.Objects.requireNonNull;

import io.fenceline.agent.core.FeederCore;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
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
final class FeederChild extends SimpleChannelInboundHandler<FromAgent>
    implements FeederCore.Child, FeederMemory.Holder {
  private static final long STALLED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** TLS copies all that it is given, so a long frame is written in parts of this size. */
  private static final int PART_BYTES = 32 << 10;

  /** This leaves as many places for handshakes as there are for agents. */
  private static final int MOST_CONNECTIONS = 2 * AgentLink.MOST_CHILDREN;

  /** Each second. An agent at its busiest sends a tenth as much. */
  private static final long MOST_RECEIVED_BYTES = 32 << 20;

  private static final int BYTES_PER_MESSAGE = 1_024;

  private final Feeder feeder;
  private final FeederCore core;
  private final Deque<byte[]> queue = new ArrayDeque<>();
  private final FeederMemory memory;
  private @Nullable Channel channel;
  private boolean dropped;
  private long queuedBytes;

  /** How much of the queue's first frame has been written. */
  private int writtenBytes;

  // The core keeps its latest message of each of these kinds.
  private int helloBytes;
  private int avoidBytes;
  private int reportBytes;

  /** Those and its unfinished message, as the memory was last told. */
  private long heardBytes;

  private boolean awaitsFlush;
  private long progressNanos = System.nanoTime();
  private long secondNanos = System.nanoTime();
  private long receivedBytes;

  FeederChild(Feeder feeder, FeederCore core, FeederMemory memory) {
    this.feeder = feeder;
    this.core = core;
    this.memory = memory;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    memory.add(this);
    if (memory.holders() > MOST_CONNECTIONS) {
      drop();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      CertificateTerms terms = Tls.peerTerms(context.channel());
      if (terms.identity().role() != Credential.Role.HOST || feeder.isFull()) {
        Channels.hangUp(context.channel());
      } else {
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
      helloBytes = message.hasHello() ? message.getSerializedSize() : helloBytes;
      avoidBytes = message.hasAvoidNode() ? message.getSerializedSize() : avoidBytes;
      reportBytes = message.hasReport() ? message.getSerializedSize() : reportBytes;
      core.received(this, message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!dropped) {
      setHeard(helloBytes + avoidBytes + reportBytes + Framing.unfinishedBytes(context.channel()));
    }
    feeder.passOn();
  }

  private void setHeard(int bytes) {
    memory.heard(bytes - heardBytes);
    heardBytes = bytes;
  }

  @Override
  public long heardBytes() {
    return heardBytes;
  }

  @Override
  public long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public void drop() {
    dropped = true;
    queue.forEach(memory::released);
    queue.clear();
    queuedBytes = 0;
    setHeard(0);
    memory.remove(this);
    Channels.hangUp(channel);
  }

  @Override
  public void send(byte[] frame) {
    if (dropped) {
      return;
    }
    progressNanos = queue.isEmpty() ? System.nanoTime() : progressNanos;
    queue.add(frame);
    memory.queued(frame);
    queuedBytes += frame.length;
    feeder.queued(this, frame.length, !awaitsFlush);
    awaitsFlush = true;
  }

  void flush() {
    awaitsFlush = false;
    Channel open = requireNonNull(channel);
    while (open.isWritable() && !queue.isEmpty()) {
      byte[] frame = queue.element();
      int from = writtenBytes;
      int bytes = Math.min(PART_BYTES, frame.length - from);
      writtenBytes = from + bytes == frame.length ? 0 : from + bytes;
      if (writtenBytes == 0) {
        memory.released(queue.remove());
        queuedBytes -= frame.length;
      }
      progressNanos = System.nanoTime();
      var _ = open.write(Unpooled.wrappedBuffer(frame, from, bytes));
    }
    open.flush();
    if (!queue.isEmpty() && System.nanoTime() - progressNanos > STALLED_NANOS) {
      drop();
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
    drop();
    core.closed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Channels.hangUp(context.channel());
  }
}
