package io.fenceline.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/**
 * One connection between a relay and a log node, which carries many agents' links as HTTP/2
 * streams. Each link keeps its own TLS from end to end, so a relay needs no credential and can only
 * delay or drop.
 */
public final class Trunk {
  /** A node takes trunks on a port this far above its agents' port. */
  public static final int PORT_OFFSET = 1_000;

  private static final int MOST_LINKS = 20_000;
  private static final int WINDOW_BYTES = 1 << 20;
  private static final long GATHER_MICROS = 1_000;

  private Trunk() {}

  /** The node's end. {@code link} sets up each stream as it would a socket. */
  public static ChannelHandler server(ChannelHandler link) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp(channel, Http2FrameCodecBuilder.forServer(), stream(link));
      }
    };
  }

  /** The relay's end. */
  public static ChannelHandler client() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp(channel, Http2FrameCodecBuilder.forClient(), stream(new ChannelDuplexHandler()));
      }
    };
  }

  /** Makes a stream read and write plain bytes, for the handler that follows. */
  public static ChannelHandler stream(ChannelHandler link) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.pipeline().addLast(new Bytes(), link);
      }
    };
  }

  private static void setUp(Channel channel, Http2FrameCodecBuilder codec, ChannelHandler streams) {
    var settings = new Http2Settings().initialWindowSize(WINDOW_BYTES);
    codec.initialSettings(settings.maxConcurrentStreams(MOST_LINKS));
    codec.decoderEnforceMaxRstFramesPerWindow(0, 0).encoderEnforceMaxRstFramesPerWindow(0, 0);
    channel.pipeline().addLast(new Gather(), codec.build(), new Http2MultiplexHandler(streams));
  }

  /** Puts a millisecond's messages in one packet. */
  private static final class Gather extends ChannelDuplexHandler {
    private boolean due;

    @Override
    public void flush(ChannelHandlerContext context) {
      if (!due) {
        due = true;
        Runnable flush =
            () -> {
              due = false;
              context.flush();
            };
        var _ = context.executor().schedule(flush, GATHER_MICROS, TimeUnit.MICROSECONDS);
      }
    }
  }

  private static final class Bytes extends ChannelDuplexHandler {
    private boolean begun;

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
      if (frame instanceof Http2DataFrame data) {
        context.fireChannelRead(data.content());
      } else {
        ReferenceCountUtil.release(frame);
      }
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      if (!begun) {
        begun = true;
        var _ = context.write(new DefaultHttp2HeadersFrame(new DefaultHttp2Headers()));
      }
      var _ = context.write(new DefaultHttp2DataFrame((ByteBuf) bytes), promise);
    }
  }
}
