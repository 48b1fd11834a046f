package io.fenceline.base;

import static java.util.Objects.requireNonNull;

import com.kenai.jffi.CallContext;
import com.kenai.jffi.CallingConvention;
import com.kenai.jffi.HeapInvocationBuffer;
import com.kenai.jffi.Invoker;
import com.kenai.jffi.Library;
import com.kenai.jffi.MemoryIO;
import com.kenai.jffi.Type;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The only class that knows how native code is called. It is not for applications. */
public final class Libc {
  private static final Invoker INVOKER = Invoker.getInstance();
  private static final long SYSCALL = Library.getDefault().getSymbolAddress("syscall");
  private static final long CLOCK_GETTIME = Library.getDefault().getSymbolAddress("clock_gettime");
  private static final CallContext TWO = takingLongs(2);
  private static final CallContext SIX = takingLongs(6);
  private static final CallContext SEVEN = takingLongs(7);

  private Libc() {}

  private static CallContext takingLongs(int count) {
    Type[] parameters = new Type[count];
    Arrays.fill(parameters, Type.SINT64);
    return CallContext.getCallContext(Type.SINT64, parameters, CallingConvention.DEFAULT, false);
  }

  /** Returns -1 on failure. */
  public static long syscall(long number, long a, long b, long c, long d, long e) {
    return INVOKER.invokeN6(SIX, SYSCALL, number, a, b, c, d, e);
  }

  /** The same with six arguments, which is slower. */
  public static long syscall(long number, long a, long b, long c, long d, long e, long f) {
    HeapInvocationBuffer arguments = new HeapInvocationBuffer(SEVEN);
    for (long argument : new long[] {number, a, b, c, d, e, f}) {
      arguments.putLong(argument);
    }
    return INVOKER.invokeLong(SEVEN, SYSCALL, arguments);
  }

  /** Fills in a {@code timespec} without entering the kernel. False if there is no such clock. */
  static boolean readClock(int clock, long timespecAddress) {
    return (int) INVOKER.invokeN2(TWO, CLOCK_GETTIME, clock, timespecAddress) == 0;
  }

  /** A view of memory that the caller keeps mapped. */
  public static ByteBuffer bufferAt(long address, int bytes) {
    return MemoryIO.getInstance().newDirectByteBuffer(address, bytes);
  }

  public static long addressOf(ByteBuffer direct) {
    return MemoryIO.getInstance().getDirectBufferAddress(direct);
  }

  /** The binding's jars, for starting another JVM that needs this class. */
  public static List<URL> jars() throws IOException {
    URL stub = requireNonNull(Invoker.class.getResource("/jni/x86_64-Linux/libjffi-1.2.so"));
    return List.of(
        Invoker.class.getProtectionDomain().getCodeSource().getLocation(),
        ((JarURLConnection) stub.openConnection()).getJarFileURL());
  }
}
