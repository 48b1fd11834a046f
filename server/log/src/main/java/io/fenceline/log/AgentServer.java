package io.fenceline.log;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.fenceline.base.Addresses;
import io.fenceline.log.HostAdmission.Verdict;
import io.fenceline.log.core.Core;
import io.fenceline.log.feed.AgentConnection;
import io.fenceline.log.feed.AgentConnection.Admission;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.Knocks;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChild;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.NodeIds;
import io.fenceline.protocol.pb.Refusal;
import io.fenceline.protocol.pb.ToAgent;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens for agents and feeders, and admits and renews them as {@link HostAdmission} says. Its own
 * threads make the handshakes. From then on a host's link is read and written on the core's loop. A
 * feeder's stays: its messages are few and large, so decoding them costs more than a wake-up.
 */
final class AgentServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AgentServer.class);
  private static final int MAX_MESSAGE_BYTES = 2 << 20;
  private static final int MAX_CONNECTIONS = Math.min(20_000, OpenFiles.LINKS);
  private static final int MAX_KNOCKS = Math.min(20_000, OpenFiles.KNOCKS);

  /** So each thread takes up to 500 hosts a second whose feeders have failed, and fewer if busy. */
  private static final int WELCOMES_PER_THREAD = 25;

  private static final long WELCOME_MILLIS = 50;

  /** Each link has its own timer: judging thousands at once would hold up their feeds. */
  private static final long REVIEW_MILLIS = 500;

  /** Those timers fall on multiples of this, so that several share a wake-up. */
  private static final long REVIEW_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A feeder's link is not read while this many of its messages wait for the core. */
  private static final int MAX_WAITING = 16;

  private static final long ASK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Where the links' traffic goes. No method blocks. */
  interface Listener {
    /** The core's. */
    EventLoop loop();

    /** On the link's loop, whether or not the core is running. */
    void greeted(String host, Hello hello);

    /** On the link's loop. If that is the core's, it runs the task at once. */
    void onCore(Consumer<Core> task);
  }

  private final int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
  private final EventLoopGroup threads = AgentLink.threads("log-agents", threadCount);
  private final ChannelGroup links = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final AtomicInteger connections = new AtomicInteger();
  private final RateLimiter warnings = RateLimiter.create(1.0 / 60);
  private final HostAdmission admission;
  private final Listener listener;
  private final Map<FromAgent.KindCase, Counter> messages = new EnumMap<>(FromAgent.KindCase.class);

  AgentServer(
      String address,
      Credential credential,
      HostAdmission admission,
      Listener listener,
      BooleanSupplier canServe,
      MeterRegistry meters)
      throws IOException {
    this.admission = admission;
    this.listener = listener;
    Gauge.builder("fenceline.agent.connections", connections::get).register(meters);
    for (FromAgent.KindCase kind : FromAgent.KindCase.values()) {
      String name = kind.name().toLowerCase(Locale.ROOT);
      messages.put(kind, meters.counter("fenceline.agent.messages", "kind", name));
    }
    Knocks knocks =
        new Knocks(
            Framing.pipeline(
                Tls.server(credential),
                FromAgent.getDefaultInstance(),
                MAX_MESSAGE_BYTES,
                Connection::new),
            MAX_KNOCKS);
    ChannelFuture bound =
        AgentLink.server(threads)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 19, 1 << 20))
            .handler(new AcceptLimit(MAX_CONNECTIONS + MAX_KNOCKS))
            .childHandler(knocks.door())
            .bind(Addresses.resolve(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for agents on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    answerKnocks(knocks, canServe);
  }

  private void answerKnocks(Knocks knocks, BooleanSupplier canServe) {
    // The core's loop has to feed whoever is let in, so each batch waits for a turn of that loop.
    AtomicBoolean coreKeepsUp = new AtomicBoolean(true);
    Runnable welcome =
        () -> {
          if (coreKeepsUp.get() && canServe.getAsBoolean() && knocks.welcomeNext()) {
            int room = WELCOMES_PER_THREAD * threadCount - 1;
            while (room > 0 && knocks.welcomeNext()) {
              room--;
            }
            coreKeepsUp.set(false);
            listener.onCore(_ -> coreKeepsUp.set(true));
          }
        };
    var _ =
        threads.scheduleWithFixedDelay(
            welcome, WELCOME_MILLIS, WELCOME_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    links.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void count(FromAgent message) {
    requireNonNull(messages.get(message.getKindCase())).increment();
    if (message.hasChildren()) {
      FromChildren children = message.getChildren();
      requireNonNull(messages.get(FromAgent.KindCase.REPORT))
          .increment(children.getClean().getSendersCount() + (children.hasSummary() ? 1 : 0));
      Counter renewals = requireNonNull(messages.get(FromAgent.KindCase.RENEW));
      children.getRenewalsList().forEach(asked -> renewals.increment(asked.getTablesCount()));
      for (FromChild item : children.getItemsList()) {
        if (item.hasMessage()) {
          count(item.getMessage());
        }
      }
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FromAgent> {
    private final AtomicInteger waiting = new AtomicInteger();
    private @Nullable HostLink link;

    /** It had expired when it connected, so the core never hears of it. */
    private boolean onlyRenews;

    /** Nothing about credentials is sent before the agent has said Hello. */
    private boolean greeted;

    private boolean asked;
    private boolean answeredBefore;
    private long askedNanos = System.nanoTime() - ASK_AGAIN_NANOS;
    private Set<String> toldWithdrawn = Set.of();

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context
          .pipeline()
          .addBefore(
              context.name(),
              null,
              new LoopMover(
                  listener.loop(), channel -> Tls.peer(channel).role() != Credential.Role.FEEDER));
      // A link that never stops talking gets one read in each turn, as the others do.
      context
          .channel()
          .config()
          .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
          .maxMessagesPerRead(1);
      links.add(context.channel());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (connections.incrementAndGet() > MAX_CONNECTIONS) {
        if (warnings.tryAcquire()) {
          LOG.warn(
              "Turning hosts away, since {} links are open. Add feeders, or raise the limit on open files if it is below 65536.",
              MAX_CONNECTIONS);
        }
        var _ = context.close();
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        HostLink admitted = new HostLink(context.channel(), Tls.peerTerms(context.channel()));
        if (admitted.identity().role() != Credential.Role.NODE) {
          link = admitted;
          Verdict verdict = admission.judge(admitted.terms);
          onlyRenews = verdict != Verdict.SERVE && verdict != Verdict.RENEW;
          follow(admitted, verdict);
          long periodNanos = TimeUnit.MILLISECONDS.toNanos(REVIEW_MILLIS);
          long firstNanos = periodNanos - Math.floorMod(System.nanoTime(), REVIEW_GRID_NANOS);
          Future<?> reviews =
              context
                  .executor()
                  .scheduleWithFixedDelay(
                      () -> review(admitted), firstNanos, periodNanos, TimeUnit.NANOSECONDS);
          var _ = context.channel().closeFuture().addListener(_ -> reviews.cancel(false));
        } else {
          admitted.refuse("an agent needs a host's credential");
        }
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FromAgent message) {
      HostLink from = link;
      if (from == null) {
        return;
      }
      if (admission.isWithdrawn(from.terms)) {
        from.refuse(Verdict.WITHDRAWN.refusal);
        return;
      }
      if (message.hasHello()) {
        greeted = true;
        review(from);
      }
      if (message.hasNewKey()) {
        renew(from, message.getNewKey());
      } else if (!onlyRenews) {
        passOn(from, message);
      }
    }

    private void passOn(HostLink from, FromAgent message) {
      count(message);
      if (message.hasHello()) {
        listener.greeted(from.host(), message.getHello());
      }
      if (waiting.incrementAndGet() == MAX_WAITING) {
        throttle(from.channel);
      }
      listener.onCore(core -> {
        core.received(from, message);
        if (waiting.getAndDecrement() == MAX_WAITING && from.channel.isActive()) {
          from.channel.eventLoop().execute(() -> throttle(from.channel));
        }
      });
    }

    private void throttle(Channel channel) {
      channel.config().setAutoRead(waiting.get() < MAX_WAITING);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connections.decrementAndGet();
      HostLink closed = link;
      if (closed != null) {
        listener.onCore(core -> core.closed(closed));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("closing the link from {}", context.channel().remoteAddress(), cause);
      var _ = context.close();
    }

    /** Judges the certificate again, and passes on which log nodes have been withdrawn. */
    private void review(HostLink own) {
      follow(own, admission.judge(own.terms));
      Set<String> withdrawn = admission.withdrawnNodes();
      if (greeted && !withdrawn.equals(toldWithdrawn)) {
        toldWithdrawn = withdrawn;
        NodeIds.Builder ids = NodeIds.newBuilder().addAllIds(withdrawn);
        own.send(ToAgent.newBuilder().setWithdrawnNodes(ids).build());
      }
    }

    private void follow(HostLink own, Verdict verdict) {
      if (!verdict.refusal.isEmpty()) {
        own.refuse(verdict.refusal);
      } else if ((verdict == Verdict.EXPIRED) != onlyRenews) {
        own.close();
      } else if (verdict != Verdict.SERVE
          && greeted
          && System.nanoTime() - askedNanos >= ASK_AGAIN_NANOS) {
        asked = true;
        askedNanos = System.nanoTime();
        own.send(ToAgent.newBuilder().setRenewCredential(true).build());
      }
    }

    /** One key is taken for each time that it was asked. */
    private void renew(HostLink own, ByteString key) {
      if (!asked) {
        return;
      }
      boolean again = answeredBefore;
      asked = false;
      answeredBefore = true;
      var _ =
          admission
              .renew(own.terms, HostCertificates.readKey(key.toByteArray()), again)
              .thenAcceptAsync(renewal -> answer(own, renewal, again), own.channel.eventLoop());
    }

    private void answer(HostLink own, HostAdmission.Renewal renewal, boolean again) {
      if (renewal.chain().isPresent()) {
        own.send(ToAgent.newBuilder().setCertificates(renewal.chain().get()).build());
        return;
      }
      if (!again) {
        askedNanos -= ASK_AGAIN_NANOS;
      }
      follow(own, renewal.verdict());
    }
  }

  /** Not a record: the core looks links up for every message, and must not hash a certificate. */
  private final class HostLink implements AgentConnection {
    final Channel channel;
    final CertificateTerms terms;

    HostLink(Channel channel, CertificateTerms terms) {
      this.channel = channel;
      this.terms = terms;
    }

    Identity identity() {
      return terms.identity();
    }

    @Override
    public String host() {
      return identity().name();
    }

    @Override
    public String credential() {
      return identity().id();
    }

    @Override
    public boolean isFeeder() {
      return identity().role() == Credential.Role.FEEDER;
    }

    @Override
    public Admission admit(CertificateTerms child) {
      return admission.judgeChild(child);
    }

    @Override
    public void send(byte[] frames) {
      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(frames));
    }

    @Override
    public boolean writable() {
      return channel.isWritable();
    }

    @Override
    public long unsentBytes() {
      return channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable();
    }

    @Override
    public void close() {
      var _ = channel.close();
    }

    void refuse(String reason) {
      send(ToAgent.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)).build());
      close();
    }
  }
}
