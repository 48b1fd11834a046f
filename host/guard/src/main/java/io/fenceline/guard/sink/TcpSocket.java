package io.fenceline.guard.sink;

import io.fenceline.guard.internal.linux.SystemCalls;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The kernel's side of a TCP connection that some other code owns. It has a descriptor of its own,
 * so the connection does not end in good order until this is closed too.
 */
public final class TcpSocket implements AutoCloseable {
  private static final int SOL_SOCKET = 1;
  private static final int SO_LINGER = 13;
  private static final int SO_COOKIE = 57;
  private static final int SOL_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_INFO_BYTES = 232;
  private static final int TCPI_BYTES_ACKED = 120;
  private static final int TCPI_SND_WND = 228;
  private static final int TCP_CLOSE = 7;
  private static final int RESET_ATTEMPTS = 100;
  private static final byte[] LINGER_ZERO =
      ByteBuffer.allocate(8).order(ByteOrder.nativeOrder()).putInt(1).array();

  /**
   * By the kernel's id of the socket, since two of these may stand for one connection. It is roomy,
   * so that one socket seldom waits for another's system calls.
   */
  private static final Map<Long, SavedLinger> SAVED = new ConcurrentHashMap<>(1 << 12);

  /**
   * Where each connection was last found, by a hash of its addresses. It spares a server's later
   * requests a search of all descriptors. A hint is always verified, so races do no harm.
   */
  private static final int[] HINTS = new int[1 << 14];

  private static final class SavedLinger {
    final byte[] value = new byte[8];
    int users;
  }

  private final long cookie;
  private int descriptor;
  private boolean discarding;

  private TcpSocket(int descriptor, long cookie) {
    this.descriptor = descriptor;
    this.cookie = cookie;
  }

  /** Whether the descriptor is that of a TCP socket. */
  public static boolean isTcp(int descriptor) {
    return SystemCalls.option(descriptor, SOL_TCP, TCP_INFO, 1) != null;
  }

  /** Copies a descriptor, which its owner must not close during the call. */
  public static TcpSocket of(int descriptor) throws IOException {
    int copy = SystemCalls.duplicate(descriptor);
    ByteBuffer cookie = SystemCalls.option(copy, SOL_SOCKET, SO_COOKIE, 8);
    boolean isTcp = isTcp(copy);
    if (cookie == null || !isTcp) {
      SystemCalls.close(copy);
      throw new IOException(
          isTcp
              ? "this kernel, like gVisor's, does not let the guard follow a socket's send queue. Send from a receiver-enforced effect, or run on Linux itself"
              : "descriptor " + descriptor + " is not a TCP socket");
    }
    return new TcpSocket(copy, cookie.getLong(0));
  }

  /** Looks through this process's descriptors for the connection between those two addresses. */
  public static TcpSocket find(SocketAddress local, SocketAddress remote) throws IOException {
    int hint = Objects.hash(local, remote) & (HINTS.length - 1);
    TcpSocket socket = copyIfConnects(HINTS[hint], local, remote);
    String[] names = socket == null ? new File("/proc/self/fd").list() : null;
    for (int i = names == null ? -1 : names.length - 1;
        names != null && socket == null && i >= 0;
        i--) {
      HINTS[hint] = Integer.parseInt(names[i]);
      socket = copyIfConnects(Integer.parseInt(names[i]), local, remote);
    }
    if (socket == null) {
      throw new IOException("this process has no TCP connection from " + local + " to " + remote);
    }
    return socket;
  }

  private static @Nullable TcpSocket copyIfConnects(
      int descriptor, SocketAddress local, SocketAddress remote) throws IOException {
    if (!connects(descriptor, local, remote)) {
      return null;
    }
    TcpSocket socket = of(descriptor);
    // The number may have been closed and used again since the first look.
    if (connects(socket.descriptor(), local, remote)) {
      return socket;
    }
    socket.close();
    return null;
  }

  private static boolean connects(int descriptor, SocketAddress local, SocketAddress remote)
      throws IOException {
    return remote.equals(SystemCalls.address(descriptor, true))
        && local.equals(SystemCalls.address(descriptor, false))
        && isTcp(descriptor);
  }

  /** The number of its own descriptor, or -1 once it is closed. */
  public synchronized int descriptor() {
    return descriptor;
  }

  /** The bytes that can still land: unsent, or sent and not acknowledged. */
  public synchronized int unsentBytes() throws IOException {
    int bytes = unacknowledgedBytes();
    return bytes > 0 && hasEnded() ? 0 : bytes;
  }

  /** A connection that was reset has dropped its queue, but goes on counting it here. */
  synchronized int unacknowledgedBytes() throws IOException {
    int bytes = SystemCalls.sendQueue(descriptor);
    if (bytes < 0) {
      throw new IOException("the kernel would not give the socket's send queue");
    }
    return bytes;
  }

  /** The other end's address, for messages. */
  synchronized String peer() {
    try {
      return Objects.toString(SystemCalls.address(descriptor, true), "a peer");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** How many unacknowledged bytes the peer has said it has room for. Always 0 before Linux 5.4. */
  public synchronized long peerWindow() throws IOException {
    return Integer.toUnsignedLong(info().getInt(TCPI_SND_WND));
  }

  /** Another handle on the same connection. */
  public synchronized TcpSocket copy() throws IOException {
    return of(descriptor);
  }

  /** Whether the connection is over, by a reset or in good order. */
  public synchronized boolean hasEnded() throws IOException {
    return info().get(0) == TCP_CLOSE;
  }

  /** Two readings of the kernel's, in this order. */
  record Queue(int unacknowledged, long acknowledged, boolean hasEnded) {
    /** Where the bytes written so far end. An acknowledgement between the two makes it later. */
    long endOffset() {
      return unacknowledged + acknowledged;
    }
  }

  synchronized Queue queue() throws IOException {
    int unacknowledged = unacknowledgedBytes();
    ByteBuffer info = info();
    return new Queue(unacknowledged, info.getLong(TCPI_BYTES_ACKED), info.get(0) == TCP_CLOSE);
  }

  /** Where the bytes written so far end. An acknowledgement during the call makes it earlier. */
  synchronized long leastEndOffset() throws IOException {
    return acknowledgedBytes() + unacknowledgedBytes();
  }

  /** How many bytes the peer has acknowledged so far. */
  synchronized long acknowledgedBytes() throws IOException {
    return info().getLong(TCPI_BYTES_ACKED);
  }

  private ByteBuffer info() throws IOException {
    ByteBuffer info = SystemCalls.option(descriptor, SOL_TCP, TCP_INFO, TCP_INFO_BYTES);
    if (info == null) {
      throw new IOException("the kernel would not give the socket's state");
    }
    return info;
  }

  /** While this is on, the kernel drops the send queue if the process dies. It sets SO_LINGER 0. */
  public synchronized void discardOnExit(boolean on) throws IOException {
    if (on == discarding) {
      return;
    }
    try {
      SAVED.compute(cookie, (unused, saved) -> count(saved == null ? saveLinger() : saved, on));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    discarding = on;
  }

  private SavedLinger saveLinger() {
    ByteBuffer before = SystemCalls.option(descriptor, SOL_SOCKET, SO_LINGER, 8);
    if (before == null || !SystemCalls.setOption(descriptor, SOL_SOCKET, SO_LINGER, LINGER_ZERO)) {
      throw new UncheckedIOException(new IOException("cannot set SO_LINGER"));
    }
    SavedLinger saved = new SavedLinger();
    before.get(saved.value);
    return saved;
  }

  /** The last user puts the option back, and gets null. */
  private @Nullable SavedLinger count(SavedLinger saved, boolean joins) {
    saved.users += joins ? 1 : -1;
    if (saved.users > 0) {
      return saved;
    }
    SystemCalls.setOption(descriptor, SOL_SOCKET, SO_LINGER, saved.value);
    return null;
  }

  /** Drops the send queue and resets the connection, whoever else has it open. */
  public synchronized void reset() throws IOException {
    for (int i = 0; i < RESET_ATTEMPTS; i++) {
      if (SystemCalls.disconnect(descriptor)) {
        return;
      }
      // Some kernels refuse while a thread is blocked on the socket. This wakes it.
      SystemCalls.shutDown(descriptor);
      LockSupport.parkNanos(1_000_000);
    }
    throw new IOException("the kernel would not reset the connection");
  }

  /** Gives up this descriptor, and leaves the connection to its owner. */
  @Override
  public synchronized void close() throws IOException {
    if (descriptor >= 0) {
      discardOnExit(false);
      SystemCalls.close(descriptor);
      descriptor = -1;
    }
  }
}
