package io.fenceline.agent;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Descriptor.Access;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An agent in the same directory whose guards write another format of slot. It cannot be taken
 * over, so this one runs beside it, with a table and names of its own.
 */
final class OtherRelease {
  private OtherRelease() {}

  /** The names for an agent that starts now. */
  static HostDirectory chooseNames(Path root) throws IOException {
    HostDirectory found = HostDirectory.find(root);
    return isServedByIt(found) ? HostDirectory.beside(root) : found;
  }

  static boolean isRunning(HostDirectory own) throws IOException {
    return !own.suffix().isEmpty() && isServedByIt(new HostDirectory(own.root()));
  }

  private static boolean isServedByIt(HostDirectory names) throws IOException {
    FdBundle running = FdBundle.fetch(names);
    if (running == null) {
      return false;
    }
    running.slot().close();
    running.fdStore().close();
    try (var mapped = new SharedMemory(running.table(), TableLayout.HEADER_BYTES, false)) {
      return !new Table(mapped.memory()).servesThisRelease();
    }
  }

  static boolean hasGuards(HostDirectory own) throws IOException {
    Path theirs = new HostDirectory(own.root()).generationFile();
    if (theirs.equals(own.generationFile()) || Files.notExists(theirs)) {
      return false;
    }
    try (Descriptor generationFile = Descriptor.open(theirs, Access.READ)) {
      return generationFile.isLockedByOthers();
    }
  }
}
