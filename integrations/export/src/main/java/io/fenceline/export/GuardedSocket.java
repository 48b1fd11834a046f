package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose permits stay open until their bytes are acknowledged or thrown away.
 *
 * <p>While any is open, SO_LINGER is 0, so closing the socket discards its send queue. That also
 * holds when the kernel closes it, having ended a frozen process at its deadline.
 */
final class GuardedSocket {
  /** With this many tickets open, the socket is drained before another is taken on. */
  private static final int MAX_OPEN_TICKETS = 256;

  private static final long FIRST_POLL_NANOS = 50_000;
  private static final long LAST_POLL_NANOS = 2_000_000;

  private final Guard guard;
  private final EpollSocketChannel channel;
  private final EffectOptions options =
      EffectOptions.sending(EffectOptions.DEFAULT.budget()).withAbort(this::reset);

  // The writer adds to these. The event loop also clears them, as the writer may be stuck
  // elsewhere.
  private final List<Permit> permits = new ArrayList<>();
  private final Set<Ticket> covered = new HashSet<>();
  private @Nullable Refused abort;

  private ChannelFuture lastWrite;

  GuardedSocket(Guard guard, EpollSocketChannel channel) {
    this.guard = guard;
    this.channel = channel;
    lastWrite = channel.newSucceededFuture();
    channel.closeFuture().addListener(_ -> release());
  }

  /** Returns once open permits cover the tickets, and none of them has cause to stop. */
  void cover(List<Ticket> tickets) throws Refused, IOException {
    if (!channel.isWritable()) {
      awaitLastWrite();
    }
    if (isCovered(tickets)) {
      return;
    }
    if (openTickets() + tickets.size() > MAX_OPEN_TICKETS) {
      drain();
    }
    keep(guard.begin(tickets, options), tickets);
    onEventLoop(() -> channel.config().setSoLinger(0).getSoLinger());
  }

  /** Sends without waiting. Data must have been covered. */
  void send(Object message) {
    lastWrite = channel.writeAndFlush(message);
  }

  /** Waits until the peer has acknowledged everything, then closes the permits. */
  void drain() throws Refused, IOException {
    awaitLastWrite();
    if (openTickets() == 0) {
      return;
    }
    long pauseNanos = FIRST_POLL_NANOS;
    while (onEventLoop(() -> SendQueue.bytes(channel.fd().intValue())) > 0) {
      LockSupport.parkNanos(pauseNanos);
      pauseNanos = Math.min(2 * pauseNanos, LAST_POLL_NANOS);
    }
    release();
    onEventLoop(() -> channel.config().setSoLinger(-1).getSoLinger());
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** Closes the connection at once. Starting at the pipeline's head skips TLS's goodbye. */
  void reset() {
    var first = channel.pipeline().firstContext();
    if (first != null && channel.isOpen()) {
      first.close().addListener(_ -> release());
    }
  }

  /** Closes the connection in good order. It must have been drained. */
  void close() {
    channel.close().addListener(_ -> release());
  }

  private synchronized boolean isCovered(List<Ticket> tickets) throws Refused {
    for (Permit permit : permits) {
      permit.check();
    }
    return covered.containsAll(tickets);
  }

  private synchronized int openTickets() {
    return covered.size();
  }

  private synchronized void keep(Permit permit, List<Ticket> tickets) {
    permits.add(permit);
    covered.addAll(tickets);
    if (channel.closeFuture().isDone()) {
      release();
    }
  }

  private synchronized void release() {
    for (Permit permit : permits) {
      abort = abort != null ? abort : permit.abortedBy();
      permit.close();
    }
    permits.clear();
    covered.clear();
  }

  private void awaitLastWrite() throws Refused, IOException {
    if (!lastWrite.awaitUninterruptibly().isSuccess() || !channel.isOpen()) {
      fail(lastWrite.cause());
    }
  }

  private interface SocketCall {
    int call() throws IOException;
  }

  /** Only the event loop closes the descriptor, so there its number cannot be another socket's. */
  private int onEventLoop(SocketCall call) throws Refused, IOException {
    Future<Integer> result = channel.eventLoop().submit(() -> channel.isOpen() ? call.call() : -1);
    if (!result.awaitUninterruptibly().isSuccess() || !channel.isOpen()) {
      fail(result.cause());
    }
    return result.getNow();
  }

  private void fail(@Nullable Throwable cause) throws Refused, IOException {
    reset();
    channel.closeFuture().awaitUninterruptibly();
    synchronized (this) {
      release();
      if (abort != null) {
        throw abort;
      }
    }
    throw new IOException("the reader's connection has ended", cause);
  }
}
