package io.fenceline.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.agent.core.FeederCore;
import io.fenceline.base.Addresses;
import io.fenceline.base.Clock;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.NodeIds;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between the log and about a hundred hosts, so that the log sends one packet for them all.
 * It stores nothing. Like a log node it could forge a report or drop a revoke, so it has a
 * credential of its own kind, and must not run on a components' host.
 */
public final class Feeder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Feeder.class);
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final long TEND_MILLIS = 20;

  /**
   * Its state at one moment.
   *
   * @param agents those that are connected, whether it is their primary, backup or spare
   * @param node the log node that it uses, or empty if it has none that is in touch
   * @param bytesFromLog what it has been sent for its agents
   * @param bytesToAgents what it has made of that
   */
  public record Counts(int agents, String node, long bytesFromLog, long bytesToAgents) {}

  private final EventLoopGroup threads = AgentLink.threads("fenceline-feeder", 1);
  private final EventLoop loop = threads.next();
  private final InetSocketAddress address;

  // The loop's thread owns these.
  private final Links links;
  private final FeederCore core;
  private final TickTimer timer = new TickTimer(loop, this::tick);
  private final FeederMemory memory = new FeederMemory();
  private final List<FeederChild> unflushed = new ArrayList<>();
  private long bytesFromLog;
  private long bytesToAgents;
  private String lastRefusal = "";

  /** A feeder that names no site. */
  public Feeder(InetSocketAddress listen, List<InetSocketAddress> logs, Credential credential)
      throws IOException {
    this(listen, logs, credential, "");
  }

  /**
   * Listens for agents, and connects to the log's nodes in the background.
   *
   * @param site where it stands, as the log's nodes there name it, or empty
   */
  @SuppressWarnings("this-escape") // Nothing runs on the loop until the end.
  public Feeder(
      InetSocketAddress listen, List<InetSocketAddress> logs, Credential credential, String site)
      throws IOException {
    Identity.checkSite(site);
    if (credential.role() != Credential.Role.FEEDER || logs.isEmpty()) {
      close();
      throw new IllegalArgumentException(
          logs.isEmpty()
              ? "a feeder needs the address of at least one log node"
              : "a feeder needs a feeder's credential, not " + credential);
    }
    links = new Links(List.of(), 0, logs, new CredentialKeeper(credential), loop, new FromLog());
    links.hurryBack();
    long generation = Hashing.murmur3_128().hashString(credential.name(), UTF_8).asLong();
    core = new FeederCore(links, logs.size(), generation, site, Clock.system());
    ChannelFuture bound =
        AgentLink.server(threads)
            .childHandler(
                Framing.pipeline(
                    Tls.server(credential),
                    FromAgent.getDefaultInstance(),
                    MAX_MESSAGE_BYTES,
                    () -> new FeederChild(this, core, memory)))
            .bind(listen)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + Addresses.format(listen) + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    address = (InetSocketAddress) bound.channel().localAddress();
    var _ = loop.scheduleWithFixedDelay(links::tend, 0, TEND_MILLIS, TimeUnit.MILLISECONDS);
  }

  public InetSocketAddress address() {
    return address;
  }

  public Counts counts() {
    return loop.submit(() -> new Counts(core.children(), core.node(), bytesFromLog, bytesToAgents))
        .syncUninterruptibly()
        .getNow();
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  boolean isFull() {
    return core.children() >= AgentLink.MOST_CHILDREN;
  }

  /** Has a child flushed later, so that all its frames go in one packet. */
  void queued(FeederChild child, int bytes, boolean first) {
    bytesToAgents += bytes;
    if (first) {
      unflushed.add(child);
    }
  }

  void passOn() {
    flush(core.passOn());
  }

  /** Only the loop's tasks call it, which run when every connection has had its turn. */
  private void tick() {
    flush(core.tick());
  }

  private void flush(long delayNanos) {
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).flush();
    }
    unflushed.clear();
    memory.enforce();
    timer.dueIn(System.nanoTime(), delayNanos);
  }

  private final class FromLog implements Links.Listener {
    @Override
    public FromAgent hello() {
      return core.hello();
    }

    @Override
    public void received(int node, ToAgent message) {
      if (message.hasRefusal()) {
        distrusted(node, message.getRefusal().getReason());
      }
      bytesFromLog += message.hasChildren() ? message.getSerializedSize() : 0;
      core.received(node, message);
    }

    @Override
    public void agreedWithdrawn(Set<String> ids) {
      core.announceWithdrawn(
          ToAgent.newBuilder().setWithdrawnNodes(NodeIds.newBuilder().addAllIds(ids)).build());
    }

    @Override
    public void distrusted(int node, String why) {
      if (!why.equals(lastRefusal)) {
        lastRefusal = why;
        LOG.warn("This feeder cannot use a log node: {}", why);
      }
    }

    @Override
    public void receivedAll() {
      passOn();
    }

    @Override
    public void disconnected(int node) {
      // Later, since a failed send gets here from inside the core.
      loop.execute(() -> {
        core.disconnected(node);
        tick();
      });
    }
  }
}
