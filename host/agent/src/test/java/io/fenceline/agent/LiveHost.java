package io.fenceline.agent;

import io.fenceline.base.Clock;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A real agent on real files, with a {@link FakeLog} behind TLS on loopback. */
public final class LiveHost implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  public final FakeLog log;
  public final Path directory;

  private final EventLoopGroup threads = Framing.threads("fenceline-fake-log", 1);
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final AgentOptions options;
  private volatile boolean cutOff;
  private Agent agent;

  public LiveHost(Path directory, int grants, Pace pace) throws IOException {
    this.directory = directory;
    log = new FakeLog(Clock.system(), 3_500, grants);
    Authority authority = Authority.create();
    var tls = Tls.server(authority.issueNode("n1", List.of()));
    Channel server =
        Framing.server(threads)
            .childHandler(
                Framing.pipeline(tls, FromAgent.getDefaultInstance(), 1 << 20, Session::new))
            .bind(InetAddress.getLoopbackAddress(), FreePorts.one())
            .syncUninterruptibly()
            .channel();
    List<InetSocketAddress> logs = List.of((InetSocketAddress) server.localAddress());
    options = AgentOptions.of(directory, logs, authority.issueHost("h1")).withPace(pace);
    startAgent();
  }

  public AgentOptions options() {
    return options;
  }

  public Agent agent() {
    return agent;
  }

  public void startAgent() throws IOException {
    agent = Agent.start(options);
  }

  /** While it is set, nothing on a connection gets through, and a connection it touched is dead. */
  public void setCutOff(boolean value) {
    cutOff = value;
  }

  /** A guard in this process, with a lease. */
  public Guard guard(String name) throws IOException, InterruptedException {
    Guard guard = Guard.open(GuardOptions.of(directory, name, "test", "tests"));
    closers.push(guard::close);
    if (!guard.awaitLease(PATIENCE)) {
      throw new AssertionError("no lease: " + agent.status());
    }
    return guard;
  }

  /**
   * A guard in a process of its own, started behind the given command. It may have no lease yet.
   */
  public Worker worker(String name, String... prefix) throws IOException {
    Worker worker = new Worker(directory, name, List.of(prefix));
    closers.push(worker::close);
    return worker;
  }

  @Override
  public void close() {
    closers.forEach(Runnable::run);
    agent.halt();
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Session extends SimpleChannelInboundHandler<FromAgent> {
    private Hello hello;
    private volatile boolean dead;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FromAgent message) {
      dead |= cutOff;
      if (message.hasHello()) {
        hello = message.getHello();
        announce(context);
      } else if (!dead) {
        log.receive(hello, message, reply -> send(context, reply));
      }
    }

    private void announce(ChannelHandlerContext context) {
      if (context.channel().isActive()) {
        send(context, ToAgent.newBuilder().setNodeState(log.state()).build());
        var _ = context.executor().schedule(() -> announce(context), 200, TimeUnit.MILLISECONDS);
      }
    }

    /** Always through the queue, so that messages from different threads keep their order. */
    private void send(ChannelHandlerContext context, ToAgent message) {
      dead |= cutOff;
      if (!dead && context.channel().isActive()) {
        context
            .executor()
            .execute(() -> {
              var _ = context.writeAndFlush(message);
            });
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
