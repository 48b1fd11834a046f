package io.fenceline.agent;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How an agent's connections end. */
final class Channels {
  private Channels() {}

  static void onFailure(ChannelFuture future, Consumer<String> why) {
    var _ =
        future.addListener(result -> {
          if (!result.isSuccess()) {
            why.accept(String.valueOf(result.cause().getMessage()));
          }
        });
  }

  /** Closes from below TLS, whose goodbye would wait for a peer that may be gone. */
  static void hangUp(@Nullable Channel channel) {
    if (channel != null) {
      ChannelHandlerContext belowTls = channel.pipeline().context(SslHandler.class);
      var _ = belowTls == null ? channel.close() : belowTls.close();
    }
  }
}
