package io.fenceline.log;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Semaphore;

/**
 * Limits a listener's connections as it accepts them. A connection's own thread may be busy with
 * handshakes, and any number would stay open until it came to close them.
 */
final class AcceptLimit extends ChannelInboundHandlerAdapter {
  private final Semaphore places;

  AcceptLimit(int most) {
    places = new Semaphore(most);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    if (places.tryAcquire()) {
      var _ = connection.closeFuture().addListener(_ -> places.release());
      context.fireChannelRead(connection);
    } else {
      connection.unsafe().closeForcibly();
    }
  }
}
