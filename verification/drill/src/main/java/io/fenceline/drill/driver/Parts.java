package io.fenceline.drill.driver;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.checker.Recorder;
import io.fenceline.drill.part.DriverLink;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Site;
import io.fenceline.drill.pb.FilePiece;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.Hello;
import io.fenceline.drill.pb.Pong;
import io.fenceline.drill.pb.Tally;
import io.fenceline.drill.pb.ToDriver;
import io.fenceline.drill.workload.Names;
import io.fenceline.protocol.Framing;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The driver's end of the links to the other parts. */
@SuppressWarnings({
  "BadInstanceof", // It names a value that may be null.
  "FutureReturnValueIgnored" // A failed write closes the channel, which is seen.
})
final class Parts implements AutoCloseable {
  /** Hears about the hosts' jobs, on the stage's thread. */
  interface Borrowers {
    void tally(int host, Tally tally);

    void gone(int host);
  }

  /** What is known of one part. */
  static final class Peer {
    /** -1 for a part that is no host. */
    final int host;

    private volatile boolean ready;
    volatile boolean delivered;
    private volatile @Nullable Channel channel;

    /** Where a host's tallies come from, and its jobs go: itself or the dispatcher. */
    private volatile @Nullable Peer lender;

    Peer(int host) {
      this.host = host;
    }

    boolean isReady() {
      return ready && (host < 0 || lender != null);
    }
  }

  private final PartContext stage;
  private final EventLoopGroup threads = Framing.threads("drill-link", 1);
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final List<Peer> hosts = new ArrayList<>();

  /** It takes part only if it calls. */
  private final Peer dispatcher = new Peer(-1);

  /** What a part that connects late, or again, has missed. The link's thread owns it. */
  private final List<FromDriver> announcements = new ArrayList<>();

  Parts(PartContext stage) {
    this.stage = stage;
    for (int node = 0; node < stage.workload().logNodes(); node++) {
      peers.put(Names.logNode(node), new Peer(-1));
    }
    for (int host = 0; host < stage.workload().fleet().hosts(); host++) {
      hosts.add(new Peer(host));
      peers.put(Names.host(host), hosts.getLast());
    }
    for (int feeder = 0; feeder < stage.workload().fleet().feeders(); feeder++) {
      peers.put(Names.feeder(feeder), new Peer(-1));
    }
    peers.put(Site.DISPATCHER, dispatcher);
  }

  void listen(Borrowers borrowers) throws IOException {
    stage.site().serve(threads, stage.site().driver(), () -> new Handler(borrowers));
    threads.scheduleAtFixedRate(this::flush, 0, Dispatcher.FLUSH_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** The names of the parts of which this is true. */
  List<String> that(Predicate<Peer> condition) {
    return peers.entrySet().stream()
        .filter(peer -> !peer.getValue().equals(dispatcher) || dispatcher.channel != null)
        .filter(peer -> condition.test(peer.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  void announce(FromDriver.Builder news) {
    FromDriver message = news.build();
    threads
        .submit(() -> {
          announcements.add(message);
          peers.values().forEach(peer -> send(peer, message));
        })
        .syncUninterruptibly();
  }

  void send(int host, FromDriver message) {
    if (hosts.get(host).lender instanceof Peer lender) {
      lend(lender, message.toBuilder().setHost(host).build());
    }
  }

  /** Leaves out a host that is not keeping up, which bounds what waits for it. */
  void tellHosts(FromDriver message) {
    hosts.stream()
        .filter(peer -> peer.equals(peer.lender))
        .filter(peer -> peer.channel instanceof Channel open && open.isWritable())
        .forEach(peer -> send(peer, message));
    lend(dispatcher, message);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS).syncUninterruptibly();
  }

  private void lend(Peer lender, FromDriver message) {
    if (!lender.equals(dispatcher)) {
      send(lender, message);
    } else if (dispatcher.channel instanceof Channel open) {
      open.write(message);
    }
  }

  private void flush() {
    if (dispatcher.channel instanceof Channel open) {
      open.flush();
    }
  }

  private static void send(Peer peer, FromDriver message) {
    if (peer.channel instanceof Channel open) {
      open.writeAndFlush(message);
    }
  }

  private void store(FilePiece piece) throws IOException {
    Path out = stage.site().out().toAbsolutePath().normalize();
    Path file = out.resolve(piece.getPath()).normalize();
    if (!file.startsWith(out.resolve("history")) && !file.startsWith(out.resolve("logs"))) {
      return;
    }
    Files.createDirectories(file.getParent());
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE);
        InputStream bytes = new GZIPInputStream(piece.getBytes().newInput(), 1 << 16)) {
      channel.position(piece.getOffset());
      Channels.newOutputStream(channel).write(bytes.readAllBytes());
    }
  }

  private final class Handler extends SimpleChannelInboundHandler<ToDriver> {
    private final Borrowers borrowers;
    private @Nullable Peer peer;

    Handler(Borrowers borrowers) {
      this.borrowers = borrowers;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ToDriver message) {
      if (message.hasHello()) {
        greet(context.channel(), message.getHello());
      } else if (peer instanceof Peer known && context.channel().equals(known.channel)) {
        stage.guard(() -> receive(known, message)).run();
      }
    }

    private void receive(Peer from, ToDriver message) throws IOException {
      switch (message.getKindCase()) {
        case PING -> {
          Pong.Builder pong =
              Pong.newBuilder().setPing(message.getPing()).setDriverMicros(Recorder.now());
          send(from, FromDriver.newBuilder().setPong(pong).build());
        }
        case READY -> from.ready = true;
        case TALLY -> {
          Peer borrower = from.equals(dispatcher) ? hosts.get(message.getHost()) : from;
          borrower.lender = from;
          stage.run(() -> borrowers.tally(borrower.host, message.getTally()));
        }
        case GONE -> recall(hosts.get(message.getHost()));
        case FILE_PIECE -> store(message.getFilePiece());
        case DELIVERED -> from.delivered = true;
        case FAILURE -> throw new IllegalStateException(message.getFailure());
        case HELLO, KIND_NOT_SET -> throw new IllegalStateException("a part sent an empty message");
      }
    }

    private void greet(Channel channel, Hello hello) {
      Peer named = peers.get(hello.getPart());
      String refusal = "";
      if (hello.getVersion() != DriverLink.VERSION) {
        refusal =
            "the driver speaks link version %d, and this part version %d"
                .formatted(DriverLink.VERSION, hello.getVersion());
      } else if (!hello.getWorkloadSha256().equals(stage.site().workloadSha256())) {
        refusal = "the driver has another workload file than this part";
      }
      if (named == null || !refusal.isEmpty()) {
        refusal = refusal.isEmpty() ? "the workload has no such part" : refusal;
        stage.say("turned " + hello.getPart() + " away: " + refusal);
        channel.writeAndFlush(FromDriver.newBuilder().setRefusal(refusal).build());
        return;
      }
      disconnect(named);
      peer = named;
      named.channel = channel;
      announcements.forEach(channel::writeAndFlush);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (peer != null && context.channel().equals(peer.channel)) {
        disconnect(peer);
      }
    }

    private void disconnect(Peer lost) {
      if (lost.channel instanceof Channel old) {
        lost.channel = null;
        lost.ready = false;
        old.close();
        hosts.stream().filter(host -> lost.equals(host.lender)).forEach(this::recall);
      }
    }

    private void recall(Peer borrower) {
      borrower.lender = null;
      stage.run(() -> borrowers.gone(borrower.host));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      stage.say("lost " + context.channel().remoteAddress() + ": " + cause);
      context.close();
    }
  }
}
