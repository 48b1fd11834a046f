package io.fenceline.agent;

import io.fenceline.agent.watchdog.WatchdogStarter;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Descriptor.Access;
import io.fenceline.guard.internal.shm.HostDirectory;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/** All that one start of an agent holds on its host: the directory, the table and the slots. */
final class HostResources implements AutoCloseable {
  final SharedTable table;
  final SharedSlots slots;

  private final HostDirectory directory;
  private final InodeWatch lockName;
  private final GuardListener listener;
  private final WatchdogStarter watchdog;
  private final Deque<Runnable> closers = new ArrayDeque<>();

  HostResources(FdRecovery recovery) throws IOException {
    directory = recovery.directory();
    Map<String, Descriptor> kept = Map.of();
    try {
      closers.push(lock(directory)::close);
      lockName = new InodeWatch(directory.lock());
      kept = recovery.claim();
      table = SharedTable.open(kept, recovery.sawAgentJustNow());
      closers.push(table::close);
      slots = new SharedSlots(table, recovery.fdStore());
      closers.push(slots::close);
      slots.adopt(kept);
      slots.updateFdStore();
      closers.push(slots::updateFdStore);
      table.generationFile().post(directory.generationFile());
      watchdog = new WatchdogStarter(directory.watchdog(), GuardListener.mode(directory));
      closers.push(watchdog::close);
      listener = new GuardListener(directory, slots::serveGuard);
      closers.push(listener::close);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    } finally {
      kept.values().forEach(Descriptor::close);
    }
  }

  static Descriptor lock(HostDirectory directory) throws IOException {
    if (Files.notExists(directory.root())) {
      Files.createDirectories(directory.root());
      Files.setAttribute(directory.root(), "unix:mode", 0700);
    }
    Descriptor lock = openLockFile(directory.lock());
    if (!lock.tryLock()) {
      lock.close();
      throw new DirectoryInUseException(directory.root());
    }
    return lock;
  }

  static Descriptor openLockFile(Path file) throws IOException {
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (FileAlreadyExistsException made) {
      // The lock, and not the file, says whether another agent is there.
    }
    return Descriptor.open(file, Access.WRITE);
  }

  /** Repairs the generation file. Any other damage throws, and the restart repairs it. */
  void verify() throws IOException {
    if (!lockName.isInPlace()) {
      throw new IOException(directory.lock() + " was removed or replaced");
    }
    table.generationFile().post(directory.generationFile());
    watchdog.startIfWanted();
    if (!listener.isOpen()) {
      throw new IOException(directory.listener() + " was removed or replaced");
    }
  }

  @Override
  public void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
