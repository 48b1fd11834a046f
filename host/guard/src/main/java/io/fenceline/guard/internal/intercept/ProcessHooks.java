package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.Output;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.sink.GuardedProcess;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link GuardedProcess} of each child that an effect or a unit of work starts. A command
 * line is a write like any other, so the gate refuses one that has no permit.
 */
final class ProcessHooks {
  /** What the entry hook leaves for the exit hook. */
  private record Start(Destination program, @Nullable GuardedProcess guarded) {}

  private static final ThreadLocal<@Nullable Start> START = new ThreadLocal<>();

  private ProcessHooks() {}

  static @Nullable Object starting(@Nullable Object directory, @Nullable Object command)
      throws IOException {
    if (!(command instanceof String[] words)) {
      return command;
    }
    Destination program = new Destination.Program(words[0]);
    try (Permit.Scope held =
        WriteGate.passesThread()
            ? null
            : WriteGate.admit(new Output(program), WriteGate::briefly)) {
      if (held == null && EffectIo.current() == null) {
        START.set(new Start(program, null));
        return command;
      }
      GuardedProcess.requireProgram(
          words[0], directory instanceof String name ? new File(name) : null);
      GuardedProcess guarded = GuardedProcess.prepare();
      START.set(new Start(program, guarded));
      return guarded.wrap(List.of(words)).toArray(String[]::new);
    } catch (Refused refused) {
      throw new IOException(refused.getMessage(), refused);
    }
  }

  static void started(@Nullable Object result) {
    Start start = START.get();
    if (start == null) {
      return;
    }
    START.remove();
    Process child = (Process) result;
    FileDescriptor input = child == null ? null : Descriptors.beneath(child.getOutputStream());
    if (input != null) {
      Outputs.name(input, start.program());
    }
    if (start.guarded() != null) {
      start.guarded().started(child);
    }
  }
}
