package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.fenceline.base.Addresses;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Identity;
import io.fenceline.protocol.Tls;
import io.fenceline.raft.RaftOptions;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Hello;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.Piece;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Listens for the other log nodes, and hands their calls on. */
public final class PeerServer implements AutoCloseable {
  /** One for each lane from each of four other nodes. They start only when needed. */
  private static final int THREADS = 16;

  /** A call or message from a log node. Any thread may answer it, once. */
  public record Call(String from, Frame frame, Connection connection) {
    public void answer(MessageLite answer) {
      connection.write(frame.getCall(), Kind.KIND_ANSWER, answer.toByteString());
    }

    public void refuse(String reason) {
      connection.write(frame.getCall(), Kind.KIND_REFUSAL, ByteString.copyFromUtf8(reason));
    }
  }

  /** Runs on a network thread. */
  public interface Handler {
    void handle(Call call) throws InvalidProtocolBufferException;
  }

  private record ConnectionName(String node, long drawn) {}

  private final Map<ConnectionName, ServerConnection> greeted = new ConcurrentHashMap<>();
  private final EventLoopGroup threads;
  private final Channel listener;
  private final Sightings sightings;

  public PeerServer(
      RaftOptions options,
      Member self,
      AdaptiveTimeout timeout,
      Sightings sightings,
      Handler handler)
      throws IOException {
    this.sightings = sightings;
    var address = Addresses.resolve(options.bindAddress());
    threads = LendingLoop.group("raft-from", THREADS);
    ChannelFuture bound =
        LendingLoop.server(threads)
            .childHandler(
                Framing.pipeline(
                    Tls.server(options.credential()),
                    Frame.getDefaultInstance(),
                    Connection.MAX_FRAME_BYTES,
                    () -> new ServerConnection(self, options.withdrawn(), timeout, handler)))
            .bind(address)
            .awaitUninterruptibly();
    listener = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for log nodes on %s: %s"
              .formatted(options.bindAddress(), bound.cause().getMessage()),
          bound.cause());
    }
  }

  @Override
  public void close() {
    if (listener.isOpen()) {
      listener.close().awaitUninterruptibly(1, SECONDS);
    }
    threads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(2, SECONDS);
  }

  /** The answering end of one connection. */
  private final class ServerConnection extends Connection {
    private final Member self;
    private final Handler handler;
    private final PieceJoiner joiner = new PieceJoiner();
    private @Nullable ConnectionName name;

    ServerConnection(
        Member self, Predicate<String> withdrawn, AdaptiveTimeout timeout, Handler handler) {
      super(withdrawn, timeout);
      this.self = self;
      this.handler = handler;
    }

    @Override
    int handshakeMillis() {
      return PeerTimings.LONGEST_HANDSHAKE;
    }

    @Override
    void opened(Identity node) {}

    @Override
    void received(Identity node, Frame frame) throws IOException {
      Call call = new Call(node.name(), frame, this);
      if (name != null && frame.getKind() == Kind.KIND_PIECE) {
        join(call);
      } else if (name != null) {
        handler.handle(call);
      } else if (frame.getKind() == Kind.KIND_HELLO) {
        greet(call, Hello.parseFrom(frame.getBody()));
      } else {
        reject(node.name() + " did not say hello");
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      super.channelInactive(context);
      if (name != null) {
        greeted.remove(name, this);
      }
    }

    private void join(Call call) throws IOException {
      Piece piece = Piece.parseFrom(call.frame().getBody());
      ConnectionName owner = new ConnectionName(call.from(), piece.getConnection());
      ServerConnection other = greeted.get(owner);
      if (owner.equals(name)) {
        for (Frame whole : joiner.add(piece)) {
          handler.handle(new Call(call.from(), FrameCompression.inflate(whole), this));
        }
      } else if (other != null) {
        other.receiveLater(call.frame());
        call.answer(Piece.getDefaultInstance());
      } else {
        call.refuse("that connection has closed");
      }
    }

    private void greet(Call call, Hello hello) {
      if (hello.getVersion() != VERSION) {
        call.refuse(
            "%s speaks version %d of the log link, not version %d"
                .formatted(self.name(), VERSION, hello.getVersion()));
      } else if (!hello.getTo().equals(self.toString())) {
        call.refuse(
            "this is %s, not %s: a member keeps the address that it joined with"
                .formatted(self, hello.getTo()));
      } else if (!sightings.admits(call.from(), hello.getSeen())) {
        call.refuse(self.name() + " may have been resumed from an old image");
      } else {
        name = new ConnectionName(call.from(), hello.getConnection());
        greeted.put(name, this);
        Hello.Builder welcome = Hello.newBuilder().setTakesPieces(hello.getConnection() != 0);
        if (hello.hasSeen()) {
          welcome.setSeen(sightings.of(call.from()));
        }
        call.answer(welcome.build());
      }
    }
  }
}
