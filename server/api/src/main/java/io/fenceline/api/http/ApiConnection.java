package io.fenceline.api.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.Optional;

/** One caller's connection, and whether it is in use. Its event loop owns it. */
final class ApiConnection implements ConnectionPlaces.Connection {
  /** Only a whole request head keeps a connection open, so trickling bytes does not. */
  private static final long FIRST_REQUEST_NANOS = SECONDS.toNanos(5);

  /** Heads and pieces of bodies that HTTP/1.1 may queue behind the request being served. */
  private static final int MAX_PIPELINED = 256;

  private static final int PING_BYTES = 8;

  /** A third of the silence after which a client moves its batches. */
  private static final long PROGRESS_NANOS = MILLISECONDS.toNanos(200);

  private final HttpConnection connection;
  private final String stranger;
  private final StampedTls tls;
  private final Context loop;
  private final UnsentReplies unsent;
  private final ConnectionPlaces places;
  private final ChannelHandlerContext channel;
  private final long idleNanos;
  private long deadlineNanos = System.nanoTime() + FIRST_REQUEST_NANOS;
  private int openCalls;
  private boolean hasShownToken;
  private boolean hasPlace = true;
  private long headsDecoded;
  private long headsServed;
  private long sentAfter;
  private long uploadedNanos = System.nanoTime();
  private long toldNanos = uploadedNanos;
  private Future<?> pinging = Future.succeededFuture();

  ApiConnection(
      HttpConnection connection,
      StampedTls tls,
      Context loop,
      UnsentReplies unsent,
      ConnectionPlaces places,
      Duration idle) {
    this.connection = connection;
    stranger = "from " + connection.remoteAddress().hostAddress();
    this.tls = tls;
    this.loop = loop;
    this.unsent = unsent;
    this.places = places;
    idleNanos = idle.toNanos();
    channel = ((ConnectionBase) connection).channelHandlerContext();
    sentAfter = tls.positionAtStartOf(channel.pipeline());
    // A pause takes effect only after a turn's reads, which would otherwise be a megabyte.
    if (channel.channel().config().getRecvByteBufAllocator()
        instanceof AdaptiveRecvByteBufAllocator reads) {
      reads.maxMessagesPerRead(2);
    }
    channel.pipeline().addBefore(channel.name(), null, new PipelineLimit());
  }

  Context loop() {
    return loop;
  }

  /** Who the caller counts as while it shows no token. */
  String stranger() {
    return stranger;
  }

  UnsentReplies unsent() {
    return unsent;
  }

  void requested() {
    headsServed++;
    deadlineNanos = System.nanoTime() + idleNanos;
  }

  /**
   * A position that the log had reached before the caller sent whatever arrives from now on. The
   * bytes keep their order, so that follows from the caller's answer to anything that this node has
   * sent.
   */
  long sentAfter() {
    return sentAfter;
  }

  /** Has a caller of HTTP/2 raise {@link #sentAfter}. It fails if no answer comes soon. */
  Future<?> ping() {
    if (pinging.isComplete()) {
      long position = tls.position();
      pinging = connection.ping(Buffer.buffer(new byte[PING_BYTES])).map(_ -> sentAfter = position);
    }
    return pinging.timeout(1, SECONDS);
  }

  /**
   * Some of a batch has arrived. The caller's probes may be stuck behind the rest, so a ping tells
   * it that the node is alive.
   */
  void uploads(boolean canPing) {
    uploadedNanos = System.nanoTime();
    if (canPing && uploadedNanos - toldNanos >= PROGRESS_NANOS) {
      toldNanos = uploadedNanos;
      var _ = connection.ping(Buffer.buffer(new byte[PING_BYTES]));
    }
  }

  long uploadedNanos() {
    return uploadedNanos;
  }

  /** It counts for the first token that it shows. Returns whether that token has room for it. */
  boolean admits(String token) {
    if (!hasShownToken) {
      hasShownToken = true;
      hasPlace = channel.channel().isOpen() && places.take(this, token);
    }
    return hasPlace;
  }

  /** Call this once a refusal has left. */
  void closeIfPlaceless() {
    if (!hasPlace) {
      var _ = connection.close();
    }
  }

  @Override
  public boolean hasOpenCalls() {
    return openCalls > 0;
  }

  void callBegan() {
    openCalls++;
  }

  void callEnded() {
    if (--openCalls == 0) {
      deadlineNanos = System.nanoTime() + idleNanos;
    }
  }

  boolean isIdle(long nowNanos) {
    return openCalls == 0 && nowNanos - deadlineNanos > 0;
  }

  /** Whether the caller takes what is written to the socket. */
  boolean isWritable() {
    return channel.channel().isWritable();
  }

  /** Closes below HTTP and TLS, which would first wait for the caller to read what is queued. */
  @Override
  public void cutOff() {
    var _ =
        Optional.ofNullable(channel.pipeline().firstContext()).map(ChannelHandlerContext::close);
  }

  /** Vert.x queues all that one read decodes, at a hundred times its size on the wire. */
  private final class PipelineLimit extends ChannelInboundHandlerAdapter {
    private int queued;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpObject) {
        queued = headsDecoded > headsServed ? queued + 1 : 0;
        headsDecoded += message instanceof HttpRequest ? 1 : 0;
      }
      if (queued > MAX_PIPELINED) {
        ReferenceCountUtil.release(message);
        cutOff();
      } else {
        context.fireChannelRead(message);
      }
    }
  }
}
