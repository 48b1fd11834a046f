package io.fenceline.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@link TcpProxy} whose faults are switched by hand, from any thread, for both directions. */
public final class FaultProxy implements AutoCloseable {
  /** By this name a guard in the same JVM knows that their writes are not the component's. */
  private static final EventLoopGroup THREADS = TcpProxy.threads("fenceline-fault-proxy", 4);

  /** A message is read whole, so that a pattern in it is not missed. */
  private static final int READ_BYTES = 65_536;

  private final TcpProxy proxy;
  private final AtomicInteger endsToAdmit = new AtomicInteger(Integer.MAX_VALUE);
  private volatile boolean holding;
  private volatile boolean dropping;
  private volatile @Nullable Pattern trigger;
  private volatile Latency latency = Latency.NONE;
  private volatile long nanosPerByte;

  /** Relays from a new port to a loopback port. */
  public FaultProxy(int targetPort) {
    this(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
  }

  public FaultProxy(InetSocketAddress target) {
    NetworkPath path =
        new NetworkPath() {
          @Override
          public boolean isCut() {
            return holding;
          }

          @Override
          public long delayNanos() {
            return TimeUnit.MILLISECONDS.toNanos(latency.drawMillis(ThreadLocalRandom.current()));
          }

          @Override
          public long nanosPerByte() {
            return nanosPerByte;
          }
        };
    proxy = new TcpProxy(THREADS, FreePorts.one(), path, path, target, Filter::new);
  }

  public int port() {
    return proxy.address().getPort();
  }

  /** What to dial, as {@code host:port}. */
  public String address() {
    return "127.0.0.1:" + port();
  }

  /** A short split: nothing is lost or refused, and it all arrives when the network heals. */
  public void hold() {
    holding = true;
  }

  /** Passes traffic up to the end of the pattern's next match, and holds what follows. */
  public void holdAfter(String pattern) {
    trigger = Pattern.compile(pattern);
  }

  public boolean isHolding() {
    return holding;
  }

  /** A long split: bytes and closes vanish, and a connection that lost bytes never recovers. */
  public void drop() {
    dropping = true;
  }

  /** Delays traffic in each direction from now on. Healing does not end it. */
  public void delay(Latency oneWay) {
    latency = oneWay;
  }

  /** Limits what each connection carries each way, as TCP itself does on a long, lossy path. */
  public void limit(int bytesPerSecond) {
    nanosPerByte = TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }

  /** Closes every new connection after this many more. Healing does not end it. */
  public void admitOnly(int connections) {
    endsToAdmit.set(2 * connections);
  }

  /** Delivers what was held, and passes traffic again. */
  public void heal() {
    trigger = null;
    holding = false;
    dropping = false;
  }

  /** Ends the proxy and its connections. */
  @Override
  public void close() {
    heal();
    proxy.close();
  }

  /** Sees what one end of a connection sends, before it is relayed. */
  private final class Filter extends ChannelInboundHandlerAdapter {
    private boolean lostBytes;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context.channel().config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
      if (endsToAdmit.getAndDecrement() <= 0) {
        var unused = context.close();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf read = (ByteBuf) message;
      // Held messages would each keep a whole read buffer.
      ByteBuf bytes = read.copy();
      read.release();
      lostBytes |= dropping;
      if (lostBytes) {
        bytes.release();
        return;
      }
      Pattern pattern = trigger;
      if (pattern != null && !holding) {
        Matcher match = pattern.matcher(bytes.toString(ISO_8859_1));
        if (match.find()) {
          context.fireChannelRead(bytes.readRetainedSlice(match.end()));
          holding = true;
        }
      }
      context.fireChannelRead(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!lostBytes && !dropping) {
        context.fireChannelInactive();
      }
    }
  }
}
