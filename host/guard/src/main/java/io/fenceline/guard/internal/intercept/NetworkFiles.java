package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.gate.Exemptions;
import io.fenceline.guard.internal.gate.Output;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.NetworkFileSystems;
import io.fenceline.guard.internal.linux.NetworkFileSystems.Landing;
import io.fenceline.guard.spi.Syncs;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Syncs each write under a permit to a network file system, so that it has landed when it returns.
 * The kernel would send it when it liked, even after its writer's death. A write that no sync could
 * make land is refused.
 */
public final class NetworkFiles {
  private static final Syncs LOCAL = new Syncs();
  private static final Syncs UNSYNCABLE = new Syncs();
  private static final WeakIdentityMap<Syncs> KNOWN = new WeakIdentityMap<>();

  /** That of the channel which this thread is writing to, if it needs a sync. */
  private static final ThreadLocal<@Nullable FileDescriptor> WRITING = new ThreadLocal<>();

  private static final ThreadLocal<Boolean> IN_SINK = ThreadLocal.withInitial(() -> false);

  private NetworkFiles() {}

  /** For a sink that is about to set its permit aside, so that no other hook sees its write. */
  public static Permit.Scope enterSink() {
    boolean before = IN_SINK.get();
    IN_SINK.set(!Exemptions.isExempt());
    return () -> IN_SINK.set(before);
  }

  static void writingStream(@Nullable Object stream) throws IOException {
    FileDescriptor descriptor = hasPermit() ? Descriptors.beneath(stream) : null;
    if (descriptor != null) {
      requireSyncable(descriptor);
    }
  }

  /** For a copy or a move, which the JDK makes in native code. */
  static @Nullable Object placing(@Nullable Object unused, @Nullable Object arguments)
      throws IOException {
    Path target =
        arguments instanceof Object[] all && all[1] instanceof Path path && hasPermit()
            ? path.toAbsolutePath()
            : null;
    if (target != null && target.getFileSystem().equals(FileSystems.getDefault())) {
      Path place = Files.exists(target) ? target : target.getParent();
      if (place != null && NetworkFileSystems.landingOf(place) == Landing.UNKNOWN) {
        refuse(Outputs.of(target));
      }
    }
    return null;
  }

  private static void requireSyncable(FileDescriptor descriptor) throws IOException {
    if (syncsOf(descriptor).equals(UNSYNCABLE)) {
      refuse(Outputs.of(descriptor));
    }
  }

  private static void refuse(Output output) throws IOException {
    if (!output.isFree()) {
      String why =
          "the guard refused a write to a FUSE mount, which may upload it after the receipt. Use"
              + " the store's own client, or declare \"%s\" if it gets no patient data, or only"
              + " encrypted values";
      WriteGate.refuseUse(
          output.destination(), new IOException(why.formatted(output.destination().declaration())));
    }
  }

  static void wroteStream(@Nullable Object stream) throws IOException {
    FileDescriptor descriptor = hasPermit() ? Descriptors.beneath(stream) : null;
    if (descriptor != null && needsSync(descriptor)) {
      syncsOf(descriptor).run(descriptor::sync);
    }
  }

  static @Nullable Object writingDescriptor(@Nullable Object unused, @Nullable Object arguments)
      throws IOException {
    FileDescriptor descriptor = GateHooks.last(FileDescriptor.class, arguments);
    if (descriptor != null && hasPermit()) {
      requireSyncable(descriptor);
      if (needsSync(descriptor)) {
        WRITING.set(descriptor);
      }
    }
    return null;
  }

  static void wroteDescriptor(@Nullable Object result) throws IOException {
    FileDescriptor descriptor = WRITING.get();
    if (descriptor != null) {
      WRITING.set(null);
      syncsOf(descriptor).run(descriptor::sync);
    }
  }

  private static boolean hasPermit() {
    return IN_SINK.get()
        || ((OpenEffect.inProgress() != null || HeldWrite.isUnderWay()) && !Exemptions.isExempt());
  }

  private static boolean needsSync(FileDescriptor descriptor) throws IOException {
    Syncs syncs = syncsOf(descriptor);
    return !syncs.equals(LOCAL) && !syncs.equals(UNSYNCABLE) && !Outputs.of(descriptor).isFree();
  }

  private static Syncs syncsOf(FileDescriptor descriptor) {
    Syncs known = KNOWN.get(descriptor);
    if (known != null) {
      return known;
    }
    Landing landing =
        NetworkFileSystems.landingOf(new Descriptor(Descriptors.number(descriptor)).path());
    return KNOWN.computeIfAbsent(
        descriptor,
        () ->
            switch (landing) {
              case AT_WRITE -> LOCAL;
              case AT_SYNC -> new Syncs();
              case UNKNOWN -> UNSYNCABLE;
            });
  }
}
