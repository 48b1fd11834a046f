package io.fenceline.api;

import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A host's guards, in a process of their own. A full fleet in one process would come to five file
 * descriptors a guard, and leave the log nodes there none to accept a connection with.
 */
final class IdleGuards {
  private IdleGuards() {}

  /** The guards last until the returned handle is closed, or this process ends. */
  static AutoCloseable start(Path table, String kind, String owner, List<String> names)
      throws IOException {
    return Child.interactive(
        JavaCommand.COMPONENT
            .with("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
            .forMain(IdleGuards.class.getName(), table, kind, owner, String.join(",", names)));
  }

  public static void main(String[] args) throws IOException {
    for (String name : args[3].split(",", -1)) {
      GuardOptions options = GuardOptions.of(Path.of(args[0]), name, args[1], args[2]);
      var _ = Guard.open(options.withEnforcement(Enforcement.RECEIVER).withoutInterception());
    }
    System.in.readAllBytes();
  }
}
