package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.linux.Daemons;
import io.fenceline.guard.sink.SocketSink;
import io.fenceline.guard.sink.TcpSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Puts an effect's writes to the JDK's TCP sockets through a {@link SocketSink}. */
final class SocketHooks {
  /** A sink delays the orderly end of its connection, so an idle one is soon closed. */
  private static final long IDLE_NANOS = 5_000_000;

  private static final Map<Object, Held> HELD = new ConcurrentHashMap<>();

  /** Connections that a client's own threads write to, each for one sender at a time. */
  private static final WeakIdentityMap<Sender> SERVING = new WeakIdentityMap<>();

  /** The write that this thread is making to one of those. */
  private static final ThreadLocal<Permit.@Nullable Scope> SERVED = new ThreadLocal<>();

  private SocketHooks() {}

  /**
   * On whose behalf a client's own threads write.
   *
   * @param permit null if the request was made in an exempt scope
   */
  record Sender(@Nullable Permit permit) {}

  /** Puts all further writes to the socket under that sender's tickets, or under none. */
  static void serve(Object socket, @Nullable Sender sender) {
    if (sender == null) {
      SERVING.remove(socket);
    } else {
      SERVING.put(socket, sender);
    }
  }

  /** A sink that the effects which write to one socket share. */
  private static final class Held {
    final Object owner;
    final SocketSink sink;
    private int writers;
    private boolean closed;

    Held(Object owner, SocketSink sink) {
      this.owner = owner;
      this.sink = sink;
    }

    synchronized boolean enter() {
      writers++;
      return !closed;
    }

    synchronized void leave() {
      writers--;
    }

    Permit.Scope leavingAfter(Permit.Scope writing) {
      return () -> {
        writing.close();
        leave();
      };
    }

    synchronized void closeIfIdle() {
      if (writers > 0 || !sink.isDrained()) {
        Daemons.schedule(this::closeIfIdle, IDLE_NANOS);
        return;
      }
      closed = true;
      HELD.remove(owner, this);
      try {
        sink.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static @Nullable Object writing(@Nullable Object socket, @Nullable Object descriptor)
      throws IOException {
    if (socket == null || !(descriptor instanceof Integer number)) {
      return null;
    }
    Sender sender = SERVING.get(socket);
    if (sender != null) {
      SERVED.set(actFor(sender.permit(), socket, number));
      return null;
    }
    EffectIo io = EffectIo.current();
    if (io != null) {
      try (Permit.Scope own = Permit.outside()) {
        Held held = hold(socket, number);
        if (held != null) {
          cover(io, held, number);
        }
      }
    }
    return null;
  }

  /** A direct effect's request is held here. The gate decides on any other's. */
  private static Permit.Scope actFor(@Nullable Permit sender, Object socket, int descriptor)
      throws IOException {
    Permit.Scope held = null;
    if (sender instanceof OpenEffect effect && effect.isDirect()) {
      try (Permit.Scope own = Permit.outside()) {
        held = holdQueue(socket, descriptor, effect.guard(), effect.tickets());
      } catch (Refused | IllegalStateException noPermit) {
        throw new IOException(noPermit.getMessage(), noPermit);
      }
    }
    Permit.Scope outside = Permit.outside();
    Permit.Scope inner = held == null && sender != null ? sender.makeCurrent() : held;
    return () -> {
      try (outside) {
        if (inner != null) {
          inner.close();
        }
      }
    };
  }

  /** Keeps a permit open until the peer has what is written in the scope. Null unless it is TCP. */
  static Permit.@Nullable Scope holdQueue(
      Object socket, int descriptor, Guard guard, List<Ticket> tickets)
      throws Refused, IOException {
    Held held = hold(socket, descriptor);
    Permit.Scope writing = null;
    try {
      writing = held == null ? null : held.leavingAfter(held.sink.writing(guard, tickets));
      return writing;
    } finally {
      if (held != null && writing == null) {
        held.leave();
      }
    }
  }

  /** Null for a socket with no send queue of its own, or one that is closed. */
  private static @Nullable Held hold(Object socket, int descriptor) throws IOException {
    Held held = HELD.get(socket);
    while (held == null || !held.enter()) {
      if (!TcpSocket.isTcp(descriptor)) {
        return null;
      }
      Held made = new Held(socket, new SocketSink(TcpSocket.of(descriptor)));
      Held raced = HELD.putIfAbsent(socket, made);
      held = raced == null ? made : raced;
      Daemons.schedule(made::closeIfIdle, IDLE_NANOS);
    }
    return held;
  }

  private static void cover(EffectIo io, Held held, int descriptor) throws IOException {
    OpenEffect effect = io.effect;
    Permit.Scope writing = null;
    try {
      if (EffectIo.ignoresAbort(effect, effect.graceNanos())
          && !io.isEnding()
          && !Outputs.isFree(held.owner)) {
        // A buffer above the socket would keep these bytes, and send them later.
        reset(descriptor);
        throw io.refusal();
      }
      try {
        writing = held.sink.writing(effect.guard(), effect.tickets());
      } catch (Refused | IllegalStateException noNewPermit) {
        // The effect's own is still open, and an aborted effect may have a ROLLBACK to send.
        writing = held.sink.writingUnder(effect);
        io.borrowers.add(held.sink);
      }
      io.socketCall = held.leavingAfter(writing);
    } finally {
      if (writing == null) {
        held.leave();
      }
    }
  }

  static void returned(@Nullable Object result) {
    Permit.Scope served = SERVED.get();
    if (served != null) {
      SERVED.remove();
      served.close();
      return;
    }
    EffectIo io = EffectIo.existing();
    if (io != null && io.socketCall != null) {
      Permit.Scope call = io.socketCall;
      io.socketCall = null;
      call.close();
    }
  }

  /** No interrupt ends a read. Just before the kill, the connection is given up instead. */
  static @Nullable Object reading(@Nullable Object socket, @Nullable Object descriptor) {
    EffectIo io = EffectIo.current();
    if (io != null && descriptor instanceof Integer number) {
      BlockedRead read = new BlockedRead(io.effect, number);
      io.effect.setLastResort(read);
      io.socketCall = read;
    }
    return null;
  }

  private static void reset(int descriptor) throws IOException {
    try (TcpSocket socket = TcpSocket.of(descriptor)) {
      socket.reset();
    }
  }

  private static final class BlockedRead implements Runnable, Permit.Scope {
    private final OpenEffect effect;
    private int descriptor;

    BlockedRead(OpenEffect effect, int descriptor) {
      this.effect = effect;
      this.descriptor = descriptor;
    }

    @Override
    public synchronized void run() {
      try {
        if (descriptor >= 0) {
          // The peer may still act on the request that it has not answered.
          effect.outcomeUnknown();
          reset(descriptor);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public synchronized void close() {
      descriptor = -1;
      effect.setLastResort(null);
    }
  }
}
