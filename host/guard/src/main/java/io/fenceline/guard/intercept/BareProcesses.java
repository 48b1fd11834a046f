package io.fenceline.guard.intercept;

import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.GuardedProcess;
import java.io.File;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a {@link GuardedProcess} of each child that an effect starts. */
final class BareProcesses {
  private BareProcesses() {}

  static @Nullable Object starting(@Nullable Object directory, @Nullable Object command)
      throws IOException {
    Bare bare = Bare.current();
    if (bare == null || !(command instanceof String[] words)) {
      return command;
    }
    GuardedProcess.requireProgram(
        words[0], directory instanceof String name ? new File(name) : null);
    try {
      GuardedProcess process = GuardedProcess.prepare();
      bare.process = process;
      return process.wrap(List.of(words)).toArray(String[]::new);
    } catch (Refused refused) {
      throw new IOException(refused.getMessage(), refused);
    }
  }

  static @Nullable Object started(@Nullable Object result, @Nullable Object unused) {
    Bare bare = Bare.existing();
    if (bare != null && bare.process != null) {
      GuardedProcess process = bare.process;
      bare.process = null;
      process.started((Process) result);
    }
    return null;
  }
}
