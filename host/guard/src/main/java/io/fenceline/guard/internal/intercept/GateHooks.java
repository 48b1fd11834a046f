package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.Exemptions;
import io.fenceline.guard.internal.gate.HeldLine;
import io.fenceline.guard.internal.gate.Losses;
import io.fenceline.guard.internal.gate.Mappings;
import io.fenceline.guard.internal.gate.Output;
import io.fenceline.guard.internal.gate.WriteGate;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Puts each way out of the JVM to the {@link WriteGate}. Where a hook is given a method's
 * arguments, it picks them by type, since their places differ between JDKs.
 */
final class GateHooks {
  private static final WeakIdentityMap<Output> NATIVE_CHANNELS = new WeakIdentityMap<>();
  private static final WeakIdentityMap<Output> ZIPS = new WeakIdentityMap<>();

  private GateHooks() {}

  /**
   * A stream, buffered or not. Refusing at the top of the JDK's buffers keeps the bytes out of
   * them.
   */
  static void writingStream(@Nullable Object stream) throws IOException {
    boolean passes = stream == null || (WriteGate.passesThread() && !Outputs.anyPoisoned());
    Object entry =
        passes || stream == null || !ZipHooks.anyExists()
            ? null
            : ZipHooks.entryBeneath(Descriptors.stack(stream));
    if (entry != null) {
      writingZip(entry);
      try {
        ZipHooks.writing(entry);
      } catch (UnsupportedOperationException secondSet) {
        // No exit hook follows an entry hook that throws.
        HeldWrite.leave(null);
        throw secondSet;
      }
    } else if (passes || !(stream instanceof Flushable buffer) || !holdBranches(buffer)) {
      write(passes ? null : Descriptors.beneath(stream), stream);
    }
  }

  /**
   * Holds a write to a buffer for its own descriptor and for each {@linkplain SideWays side way}
   * that needs a permit. Its bytes then do not stay in the buffer, and no branch is refused once
   * another has them. They are passed on to a callback too, whose own write then meets the gate
   * under this thread's tickets. Returns false if it has neither.
   */
  private static boolean holdBranches(Flushable buffer) throws IOException {
    if (Permit.current() == null || WriteGate.passesThread()) {
      return false;
    }
    List<Object> stack = Descriptors.stack(buffer);
    List<FileDescriptor> sides = new ArrayList<>();
    for (FileDescriptor aside : SideWays.from(stack)) {
      if (!Outputs.peek(aside).isFree()) {
        sides.add(aside);
      }
    }
    boolean callsBack = WriteGate.isEnforcing() && SideWays.reachesCallback(stack);
    if ((sides.isEmpty() && !callsBack) || WriteGate.tickets().isEmpty()) {
      return false;
    }
    Object bottom = Descriptors.bottom(stack);
    holdAll(buffer, bottom, sides, callsBack);
    HeldWrite.filling(bottom, buffer);
    return true;
  }

  private static void holdAll(
      Flushable buffer, Object bottom, List<FileDescriptor> sides, boolean callsBack)
      throws IOException {
    List<Object> targets = new ArrayList<>(List.of(bottom));
    var side = new SideHold();
    Permit.Scope all = null;
    boolean entered = false;
    try {
      FileDescriptor own = Descriptors.beneath(buffer);
      all = own == null ? null : admitUnlessHeld(own, buffer);
      for (FileDescriptor aside : sides) {
        if (!side.isHeld() && !HeldWrite.covers(aside)) {
          all = both(all, WriteGate.admit(Outputs.peek(aside), side));
        }
        if (side.isHeld() || HeldWrite.covers(aside)) {
          targets.add(aside);
        }
      }
      if (all == null && callsBack && !HeldWrite.covers(bottom)) {
        // It needs no permit of its own, but its buffers must be flushed.
        all = () -> {};
      }
      HeldWrite.enterAll(targets, all, side);
      entered = true;
    } catch (IOException refusal) {
      throw Losses.recordIfPrinting(refusal);
    } finally {
      if (!entered && all != null) {
        all.close();
      }
    }
  }

  private static Permit.@Nullable Scope both(
      Permit.@Nullable Scope first, Permit.@Nullable Scope second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return () -> {
      try (first) {
        second.close();
      }
    };
  }

  static @Nullable Object writingDescriptor(@Nullable Object unused, @Nullable Object arguments)
      throws IOException {
    write(last(FileDescriptor.class, arguments), null);
    return null;
  }

  /** No hook sees a store into the mapping, so this is the last chance to refuse. */
  static @Nullable Object mapping(@Nullable Object channel, @Nullable Object arguments)
      throws IOException {
    FileChannel.MapMode mode = last(FileChannel.MapMode.class, arguments);
    boolean reads = mode == FileChannel.MapMode.READ_ONLY || mode == FileChannel.MapMode.PRIVATE;
    FileDescriptor descriptor = reads || channel == null ? null : Descriptors.beneath(channel);
    if (descriptor != null) {
      Mappings.requireDeclared(Outputs.of(descriptor));
    }
    return null;
  }

  private static void write(@Nullable FileDescriptor descriptor, @Nullable Object stream)
      throws IOException {
    if (descriptor == null || !descriptor.valid()) {
      HeldWrite.enter(null, null);
      return;
    }
    try {
      HeldWrite.enter(descriptor, admitUnlessHeld(descriptor, stream));
    } catch (IOException refusal) {
      throw Losses.recordIfPrinting(refusal);
    }
    if (stream instanceof Flushable buffer) {
      HeldWrite.filling(descriptor, buffer);
    }
  }

  private static Permit.@Nullable Scope admitUnlessHeld(
      FileDescriptor descriptor, @Nullable Object stream) throws IOException {
    RefusedRequest.forget(descriptor);
    Outputs.requireSound(descriptor);
    if (WriteGate.passesThread()) {
      return null;
    }
    if (!HeldWrite.covers(descriptor)) {
      return admit(descriptor, stream);
    }
    // The permit that a stream above has got would not end a child.
    if (stream != null && !Outputs.of(descriptor).isFree()) {
      ChildInputs.check(stream, WriteGate::tickets);
    }
    return null;
  }

  private static Permit.@Nullable Scope admit(FileDescriptor descriptor, @Nullable Object stream)
      throws IOException {
    Output output = Outputs.of(descriptor);
    Object owner = stream == null ? descriptor : stream;
    if (output.isStandard()
        && stream instanceof Flushable
        && !(stream instanceof FileOutputStream)) {
      return admitToStandardBuffer(output);
    }
    try {
      return WriteGate.admit(
          output,
          (guard, tickets) -> {
            Permit.Scope queue = SocketHooks.holdQueue(owner, guard, tickets);
            if (queue != null) {
              return queue;
            }
            if (stream != null) {
              ChildInputs.check(stream, () -> tickets);
            }
            Permit brief = WriteGate.beginBriefly(guard, tickets);
            UnreadBytes.expect(owner, descriptor, brief);
            return brief::close;
          });
    } catch (WriteGate.NoPermitException e) {
      Outputs.poison(descriptor, owner, output);
      throw e;
    } catch (IOException refusal) {
      if (output.destination() instanceof Destination.Address) {
        RefusedRequest.record(descriptor, refusal);
      }
      throw refusal;
    }
  }

  /** With a line's permit, so that the buffer is flushed before any receipt. */
  private static Permit.@Nullable Scope admitToStandardBuffer(Output output) throws IOException {
    Permit.Scope line = HeldLine.enterIfNeeded();
    try {
      return both(line, WriteGate.admit(output, WriteGate::briefly));
    } catch (IOException | RuntimeException refusal) {
      if (line != null) {
        line.close();
      }
      throw refusal;
    }
  }

  static @Nullable Object connecting(@Nullable Object unused, @Nullable Object arguments) {
    FileDescriptor descriptor = last(FileDescriptor.class, arguments);
    InetAddress host = last(InetAddress.class, arguments);
    Integer port = last(Integer.class, arguments);
    if (descriptor != null && host != null && port != null) {
      Outputs.name(descriptor, new Destination.Address(new InetSocketAddress(host, port)));
    }
    return null;
  }

  static @Nullable Object sendingDatagram(@Nullable Object channel, @Nullable Object arguments)
      throws IOException {
    InetSocketAddress peer = last(InetSocketAddress.class, arguments);
    boolean passes = peer == null || WriteGate.passesThread();
    hold(passes ? null : new Output(new Destination.Address(requireNonNull(peer))));
    return null;
  }

  /** A copy, a move or a rename. */
  static @Nullable Object placing(@Nullable Object unused, @Nullable Object arguments)
      throws IOException {
    File file = last(File.class, arguments);
    hold(file == null ? outputOf(last(Path.class, arguments)) : outputOf(file.toPath()));
    return null;
  }

  static @Nullable Object linking(@Nullable Object unused, @Nullable Object arguments)
      throws IOException {
    hold(outputOf(first(arguments)));
    return null;
  }

  static void writingAttribute(@Nullable Object view) throws IOException, ClassNotFoundException {
    Class<?> type = Class.forName(GatePoints.ATTRIBUTES.replace('/', '.'));
    hold(view == null ? null : outputOf(Interception.read(Interception.field(type, "file"), view)));
  }

  /** A zip file system, or the stream of an entry. It keeps all in memory until it is closed. */
  static void writingZip(@Nullable Object subject) throws IOException {
    Object zip = subject == null || WriteGate.passesThread() ? null : ZipHooks.zipOf(subject);
    if (zip == null || HeldWrite.covers(zip)) {
      hold(null);
      return;
    }
    Output output = ZIPS.computeIfAbsent(zip, () -> Outputs.of(Path.of(zip.toString())));
    try {
      HeldWrite.enter(zip, WriteGate.admit(output, WriteGate::briefly));
    } catch (IOException refusal) {
      throw Losses.recordIfPrinting(refusal);
    }
  }

  /** A way out that gives no name for where it leads. */
  static void writingUnnamed(@Nullable Object subject) throws IOException {
    boolean passes = subject == null || WriteGate.passesThread();
    hold(passes ? null : new Output(new Destination.Unnamed()));
  }

  /** {@code Files.write} and {@code copy} would empty their file before the write is refused. */
  static @Nullable Object writingWhole(@Nullable Object unused, @Nullable Object arguments)
      throws IOException {
    check(
        outputOf(last(OutputStream.class, arguments) == null ? last(Path.class, arguments) : null));
    return null;
  }

  /** Shared files are opened with no permit, but work whose ticket is revoked must leave none. */
  static @Nullable Object opening(@Nullable Object unused, @Nullable Object arguments)
      throws IOException {
    Set<?> options = last(Set.class, arguments);
    boolean writes =
        options == null
            || options.contains(StandardOpenOption.WRITE)
            || options.contains(StandardOpenOption.APPEND);
    if (writes && !WriteGate.tickets().isEmpty()) {
      Object path =
          first(arguments) instanceof String name ? Path.of(name) : last(Path.class, arguments);
      check(outputOf(path));
    }
    return null;
  }

  /** Netty's native transports. Nothing here can hold their send queues, so no permit counts. */
  static void writingNatively(@Nullable Object channel)
      throws IOException, ReflectiveOperationException {
    if (channel == null || Exemptions.isExempt()) {
      return;
    }
    Output output = NATIVE_CHANNELS.get(channel);
    if (output == null) {
      output =
          new Output(
              Outputs.ofSocket(
                  ask(channel, "localAddress"),
                  ask(channel, "remoteAddress"),
                  ask(channel, "parent") != null));
      NATIVE_CHANNELS.put(channel, output);
    }
    if (!output.isFree()) {
      WriteGate.refuse(output);
    }
  }

  private static @Nullable Object ask(Object channel, String property)
      throws ReflectiveOperationException {
    Class<?> type = channel.getClass();
    while (!type.getSimpleName().equals("AbstractChannel")) {
      type = requireNonNull(type.getSuperclass());
    }
    return type.getMethod(property).invoke(channel);
  }

  /** Null if the thread passes, or if the path is in a file system that writes through another. */
  private static @Nullable Output outputOf(@Nullable Object argument) {
    return argument instanceof Path path
            && !WriteGate.passesThread()
            && path.getFileSystem().equals(FileSystems.getDefault())
        ? Outputs.of(path)
        : null;
  }

  private static void hold(@Nullable Output output) throws IOException {
    HeldWrite.enter(null, output == null ? null : WriteGate.admit(output, WriteGate::briefly));
  }

  private static void check(@Nullable Output output) throws IOException {
    hold(output);
    HeldWrite.leave(null);
  }

  private static @Nullable Object first(@Nullable Object arguments) {
    return arguments instanceof Object[] all ? all[0] : null;
  }

  static <T> @Nullable T last(Class<T> type, @Nullable Object arguments) {
    if (arguments instanceof Object[] all) {
      for (int i = all.length - 1; i >= 0; i--) {
        if (type.isInstance(all[i])) {
          return type.cast(all[i]);
        }
      }
    }
    return null;
  }
}
