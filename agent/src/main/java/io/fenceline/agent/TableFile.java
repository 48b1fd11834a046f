package io.fenceline.agent;

import io.fenceline.guard.host.Bell;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.SharedFile;
import io.fenceline.guard.host.Table;
import io.fenceline.guard.host.TableLayout;
import io.fenceline.guard.host.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One generation's table, locked and mapped for writing. */
final class TableFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableFile.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int MODE = 0644;

  final TableWriter writer;
  final Bell bell;

  private final Path path;
  private final SharedFile file;

  private TableFile(Path path, SharedFile file, boolean fresh) throws IOException {
    this.path = path;
    this.file = file;
    try {
      if (!file.tryLock()) {
        throw new IOException("another agent is writing " + path);
      }
      if (!fresh && !file.isBacked(TableLayout.HEADER_BYTES)) {
        throw new DamagedFileException("the table is truncated");
      }
      // A table's pages reach the disk in any order, so it is good only in this boot and file.
      long binding =
          UUID.fromString(Files.readString(BOOT_ID).strip()).getLeastSignificantBits()
              ^ file.inode();
      writer =
          fresh
              ? TableWriter.create(
                  file.memory(), file::allocate, new SecureRandom().nextLong(), binding)
              : TableWriter.adopt(file.memory(), file::allocate, binding);
      if (!fresh) {
        verify();
        scrubAll();
      }
    } catch (IOException e) {
      file.close();
      throw e;
    }
    bell = new Bell(file.memory());
  }

  /** Adopts the directory's table, or replaces it if it cannot be trusted. */
  static TableFile open(HostDirectory directory) throws IOException {
    Path path = directory.table();
    try {
      return new TableFile(path, SharedFile.open(path, TableLayout.MAPPED_BYTES, true), false);
    } catch (DamagedFileException e) {
      LOG.warn("Building {} anew: {}", path, e.getMessage());
      return create(path);
    } catch (NoSuchFileException e) {
      return create(path);
    }
  }

  private static TableFile create(Path path) throws IOException {
    Path draft = HostDirectory.draft(path);
    Files.deleteIfExists(draft);
    TableFile table =
        new TableFile(path, SharedFile.create(draft, TableLayout.MAPPED_BYTES, MODE), true);
    try {
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
      return table;
    } catch (IOException e) {
      table.close();
      throw e;
    }
  }

  /** Nobody watched the cells while no agent ran, so check them before the first new lease. */
  private void scrubAll() throws DamagedFileException {
    try {
      writer.scrub(Integer.MAX_VALUE);
    } catch (DamagedFileException e) {
      writer.setState(Table.State.RETIRED);
      throw e;
    }
  }

  /** Checks that new guards would find this very table, and all of it. */
  void verify() throws IOException {
    if (!isInPlace()) {
      throw new DamagedFileException("the table was removed or replaced");
    }
    int grants = writer.grants();
    if (!file.isBacked(grants == 0 ? TableLayout.HEADER_BYTES : TableLayout.bytesFor(grants))) {
      throw new DamagedFileException("the table is truncated");
    }
  }

  private boolean isInPlace() throws IOException {
    try {
      return (long) Files.getAttribute(path, "unix:ino") == file.inode();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Ends the generation, and tells its guards. */
  void retire() throws IOException {
    if (isInPlace()) {
      Files.delete(path);
    }
    if (file.isBacked(TableLayout.HEADER_BYTES)) {
      writer.setState(Table.State.RETIRED);
      bell.ring();
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
