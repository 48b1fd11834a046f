package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.SocketSink;
import io.fenceline.guard.sink.TcpSocket;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection of the server, whose data goes through a {@link SocketSink}. */
final class GuardedSocket {
  /** For a response's head, a chunk's framing and TLS's. */
  private static final int OVERHEAD_BYTES = 1_024;

  /**
   * Linux rounds its window up, so after each small write a full reader seems to have room still.
   */
  private static final int LEAST_ROOM_BYTES = 16 * 1024;

  private static final long FIRST_POLL_NANOS = 50_000;
  private static final long LAST_POLL_NANOS = 5_000_000;

  /** After this long, a reader's window is taken to have shrunk for good. */
  private static final long WINDOW_TIMEOUT_NANOS = 20_000_000_000L;

  private final Guard guard;
  private final EpollSocketChannel channel;
  private final TcpSocket socket;
  private final SocketSink sink;
  private ChannelFuture lastWrite;
  private long widestWindow;
  private volatile boolean broken;
  private volatile boolean hasSent;

  /** Set while only the connection's end will tell the reader that it has the whole body. */
  private volatile @Nullable TcpSocket undelimited;

  /** Only on the event loop, where the descriptor cannot have been closed. */
  GuardedSocket(Guard guard, EpollSocketChannel channel) throws IOException {
    this.guard = guard;
    this.channel = channel;
    socket = TcpSocket.of(channel.fd().intValue());
    sink = new SocketSink(socket);
    lastWrite = channel.newSucceededFuture();
    channel.closeFuture().addListener(closed -> release());
  }

  /**
   * Checks the tickets, and makes the messages. Off the event loop, it returns once the kernel has
   * them.
   */
  void send(List<Ticket> tickets, Supplier<List<Object>> messages) throws Refused, IOException {
    requireOpen();
    Permit.Scope writing = sink.writing(guard, tickets);
    hasSent = true;
    try {
      messages.get().forEach(message -> lastWrite = channel.write(message));
      channel.flush();
      if (!isOnLoop()) {
        awaitLastWrite();
      }
    } finally {
      if (isOnLoop() && !lastWrite.isDone()) {
        lastWrite.addListener(done -> writing.close());
      } else {
        writing.close();
      }
    }
  }

  /** Whether a send would wait neither for the host's watchdog nor for the reader. */
  boolean sendsAtOnce() {
    return hasSent && isOpen() && sink.isDrained();
  }

  private boolean isOnLoop() {
    return channel.eventLoop().inEventLoop();
  }

  /** Sends what no grant covers, without waiting. */
  void sendUnguarded(Object message) {
    lastWrite = channel.writeAndFlush(message);
  }

  /**
   * Waits until the reader has room for that many bytes, and returns how many it has room for.
   * Bytes within its window do not stay in the send queue, so their revoke need not reset the
   * connection.
   */
  long awaitRoom(int bytes) throws Refused, IOException {
    long sinceNanos = System.nanoTime();
    for (long pause = FIRST_POLL_NANOS; ; pause = Math.min(2 * pause, LAST_POLL_NANOS)) {
      requireOpen();
      int queued = socket.unsentBytes();
      long window = socket.peerWindow();
      widestWindow = Math.max(widestWindow, window);
      long room = window - queued - window / 64 - OVERHEAD_BYTES;
      if (widestWindow == 0) {
        // Linux tells the window from 5.4 on.
        return Long.MAX_VALUE;
      } else if (room >= Math.max(bytes, Math.min(LEAST_ROOM_BYTES, widestWindow / 4))) {
        return room;
      } else if (queued == 0 && System.nanoTime() - sinceNanos > WINDOW_TIMEOUT_NANOS) {
        widestWindow = Math.max(window, 1);
        return bytes;
      } else if (queued == 0 && bytes + OVERHEAD_BYTES > widestWindow / 4) {
        // A reader announces room only in large steps, so it may never announce this much.
        return bytes;
      }
      Permit current = Permit.current();
      if (current != null && !current.tickets().isEmpty()) {
        current.check();
      }
      LockSupport.parkNanos(pause);
    }
  }

  /** From now until {@link #close}, whatever ends the connection resets it, even a crash. */
  void resetUnlessClosed() throws IOException {
    if (undelimited != null) {
      return;
    }
    TcpSocket own = socket.copy();
    undelimited = own;
    own.discardOnExit(true);
    if (!channel.isOpen()) {
      own.close();
    }
  }

  /**
   * Waits until the peer has acknowledged all guarded bytes. The event loop leaves that to the
   * sink.
   */
  void drain() throws Refused, IOException {
    if (!isOnLoop()) {
      awaitLastWrite();
      sink.drain();
    }
  }

  Permit.Scope onEnd(Runnable step) {
    ChannelFutureListener listener = closed -> step.run();
    channel.closeFuture().addListener(listener);
    return () -> channel.closeFuture().removeListener(listener);
  }

  boolean isOpen() {
    return !broken && channel.isOpen();
  }

  /** Discards the send queue and ends the connection at once, without a TLS close_notify. */
  void reset() {
    broken = true;
    var first = channel.pipeline().firstContext();
    if (first != null && channel.isOpen()) {
      var unused = first.close();
    }
  }

  /** Closes the connection in good order. It must have been drained. */
  void close() {
    unchecked(this::closeUndelimited);
    var unused = channel.close();
  }

  private void release() {
    unchecked(() -> {
      try (sink) {
        if (broken || undelimited != null || !sink.isDrained()) {
          socket.reset();
        }
        closeUndelimited();
      }
    });
  }

  private void closeUndelimited() throws IOException {
    TcpSocket own = undelimited;
    undelimited = null;
    if (own != null) {
      own.close();
    }
  }

  private void awaitLastWrite() throws Refused, IOException {
    if (!lastWrite.awaitUninterruptibly().isSuccess()) {
      reset();
      requireOpen();
    }
  }

  private void requireOpen() throws Refused, IOException {
    Refused abort = sink.abortedBy();
    if (abort != null) {
      throw abort;
    }
    if (!isOpen()) {
      throw new IOException("the reader's connection has ended", lastWrite.cause());
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private static void unchecked(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
