package io.fenceline.agent;

import com.google.protobuf.ByteString;
import io.fenceline.agent.relay.Relay;
import io.fenceline.base.Addresses;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromRelay;
import io.fenceline.protocol.pb.ToRelay;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connection to an agent's relay. It is kept open while idle, so that it costs no handshake
 * when the log returns. Its event loop's thread owns it.
 */
final class RelayLink implements AutoCloseable {
  private static final long REDIAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A relay that has misbehaved is not used for this long, or up to twice that. */
  private static final long BACK_OFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Who hears from the relay. */
  interface Listener {
    void chunk(Chunk chunk);

    void lacks(ByteString name);
  }

  private final InetSocketAddress address;
  private final SslContext tls;
  private final Bootstrap bootstrap;
  private final Listener listener;
  private @Nullable Connection connection;
  private long dialAtNanos = System.nanoTime();
  private String trouble = "";

  RelayLink(InetSocketAddress address, Credential credential, EventLoop loop, Listener listener) {
    this.address = address;
    this.listener = listener;
    tls = Tls.relayClient(credential);
    bootstrap = AgentLink.probing(AgentLink.client(loop));
  }

  boolean isUp() {
    return !credentialId().isEmpty();
  }

  /** The id by which the relay's certificate is withdrawn, or empty if the link is not up. */
  String credentialId() {
    return connection == null ? "" : connection.credentialId;
  }

  /** Why the relay is not in use, or empty. */
  String trouble() {
    return trouble;
  }

  void tend(long nowNanos) {
    if (connection == null && nowNanos - dialAtNanos >= 0) {
      Connection dialled = new Connection();
      connection = dialled;
      ChannelFuture connected =
          bootstrap
              .handler(
                  Framing.pipeline(
                      tls, FromRelay.getDefaultInstance(), Relay.MAX_MESSAGE_BYTES, () -> dialled))
              .connect(address);
      dialled.channel = connected.channel();
      Channels.onFailure(connected, why -> dialled.fail(why, REDIAL_NANOS));
    }
  }

  /** Does nothing unless the link {@link #isUp}. */
  void send(ToRelay.Builder message) {
    if (connection == null || connection.channel == null || !isUp()) {
      return;
    }
    if (connection.channel.bytesBeforeWritable() > Relay.MAX_MESSAGE_BYTES) {
      backOff("it takes no more messages");
    } else {
      connection.answersOwed += message.hasWant() ? 1 : 0;
      var _ = connection.channel.writeAndFlush(message.build());
    }
  }

  void backOff(String why) {
    if (connection != null) {
      connection.fail(why, BACK_OFF_NANOS);
    }
  }

  @Override
  public void close() {
    backOff("the agent has stopped");
  }

  private final class Connection extends SimpleChannelInboundHandler<FromRelay> {
    private @Nullable Channel channel;
    private String credentialId = "";
    private int answersOwed;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FromRelay message) {
      if (connection != this) {
        return;
      }
      if (!isUp() && message.getVersion() == Relay.VERSION) {
        credentialId = Tls.peer(context.channel()).id();
        trouble = "";
      } else if (!isUp()) {
        String versions = "it speaks version %d, and this agent version %d";
        fail(versions.formatted(message.getVersion(), Relay.VERSION), BACK_OFF_NANOS);
      } else if (--answersOwed < 0) {
        fail("it sent more than it was asked for", BACK_OFF_NANOS);
      } else if (message.hasChunk()) {
        listener.chunk(new Chunk(message.getChunk()));
      } else if (message.hasLacks()) {
        listener.lacks(message.getLacks());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail("it closed the connection", REDIAL_NANOS);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(String.valueOf(cause.getMessage()), REDIAL_NANOS);
    }

    void fail(String why, long restNanos) {
      if (connection == this) {
        connection = null;
        trouble = "no relay at " + Addresses.format(address) + ": " + why;
        dialAtNanos =
            System.nanoTime() + ThreadLocalRandom.current().nextLong(restNanos, 2 * restNanos);
        Channels.hangUp(channel);
      }
    }
  }
}
