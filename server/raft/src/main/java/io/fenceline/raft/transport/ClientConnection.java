package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Identity;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Hello;
import io.fenceline.raft.transport.pb.Kind;
import io.netty.channel.ChannelHandlerContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The dialling end of one connection. All its answers come from one run of the other node. */
public final class ClientConnection extends Connection {
  private static final int MAX_OPEN_CALLS = 4_096;

  private record Call(ReplyHandler reply, long deadlineNanos) {}

  private final Member to;
  private final int handshakeMillis;
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final AtomicLong lastCall = new AtomicLong();
  private volatile boolean ready;
  private volatile boolean rejected;

  public ClientConnection(
      Member to, Predicate<String> withdrawn, AdaptiveTimeout timeout, int handshakeMillis) {
    super(withdrawn, timeout);
    this.to = to;
    this.handshakeMillis = handshakeMillis;
  }

  @Override
  int handshakeMillis() {
    return handshakeMillis;
  }

  boolean isReady() {
    return ready;
  }

  boolean wasRejected() {
    return rejected;
  }

  /** Any thread may call. The timeout is checked several times a second. */
  public void call(Kind kind, ByteString body, long timeoutMillis, ReplyHandler reply) {
    long id = lastCall.incrementAndGet();
    calls.put(id, new Call(reply, System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis)));
    boolean usable = ready || kind == Kind.KIND_HELLO;
    if (!usable || calls.size() > MAX_OPEN_CALLS || !write(id, kind, body)) {
      execute(() -> fail(id, "the link to " + to + " is down or full"));
    }
  }

  @Override
  public void opened(Identity node) {
    if (!node.name().equals(to.name())) {
      reject("expected " + to.name() + ", but " + node.name() + " answered");
      return;
    }
    call(
        Kind.KIND_HELLO,
        Hello.newBuilder().setVersion(VERSION).setTo(to.toString()).build().toByteString(),
        PeerTimings.LONGEST_HANDSHAKE,
        new ReplyHandler(welcome -> ready = true, reason -> close()));
  }

  @Override
  public void received(Identity node, Frame frame) {
    if (frame.getKind() == Kind.KIND_ANSWER) {
      Call call = calls.remove(frame.getCall());
      if (call != null) {
        call.reply().answer(frame.getBody());
      }
    } else if (ready) {
      fail(frame.getCall(), frame.getBody().toStringUtf8());
    } else {
      reject(frame.getBody().toStringUtf8());
    }
  }

  @Override
  void tick() {
    long nowNanos = System.nanoTime();
    calls.forEach((id, call) -> {
      if (nowNanos - call.deadlineNanos() > 0) {
        fail(id, to + " did not answer in time");
      }
    });
  }

  @Override
  void reject(String reason) {
    rejected = true;
    super.reject(reason);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    super.channelInactive(context);
    ready = false;
    calls.keySet().forEach(id -> fail(id, "the link to " + to + " closed"));
  }

  private void fail(long id, String reason) {
    Call call = calls.remove(id);
    if (call != null) {
      call.reply().fail(reason);
    }
  }
}
