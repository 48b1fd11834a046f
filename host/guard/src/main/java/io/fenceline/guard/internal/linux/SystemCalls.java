package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The calls that sinks make on sockets and processes, in plain Java types. */
public final class SystemCalls {
  private static final int AF_UNIX = 1;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int RLIMIT_LOCKS = 10;
  private static final int SIOCOUTQ = 0x5411;
  private static final int FIONREAD = 0x541b;
  private static final int SHUT_RDWR = 2;
  private static final int SIGKILL = 9;
  private static final int SOCKADDR_BYTES = 128;
  private static final int MAX_VALUE_BYTES = 256;

  /** A value and its length. A guarded write makes several calls, too many to allocate for each. */
  private static final ThreadLocal<NativeBuffer> SOCKET_BUFFER =
      ThreadLocal.withInitial(() -> new NativeBuffer(MAX_VALUE_BYTES + Integer.BYTES));

  static final NativeBuffer NO_ADDRESS = new NativeBuffer(SOCKADDR_BYTES);

  private SystemCalls() {}

  public static int duplicate(int descriptor) throws IOException {
    long copy = Linux.FCNTL.call(descriptor, F_DUPFD_CLOEXEC, 3, 0);
    return Descriptor.from(copy, "copy a socket's descriptor").number();
  }

  /** A copy of another process's descriptor, or -1 if this one may not trace that process. */
  public static int copyFrom(long pid, int descriptor) {
    long process = Linux.PIDFD_OPEN.call(pid, 0, 0, 0);
    if (process < 0) {
      return -1;
    }
    long copy = Linux.PIDFD_GETFD.call(process, descriptor, 0, 0);
    close((int) process);
    return (int) copy;
  }

  public static void close(int descriptor) {
    Linux.CLOSE.call(descriptor, 0, 0, 0);
  }

  /** The read end and the write end of a new pipe, which no child inherits. */
  public static int[] pipe() throws IOException {
    try (NativeBuffer ends = new NativeBuffer(8)) {
      Descriptor.from(Linux.PIPE2.call(ends.address(), Descriptor.O_CLOEXEC, 0, 0), "make a pipe");
      return new int[] {ends.bytes.getInt(0), ends.bytes.getInt(4)};
    }
  }

  /** The group that a process is in, or -1 if there is no such process. */
  public static long groupOf(long pid) {
    return Linux.GETPGID.call(pid, 0, 0, 0);
  }

  /** Whether there is such a process, or group if it is negative, that this one may signal. */
  public static boolean canSignal(long pid) {
    return Linux.KILL.call(pid, 0, 0, 0) == 0;
  }

  /** Sends SIGKILL to a process, or to the group of that number if it is negative. */
  public static void kill(long pid) {
    Linux.KILL.call(pid, SIGKILL, 0, 0);
  }

  /** The session that a process is in, or -1 if there is no such process. */
  public static long sessionOf(long pid) {
    return Linux.GETSID.call(pid, 0, 0, 0);
  }

  /** A process's soft {@code RLIMIT_LOCKS}, or -1 if it has none or may not be asked. */
  public static long fileLockLimit(long pid) {
    NativeBuffer limits = SOCKET_BUFFER.get();
    long result = Linux.PRLIMIT64.call(pid, RLIMIT_LOCKS, 0, limits.address());
    return result == 0 ? limits.bytes.getLong(0) : -1;
  }

  /** The bytes that a socket has not sent or has had no acknowledgement of, or -1. */
  public static int sendQueue(int socket) {
    return count(socket, SIOCOUTQ);
  }

  /** The bytes that wait in a pipe, or -1. */
  static int unreadInPipe(int pipe) {
    return count(pipe, FIONREAD);
  }

  private static int count(int descriptor, int request) {
    NativeBuffer count = SOCKET_BUFFER.get();
    return Linux.IOCTL.call(descriptor, request, count.address(), 0) == 0
        ? count.bytes.getInt(0)
        : -1;
  }

  /** A socket option of up to that many bytes, or null if this descriptor has none such. */
  public static @Nullable ByteBuffer option(int socket, int level, int name, int bytes) {
    return filled(bytes, (at, length) -> Linux.GETSOCKOPT.call(socket, level, name, at, length));
  }

  public static boolean setOption(int socket, int level, int name, byte[] value) {
    NativeBuffer copy = SOCKET_BUFFER.get();
    copy.bytes.put(0, value);
    return Linux.SETSOCKOPT.call(socket, level, name, copy.address(), value.length) == 0;
  }

  /** The internet or Unix address of a socket's own end or of its peer's, or null. */
  public static @Nullable SocketAddress address(int socket, boolean peer) throws IOException {
    Linux call = peer ? Linux.GETPEERNAME : Linux.GETSOCKNAME;
    ByteBuffer sockaddr = filled(SOCKADDR_BYTES, (at, length) -> call.call(socket, at, length, 0));
    int family = sockaddr == null ? 0 : sockaddr.getShort(0);
    if (sockaddr != null && family == AF_UNIX) {
      String padded = StandardCharsets.UTF_8.decode(sockaddr.position(2)).toString();
      String path = padded.substring(0, padded.indexOf(0));
      return path.isEmpty() ? null : UnixDomainSocketAddress.of(path);
    }
    if (sockaddr == null || (family != AF_INET && family != AF_INET6)) {
      return null;
    }
    byte[] host = new byte[family == AF_INET ? 4 : 16];
    sockaddr.get(family == AF_INET ? 4 : 8, host);
    int port = Short.toUnsignedInt(sockaddr.order(ByteOrder.BIG_ENDIAN).getShort(2));
    return new InetSocketAddress(InetAddress.getByAddress(host), port);
  }

  /** Connects to {@code AF_UNSPEC}, which makes TCP drop its queues and send a reset. */
  public static boolean disconnect(int socket) {
    return Linux.CONNECT.call(socket, NO_ADDRESS.address(), SOCKADDR_BYTES, 0) == 0;
  }

  public static void shutDown(int socket) {
    Linux.SHUTDOWN.call(socket, SHUT_RDWR, 0, 0);
  }

  private interface Filler {
    long call(long valueAddress, long lengthAddress);
  }

  private static @Nullable ByteBuffer filled(int bytes, Filler filler) {
    NativeBuffer buffer = SOCKET_BUFFER.get();
    buffer.bytes.putInt(MAX_VALUE_BYTES, bytes);
    if (filler.call(buffer.address(), buffer.address() + MAX_VALUE_BYTES) != 0) {
      return null;
    }
    // What the kernel did not fill in reads as zeroes.
    byte[] value = new byte[bytes];
    buffer.bytes.get(0, value, 0, Math.min(bytes, buffer.bytes.getInt(MAX_VALUE_BYTES)));
    return ByteBuffer.wrap(value).order(ByteOrder.nativeOrder());
  }
}
