package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Knows how long a connection has brought no byte. Netty's own watch has a fixed limit. */
final class ReadIdleTimer extends ChannelInboundHandlerAdapter {
  private long heardNanos = System.nanoTime();

  long millis() {
    return NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    heardNanos = System.nanoTime();
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    heardNanos = System.nanoTime();
    context.fireChannelRead(bytes);
  }
}
