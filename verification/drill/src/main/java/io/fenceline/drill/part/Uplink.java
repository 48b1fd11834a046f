package io.fenceline.drill.part;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.client.Address;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.Hello;
import io.fenceline.drill.pb.ToDriver;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A part's connection to the driver or the dispatcher. It dials until it gets through. */
@SuppressWarnings({
  "BadInstanceof", // It names a value that may be null.
  "FutureReturnValueIgnored" // A failed write closes the channel, which is seen.
})
public final class Uplink {
  private static final int REDIAL_MILLIS = 200;

  private final PartContext stage;
  private final EventLoop loop;
  private final Address address;
  private final Bootstrap bootstrap;
  private Runnable connected = () -> {};
  private Consumer<FromDriver> receiver = message -> {};
  private volatile @Nullable Channel channel;

  public Uplink(PartContext stage, EventLoop loop, Address address) throws IOException {
    this.stage = stage;
    this.loop = loop;
    this.address = address;
    this.bootstrap =
        Framing.client(loop)
            .handler(
                Framing.pipeline(
                    Tls.client(stage.site().secrets().partCredential()),
                    FromDriver.getDefaultInstance(),
                    DriverLink.MAX_MESSAGE_BYTES,
                    Handler::new));
  }

  /** Starts dialling. Both are called on the link's thread, the first after each hello. */
  public void open(Runnable connected, Consumer<FromDriver> receiver) {
    this.connected = connected;
    this.receiver = receiver;
    loop.execute(this::dial);
  }

  /** Drops the message if there is no connection; the driver then takes its jobs back. */
  public void send(ToDriver.Builder message) {
    if (channel instanceof Channel open) {
      open.writeAndFlush(message.build());
    }
  }

  public @Nullable Channel channel() {
    return channel;
  }

  private void dial() {
    bootstrap
        .connect(Site.socket(address))
        .channel()
        .closeFuture()
        .addListener(lost -> {
          channel = null;
          if (!loop.isShuttingDown()) {
            loop.schedule(this::dial, REDIAL_MILLIS, MILLISECONDS);
          }
        });
  }

  private final class Handler extends SimpleChannelInboundHandler<FromDriver> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      greet(context.channel());
      channel = context.channel();
      connected.run();
    }

    private void greet(Channel fresh) {
      Hello.Builder hello =
          Hello.newBuilder()
              .setVersion(DriverLink.VERSION)
              .setPart(stage.name())
              .setWorkloadSha256(stage.site().workloadSha256());
      fresh.writeAndFlush(ToDriver.newBuilder().setHello(hello).build());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FromDriver message) {
      receiver.accept(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      stage.say("lost " + address + ": " + cause);
      context.close();
    }
  }
}
