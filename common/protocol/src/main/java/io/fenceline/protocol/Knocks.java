package io.fenceline.protocol;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Asks a log node whether it would take one more host now, for far less than a handshake costs it.
 * A knock is a datagram to the node's port for agents, and the node says yes by sending it back.
 *
 * <p>It is only advice. A forged answer causes one attempt to connect, and without any answer a
 * host still dials the log after a random wait.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A datagram that fails is one that was lost.
public final class Knocks {
  private static final long KNOCK = 0x464c_4b4e_4f43_4b31L;
  private static final long PATIENCE_MILLIS = 500;

  private Knocks() {}

  /** Runs the action on that loop if the node says yes. Any failure counts as no. */
  public static void send(EventLoop loop, InetSocketAddress node, Runnable ifWelcome) {
    ChannelFuture connected =
        sockets(
                loop,
                (socket, unused) -> {
                  socket.close();
                  ifWelcome.run();
                })
            .connect(node);
    Channel socket = connected.channel();
    connected.addListener(done -> {
      if (connected.isSuccess()) {
        socket.writeAndFlush(Unpooled.copyLong(KNOCK));
      }
    });
    loop.schedule(
        () -> {
          socket.close();
        },
        PATIENCE_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /**
   * Answers at that address until the threads end. One of them asks the supplier about each knock.
   */
  public static ChannelFuture answer(
      EventLoopGroup threads, InetSocketAddress address, BooleanSupplier welcomes) {
    return sockets(
            threads,
            (socket, sender) -> {
              if (welcomes.getAsBoolean()) {
                socket.writeAndFlush(new DatagramPacket(Unpooled.copyLong(KNOCK), sender));
              }
            })
        .bind(address);
  }

  private static Bootstrap sockets(
      EventLoopGroup threads, BiConsumer<Channel, InetSocketAddress> onKnock) {
    return new Bootstrap()
        .group(threads)
        .channel(EpollDatagramChannel.class)
        .resolver(Lookups.SYSTEM)
        .handler(
            new SimpleChannelInboundHandler<DatagramPacket>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                if (packet.content().readableBytes() == Long.BYTES
                    && packet.content().readLong() == KNOCK) {
                  onKnock.accept(context.channel(), packet.sender());
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable unreachable) {}
            });
  }
}
