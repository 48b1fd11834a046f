package io.fenceline.guard.host;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** The calls that sinks make on sockets and processes, in plain Java types. */
public final class SystemCalls {
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int SIOCOUTQ = 0x5411;
  private static final int SHUT_RDWR = 2;
  private static final int SIGKILL = 9;
  private static final int SOCKADDR_BYTES = 128;

  private SystemCalls() {}

  public static int duplicate(int descriptor) throws IOException {
    long copy = Linux.FCNTL.call(descriptor, F_DUPFD_CLOEXEC, 3, 0);
    return Descriptor.from(copy, "copy a socket's descriptor").number();
  }

  public static void close(int descriptor) {
    Linux.CLOSE.call(descriptor, 0, 0, 0);
  }

  /** The read end and the write end of a new pipe, which no child inherits. */
  public static int[] pipe() throws IOException {
    try (Arena scratch = Arena.ofConfined()) {
      MemorySegment ends = scratch.allocate(8, 4);
      Descriptor.from(Linux.PIPE2.call(ends.address(), Descriptor.O_CLOEXEC, 0, 0), "make a pipe");
      return ends.toArray(ValueLayout.JAVA_INT);
    }
  }

  /** Sends SIGKILL to a process, or to the group of that number if it is negative. */
  public static void kill(long pid) {
    Linux.KILL.call(pid, SIGKILL, 0, 0);
  }

  /** The session that a process is in, or -1 if there is no such process. */
  public static long sessionOf(long pid) {
    return Linux.GETSID.call(pid, 0, 0, 0);
  }

  /** The bytes that a socket has not sent or has had no acknowledgement of, or -1. */
  public static int sendQueue(int socket) {
    try (Arena scratch = Arena.ofConfined()) {
      MemorySegment count = scratch.allocate(4, 4);
      boolean done = Linux.IOCTL.call(socket, SIOCOUTQ, count.address(), 0) == 0;
      return done ? count.get(ValueLayout.JAVA_INT, 0) : -1;
    }
  }

  /** A socket option of up to that many bytes, or null if this descriptor has none such. */
  public static @Nullable ByteBuffer option(int socket, int level, int name, int bytes) {
    return filled(bytes, (at, length) -> Linux.GETSOCKOPT.call(socket, level, name, at, length, 0));
  }

  public static boolean setOption(int socket, int level, int name, byte[] value) {
    try (Arena scratch = Arena.ofConfined()) {
      long at = scratch.allocateFrom(ValueLayout.JAVA_BYTE, value).address();
      return Linux.SETSOCKOPT.call(socket, level, name, at, value.length, 0) == 0;
    }
  }

  /** The {@code sockaddr} of a socket's own end or of its peer's, or null. */
  public static @Nullable ByteBuffer address(int socket, boolean peer) {
    Linux call = peer ? Linux.GETPEERNAME : Linux.GETSOCKNAME;
    return filled(SOCKADDR_BYTES, (at, length) -> call.call(socket, at, length, 0));
  }

  /** Connects to {@code AF_UNSPEC}, which makes TCP drop its queues and send a reset. */
  public static boolean disconnect(int socket) {
    try (Arena scratch = Arena.ofConfined()) {
      long unspecified = scratch.allocate(SOCKADDR_BYTES, 8).address();
      return Linux.CONNECT.call(socket, unspecified, SOCKADDR_BYTES, 0) == 0;
    }
  }

  public static void shutDown(int socket) {
    Linux.SHUTDOWN.call(socket, SHUT_RDWR, 0, 0);
  }

  private interface Filler {
    long call(long valueAddress, long lengthAddress);
  }

  private static @Nullable ByteBuffer filled(int bytes, Filler filler) {
    try (Arena scratch = Arena.ofConfined()) {
      MemorySegment value = scratch.allocate(bytes, 8);
      MemorySegment length = scratch.allocateFrom(ValueLayout.JAVA_INT, bytes);
      if (filler.call(value.address(), length.address()) != 0) {
        return null;
      }
      return ByteBuffer.wrap(value.toArray(ValueLayout.JAVA_BYTE)).order(ByteOrder.nativeOrder());
    }
  }
}
