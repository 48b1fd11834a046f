package io.fenceline.log;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Moves a connection that is to move to another loop, once its handshake has succeeded. A handshake
 * costs as much as a hundred feeds, and anyone can ask for one, so the core's loop makes none.
 *
 * <p>Invariant: later handlers hear of the handshake's success, and of each message, on the new
 * loop and in order.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each step has a listener, or ends the connection.
final class LoopMover extends ChannelInboundHandlerAdapter {
  private final EventLoop target;
  private final Predicate<Channel> moves;
  private final List<Object> early = new ArrayList<>();

  LoopMover(EventLoop target, Predicate<Channel> moves) {
    this.moves = moves;
    this.target = target;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || !handshake.isSuccess()) {
      context.fireUserEventTriggered(event);
    } else if (moves.test(context.channel())) {
      context.deregister().addListener(_ -> arrive(context, handshake));
    } else {
      context.pipeline().remove(this);
      context.fireUserEventTriggered(event);
    }
  }

  /** The first messages can come in the handshake's last packet. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    early.add(message);
  }

  private void arrive(ChannelHandlerContext context, SslHandshakeCompletionEvent handshake) {
    Channel channel = context.channel();
    // After any task that the old loop still has for this connection.
    context
        .executor()
        .execute(() -> {
          if (channel.isActive()) {
            target
                .register(channel)
                .addListener(moved -> {
                  if (moved.isSuccess()) {
                    context.pipeline().remove(this);
                    context.fireUserEventTriggered(handshake);
                    early.forEach(context::fireChannelRead);
                  }
                });
          }
        });
  }
}
