package io.fenceline.agent;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Sets;
import io.fenceline.agent.core.Outbox;
import io.fenceline.base.Addresses;
import io.fenceline.base.WithdrawnNodes;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Knocks;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The connections to the log's nodes, and to feeders. Its event loop's thread owns it. */
final class Links implements Outbox, Redial.Dialler, AutoCloseable {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  /**
   * How long the first node to answer is kept waiting for a second, which may call it withdrawn.
   */
  private static final long SECOND_NODE_MILLIS = 500;

  /** Who hears from the connections. */
  interface Listener {
    FromAgent hello();

    void received(int node, ToAgent message);

    /** The messages that arrived together have all been passed on. */
    void receivedAll();

    void disconnected(int node);

    /** One end does not accept the other's certificate. {@link #disconnected} follows. */
    default void distrusted(int node, String why) {}

    /** Most nodes now say that these nodes and feeders are withdrawn. */
    default void agreedWithdrawn(Set<String> ids) {}
  }

  private final List<InetSocketAddress> addresses;
  private final CredentialKeeper credential;
  private final WithdrawnNodes withdrawn = new WithdrawnNodes();
  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final Listener listener;
  private final Redial redial;
  private final @Nullable Link[] links;
  private final @Nullable Channel[] knocks;

  /** Where each link last led. A probe is too frequent to look a name up. */
  private final @Nullable InetSocketAddress[] lastAddresses;

  private final int feeders;
  private Set<String> agreedWithdrawn = Set.of();
  private String lastFailure = "";
  private boolean closed;

  /** Until a second node has spoken, or could have. */
  private boolean starting = true;

  /** The feeders have the first numbers. */
  Links(
      List<InetSocketAddress> feeders,
      int fleetFeeders,
      List<InetSocketAddress> logs,
      CredentialKeeper credential,
      EventLoop loop,
      Listener listener) {
    addresses = Stream.concat(feeders.stream(), logs.stream()).toList();
    this.feeders = feeders.size();
    this.credential = credential;
    this.listener = listener;
    this.loop = loop;
    links = new Link[addresses.size()];
    knocks = new Channel[addresses.size()];
    lastAddresses = new InetSocketAddress[addresses.size()];
    redial =
        new Redial(
            addresses.size(), feeders.size(), fleetFeeders, this, RandomGenerator.getDefault());
    bootstrap = AgentLink.client(loop);
  }

  /** Closes silent connections and opens new ones. Call it every few tens of milliseconds. */
  void tend() {
    if (starting) {
      startIfSecondNodeIsHeard();
    }
    redial.tend(System.nanoTime());
  }

  /** See {@link Redial#setFeedersFallShort}. */
  void setNeedsLogNode(boolean now, boolean sometime) {
    redial.setFeedersFallShort(now, sometime);
  }

  /** See {@link Redial#hurryBack}. */
  void hurryBack() {
    redial.hurryBack();
  }

  private List<Link> open() {
    return Arrays.stream(links).filter(Objects::nonNull).toList();
  }

  /** Why a connection last failed, or empty. */
  String lastFailure() {
    return lastFailure;
  }

  @Override
  public void dial(int node) {
    Link link = new Link(node);
    links[node] = link;
    ChannelFuture connected =
        bootstrap
            .handler(
                Framing.pipeline(
                    (node < feeders
                            ? link.renewal.used().toFeeders()
                            : link.renewal.used().toNodes())
                        .get(),
                    ToAgent.getDefaultInstance(),
                    MAX_MESSAGE_BYTES,
                    () -> link))
            .connect(addresses.get(node));
    link.channel = connected.channel();
    Channels.onFailure(connected, link::fail);
  }

  @Override
  public void knock(int node) {
    Channel earlier = knocks[node];
    if (earlier != null && earlier.isOpen()) {
      return;
    }
    knock(node, addresses.get(node));
  }

  @Override
  public void probe(int node) {
    InetSocketAddress known = lastAddresses[node];
    if (known != null) {
      knock(node, known);
    }
  }

  private void knock(int node, InetSocketAddress address) {
    knocks[node] =
        Knocks.send(
            loop,
            address,
            () -> {
              if (!closed) {
                redial.reached(node, System.nanoTime());
              }
            },
            () -> {
              if (!closed) {
                redial.welcomed(node, System.nanoTime());
              }
            });
  }

  @Override
  public void stopKnocking() {
    Arrays.stream(knocks).forEach(Channels::hangUp);
    Arrays.fill(knocks, null);
  }

  @Override
  public void hangUp(int node) {
    Link link = links[node];
    if (link != null) {
      link.fail("no usable answer");
    }
  }

  @Override
  public void send(int node, FromAgent message) {
    Link link = links[node];
    if (link == null || link.channel == null || !link.greeted) {
      return;
    }
    if (link.channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      link.fail("it takes no more messages");
    } else {
      link.unflushed = true;
      var _ = link.channel.write(message);
    }
  }

  @Override
  public void flush() {
    for (Link link : links) {
      if (link != null && link.channel != null && link.unflushed) {
        link.unflushed = false;
        link.channel.flush();
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    stopKnocking();
    open().forEach(Link::end);
  }

  private void startIfSecondNodeIsHeard() {
    List<Link> open = open();
    if (open.stream().filter(link -> link.spoken).count() >= Math.clamp(open.size(), 1, 2)) {
      start();
    }
  }

  private void start() {
    if (starting) {
      starting = false;
      open().forEach(Link::takeEarly);
    }
  }

  /** A feeder passes on only what the vote bears out, or one stolen node could speak for all. */
  private void recount(Set<String> named) {
    Set<String> agreed =
        Set.copyOf(Sets.filter(Sets.union(agreedWithdrawn, named), withdrawn::isWithdrawn));
    if (!agreed.equals(agreedWithdrawn)) {
      agreedWithdrawn = agreed;
      listener.agreedWithdrawn(agreed);
    }
  }

  private final class Link extends SimpleChannelInboundHandler<ToAgent> {
    private final int node;
    private final LinkRenewal renewal =
        new LinkRenewal(credential, credential.current(), () -> fail("the credential was renewed"));
    private final Queue<ToAgent> early = new ArrayDeque<>();
    private @Nullable Channel channel;
    private String peer = "";
    private boolean greeted;
    private boolean unflushed;
    private boolean ended;
    private boolean anyReceived;

    /** The node has named those that it knows to be withdrawn, if there are any. */
    private boolean spoken;

    Link(int node) {
      this.node = node;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      greeted = true;
      if (node < feeders) {
        // It takes milliseconds to make, which a lease cannot spare once the feeders have failed.
        var _ = renewal.used().toNodes().get();
      }
      lastAddresses[node] = (InetSocketAddress) context.channel().remoteAddress();
      context.pipeline().addFirst(new ByteWatch());
      var _ = context.writeAndFlush(listener.hello());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToAgent message) {
      if (ended || closesIfWithdrawn(context, message)) {
        return;
      }
      redial.heard(node, System.nanoTime());
      // A refusal gives nothing, and its connection ends at once.
      if (!starting || message.hasRefusal()) {
        take(message);
        return;
      }
      if (early.isEmpty()) {
        var _ = loop.schedule(this::stopWaiting, SECOND_NODE_MILLIS, MILLISECONDS);
      }
      early.add(message);
      spoken |= !message.hasRenewCredential();
      startIfSecondNodeIsHeard();
    }

    private void stopWaiting() {
      if (!ended) {
        start();
      }
    }

    private void takeEarly() {
      try {
        while (!ended && !early.isEmpty()) {
          take(early.remove());
        }
        tookAll();
      } catch (RuntimeException e) {
        fail(String.valueOf(e.getMessage()));
      }
    }

    private void take(ToAgent message) {
      if (message.hasRenewCredential() && node < feeders) {
        visitLogNode();
      } else if (!message.hasWithdrawnNodes()
          && (node < feeders || !renewal.handle(requireNonNull(channel), message))) {
        if (message.hasNodeState() || message.hasStartOver()) {
          redial.toldInTouch(node, message.getNodeState().getInTouch());
        }
        if (message.getNodeState().getInTouch() && message.getNodeState().getPreferred()) {
          redial.toldPreferred(node);
        }
        anyReceived = true;
        listener.received(node, message);
      }
    }

    private void visitLogNode() {
      if (renewal.used().equals(credential.current())) {
        redial.visitLogNodes(System.nanoTime());
      } else {
        fail("the credential was renewed");
      }
    }

    /** Notes what the node says of the others, and hangs up if they say that it is withdrawn. */
    private boolean closesIfWithdrawn(ChannelHandlerContext context, ToAgent message) {
      if (peer.isEmpty() || message.hasWithdrawnNodes()) {
        peer = Tls.peer(context.channel()).id();
        Set<String> named = Set.copyOf(message.getWithdrawnNodes().getIdsList());
        withdrawn.heard(node, peer, named);
        recount(named);
        open().stream()
            .filter(link -> withdrawn.isWithdrawn(link.peer))
            .forEach(
                link -> link.fail("the other nodes say that its certificate has been withdrawn"));
      }
      return ended;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      tookAll();
    }

    private void tookAll() {
      if (!ended && anyReceived) {
        anyReceived = false;
        listener.receivedAll();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail("it closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!ended && cause.getCause() instanceof SSLException refusal) {
        listener.distrusted(node, String.valueOf(refusal.getMessage()));
      }
      fail(String.valueOf(cause.getMessage()));
    }

    void fail(String why) {
      if (!ended) {
        end();
        lastFailure = Addresses.format(addresses.get(node)) + ": " + why;
        redial.ended(node);
        listener.disconnected(node);
      }
    }

    void end() {
      ended = true;
      links[node] = null;
      withdrawn.disconnected(node);
      Channels.hangUp(channel);
    }

    /** Sits beneath TLS, to see a handshake's bytes. A completed read may be a mere close. */
    private final class ByteWatch extends ChannelInboundHandlerAdapter {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (!ended) {
          redial.gotBytes(node, System.nanoTime());
        }
        context.fireChannelRead(bytes);
      }
    }
  }
}
