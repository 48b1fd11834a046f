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
import io.fenceline.protocol.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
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
    /** -1 for a log part. */
    final int host;

    volatile boolean ready;
    volatile boolean delivered;
    private volatile @Nullable Channel channel;

    Peer(int host) {
      this.host = host;
    }
  }

  private final PartContext stage;
  private final EventLoopGroup threads = Framing.threads("drill-link", 1);
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final List<Peer> hosts = new ArrayList<>();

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
  }

  void listen(Borrowers borrowers) throws IOException {
    Site site = stage.site();
    Framing.server(threads)
        .childHandler(
            Framing.pipeline(
                Tls.server(site.secrets().driverCredential()),
                ToDriver.getDefaultInstance(),
                DriverLink.MAX_MESSAGE_BYTES,
                () -> new Handler(borrowers)))
        .bind(Site.socket(site.listening(site.driver())))
        .syncUninterruptibly();
  }

  /** The names of the parts of which this is true. */
  List<String> that(Predicate<Peer> condition) {
    return peers.entrySet().stream()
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
    send(hosts.get(host), message);
  }

  /** Leaves out a host that is not keeping up, which bounds what waits for it. */
  void tellHosts(FromDriver message) {
    hosts.stream()
        .filter(peer -> peer.channel instanceof Channel open && open.isWritable())
        .forEach(peer -> send(peer, message));
  }

  @Override
  public void close() {
    threads.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS).syncUninterruptibly();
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
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.position(piece.getOffset());
      piece.getBytes().writeTo(Channels.newOutputStream(channel));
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
        case TALLY -> stage.run(() -> borrowers.tally(from.host, message.getTally()));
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
        if (lost.host >= 0) {
          stage.run(() -> borrowers.gone(lost.host));
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      stage.say("lost " + context.channel().remoteAddress() + ": " + cause);
      context.close();
    }
  }
}
