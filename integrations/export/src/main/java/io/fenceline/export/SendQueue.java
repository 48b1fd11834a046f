package io.fenceline.export;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Asks the kernel what a TCP socket has yet to get rid of. */
final class SendQueue {
  private static final long SIOCOUTQ = 0x5411;
  private static final MethodHandle IOCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
              Linker.Option.firstVariadicArg(2));

  private SendQueue() {}

  /** The bytes that are unsent, or sent and not acknowledged. */
  static int bytes(int descriptor) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      if ((int) IOCTL.invokeExact(descriptor, SIOCOUTQ, count) == 0) {
        return count.get(JAVA_INT, 0);
      }
    } catch (Throwable e) {
      throw new IOException("cannot call ioctl", e);
    }
    throw new IOException("the kernel would not give the socket's send queue");
  }
}
