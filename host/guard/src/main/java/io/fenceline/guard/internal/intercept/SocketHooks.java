package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.Origin;
import io.fenceline.guard.sink.SocketSink;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts an effect's writes to the JDK's TCP sockets through a {@link SocketSink}. */
public final class SocketHooks {
  /** Connections that a client's own threads write to, each for one sender at a time. */
  private static final WeakIdentityMap<Sender> SERVING = new WeakIdentityMap<>();

  /** What the entry hook of this thread's read or write leaves for the exit hook. */
  private static final ThreadLocal<Permit.@Nullable Scope> CALL = new ThreadLocal<>();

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

  static void writing(@Nullable Object socket) throws IOException {
    if (socket == null) {
      return;
    }
    Sender sender = SERVING.get(socket);
    if (sender != null) {
      CALL.set(actFor(sender.permit(), socket));
      return;
    }
    EffectIo io = EffectIo.current();
    List<Buffers> passengers = holders(socket);
    Permit.Scope writing;
    try {
      writing = io == null && passengers.isEmpty() ? null : cover(socket, io, passengers);
    } catch (IOException failure) {
      FailedWrites.inSocket(socket, failure);
      throw failure;
    }
    if (writing != null) {
      // The guard's interrupt would close a channel that others share. A reset ends this write.
      OpenEffect.deferInterrupts(true);
      CALL.set(() -> {
        OpenEffect.deferInterrupts(false);
        writing.close();
      });
    }
  }

  /** Those who have bytes in the buffers above the socket, which any write may take along. */
  private static List<Buffers> holders(Object socket) {
    FileDescriptor descriptor =
        SharedOutput.anyExists() || HeldWrite.isUnderWay() ? Descriptors.beneath(socket) : null;
    if (descriptor == null) {
      return List.of();
    }
    SharedOutput output = SharedOutput.find(descriptor);
    List<Buffers> shared = output == null ? List.of() : output.holders();
    List<Buffers> own = HeldWrite.buffersWithSideWaysTo(descriptor);
    return own.isEmpty()
        ? shared
        : Stream.concat(shared.stream(), own.stream()).distinct().toList();
  }

  /** Whether the hooks hold writes to the socket for this thread's effect, even in a sink. */
  public static boolean followsBuffersOf(Socket socket) {
    EffectIo io = EffectIo.existing();
    return io != null && holders(socket).contains(io.buffers);
  }

  /** A direct effect's request is held here. The gate decides on any other's. */
  private static Permit.Scope actFor(@Nullable Permit sender, Object socket) throws IOException {
    Permit.Scope held = null;
    if (sender instanceof OpenEffect effect && effect.isDirect()) {
      try (Permit.Scope working = new Origin(effect).enter();
          Permit.Scope own = Permit.outside()) {
        held = holdQueue(socket, effect.guard(), effect.tickets());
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
  static Permit.@Nullable Scope holdQueue(Object socket, Guard guard, List<Ticket> tickets)
      throws Refused, IOException {
    HeldSocket held = HeldSocket.enter(socket);
    if (held == null) {
      return null;
    }
    List<Permit.Scope> writings = new ArrayList<>(1);
    Permit.Scope all = held.leavingAfter(writings);
    try {
      writings.add(held.sink.writing(guard, tickets));
      return all;
    } catch (Refused refused) {
      held.sink.requireUnreset(tickets);
      throw refused;
    } finally {
      if (writings.isEmpty()) {
        all.close();
      }
    }
  }

  private static Permit.@Nullable Scope cover(
      Object socket, @Nullable EffectIo io, List<Buffers> passengers) throws IOException {
    HeldSocket held = HeldSocket.enter(socket);
    if (held == null) {
      if (io != null) {
        UnreadBytes.expectBeneath(socket, io.effect);
      }
      return null;
    }
    List<Permit.Scope> writings = new ArrayList<>(1);
    Permit.Scope all = held.leavingAfter(writings);
    try (Permit.Scope own = Permit.outside()) {
      if (io != null) {
        stopIfIgnoring(io, socket, held);
        writings.add(io.cover(held.sink));
      }
      for (Buffers passenger : passengers) {
        if (!passenger.owner.equals(io)) {
          writings.add(passenger.owner.cover(held.sink));
        }
      }
      return all;
    } catch (IOException | RuntimeException e) {
      all.close();
      throw e;
    }
  }

  private static void stopIfIgnoring(EffectIo io, Object socket, HeldSocket held)
      throws IOException {
    long graceNanos = io.effect.graceNanos();
    if (!EffectIo.ignoresAbort(io.effect, graceNanos) || Outputs.isFree(socket)) {
      return;
    }
    // One of the JDK's buffers has let these bytes in, and refuses the next. Others may share it.
    if (io.effect.remaining().toNanos() <= graceNanos || !FileHooks.isBeneathBuffer()) {
      // A buffer above the socket would keep these bytes, and send them later.
      held.sink.reset(io.effect);
      throw io.refusal();
    }
  }

  static void returned(@Nullable Object result) {
    Permit.Scope call = CALL.get();
    if (call != null) {
      CALL.set(null);
      call.close();
    }
  }

  /** No interrupt ends a read. Just before the kill, the connection is given up instead. */
  static void reading(@Nullable Object socket) throws IOException {
    RefusedRequest.requireSent(socket);
    EffectIo io = EffectIo.current();
    if (io != null && socket != null) {
      BlockedRead read = new BlockedRead(io.effect, socket);
      io.effect.setLastResort(read);
      CALL.set(read);
    }
  }

  private static final class BlockedRead implements Runnable, Permit.Scope {
    private final OpenEffect effect;
    private @Nullable Object socket;

    BlockedRead(OpenEffect effect, Object socket) {
      this.effect = effect;
      this.socket = socket;
    }

    @Override
    public synchronized void run() {
      if (socket == null) {
        return;
      }
      // The peer may still act on the request that it has not answered.
      effect.outcomeUnknown();
      try {
        HeldSocket held = HeldSocket.enter(socket);
        if (held != null) {
          try (Permit.Scope entered = held::leave) {
            held.sink.reset(effect);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public synchronized void close() {
      socket = null;
      effect.setLastResort(null);
    }
  }
}
