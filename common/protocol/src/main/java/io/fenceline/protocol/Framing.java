package io.fenceline.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.fenceline.base.OwnThreads;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.MessageToByteEncoder;
import io.netty.handler.codec.protobuf.ProtobufDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Connections that carry varint-framed protobuf messages of limited size over TLS. */
public final class Framing {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private Framing() {}

  /** Daemon threads for the bootstraps below. */
  public static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, OwnThreads.of(new DefaultThreadFactory(name, true)), NioIoHandler.newFactory());
  }

  /** Wants a {@code childHandler}, such as a {@link #pipeline}. */
  public static ServerBootstrap server(EventLoopGroup threads) {
    return new ServerBootstrap()
        .group(threads)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true);
  }

  /** Wants a {@code handler}, such as a {@link #pipeline}. */
  public static Bootstrap client(EventLoopGroup threads) {
    return new Bootstrap()
        .group(threads)
        .channel(NioSocketChannel.class)
        .resolver(Lookups.SYSTEM)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }

  /**
   * Sets up each new channel. Its handler reads messages of {@code inbound}'s type, and gets an
   * exception for one that is too big or malformed. It may write any message, or a {@code ByteBuf}
   * that is already framed.
   */
  public static ChannelInitializer<Channel> pipeline(
      SslContext tls, MessageLite inbound, int maxBytes, Supplier<ChannelHandler> handler) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        SslHandler ssl = tls.newHandler(channel.alloc());
        ssl.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        channel
            .pipeline()
            .addLast(
                ssl,
                new FrameDecoder(maxBytes),
                new ProtobufDecoder(inbound),
                new Encoder(),
                handler.get());
      }
    };
  }

  /** How much of its next message a {@link #pipeline} has read. */
  public static int unfinishedBytes(Channel channel) {
    FrameDecoder decoder = channel.pipeline().get(FrameDecoder.class);
    return decoder == null ? 0 : decoder.unfinishedBytes();
  }

  /** A message with its length in front, to encode once and write to many channels. */
  public static byte[] frame(MessageLite message) {
    int size = message.getSerializedSize();
    byte[] frame = new byte[CodedOutputStream.computeUInt32SizeNoTag(size) + size];
    try {
      CodedOutputStream.newInstance(frame).writeMessageNoTag(message);
    } catch (IOException e) {
      throw new IllegalStateException("a message did not fit its own size", e);
    }
    return frame;
  }

  /** The messages in one or more {@link #frame}s. */
  public static <T> List<T> unframe(byte[] frames, Parser<T> parser) {
    List<T> messages = new ArrayList<>();
    try {
      for (var in = CodedInputStream.newInstance(frames); !in.isAtEnd(); ) {
        messages.add(parser.parseFrom(in.readByteBuffer()));
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("these are not whole frames", e);
    }
    return messages;
  }

  private static final class Encoder extends MessageToByteEncoder<MessageLite> {
    @Override
    protected void encode(ChannelHandlerContext context, MessageLite message, ByteBuf out) {
      out.writeBytes(frame(message));
    }
  }
}
