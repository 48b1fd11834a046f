package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.Output;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.internal.linux.SystemCalls;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The gate's record of each descriptor, made at the first write that is outside any effect. */
final class Outputs {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ACCEPTCONN = 30;
  private static final String OPEN = "/proc/self/fd";

  private static final WeakIdentityMap<Output> KNOWN = new WeakIdentityMap<>();
  private static final WeakIdentityMap<Output> POISONED = new WeakIdentityMap<>();

  /** The names that the kernel does not keep: a peer's host name, and a child's program. */
  private static final WeakIdentityMap<Destination> NAMED = new WeakIdentityMap<>();

  private static final Set<Integer> LISTENING_PORTS = ConcurrentHashMap.newKeySet();

  private Outputs() {}

  static void name(FileDescriptor descriptor, Destination destination) {
    NAMED.put(descriptor, destination);
    KNOWN.remove(descriptor);
  }

  static Output of(FileDescriptor descriptor) throws IOException {
    Output output = KNOWN.get(descriptor);
    if (output == null) {
      output = describe(descriptor);
      KNOWN.put(descriptor, output);
    }
    return output;
  }

  /** The same, for a caller that is not its writer, and must not be noted as that. */
  static Output peek(FileDescriptor descriptor) throws IOException {
    Output known = KNOWN.get(descriptor);
    return known != null ? known : describe(descriptor);
  }

  private static Output describe(FileDescriptor descriptor) throws IOException {
    Destination named = NAMED.get(descriptor);
    if (named != null) {
      return new Output(named);
    }
    int number = Descriptors.number(descriptor);
    return Output.isStandardStream(Path.of(OPEN, Integer.toString(number)))
        ? Output.standardStream()
        : new Output(askKernel(number));
  }

  static Output of(Path path) {
    return Output.isStandardStream(path)
        ? Output.standardStream()
        : new Output(Destination.File.at(path));
  }

  /** Whether the stream is known to lead to a destination that carries no patient data. */
  static boolean isFree(@Nullable Object stream) throws IOException {
    FileDescriptor descriptor = Descriptors.beneath(stream);
    return descriptor != null && of(descriptor).isFree();
  }

  /**
   * Whether the stream leads to standard output or to a log, whose trouble fails no job. It notes
   * nothing, since the guard may be asking on the writer's behalf.
   */
  static boolean isLog(@Nullable Object stream) {
    FileDescriptor descriptor = Descriptors.beneath(stream);
    if (descriptor == null) {
      return false;
    }
    Output known = KNOWN.get(descriptor);
    return (known != null && known.isLog())
        || Callers.isLogging()
        || Output.isStandardStream(Path.of(OPEN, Integer.toString(Descriptors.number(descriptor))));
  }

  /**
   * @param owner the stream that leads to the descriptor
   */
  static void poison(FileDescriptor descriptor, Object owner, Output output) throws IOException {
    POISONED.put(descriptor, output);
    int number = Descriptors.number(descriptor);
    if (SystemCalls.option(number, SOL_SOCKET, SO_ACCEPTCONN, Integer.BYTES) == null) {
      return;
    }
    int copy = SystemCalls.duplicate(number);
    // If the socket is open now, the copy is its own, and not that of a later one.
    if (Descriptors.beneath(owner) != null) {
      // A client would otherwise wait for the answer to what it has not sent.
      SystemCalls.shutDown(copy);
    }
    SystemCalls.close(copy);
  }

  static boolean anyPoisoned() {
    return !POISONED.isEmpty();
  }

  static void requireSound(FileDescriptor descriptor) throws IOException {
    Output poisoned = POISONED.get(descriptor);
    if (poisoned != null) {
      throw WriteGate.poisoned(poisoned);
    }
  }

  private static Destination askKernel(int descriptor) throws IOException {
    Path target = Files.readSymbolicLink(Path.of(OPEN, Integer.toString(descriptor)));
    if (target.isAbsolute()) {
      return new Destination.File(Path.of(target.toString().replaceFirst(" \\(deleted\\)$", "")));
    }
    SocketAddress local = SystemCalls.address(descriptor, false);
    boolean accepted = local instanceof InetSocketAddress own && isListening(own.getPort());
    return ofSocket(local, SystemCalls.address(descriptor, true), accepted);
  }

  static Destination ofSocket(@Nullable Object local, @Nullable Object peer, boolean accepted) {
    if (accepted && local instanceof InetSocketAddress own) {
      return new Destination.Listener(own.getPort());
    }
    if (peer instanceof InetSocketAddress address) {
      return new Destination.Address(address);
    }
    return (peer == null ? local : peer) instanceof UnixDomainSocketAddress socket
        ? Destination.File.at(socket.getPath())
        : new Destination.Unnamed();
  }

  /** It tells an accepted connection from one that was made before the guard was opened. */
  private static boolean isListening(int port) throws IOException {
    String[] open = LISTENING_PORTS.contains(port) ? null : new File(OPEN).list();
    for (String name : open == null ? new String[0] : open) {
      int descriptor = Integer.parseInt(name);
      ByteBuffer accepts = SystemCalls.option(descriptor, SOL_SOCKET, SO_ACCEPTCONN, Integer.BYTES);
      if (accepts != null
          && accepts.getInt(0) != 0
          && SystemCalls.address(descriptor, false) instanceof InetSocketAddress own) {
        LISTENING_PORTS.add(own.getPort());
      }
    }
    return LISTENING_PORTS.contains(port);
  }
}
