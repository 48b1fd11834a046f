package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.GuardedProcess;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a {@link GuardedProcess} of each child that an effect starts. */
final class ProcessHooks {
  private ProcessHooks() {}

  static @Nullable Object starting(@Nullable Object directory, @Nullable Object command)
      throws IOException {
    EffectIo io = EffectIo.current();
    if (io == null || !(command instanceof String[] words)) {
      return command;
    }
    GuardedProcess.requireProgram(
        words[0], directory instanceof String name ? new File(name) : null);
    try {
      GuardedProcess process = GuardedProcess.prepare();
      io.process = process;
      return process.wrap(List.of(words)).toArray(String[]::new);
    } catch (Refused refused) {
      throw new IOException(refused.getMessage(), refused);
    }
  }

  static void started(@Nullable Object result) {
    EffectIo io = EffectIo.existing();
    if (io != null && io.process != null) {
      GuardedProcess process = io.process;
      io.process = null;
      process.started((Process) result);
    }
  }
}
