package io.fenceline.agent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.agent.core.Outbox;
import io.fenceline.agent.relay.ChunkAssembler;
import io.fenceline.base.Addresses;
import io.fenceline.base.WithdrawnNodes;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.ToRelay;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The connections to the log's nodes. Its event loop's thread owns it. */
final class Links implements Outbox, Redial.Dialler, RelayLink.Listener, AutoCloseable {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int MAX_UNSENT_BYTES = 1 << 20;

  /** Who hears from the connections. */
  interface Listener {
    FromAgent hello();

    void received(int node, ToAgent message);

    /** The messages that arrived together have all been passed on. */
    void receivedAll();

    void disconnected(int node);

    /** One end does not accept the other's certificate. {@link #disconnected} follows. */
    default void distrusted(int node, String why) {}
  }

  private final List<InetSocketAddress> addresses;
  private final CredentialKeeper credential;
  private final WithdrawnNodes withdrawn = new WithdrawnNodes();
  private final Bootstrap bootstrap;
  private final Listener listener;
  private final Redial redial;
  private final @Nullable Link[] links;
  private final @Nullable RelayLink relay;
  private String lastFailure = "";

  Links(AgentOptions options, CredentialKeeper credential, EventLoop loop, Listener listener) {
    addresses = options.logs();
    InetSocketAddress relayAddress = options.relay();
    relay =
        relayAddress == null ? null : new RelayLink(relayAddress, options.credential(), loop, this);
    this.credential = credential;
    this.listener = listener;
    links = new Link[addresses.size()];
    redial = new Redial(addresses.size(), this, RandomGenerator.getDefault());
    bootstrap = AgentLink.client(loop);
  }

  /** Closes silent connections and opens new ones. Call it every few tens of milliseconds. */
  void tend() {
    long now = System.nanoTime();
    if (relay != null) {
      for (Link link : open()) {
        if (link.assembler.isOverdue(now)) {
          relay.backOff("it sent nothing in time");
        }
        // What the node has sent since is of no use without the chunks, so start afresh.
        if (link.assembler.isWaiting() && !relay.isUp()) {
          link.fail(relay.trouble());
        }
      }
      relay.tend(now);
    }
    redial.tend(now);
  }

  /** Why the agent's relay is not in use, or empty. */
  String relayTrouble() {
    return relay == null ? "" : relay.trouble();
  }

  @Override
  public void chunk(Chunk chunk) {
    for (Link link : open()) {
      link.take(chunk);
      link.passedOn();
    }
  }

  @Override
  public void lacks(ByteString name) {
    for (Link link : open()) {
      if (link.assembler.startsFetching(name)) {
        send(link.node, FromAgent.newBuilder().setFetch(name).build());
        flush();
        return;
      }
    }
  }

  private void tellRelay(ToRelay.Builder message) {
    if (relay != null) {
      relay.send(message);
    }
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
                    link.renewal.used().tls(),
                    ToAgent.getDefaultInstance(),
                    MAX_MESSAGE_BYTES,
                    () -> link))
            .connect(addresses.get(node));
    link.channel = connected.channel();
    Channels.onFailure(connected, link::fail);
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
      var _ = link.channel.write(message.hasSubscribe() ? mentionRelay(message) : message);
    }
  }

  private FromAgent mentionRelay(FromAgent subscribe) {
    FromAgent.Builder message = subscribe.toBuilder();
    message.getSubscribeBuilder().setRelay(relay == null ? "" : relay.credentialId());
    return message.build();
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
    open().forEach(Link::end);
    if (relay != null) {
      relay.close();
    }
  }

  private final class Link extends SimpleChannelInboundHandler<ToAgent>
      implements ChunkAssembler.Port {
    private final int node;
    private final ChunkAssembler assembler = new ChunkAssembler(this);
    private final LinkRenewal renewal =
        new LinkRenewal(credential, credential.current(), () -> fail("the credential was renewed"));
    private @Nullable Channel channel;
    private String peer = "";
    private boolean greeted;
    private boolean unflushed;
    private boolean ended;
    private boolean anyReceived;

    Link(int node) {
      this.node = node;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      greeted = true;
      context.pipeline().addFirst(new ByteWatch());
      var _ = context.writeAndFlush(listener.hello());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToAgent message)
        throws InvalidProtocolBufferException {
      if (ended || closesIfWithdrawn(context, message)) {
        return;
      }
      redial.heard(node, System.nanoTime());
      if (message.hasWithdrawnNodes() || renewal.handle(context.channel(), message)) {
        return;
      }
      if (message.hasNodeState()) {
        redial.toldInTouch(node, message.getNodeState().getInTouch());
      }
      if (message.hasChunk()) {
        tellRelay(ToRelay.newBuilder().setChunk(message.getChunk()));
        chunk(new Chunk(message.getChunk()));
      } else {
        assembler.add(message);
      }
    }

    /** Notes what the node says of the others, and hangs up if they say that it is withdrawn. */
    private boolean closesIfWithdrawn(ChannelHandlerContext context, ToAgent message) {
      if (peer.isEmpty() || message.hasWithdrawnNodes()) {
        peer = Tls.peer(context.channel()).id();
        withdrawn.heard(node, peer, Set.copyOf(message.getWithdrawnNodes().getIdsList()));
        open().stream()
            .filter(link -> withdrawn.isWithdrawn(link.peer))
            .forEach(
                link -> link.fail("the other nodes say that its certificate has been withdrawn"));
      }
      return ended;
    }

    void take(Chunk chunk) {
      try {
        assembler.add(chunk);
      } catch (InvalidProtocolBufferException e) {
        fail("it named a chunk that is no message");
      }
    }

    @Override
    public void wantFromRelay(ByteString name) {
      tellRelay(ToRelay.newBuilder().setWant(name));
    }

    @Override
    public void deliver(ToAgent message) {
      if (!ended) {
        anyReceived = true;
        listener.received(node, message);
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      passedOn();
    }

    void passedOn() {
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
        // The node may no longer have the chunk, and the next attempt could end the same way.
        if (relay != null && assembler.isFetching()) {
          relay.backOff("a fetch for it failed");
        }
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
