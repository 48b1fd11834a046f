package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.Tls;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Kind;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Either end of a connection between log nodes. It admits only log nodes, and closes after a second
 * of silence, since TCP alone may take minutes to notice a split or its end.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
abstract class Connection extends SimpleChannelInboundHandler<Frame> {
  static final int VERSION = 1;
  static final int MAX_FRAME_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final long MAX_QUEUED_BYTES = 160L << 20;

  /** Roughly what a queued frame costs besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  /** A larger frame takes longer to encrypt than the connection's thread takes to wake. */
  private static final int BORROWING_BYTES = 16 << 10;

  private final Predicate<String> withdrawn;
  private final AdaptiveTimeout timeout;
  private final ReadIdleTimer readIdle = new ReadIdleTimer();
  private final AtomicLong queuedBytes = new AtomicLong();
  private @Nullable Channel channel;

  /** Where a frame enters the pipeline to be sent at once, and not with others. */
  private @Nullable ChannelHandlerContext direct;

  private @Nullable Identity peer;
  private @Nullable Future<?> ticker;
  private boolean tooSlowToOpen;
  private long unusedMillis;

  /** Whether another frame has done a keep-alive's work since the last check. */
  private boolean spoke;

  Connection(Predicate<String> withdrawn, AdaptiveTimeout timeout) {
    this.withdrawn = withdrawn;
    this.timeout = timeout;
  }

  /** How long the other end may be silent during the handshake, which is far more work. */
  abstract int handshakeMillis();

  /** The handshake has shown the other end to be a log node. */
  abstract void opened(Identity node);

  abstract void received(Identity node, Frame frame) throws Exception;

  /** Called on the connection's thread, several times a second. */
  void tick() {}

  boolean isOnSlowPath() {
    return false;
  }

  /** Called on the connection's thread with each frame. False has it written here, and whole. */
  boolean sendInPieces(Frame frame) {
    return false;
  }

  /** Sends or queues a frame, in order, from any thread. Returns false if it was dropped. */
  final boolean write(long call, Kind kind, ByteString body) {
    long cost = body.size() + (long) FRAME_OVERHEAD_BYTES;
    if (cost > MAX_FRAME_BYTES || queuedBytes.get() + cost > MAX_QUEUED_BYTES) {
      return false;
    }
    queuedBytes.addAndGet(cost);
    Frame frame = Frame.newBuilder().setCall(call).setKind(kind).setBody(body).build();
    if (cost <= BORROWING_BYTES
        && !isOnSlowPath()
        && ((LendingLoop) channel().eventLoop())
            .tryBorrow(() -> send(frame, cost, Objects.requireNonNull(direct)))) {
      return true;
    }
    // On the connection's own thread too, or this write could overtake those that are queued.
    return execute(() -> send(frame, cost, channel()));
  }

  private void send(Frame frame, long cost, ChannelOutboundInvoker way) {
    unusedMillis = frame.getKind() == Kind.KIND_KEEPALIVE ? unusedMillis : 0;
    Frame small = FrameCompression.deflate(frame, isOnSlowPath());
    if (sendInPieces(small)) {
      queuedBytes.addAndGet(-cost);
    } else {
      spoke |= frame.getKind() != Kind.KIND_KEEPALIVE;
      way.writeAndFlush(Unpooled.wrappedBuffer(Framing.frame(small)))
          .addListener(written -> queuedBytes.addAndGet(-cost));
    }
  }

  /** Takes a frame for this connection that came by another. Any thread may call. */
  final void receiveLater(Frame frame) {
    execute(() -> {
      try {
        if (peer != null && channel().isActive()) {
          received(peer, frame);
        }
      } catch (Exception e) {
        reject(e.toString());
      }
    });
  }

  /** Runs a task later on the connection's thread. Returns false if the node is closing. */
  final boolean execute(Runnable task) {
    try {
      channel().eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  final void close() {
    // Below TLS, which would first wait to flush into a link that may be dead.
    ChannelHandlerContext first = channel().pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  /** Closes over something that dialling again at once will not cure. */
  void reject(String reason) {
    LOG.warn("closing the log link with {}: {}", channel().remoteAddress(), reason);
    close();
  }

  /** Stops listening to the other end, and gives it time to read why. */
  private void refuseAndClose(String reason) {
    peer = null;
    write(0, Kind.KIND_REFUSAL, ByteString.copyFromUtf8(reason));
    channel().eventLoop().schedule(() -> reject(reason), PeerTimings.KEEPALIVE, MILLISECONDS);
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    context.pipeline().addFirst(readIdle);
    // Frames that are queued together share a TLS record and a packet.
    FlushConsolidationHandler together = new FlushConsolidationHandler(256, true);
    direct = context.pipeline().addBefore(context.name(), null, together).context(together);
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    watchLater();
  }

  private void watchLater() {
    int millis =
        peer != null && unusedMillis > PeerTimings.CALL_TIMEOUT
            ? PeerTimings.UNUSED_KEEPALIVE
            : PeerTimings.KEEPALIVE;
    Runnable check =
        () -> {
          unusedMillis += millis;
          readIdle.countCheck(millis);
          watchLater();
          watch();
        };
    ticker = channel().eventLoop().schedule(check, millis, MILLISECONDS);
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || !handshake.isSuccess()) {
      return;
    }
    Identity node = Tls.peer(context.channel());
    if (node.role() != Credential.Role.NODE) {
      refuseAndClose(node.name() + " is not a log node");
    } else if (checkNotWithdrawn(node)) {
      peer = node;

      opened(node);
    }
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, Frame frame) throws Exception {
    if (peer == null || frame.getKind() == Kind.KIND_KEEPALIVE) {
      return;
    }
    if (frame.getKind() == Kind.KIND_REFUSAL && frame.getCall() == 0) {
      reject(peer.name() + " says that " + frame.getBody().toStringUtf8());
    } else {
      received(peer, FrameCompression.inflate(frame));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (ticker != null) {
      ticker.cancel(false);
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException || cause instanceof ChannelException) {
      LOG.debug("lost the log link with {}", channel().remoteAddress(), cause);
      close();
    } else {
      reject(cause.toString());
    }
  }

  /** The time since the last byte from the other end. Any thread may call. */
  final long silentMillis() {
    return readIdle.millis();
  }

  /** Whether the handshake was given up because the other end was silent. */
  final boolean wasTooSlowToOpen() {
    return tooSlowToOpen;
  }

  private void watch() {
    if (readIdle.millis()
        >= (peer == null ? handshakeMillis() : PeerTimings.CONNECTION_SILENCE)
            + 2L * timeout.extraMillis()) {
      tooSlowToOpen = peer == null;
      close();
    } else if (peer != null && checkNotWithdrawn(peer)) {
      // On a lossy path, a later packet is what shows that the last one was lost.
      if (!spoke || isOnSlowPath()) {
        write(0, Kind.KIND_KEEPALIVE, ByteString.EMPTY);
      }
      spoke = false;
      tick();
    }
  }

  private boolean checkNotWithdrawn(Identity node) {
    if (withdrawn.test(node.id())) {
      refuseAndClose(
          "the credential %s of %s has been withdrawn".formatted(node.id(), node.name()));
      return false;
    }
    return true;
  }

  private Channel channel() {
    return Objects.requireNonNull(channel);
  }
}
