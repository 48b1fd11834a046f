package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.export.Service.Answer;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a {@link Service}, with one request at a time. Its event loop owns its state.
 */
final class ServiceLink extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_HEAD_BYTES = 384 << 10;
  private static final int LOOK_SECONDS = 5;

  /** For an answer's head, and for the next request. A body may stay quiet for ever. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final EpollSocketChannel channel = new EpollSocketChannel();
  private final Deque<ServiceLink> pool;
  private CompletableFuture<Answer> answer = new CompletableFuture<>();
  private boolean isAsked;
  private @Nullable HttpResponse head;
  private @Nullable ServiceBody body;
  private @Nullable GuardedSocket guarded;
  private long sinceNanos = System.nanoTime();

  /** Whether it has carried an answer, and the service has said nothing since. */
  private boolean isQuiet;

  private ServiceLink(Deque<ServiceLink> pool) {
    this.pool = pool;
  }

  /** It puts itself into the pool after each answer. */
  static CompletableFuture<ServiceLink> connect(
      EventLoop loop, InetSocketAddress address, Deque<ServiceLink> pool) {
    var link = new ServiceLink(pool);
    link.channel
        .pipeline()
        .addLast(
            new IdleStateHandler(LOOK_SECONDS, 0, 0),
            new HttpClientCodec(MAX_HEAD_BYTES, MAX_HEAD_BYTES, Export.CHUNK_BYTES));
    ChannelFactory<EpollSocketChannel> own = () -> link.channel;
    var connected = new CompletableFuture<ServiceLink>();
    new Bootstrap()
        .group(loop)
        .channelFactory(own)
        .handler(link)
        .connect(address)
        .addListener(done -> {
          if (done.isSuccess()) {
            connected.complete(link);
          } else {
            connected.completeExceptionally(done.cause());
          }
        });
    return connected;
  }

  long idleNanos() {
    return System.nanoTime() - sinceNanos;
  }

  /** After a failure: whether the service may have closed it as idle, before the request came. */
  boolean wasStale() {
    return isQuiet;
  }

  /** Only on the event loop. */
  CompletableFuture<Answer> ask(FullHttpRequest request) {
    CompletableFuture<Answer> expected = expect();
    channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    return expected;
  }

  private CompletableFuture<Answer> expect() {
    answer = new CompletableFuture<>();
    isAsked = true;
    sinceNanos = System.nanoTime();
    if (!channel.isActive()) {
      fail(new IOException("the service has closed the connection"));
    }
    return answer;
  }

  /** Only off the event loop. It throws only if the service has got none of the request. */
  CompletableFuture<Answer> askUnder(Guard guard, List<Ticket> tickets, FullHttpRequest request)
      throws Refused, IOException {
    var made = channel.eventLoop().submit(() -> guarded(guard)).awaitUninterruptibly();
    if (!made.isSuccess()) {
      var unused = channel.close();
      throw new IOException(made.cause());
    }
    GuardedSocket socket = made.getNow();
    CompletableFuture<Answer> expected = answer;
    var hasBegun = new AtomicBoolean();
    try {
      socket.send(
          tickets,
          () -> {
            hasBegun.set(true);
            return List.of(request);
          });
    } catch (Refused | IOException | RuntimeException failure) {
      socket.reset();
      if (!hasBegun.get()) {
        throw failure;
      }
    }
    return expected;
  }

  private GuardedSocket guarded(Guard guard) throws IOException {
    if (expect().isDone()) {
      throw new IOException("the service has closed the connection");
    }
    guarded = guarded != null ? guarded : new GuardedSocket(guard, channel);
    return guarded;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    isQuiet = false;
    if (!isAsked || part.decoderResult().isFailure()) {
      fail(new IOException("the service's answer is not valid HTTP", part.decoderResult().cause()));
      return;
    }
    if (part instanceof HttpResponse response
        && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      head = response;
      body = new ServiceBody(channel);
    }
    if (part instanceof HttpContent content && head != null && body != null) {
      body.add(ByteBufUtil.getBytes(content.content()));
      if (content instanceof LastHttpContent) {
        end(head, body);
      }
    }
  }

  private void end(HttpResponse ended, ServiceBody whole) {
    whole.end();
    isAsked = false;
    head = null;
    body = null;
    if (HttpUtil.isKeepAlive(ended) && channel.isActive()) {
      isQuiet = true;
      sinceNanos = System.nanoTime();
      pool.addFirst(this);
    } else {
      var unused = channel.close();
    }
    give(ended, whole, true);
  }

  /** A head does not wait for a body that is still to come. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (head != null && body != null) {
      give(head, body, false);
    }
  }

  private void give(HttpResponse of, ServiceBody content, boolean isWhole) {
    answer.complete(new Answer(of.status().code(), new Headers(of.headers()), content, isWhole));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && head == null && idleNanos() > PATIENCE_NANOS) {
      isQuiet = false;
      fail(new IOException("the service did not answer in time"));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(new IOException("the service has closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(new IOException(cause));
  }

  private void fail(IOException why) {
    pool.remove(this);
    isAsked = false;
    if (body != null) {
      body.fail(why);
    }
    var unused = channel.close();
    answer.completeExceptionally(why);
  }
}
