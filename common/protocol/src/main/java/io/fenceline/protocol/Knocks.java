package io.fenceline.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A queue at a log node for hosts whose feeders have failed. A handshake costs a node about twenty
 * times as much as a bare connection, and a whole fleet's would cause an election. So such a host
 * first connects to the node's port for agents without TLS, and sends a <em>knock</em>. The node
 * sends it back once it has a leader and room for one more handshake.
 *
 * <p>It is only advice. A forged answer causes one attempt to connect, and without any answer a
 * host still dials the log after a random wait.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A knock that fails is one that gets no answer.
public final class Knocks {
  /** No TLS record begins with this. */
  private static final byte KNOCK = 'K';

  private static final long PATIENCE_MILLIS = 10_000;

  /** TCP's own retries would come too late for a lease. */
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  private final int mostWaiting;
  private final ChannelHandler otherwise;
  private final Set<Channel> waiting = Collections.synchronizedSet(new LinkedHashSet<>());
  private final AtomicInteger outside = new AtomicInteger();

  /** Takes what sets up a connection that is no knock. */
  public Knocks(ChannelHandler otherwise, int mostWaiting) {
    this.mostWaiting = mostWaiting;
    this.otherwise = otherwise;
  }

  /** Runs the action on that loop if the node says yes. Close the result to give up the place. */
  public static Channel send(EventLoop loop, InetSocketAddress node, Runnable ifWelcome) {
    return send(loop, node, () -> {}, ifWelcome);
  }

  /** The same, with an action for when the node's machine has accepted the connection. */
  public static Channel send(
      EventLoop loop, InetSocketAddress node, Runnable ifReached, Runnable ifWelcome) {
    return AgentLink.client(loop)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                context.writeAndFlush(knock());
                closeLater(context);
                ifReached.run();
              }

              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf answer) {
                context.close();
                if (answer.isReadable() && answer.readByte() == KNOCK) {
                  ifWelcome.run();
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            })
        .connect(node)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .channel();
  }

  /** The node's handler for each new connection. */
  public ChannelHandler door() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.pipeline().addLast(new Visitor());
      }
    };
  }

  /** Answers the oldest knock, and returns whether there was one. Any thread may call. */
  public boolean welcomeNext() {
    Channel next;
    synchronized (waiting) {
      next = Iterables.getFirst(waiting, null);
      waiting.remove(next);
    }
    if (next != null) {
      next.writeAndFlush(knock()).addListener(ChannelFutureListener.CLOSE);
    }
    return next != null;
  }

  private static ByteBuf knock() {
    return Unpooled.wrappedBuffer(new byte[] {KNOCK});
  }

  private static Future<?> closeLater(ChannelHandlerContext context) {
    return context
        .executor()
        .schedule(
            () -> {
              context.close();
            },
            PATIENCE_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** A connection until its first byte, and after that if it has knocked. */
  private final class Visitor extends ChannelInboundHandlerAdapter {
    private @Nullable Future<?> timeout;
    private boolean knocked;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      timeout = closeLater(context);
      if (outside.incrementAndGet() > mostWaiting) {
        context.close();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (knocked) {
        bytes.release();
        context.close();
      } else if (bytes.readableBytes() == 1 && bytes.getByte(bytes.readerIndex()) == KNOCK) {
        bytes.release();
        knocked = true;
        waiting.add(context.channel());
      } else {
        context
            .pipeline()
            .addLast(otherwise)
            .remove(this)
            .fireChannelActive()
            .fireChannelRead(bytes);
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      requireNonNull(timeout).cancel(false);
      outside.decrementAndGet();
      waiting.remove(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
