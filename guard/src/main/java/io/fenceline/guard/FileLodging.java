package io.fenceline.guard;

import io.fenceline.guard.host.Descriptor;
import io.fenceline.guard.host.Descriptor.Access;
import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.Notice;
import io.fenceline.guard.host.SharedMemory;
import io.fenceline.guard.host.SlotLayout;
import io.fenceline.guard.host.TableLayout;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;

/**
 * The table and a slot as files, which is how an agent of release 0.1.0 shares them. It lets a
 * host's components be upgraded one by one, before their agent.
 */
record FileLodging(SharedMemory table, SharedMemory slot, long slotId, Path path)
    implements Lodging {
  /** The slot directory hands on the agent's group, so this admits the agent and no one else. */
  private static final int SLOT_MODE = 0660;

  static boolean isNeeded(HostDirectory directory) throws IOException {
    return Notice.isOldTable(directory.notice());
  }

  static Lodging open(HostDirectory directory) throws IOException {
    long id = randomId();
    Path path = directory.oldSlots().resolve(HexFormat.of().toHexDigits(id) + ".slot");
    SharedMemory table =
        new SharedMemory(
            Descriptor.open(directory.notice(), Access.READ), TableLayout.MAPPED_BYTES, false);
    try {
      Files.createFile(
          draft(path),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.setAttribute(draft(path), "unix:mode", SLOT_MODE);
      Descriptor slot = Descriptor.open(draft(path), Access.WRITE);
      return new FileLodging(
          table, new SharedMemory(slot, SlotLayout.MAPPED_BYTES, true), id, path);
    } catch (IOException e) {
      table.close();
      throw e;
    }
  }

  /** {@code SecureRandom} would load the security providers into every component. */
  private static long randomId() throws IOException {
    try (DataInputStream random = new DataInputStream(new FileInputStream("/dev/urandom"))) {
      return random.readLong();
    }
  }

  private static Path draft(Path path) {
    return path.resolveSibling(path.getFileName() + ".new");
  }

  @Override
  public void announce() throws IOException {
    // The agent takes a slot without a lock for that of a process that has exited.
    if (!slot.descriptor().tryLock()) {
      throw new IOException("cannot lock " + path + "; the host directory must be local");
    }
    Files.move(draft(path), path, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public boolean isDismissed(long generation) {
    return Files.notExists(path);
  }

  /** The slot's file stays for the agent to read and remove. */
  @Override
  public void close() {
    slot.close();
    table.close();
  }
}
