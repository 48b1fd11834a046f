package io.fenceline.drill.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceline.checker.Line;
import io.fenceline.client.Address;
import io.fenceline.drill.component.Message;
import io.fenceline.drill.fault.Network;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.part.DriverLink;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Uplink;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.ToDriver;
import io.fenceline.drill.workload.Member;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.Workload;
import io.fenceline.harness.DelayLine;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a host's components as their queue and their sinks. It stands outside the host, so no
 * fault on the host stops it. The link's thread owns all of its state.
 */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
final class ComponentServer {
  private static final int TICK_MILLIS = 10;

  private final PartContext stage;
  private final DriverLink link;
  private final Uplink lender;
  private final EventLoop loop;
  private final Network network;
  private final Numbering numbering;
  private final Population population;
  private final HostJobQueue depot;
  private final Stores stores;
  private final List<ComponentEndpoint> stations = new ArrayList<>();
  private final List<Probe> probes = new ArrayList<>();
  private final ListMultimap<Integer, IntConsumer> toFreeze = LinkedListMultimap.create();
  private final AtomicInteger hellos = new AtomicInteger();
  private final AtomicInteger firstLeases = new AtomicInteger();
  private int firstToOffer;
  private boolean closed;

  ComponentServer(PartContext stage, DriverLink link, Network network) throws IOException {
    Workload workload = stage.workload();
    this.stage = stage;
    this.link = link;
    this.loop = link.loop();
    this.lender =
        stage.site().dispatcher() instanceof Address dispatcher
            ? new Uplink(stage, loop, dispatcher)
            : link.uplink();
    this.network = network;
    this.numbering = new Numbering(stage.plan());
    this.population = new Population(workload);
    this.depot = new HostJobQueue(workload);
    double jobs = workload.jobs().backlog() + workload.jobs().perS() * workload.durationS();
    this.stores =
        new Stores(population, (int) Math.min(1 << 22, jobs / workload.fleet().hosts() / 3));
  }

  void open(Path socket) {
    new ServerBootstrap()
        .group(loop)
        .channel(NioServerDomainSocketChannel.class)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(new FixedLengthFrameDecoder(Message.BYTES), new Reader());
              }
            })
        .bind(UnixDomainSocketAddress.of(socket))
        .syncUninterruptibly();
    link.open(this::receive);
    if (stage.site().dispatcher() != null) {
      lender.open(() -> {}, this::receive);
    }
    var unused = loop.scheduleAtFixedRate(stage.guard(this::tick), 0, TICK_MILLIS, MILLISECONDS);
  }

  /** How many component processes have connected so far. Any thread may ask. */
  int hellos() {
    return hellos.get();
  }

  /** How many of them have held a lease. Any thread may ask. */
  int firstLeases() {
    return firstLeases.get();
  }

  /** From any thread: reports the member's number when it next waits inside an effect. */
  void freezeNextEffect(int member, IntConsumer whenInEffect) {
    loop.execute(() -> toFreeze.put(member, whenInEffect));
  }

  /** From any thread: notes that a component's process has been stopped or resumed. */
  void setFrozen(int number, boolean frozen) {
    loop.execute(() ->
        stations.stream().filter(s -> s.number() == number).forEach(s -> s.setFrozen(frozen)));
  }

  /** From any thread. */
  void compact() {
    loop.execute(stores::compact);
  }

  /** From another thread: sends the last tally, after which nothing lands. */
  void close() {
    loop.submit(
            () -> {
              sendTally();
              closed = true;
            })
        .syncUninterruptibly();
  }

  HostJobQueue depot() {
    return depot;
  }

  Stores stores() {
    return stores;
  }

  Population population() {
    return population;
  }

  boolean hasHolds() {
    return !stage.workload().holds().isEmpty();
  }

  DelayLine line(Place from, Place to) {
    return new DelayLine(loop, network.path(from, to));
  }

  void record(Line line) {
    if (!closed) {
      stage.recorder().buffer(line);
    }
  }

  boolean isToFreeze(Member member) {
    return toFreeze.containsKey(member.index());
  }

  void inEffect(ComponentEndpoint station) {
    toFreeze.get(station.member().index()).removeFirst().accept(station.number());
  }

  void remove(ComponentSocket.End end) {
    stations.removeIf(end::equals);
    probes.removeIf(end::equals);
  }

  private void receive(FromDriver message) {
    if (message.hasJobs()) {
      depot.add(message.getJobs());
      offerAll();
    } else {
      stores.note(message.getNotices());
    }
  }

  private void tick() {
    if (!closed) {
      offerAll();
      probes.forEach(Probe::tick);
      sendTally();
    }
  }

  /** Starts one further on each time, so that scarce jobs are spread over the components. */
  private void offerAll() {
    List<ComponentEndpoint> all = List.copyOf(stations);
    firstToOffer++;
    for (int i = 0; i < all.size(); i++) {
      all.get((firstToOffer + i) % all.size()).offer();
    }
  }

  /** The records go first: the driver must not take a job as done that left no trace. */
  private void sendTally() {
    stage.recorder().flush();
    lender.send(ToDriver.newBuilder().setTally(depot.tally(stations)));
  }

  private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
    private ComponentSocket.@Nullable End end;
    private int number;
    private boolean hasHeldLease;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      Message message = Message.read(frame.nioBuffer());
      if (end == null) {
        number = message.id();
        end = greet(new ComponentSocket(context.channel(), number));
        return;
      }
      if (message.verb() == Message.Verb.LEASE_HELD) {
        record(new Line.LeaseHeld(message.at(), number));
        firstLeases.addAndGet(hasHeldLease ? 0 : 1);
        hasHeldLease = true;
      } else if (message.verb() == Message.Verb.LEASE_LOST) {
        record(new Line.LeaseLost(message.at(), number));
      }
      if (!closed) {
        end.receive(message);
      }
    }

    private ComponentSocket.End greet(ComponentSocket wire) {
      hellos.incrementAndGet();
      if (numbering.memberOf(wire.number()) instanceof Member member) {
        stations.add(new ComponentEndpoint(ComponentServer.this, wire, member));
        return stations.getLast();
      }
      probes.add(new Probe(ComponentServer.this, wire));
      return probes.getLast();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (end != null) {
        end.closed();
      }
    }

    /** A killed component resets its socket. Anything else is the drill's own fault. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        stage.fail(cause);
      }
      var unused = context.close();
    }
  }
}
